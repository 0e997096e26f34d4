#include "congestion/competing_rate.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Returns the part of `capacity` that a link holds behind a steady queue.
double ComputeHeldFraction(Bandwidth capacity) {
  CompetingRate rate;
  rate.Start(Instant(), capacity / 100);
  for (Duration time = 0s; time < 10s; time += 50ms) {
    rate.AddSample(Instant(time), 100ms, capacity);
  }
  return rate.GetRate() / capacity;
}

TEST(CompetingRateTest, LinkHoldsHalfOfTheSlowestAccessLink) {
  EXPECT_GT(ComputeHeldFraction(Bandwidth::FromMbps(5)), 0.5);
}

TEST(CompetingRateTest, SixLinksCannotKeepANarrowCorePathFull) {
  EXPECT_LT(6 * ComputeHeldFraction(Bandwidth::FromMbps(2)), 1);
}

}  // namespace
}  // namespace vantage
