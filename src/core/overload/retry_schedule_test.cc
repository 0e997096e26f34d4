#include "overload/retry_schedule.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kNow = Instant() + 1h;

TEST(RetryScheduleTest, SpacesRetriesByTheirServiceTimeUpToTheMaximumDelay) {
  RetrySchedule schedule;
  for (Duration delay = RetrySchedule::kMinDelay; delay <= RetrySchedule::kMaxDelay; delay += 2ms) {
    ASSERT_EQ(schedule.Reserve(kNow, 2ms), delay);
  }
  EXPECT_EQ(schedule.Reserve(kNow, 2ms), 0s);
  EXPECT_EQ(schedule.Reserve(kNow + 1s, 2ms), RetrySchedule::kMaxDelay - 1s + 2ms);
  EXPECT_EQ(schedule.Reserve(kNow + 1min, 2ms), RetrySchedule::kMinDelay);
}

}  // namespace
}  // namespace vantage
