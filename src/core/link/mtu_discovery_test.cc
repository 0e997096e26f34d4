#include "link/mtu_discovery.h"

#include <gtest/gtest.h>

#include "base/datagram_sink.h"
#include "base/random.h"

namespace vantage {
namespace {

class MtuDiscoveryTest : public testing::Test {
 protected:
  // Sends a full-sized packet and any due probes every 10 ms. Returns the discovered size.
  size_t RunFor(Duration duration, size_t path_limit, double loss_rate = 0) {
    for (const Instant end = now + duration; now < end; now += 10ms) {
      std::vector<size_t> sizes;
      if (now >= mtu.GetProbeTime()) {
        sizes = mtu.TakeProbeSizes(now, kMaxDatagramSize, 100ms);
      }
      sizes.push_back(mtu.GetMaxDatagramSize());
      for (const size_t size : sizes) {
        mtu.HandleFeedback(now, now, size, size > path_limit || random.DrawFraction() < loss_rate);
      }
    }
    return mtu.GetMaxDatagramSize();
  }

  SeededRandom random{1};
  Instant now;
  MtuDiscovery mtu;
};

TEST_F(MtuDiscoveryTest, FindsASizeJustBelowEachLimit) {
  for (size_t limit = kBaseDatagramSize; limit <= kMaxDatagramSize; ++limit) {
    mtu = {};
    const size_t size = RunFor(1s, limit);
    EXPECT_LE(size, limit);
    EXPECT_GT(size + 80, limit);
  }
}

TEST_F(MtuDiscoveryTest, MeasuresAPathBelowTheBaseSizeUntilItRecovers) {
  for (const size_t limit : {548, 972, 1022}) {
    EXPECT_EQ(RunFor(1s, limit), kBaseDatagramSize);
    EXPECT_EQ(mtu.GetInsufficientSize(), limit);
    EXPECT_EQ(RunFor(100ms, kMaxDatagramSize), kMaxDatagramSize);
    EXPECT_EQ(mtu.GetInsufficientSize(), std::nullopt);
  }
}

TEST_F(MtuDiscoveryTest, SmallProbesOfThePeerRevealTheInboundLimit) {
  mtu.HandlePacketReceived(700, /*is_probe=*/false);
  EXPECT_EQ(mtu.GetInsufficientSize(), std::nullopt);
  mtu.HandlePacketReceived(672, /*is_probe=*/true);
  EXPECT_EQ(mtu.GetInsufficientSize(), 672);
  mtu.HandlePacketReceived(kBaseDatagramSize, /*is_probe=*/false);
  EXPECT_EQ(mtu.GetInsufficientSize(), std::nullopt);
}

TEST_F(MtuDiscoveryTest, BlackHoleKeepsASizeThatStillArrives) {
  ASSERT_EQ(RunFor(1s, kMaxDatagramSize), kMaxDatagramSize);
  for (int index = 0; index < 100; ++index) {
    const bool is_lost = index % 5 == 0;
    mtu.HandleFeedback(now, now, is_lost ? kMaxDatagramSize : 1252, is_lost);
    ASSERT_GE(mtu.GetMaxDatagramSize(), 1252);
  }
  EXPECT_EQ(mtu.GetMaxDatagramSize(), 1252);
}

TEST_F(MtuDiscoveryTest, RandomLossKeepsTheSize) {
  ASSERT_EQ(RunFor(1s, kMaxDatagramSize), kMaxDatagramSize);
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_EQ(RunFor(10ms, kMaxDatagramSize, 0.2), kMaxDatagramSize);
  }
}

TEST(MtuDiscoveryOverflowTest, ProbesThatOverflowABufferCauseNoMoreProbes) {
  MtuDiscovery mtu;
  for (int index = 0; index < 4; ++index) {
    mtu.HandleFeedback(Instant(), Instant(index * 1ms), 1472, /*is_lost=*/index > 0);
  }
  const Instant now(1s);
  const std::vector<size_t> sizes = mtu.TakeProbeSizes(now, 1472, 100ms);
  ASSERT_GT(sizes.size(), 3);
  for (size_t index = 0; index < sizes.size(); ++index) {
    mtu.HandleFeedback(now, now, sizes[index], /*is_lost=*/index > 0);
  }
  EXPECT_TRUE(mtu.TakeProbeSizes(now + 100ms, 1472, 100ms).empty());
  EXPECT_EQ(mtu.GetMaxDatagramSize(), 1472);
}

TEST_F(MtuDiscoveryTest, FollowsABlackHoleDownAndLaterBackUp) {
  ASSERT_EQ(RunFor(1s, kMaxDatagramSize), kMaxDatagramSize);
  EXPECT_LE(RunFor(300ms, 1400), 1400);
  EXPECT_GT(RunFor(2s, 1400), 1320);
  EXPECT_EQ(RunFor(2min, kMaxDatagramSize), kMaxDatagramSize);
}

}  // namespace
}  // namespace vantage
