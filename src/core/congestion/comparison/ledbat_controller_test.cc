#include "congestion/comparison/ledbat_controller.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

TEST(LedbatControllerTest, HoldsTheQueueAtTheTarget) {
  for (const Duration target : {5ms, 25ms}) {
    const auto result = MeasureSteadyState(LedbatController(target, LossResponse::kReduceWindow));
    EXPECT_GT(result.utilization, 0.99);
    EXPECT_NEAR(ToMilliseconds(result.mean_queue_delay), ToMilliseconds(target), 1);
  }
}

TEST(LedbatControllerTest, RandomLossLowersTheRateUnlessIgnored) {
  const TestBottleneck::Path path{.loss_rate = 0.02};
  EXPECT_LT(
      MeasureSteadyState(LedbatController(5ms, LossResponse::kReduceWindow), path).utilization,
      0.2);
  EXPECT_GT(MeasureSteadyState(LedbatController(5ms, LossResponse::kIgnore), path).utilization,
            0.95);
}

}  // namespace
}  // namespace vantage
