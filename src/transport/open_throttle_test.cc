#include "transport/open_throttle.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

class OpenThrottleTest : public ::testing::Test {
 protected:
  // Offers a stream every 10 ms.
  int CountAdmissions(Duration duration) {
    int admission_count = 0;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      admission_count += throttle_.AdmitStream(now_) ? 1 : 0;
    }
    return admission_count;
  }

  Instant now_ = Instant() + 1h;
  OpenThrottle throttle_;
};

TEST_F(OpenThrottleTest, AdmitsTheAnnouncedFractionAndCountsTheRest) {
  EXPECT_EQ(CountAdmissions(100ms), 10);
  EXPECT_FALSE(throttle_.HasRecentRefusal(now_));
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0.25});
  EXPECT_EQ(CountAdmissions(1s), 25);
  EXPECT_EQ(throttle_.GetRefusalCount(), 75);
  EXPECT_TRUE(throttle_.HasRecentRefusal(now_));
}

TEST_F(OpenThrottleTest, AcknowledgmentWithoutLimitEndsIt) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0});
  throttle_.SetLimit(now_, std::nullopt);
  EXPECT_EQ(CountAdmissions(1s), 100);
}

TEST_F(OpenThrottleTest, LowestLimitAdmitsOneProbePerSecondUntilItExpires) {
  throttle_.SetLimit(now_, OpenLimitFrame{.open_fraction = 0});
  EXPECT_EQ(CountAdmissions(2s), 2);
  EXPECT_EQ(CountAdmissions(1s), 100);
}

}  // namespace
}  // namespace vantage
