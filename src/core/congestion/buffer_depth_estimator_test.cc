#include "congestion/buffer_depth_estimator.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace vantage {
namespace {

// Feeds 30 s of packets at 200 Mbit/s with 3% random loss. `get_delay` takes the packet's index,
// and a delay of `depth` or more overflows.
std::optional<Duration> EstimateDepth(const std::function<Duration(int)>& get_delay,
                                      Duration depth) {
  constexpr Duration kInterval = 60us;
  SeededRandom random(1);
  BufferDepthEstimator estimator;
  for (int index = 0; index < 30s / kInterval; ++index) {
    const Duration delay = get_delay(index);
    estimator.AddFeedback({.sample = {Instant(index * kInterval), delay, 1500},
                           .queue_delay = delay,
                           .is_lost = delay >= depth || random.DrawFraction() < 0.03});
  }
  return estimator.GetDepth();
}

TEST(BufferDepthEstimatorTest, LossAtTheHighestDelayShowsTheDepth) {
  const auto get_rising_delay = [](int index) { return (index % 102) * 30us; };
  EXPECT_NEAR(ToMilliseconds(EstimateDepth(get_rising_delay, 3ms).value()), 3, 0.3);
}

TEST(BufferDepthEstimatorTest, RandomLossAfterHostStallsShowsNone) {
  // Every 100 packets a host stalls for 1.2 ms and then delivers those that waited together.
  const auto get_stalled_delay = [](int index) { return std::max(0, 20 - (index % 100)) * 60us; };
  EXPECT_FALSE(EstimateDepth(get_stalled_delay, 1s));
}

TEST(BufferDepthEstimatorTest, OnlySpacedPacketsShowThatTheBufferHoldsALongBatch) {
  const auto has_held_long_batch = [](Duration queue_delay, Duration arrival_gap) {
    BufferDepthEstimator estimator;
    for (int index = 0; index < 100; ++index) {
      estimator.AddFeedback({.sample = {Instant(1s + (index * arrival_gap)), 40ms, 1500},
                             .queue_delay = queue_delay});
    }
    return estimator.HasHeldLongBatch();
  };
  EXPECT_TRUE(has_held_long_batch(6ms, 120us));
  EXPECT_FALSE(has_held_long_batch(kMinBufferDepth, 120us));
  EXPECT_FALSE(has_held_long_batch(6ms, 2us));
}

}  // namespace
}  // namespace vantage
