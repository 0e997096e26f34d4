#include "congestion/preemption_schedule.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kStart = Instant(1h);

// Its rate is 1,000 bytes per millisecond.
PreemptionSchedule::Slot MakeSlot(uint16_t id, bool is_own, Duration start, Duration duration) {
  return {id, is_own, kStart + start, /*lead_time=*/40ms, duration, Bandwidth::FromMbps(8)};
}

TEST(PreemptionScheduleTest, OverlappingSlotsRunInTheOrderOfTheirStarts) {
  PreemptionSchedule schedule;
  schedule.AddSlot(MakeSlot(1, /*is_own=*/true, 50ms, 30ms));
  schedule.AddSlot(MakeSlot(2, /*is_own=*/false, 40ms, 20ms));
  EXPECT_EQ(schedule.GetEndTime(), kStart + 90ms);

  const PreemptionSchedule::ByteCounts counts = schedule.AdvanceTo(kStart + 65ms);
  EXPECT_NEAR(counts.yielded, 20'000, 1);
  EXPECT_NEAR(counts.gained, 5'000, 1);
  EXPECT_NEAR(schedule.AdvanceTo(kStart + 1s).gained, 25'000, 1);
  EXPECT_EQ(schedule.GetEndTime(), kDistantPast);
}

TEST(PreemptionScheduleTest, IgnoresCopiesAndSlotsBeyondItsBound) {
  PreemptionSchedule schedule;
  schedule.AddSlot(MakeSlot(0, /*is_own=*/false, 0ms, 1s));
  schedule.AddSlot(MakeSlot(0, /*is_own=*/false, 1ms, 1s));
  EXPECT_EQ(schedule.GetEndTime(), kStart + 1s);
  for (uint16_t id = 1; id < 100; ++id) {
    schedule.AddSlot(MakeSlot(id, /*is_own=*/false, 0ms, 1s));
  }
  EXPECT_EQ(schedule.GetEndTime(), kStart + 3s);
}

TEST(PreemptionScheduleTest, ExpectsAQueueOnlyFromTheLeadTimeToTheEndOfASlot) {
  PreemptionSchedule schedule;
  schedule.AddSlot(MakeSlot(1, /*is_own=*/false, 100ms, 20ms));
  schedule.AdvanceTo(kStart + 200ms);
  schedule.AddSlot(MakeSlot(2, /*is_own=*/false, 200ms, 2s));
  for (const Duration time : {65ms, 115ms, 165ms, 800ms}) {
    EXPECT_TRUE(schedule.ExpectsQueue(kStart + time)) << "time_ms=" << time / 1ms;
  }
  for (const Duration time : {50ms, 140ms, 1000ms}) {
    EXPECT_FALSE(schedule.ExpectsQueue(kStart + time)) << "time_ms=" << time / 1ms;
  }
}

}  // namespace
}  // namespace vantage
