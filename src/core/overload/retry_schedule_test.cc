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

TEST(RetryScheduleTest, RemembersADeferredOpenerUntilAfterItsRetry) {
  RetrySchedule schedule;
  const Duration delay = schedule.Reserve(kNow, 2ms);
  schedule.AddOpener(kNow, NodeId{1});
  EXPECT_TRUE(schedule.HasOpener(kNow + delay + 1s, NodeId{1}));
  EXPECT_FALSE(schedule.HasOpener(kNow + delay + 1s, NodeId{2}));
  EXPECT_FALSE(schedule.HasOpener(kNow + 1min, NodeId{1}));

  schedule.Reserve(kNow + 1min, 2ms);
  schedule.AddOpener(kNow + 1min, NodeId{2});
  EXPECT_FALSE(schedule.HasOpener(kNow + 1min, NodeId{1}));
}

}  // namespace
}  // namespace vantage
