#include "overload/load_shedder.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vantage {
namespace {

// A FIFO server that takes 1 ms to serve a request, and 0.1 ms to refuse it.
class LoadShedderTest : public ::testing::Test {
 protected:
  LoadShedderTest() { monitor_.SetLinkCount(1000); }

  // Returns the number of refusals.
  int OfferRequests(Duration duration, Duration interval) {
    int refusal_count = 0;
    max_wait_ = {};
    for (const Instant end = arrival_time_ + duration; arrival_time_ < end;
         arrival_time_ += interval) {
      now_ = std::max(now_, arrival_time_);
      max_wait_ = std::max(max_wait_, now_ - arrival_time_);
      monitor_.AddEvent(now_, arrival_time_);
      const bool is_admitted = shedder_.AdmitRequest(now_);
      shedder_.CountStream(now_, 1, is_admitted);
      refusal_count += is_admitted ? 0 : 1;
      now_ += is_admitted ? 1000us : 100us;
    }
    return refusal_count;
  }

  Instant now_ = Instant() + 1h;
  Instant arrival_time_ = now_;
  Duration max_wait_{};
  LoadMonitor monitor_;
  LoadShedder shedder_{monitor_};
};

TEST_F(LoadShedderTest, OverloadKeepsTheWaitShortAndThrottlesOpenersUntilItEnds) {
  OfferRequests(5s, 2ms);
  OfferRequests(1s, 250us);
  EXPECT_LT(max_wait_, 100ms);
  EXPECT_NEAR(OfferRequests(1s, 250us), 3333, 50);
  EXPECT_LT(max_wait_, 25ms);
  EXPECT_NEAR(shedder_.GetOpenFraction(now_), 0.22, 0.03);

  OfferRequests(100ms, 2ms);
  EXPECT_EQ(OfferRequests(1s, 2ms), 0);
  EXPECT_EQ(shedder_.GetOpenFraction(now_), 1);
}

TEST_F(LoadShedderTest, NewQueueDuringAnOverloadAdmitsNoLongWait) {
  OfferRequests(2s, 250us);
  OfferRequests(150ms, 2ms);
  now_ += 50ms;
  EXPECT_EQ(OfferRequests(1ms, 1ms), 1);
}

TEST_F(LoadShedderTest, StallJustAfterAnOverloadCausesNoRefusal) {
  OfferRequests(2s, 250us);
  OfferRequests(1500ms, 4ms);
  now_ += 100ms;
  EXPECT_EQ(OfferRequests(1s, 4ms), 0);
}

TEST_F(LoadShedderTest, ThrottleEndsOnceTheDemandFallsBelowTheRateThatWasServed) {
  OfferRequests(2s, 250us);
  ASSERT_LT(shedder_.GetOpenFraction(now_), 0.3);
  EXPECT_EQ(shedder_.GetOpenFraction(now_ + 500ms), 1);
}

TEST_F(LoadShedderTest, LongStandingQueueStopsNearlyAllStreams) {
  OfferRequests(2s, 250us);
  now_ += 200ms;
  OfferRequests(10ms, 250us);
  EXPECT_LT(shedder_.GetOpenFraction(now_), 0.03);
}

TEST_F(LoadShedderTest, QueueOfAStallCausesNoRefusal) {
  OfferRequests(5s, 1500us);
  now_ += 200ms;
  EXPECT_EQ(OfferRequests(2s, 1500us), 0);
}

TEST_F(LoadShedderTest, HandshakesGiveWayBeforeStreams) {
  OfferRequests(5s, 2ms);
  EXPECT_TRUE(shedder_.AdmitHandshake(now_));
  EXPECT_EQ(OfferRequests(200ms, 800us), 0);
  for (int index = 0; index < 300; ++index) {
    ASSERT_FALSE(shedder_.AdmitHandshake(now_));
  }
  EXPECT_EQ(OfferRequests(100ms, 500us), 0);
  EXPECT_GT(max_wait_, 100ms);
  EXPECT_EQ(shedder_.GetOpenFraction(now_), 1);
}

TEST_F(LoadShedderTest, SingleHandshakeExcusesNoQueueOfStreams) {
  OfferRequests(5s, 2ms);
  OfferRequests(200ms, 800us);
  EXPECT_FALSE(shedder_.AdmitHandshake(now_));
  EXPECT_GT(OfferRequests(100ms, 500us), 0);
  EXPECT_LT(max_wait_, 100ms);
}

TEST_F(LoadShedderTest, OnlyLastingDropsPostponeTimeouts) {
  const Instant pause_start_time = now_ - 3s;
  for (int index = 0; index < 200; ++index, now_ += 1ms) {
    EXPECT_FALSE(shedder_.AdmitDatagram(now_, pause_start_time + (index * 10ms)));
  }
  EXPECT_FALSE(shedder_.IsDroppingInput(now_));

  for (int index = 0; index < 500; ++index, now_ += 1ms) {
    EXPECT_FALSE(shedder_.AdmitDatagram(now_, now_ - 410ms));
  }
  EXPECT_TRUE(shedder_.IsDroppingInput(now_));
  EXPECT_FALSE(shedder_.IsDroppingInput(now_ + 1s));
}

TEST_F(LoadShedderTest, NodeWithFewLinksShedsNothing) {
  EXPECT_FALSE(shedder_.AdmitDatagram(now_, now_ - 1s));
  monitor_.SetLinkCount(40);
  EXPECT_TRUE(shedder_.AdmitDatagram(now_, now_ - 1s));
  EXPECT_EQ(OfferRequests(1s, 250us), 0);
}

}  // namespace
}  // namespace vantage
