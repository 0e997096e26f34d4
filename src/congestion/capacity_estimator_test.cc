#include "congestion/capacity_estimator.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

// Returns the estimate after 200 ms in which every link had the delay `common_delay`.
std::optional<Bandwidth> EstimateCapacity(double rate_mbit, double peak_rate_mbit,
                                          Duration common_delay) {
  CapacityEstimator estimator;
  for (Instant now; now < Instant(200ms); now += 20ms) {
    estimator.AddWindow(now, {.send_time = now,
                              .duration = 20ms,
                              .common_delay = common_delay,
                              .peak_rate = Bandwidth::FromMbps(peak_rate_mbit),
                              .rate = Bandwidth::FromMbps(rate_mbit),
                              .loop_delay = 80ms});
  }
  return estimator.GetCapacity();
}

TEST(CapacityEstimatorTest, RateServedBehindAQueueIsTheCapacity) {
  EXPECT_NEAR(EstimateCapacity(95, 100, 3ms).value().ToMbps(), 95, 0.1);
  EXPECT_FALSE(EstimateCapacity(95, 100, 0ms));
}

TEST(CapacityEstimatorTest, FarBelowThePeakRateOnlyALongQueueCounts) {
  EXPECT_FALSE(EstimateCapacity(65, 100, 3ms));
  EXPECT_NEAR(EstimateCapacity(65, 100, 18ms).value().ToMbps(), 65, 0.1);
}

}  // namespace
}  // namespace vantage
