#include "congestion/token_bucket_detector.h"

#include <gtest/gtest.h>

namespace vantage {
namespace {

constexpr Instant kStart(100s);
constexpr Bandwidth kRate = Bandwidth::FromMbps(20);

// Adds windows of 50 ms for half a second, every second one at `variation` times kRate.
bool IsDetectedAfterSlowWindows(double variation) {
  TokenBucketDetector detector;
  for (int index = 0; index < 10; ++index) {
    detector.AddSlowWindow(kStart + (index * 50ms), index % 2 == 0 ? kRate : kRate * variation);
  }
  return detector.IsDetected(kStart + 500ms);
}

TEST(TokenBucketDetectorTest, OnlyASteadyRateIsDetected) {
  EXPECT_TRUE(IsDetectedAfterSlowWindows(1.005));
  EXPECT_FALSE(IsDetectedAfterSlowWindows(1.03));
}

TEST(TokenBucketDetectorTest, RepeatedCapacityIsDetectedForThirtySeconds) {
  TokenBucketDetector detector;
  EXPECT_FALSE(detector.ConfirmCapacity(kStart, kRate));
  detector.HandleDiscardedCapacity(kRate);
  EXPECT_FALSE(detector.ConfirmCapacity(kStart, kRate * 1.1));
  EXPECT_FALSE(detector.IsDetected(kStart));

  EXPECT_TRUE(detector.ConfirmCapacity(kStart, kRate * 1.02));
  EXPECT_TRUE(detector.IsDetected(kStart + 29s));
  EXPECT_FALSE(detector.IsDetected(kStart + 30s));
}

}  // namespace
}  // namespace vantage
