#include "congestion/delay_controller.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

// No link controller runs here, as if the link's had failed.
TEST(DelayControllerTest, BoundsTheQueueOfADeepBufferByItself) {
  const auto measurement = MeasureSteadyState(DelayController(), {.buffer_delay = 2s});
  EXPECT_GT(measurement.utilization, 0.98);
  EXPECT_LT(measurement.max_queue_delay, 30ms);
}

TEST(DelayControllerTest, IgnoresRandomLoss) {
  EXPECT_GT(MeasureSteadyState(DelayController(), {.loss_rate = 0.03}).utilization, 0.98);
}

}  // namespace
}  // namespace vantage
