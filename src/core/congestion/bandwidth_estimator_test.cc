#include "congestion/bandwidth_estimator.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

TEST(BandwidthEstimatorTest, OnlyARepeatedSlowTrainLowersTheQueuedRate) {
  BandwidthEstimator estimator;
  Instant now(1h);
  // Returns the queued rate in Mbit/s after a pair that waited 2 ms.
  const auto add_pair = [&](Duration span) {
    now += 100ms;
    estimator.AddPacket({now, 2ms, 1500}, /*is_consecutive=*/true, {}, 2ms);
    estimator.AddPacket({now, 2ms + span, 1500}, /*is_consecutive=*/true, {}, 2ms);
    estimator.AddPacket({now + 10ms, 2ms, 100}, /*is_consecutive=*/true, {}, 2ms);
    return estimator.GetBandwidth().queued.value_or(Bandwidth()).ToMbps();
  };
  for (int index = 0; index < 8; ++index) {
    add_pair(120us);
  }
  EXPECT_NEAR(add_pair(3ms), 100, 1);
  EXPECT_LT(add_pair(3ms), 20);
}

}  // namespace
}  // namespace vantage
