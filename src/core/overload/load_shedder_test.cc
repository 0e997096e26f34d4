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
      runtime_.SetTime(now_, {});
      monitor_.AddEvent(now_, arrival_time_);
      shedder_.MeasureWait(now_, arrival_time_);
      const bool is_admitted = shedder_.AdmitRequest(now_, has_reply_backlog_);
      shedder_.CountStream(now_, 1, is_admitted);
      refusal_count += is_admitted ? 0 : 1;
      now_ += is_admitted ? 1000us : 100us;
    }
    return refusal_count;
  }

  Instant now_ = Instant() + 1h;
  Instant arrival_time_ = now_;
  Duration max_wait_{};
  bool has_reply_backlog_ = false;
  SeededRandom random_{1};
  Runtime runtime_{random_, now_, {}};
  LoadMonitor monitor_;
  LoadShedder shedder_{runtime_, monitor_};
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
  for (int index = 0; index < 20; ++index) {
    now_ += 10ms;
    runtime_.SetTime(now_, {});
  }
  OfferRequests(10ms, 250us);
  EXPECT_LT(shedder_.GetOpenFraction(now_), 0.03);
}

TEST_F(LoadShedderTest, QueueOfAStallCausesNoRefusal) {
  OfferRequests(5s, 1500us);
  now_ += 200ms;
  EXPECT_EQ(OfferRequests(2s, 1500us), 0);
}

TEST_F(LoadShedderTest, RepeatedStallsCauseNoRefusalIfTheDemandFits) {
  for (int index = 0; index < 20; ++index) {
    now_ += 350ms;
    EXPECT_EQ(OfferRequests(800ms, 2ms), 0);
  }
}

TEST_F(LoadShedderTest, StallsThatLeaveTooLittleTimeAreAnOverload) {
  int refusal_count = 0;
  for (int index = 0; index < 100; ++index) {
    now_ += 55ms;
    refusal_count += OfferRequests(100ms, 2ms);
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(LoadShedderTest, StallsDoNotProlongAnOverload) {
  ASSERT_GT(OfferRequests(2s, 250us), 0);
  for (int index = 0; index < 10; ++index) {
    now_ += 100ms;
    const int refusal_count = OfferRequests(500ms, 2ms);
    EXPECT_TRUE(index < 5 || refusal_count == 0) << "index=" << index;
  }
}

TEST_F(LoadShedderTest, BurstThatDrainsCausesNoRefusal) {
  OfferRequests(5s, 1300us);
  EXPECT_EQ(OfferRequests(1100ms, 800us), 0);
  EXPECT_EQ(OfferRequests(2s, 2ms), 0);
  EXPECT_GT(max_wait_, 250ms);
  EXPECT_EQ(shedder_.GetOpenFraction(now_), 1);
}

TEST_F(LoadShedderTest, OnlyManyHandshakesExcuseASurge) {
  OfferRequests(5s, 2ms);
  for (int index = 0; index < 500; ++index) {
    shedder_.CountHandshake();
  }
  EXPECT_EQ(OfferRequests(80ms, 250us), 0);
  OfferRequests(10s, 2ms);
  shedder_.CountHandshake();
  EXPECT_GT(OfferRequests(80ms, 250us), 0);
  EXPECT_LT(max_wait_, 100ms);
}

TEST_F(LoadShedderTest, RetransmissionsAfterALongStallAreNoSurge) {
  OfferRequests(5s, 2ms);
  now_ += 350ms;
  OfferRequests(800ms, 2ms);
  EXPECT_EQ(OfferRequests(80ms, 250us), 0);
}

TEST_F(LoadShedderTest, QueueThatStandsForThreeSecondsIsAnOverload) {
  OfferRequests(5s, 2ms);
  OfferRequests(200ms, 800us);
  EXPECT_EQ(OfferRequests(2800ms, 1ms), 0);
  EXPECT_GT(OfferRequests(400ms, 1ms), 0);
  EXPECT_EQ(OfferRequests(1s, 1ms), 0);
  EXPECT_LE(max_wait_, 20ms);
}

TEST_F(LoadShedderTest, OnlyALastingBacklogOfRepliesIsAnOverload) {
  has_reply_backlog_ = true;
  EXPECT_EQ(OfferRequests(2900ms, 2ms), 0);
  EXPECT_GT(OfferRequests(200ms, 2ms), 0);
  has_reply_backlog_ = false;
  EXPECT_EQ(OfferRequests(1s, 2ms), 0);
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
