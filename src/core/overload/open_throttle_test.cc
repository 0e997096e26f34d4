#include "overload/open_throttle.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class OpenThrottleTest : public ::testing::Test {
 protected:
  // Offers a stream every 10 ms. The responder answers none.
  int CountAdmissions(Duration duration) {
    int admission_count = 0;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      admission_count += throttle_.AdmitStream(now_, /*rtt=*/100ms, random_) ? 1 : 0;
    }
    return admission_count;
  }

  Instant now_ = Instant() + 1h;
  SeededRandom random_{1};
  OpenThrottle throttle_;
};

TEST_F(OpenThrottleTest, AdmitsTheAnnouncedFractionAndCountsTheRest) {
  EXPECT_EQ(CountAdmissions(100ms), 10);
  EXPECT_FALSE(throttle_.HasUnreportedRefusal(now_));
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.25});
  EXPECT_EQ(CountAdmissions(400ms), 10);
  EXPECT_EQ(throttle_.GetRefusalCount(), 30);
  EXPECT_TRUE(throttle_.HasUnreportedRefusal(now_));
}

TEST_F(OpenThrottleTest, AcknowledgmentWithoutLimitEndsIt) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0});
  throttle_.SetLimit(now_, std::nullopt);
  EXPECT_EQ(CountAdmissions(1s), 100);
}

TEST_F(OpenThrottleTest, PausePrecedesTheFractionAndItsRefusalsAreNotCounted) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.5, .pause = 300ms});
  EXPECT_EQ(CountAdmissions(300ms), 0);
  EXPECT_EQ(CountAdmissions(200ms), 10);
  EXPECT_EQ(throttle_.GetRefusalCount(), 10);
}

TEST_F(OpenThrottleTest, OverloadedResponderThatFallsSilentGetsNoStreamForThreeSeconds) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.5});
  EXPECT_NEAR(CountAdmissions(700ms), 30, 1);
  EXPECT_EQ(CountAdmissions(2300ms), 0);
  CountAdmissions(200ms);
  EXPECT_EQ(CountAdmissions(1s), 100);
}

TEST_F(OpenThrottleTest, SilenceWithoutLimitRefusesNothing) {
  throttle_.SetLimit(now_, std::nullopt);
  EXPECT_EQ(CountAdmissions(3s), 300);
}

TEST_F(OpenThrottleTest, LimitExpiresWithoutTraffic) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.1});
  EXPECT_EQ(throttle_.GetOpenFraction(now_ + 1s, 100ms), 0.1);
  EXPECT_EQ(throttle_.GetOpenFraction(now_ + 2s, 100ms), 1);
}

TEST_F(OpenThrottleTest, CpuLimitAwaitsItsRenewalOnlyJustAfterItsExpiry) {
  const OpenLimitFrame limit{.open_fraction = 0.001, .bottleneck = Bottleneck::kCpu};
  throttle_.SetLimit(now_, limit);
  now_ += 2s;
  EXPECT_EQ(CountAdmissions(100ms), 1);

  throttle_.SetLimit(now_, limit);
  now_ += 2500ms;
  EXPECT_EQ(CountAdmissions(100ms), 10);
}

TEST_F(OpenThrottleTest, StreamsWithinTheShareIgnoreTheLimit) {
  throttle_.SetLimit(now_, OpenLimitFrame{.pause = 1s, .open_gap = 1s, .share_open_count = 7});
  throttle_.SetOpenCount(6);
  EXPECT_EQ(CountAdmissions(10ms), 1);
  throttle_.SetOpenCount(7);
  EXPECT_EQ(CountAdmissions(100ms), 0);
}

TEST_F(OpenThrottleTest, GapReplacesTheFraction) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.5, .open_gap = 100ms});
  EXPECT_EQ(CountAdmissions(410ms), 4);
  EXPECT_EQ(throttle_.GetRefusalCount(), 37);
}

}  // namespace
}  // namespace vantage
