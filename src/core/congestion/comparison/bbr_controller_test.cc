#include "congestion/comparison/bbr_controller.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

TEST(BbrControllerTest, FillsTheLinkWithoutFillingTheBuffer) {
  const auto result = MeasureSteadyState(BbrController());
  EXPECT_GT(result.utilization, 0.95);
  EXPECT_LT(result.mean_queue_delay, 10ms);
  // The probing phase queues a quarter of the 50 ms round trip.
  EXPECT_GT(result.max_queue_delay, 10ms);
}

TEST(BbrControllerTest, ToleratesRandomLoss) {
  EXPECT_GT(MeasureSteadyState(BbrController(), {.loss_rate = 0.03}).utilization, 0.85);
}

TEST(BbrControllerTest, FollowsRateChanges) {
  BbrController controller;
  TestBottleneck bottleneck(controller);
  for (const double rate : {20, 5, 50}) {
    const TestBottleneck::Path path{.rate = Bandwidth::FromMbps(rate)};
    bottleneck.RunFor(15s, path);
    const auto result = bottleneck.RunFor(10s, path);
    EXPECT_GT(result.utilization, 0.9) << rate;
    EXPECT_LT(result.mean_queue_delay, 20ms) << rate;
  }
}

TEST(BbrControllerTest, RecoversFromAnOutage) {
  BbrController controller;
  TestBottleneck bottleneck(controller);
  bottleneck.RunFor(3s, {});
  bottleneck.RunFor(2s, {.loss_rate = 1});
  EXPECT_EQ(controller.GetWindow(), 4 * CircuitController::kPacketSize);
  EXPECT_GT(bottleneck.RunFor(4s, {}).utilization, 0.85);
}

}  // namespace
}  // namespace vantage
