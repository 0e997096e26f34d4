#include "congestion/comparison/cubic_controller.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

constexpr size_t kPacketSize = CircuitController::kPacketSize;

AckSample MakeSample(Duration send_time, size_t acked_count, size_t lost_count = 0) {
  return {.now = Instant(send_time + 500ms),
          .send_time = Instant(send_time),
          .rtt = 500ms,
          .acked_bytes = acked_count * kPacketSize,
          .lost_bytes = lost_count * kPacketSize,
          .is_controller_limited = true};
}

double GetWindowPackets(const CubicController& controller) {
  return static_cast<double>(controller.GetWindow()) / kPacketSize;
}

TEST(CubicControllerTest, FillsTheBuffer) {
  const auto result = MeasureSteadyState(CubicController());
  EXPECT_GT(result.utilization, 0.99);
  EXPECT_GT(result.mean_queue_delay, 120ms);
}

TEST(CubicControllerTest, MatchesTheRenoResponseFunctionAtHighLoss) {
  // RFC 9438, section 5.1: a mean window of 1.2 / sqrt(0.01) = 12 packets, of the path's 89.
  EXPECT_NEAR(MeasureSteadyState(CubicController(), {.loss_rate = 0.01}).utilization, 12.0 / 89,
              0.03);
}

TEST(CubicControllerTest, ReducesOncePerRoundAndFollowsTheCubicCurve) {
  CubicController controller;
  controller.HandleAck(MakeSample(0ms, 990));
  controller.HandleAck(MakeSample(10ms, 1, 1));
  controller.HandleAck(MakeSample(20ms, 1, 1));
  EXPECT_NEAR(GetWindowPackets(controller), 700, 0.01);

  // K = cbrt(300 / 0.4) = 9.1 s. Each acknowledgment covers a tenth of a window.
  Duration time = 1s;
  const auto run_until = [&](Duration end) {
    for (; time < end; time += 50ms) {
      controller.HandleAck(MakeSample(time, controller.GetWindow() / kPacketSize / 10));
    }
    return GetWindowPackets(controller);
  };
  EXPECT_NEAR(run_until(10100ms), 1000, 5);
  EXPECT_NEAR(run_until(19200ms), 1300, 20);
}

TEST(CubicControllerTest, DoesNotGrowWhileApplicationLimited) {
  CubicController controller;
  AckSample sample = MakeSample(0ms, 5);
  sample.is_controller_limited = false;
  controller.HandleAck(sample);
  EXPECT_EQ(GetWindowPackets(controller), 10);
}

TEST(CubicControllerTest, TimeoutRestartsSlowStart) {
  CubicController controller;
  controller.HandleAck(MakeSample(0ms, 90));
  controller.HandleTimeout();
  controller.HandleTimeout();
  EXPECT_EQ(GetWindowPackets(controller), 2);
  controller.HandleAck(MakeSample(2s, 60));
  EXPECT_EQ(GetWindowPackets(controller), 62);
}

}  // namespace
}  // namespace vantage
