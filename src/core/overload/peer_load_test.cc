#include "overload/peer_load.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace vantage {
namespace {

class PeerLoadTest : public ::testing::Test {
 protected:
  // Makes an attempt every 10 ms, and returns how many succeed.
  int CountSuccesses(Duration duration, Duration lateness, bool (PeerLoad::*attempt)()) {
    int success_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      runtime_.SetTime(runtime_.GetNow() + 10ms, {});
      peer_.SetLateness(lateness);
      success_count += (peer_.*attempt)() ? 1 : 0;
    }
    return success_count;
  }

  SeededRandom random_{1};
  Runtime runtime_{random_, Instant() + 1h, {}};
  LoadMonitor own_load_;
  PeerLoad peer_{runtime_, own_load_};
};

TEST_F(PeerLoadTest, RetriesBecomeRarerAsLatenessGrows) {
  EXPECT_EQ(CountSuccesses(10s, 0ms, &PeerLoad::TryChargeRetry), 1000);
  EXPECT_NEAR(CountSuccesses(10s, 10ms, &PeerLoad::TryChargeRetry), 110, 2);
  EXPECT_NEAR(CountSuccesses(10s, 50ms, &PeerLoad::TryChargeRetry), 20, 1);
  EXPECT_NEAR(CountSuccesses(10s, 1s, &PeerLoad::TryChargeRetry), 17, 1);
  EXPECT_EQ(CountSuccesses(1s, 0ms, &PeerLoad::TryChargeRetry), 100);
}

TEST_F(PeerLoadTest, OnlyAFreshLongLatenessOfASharedPeerExplainsAllTimeouts) {
  peer_.HandlePacket({.lateness = 400ms});
  EXPECT_FALSE(peer_.IsTimingOutAllRoutes());
  peer_.HandlePacket({.lateness = 400ms, .is_shared = true});
  EXPECT_TRUE(peer_.IsTimingOutAllRoutes());
  runtime_.SetTime(runtime_.GetNow() + 1s, {});
  EXPECT_FALSE(peer_.IsTimingOutAllRoutes());
}

TEST_F(PeerLoadTest, RetriesToASilentSharedPeerBackOffUntilItAnswers) {
  peer_.HandlePacket({.is_shared = true});
  EXPECT_EQ(CountSuccesses(1s, 0ms, &PeerLoad::TryChargeRetry), 100);
  EXPECT_EQ(peer_.GetSessionLimits(/*is_responder_shared=*/true).max_copy_count, 0);
  CountSuccesses(2s, 0ms, &PeerLoad::TryChargeRetry);
  EXPECT_NEAR(CountSuccesses(10s, 0ms, &PeerLoad::TryChargeRetry), 17, 1);
  peer_.HandleSessionPacket();
  EXPECT_EQ(CountSuccesses(1s, 0ms, &PeerLoad::TryChargeRetry), 100);
}

TEST_F(PeerLoadTest, CopiesLeaveRoomForTimeoutsAndEndFirst) {
  EXPECT_GT(CountSuccesses(5s, 20ms, &PeerLoad::TryChargeCopy), 0);
  EXPECT_TRUE(peer_.TryChargeRetry());
  EXPECT_EQ(CountSuccesses(5s, 60ms, &PeerLoad::TryChargeCopy), 0);
}

TEST_F(PeerLoadTest, TenPacketsOfThePeerPayForOneRetry) {
  CountSuccesses(2s, 100ms, &PeerLoad::TryChargeRetry);
  ASSERT_FALSE(peer_.TryChargeRetry());
  for (int index = 0; index < 10; ++index) {
    peer_.HandlePacket({.lateness = 100ms});
  }
  EXPECT_TRUE(peer_.TryChargeRetry());
  EXPECT_FALSE(peer_.TryChargeRetry());
}

TEST_F(PeerLoadTest, BackgroundWorkYieldsButNeverStops) {
  EXPECT_EQ(CountSuccesses(1s, 0ms, &PeerLoad::TryChargeBackgroundWork), 100);
  EXPECT_EQ(CountSuccesses(1s, LoadMonitor::kBatchLateness, &PeerLoad::TryChargeBackgroundWork),
            100);
  EXPECT_EQ(CountSuccesses(60s, LoadMonitor::kLimitLateness, &PeerLoad::TryChargeBackgroundWork),
            20);
  EXPECT_EQ(CountSuccesses(60s, 30ms, &PeerLoad::TryChargeBackgroundWork), 2);
}

TEST_F(PeerLoadTest, PeersOfASharedNodeResumeBackgroundWorkOverAMinute) {
  std::deque<PeerLoad> peers;
  for (int index = 0; index < 600; ++index) {
    peers.emplace_back(runtime_, own_load_)
        .HandlePacket({.lateness = LoadMonitor::kLimitLateness, .is_shared = true});
    peers.back().HandlePacket({.is_shared = true});
  }
  for (const int expected_count : {50, 100}) {
    runtime_.SetTime(runtime_.GetNow() + 5s, {});
    EXPECT_NEAR(std::ranges::count_if(peers, &PeerLoad::TryChargeBackgroundWork), expected_count,
                25);
  }
}

TEST_F(PeerLoadTest, TimeoutsFollowLatenessUpToABoundUntilThePeerCountsAsFailed) {
  peer_.HandlePacket({.lateness = 40ms});
  EXPECT_EQ(peer_.GetSessionLimits(false).retransmission_margin, 120ms);
  peer_.HandlePacket({.lateness = 1900ms});
  EXPECT_EQ(peer_.GetSessionLimits(false).health_margin, 1s);
  runtime_.SetTime(runtime_.GetNow() + 5s, {});
  EXPECT_EQ(peer_.GetSessionLimits(false).health_margin, 0s);
}

}  // namespace
}  // namespace vantage
