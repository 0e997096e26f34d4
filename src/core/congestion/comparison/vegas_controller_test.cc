#include "congestion/comparison/vegas_controller.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

TEST(VegasControllerTest, KeepsTwoToFourPacketsQueued) {
  const TestBottleneck::Path path;
  const auto result = MeasureSteadyState(VegasController(LossResponse::kReduceWindow), path);
  const double queued_packets =
      path.rate.GetBytesIn(result.mean_queue_delay) / CircuitController::kPacketSize;
  EXPECT_GT(result.utilization, 0.99);
  EXPECT_NEAR(queued_packets, 3, 1.1);
}

TEST(VegasControllerTest, RandomLossLowersTheRateUnlessIgnored) {
  const TestBottleneck::Path path{.loss_rate = 0.02};
  EXPECT_LT(MeasureSteadyState(VegasController(LossResponse::kReduceWindow), path).utilization,
            0.2);
  EXPECT_GT(MeasureSteadyState(VegasController(LossResponse::kIgnore), path).utilization, 0.95);
}

}  // namespace
}  // namespace vantage
