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

// Carries `earlier_rate` for 10 s, and then overflows in two windows at kRate and `second_rate`.
TokenBucketDetector MeasureBucket(Bandwidth earlier_rate, Bandwidth peak_rate,
                                  Bandwidth second_rate) {
  TokenBucketDetector detector;
  detector.AddWindow(kStart, earlier_rate, 10s, peak_rate);
  detector.HandleOverflow(kStart);
  detector.AddBusyWindow(kStart, kRate);
  detector.AddBusyWindow(kStart, second_rate);
  return detector;
}

TEST(TokenBucketDetectorTest, FillRateIsKeptForTwoMinutes) {
  TokenBucketDetector detector = MeasureBucket(kRate, kRate * 10, kRate);
  for (Instant now = kStart; now < kStart + 2min; now += 1s) {
    detector.AddWindow(now, kRate * 0.95, 1s, kRate * 10);
    ASSERT_EQ(detector.GetFillRate(now), kRate);
  }
  EXPECT_FALSE(detector.GetFillRate(kStart + 2min));
}

TEST(TokenBucketDetectorTest, LinkThatHasCarriedMoreIsNoBucket) {
  TokenBucketDetector detector = MeasureBucket(kRate * 5, kRate * 5, kRate);
  EXPECT_FALSE(detector.IsDetected(kStart));
  detector.HandleDiscardedCapacity(kRate);
  EXPECT_FALSE(detector.ConfirmCapacity(kStart, kRate));
}

TEST(TokenBucketDetectorTest, RateThatMayRiseIsNoFillRate) {
  // A short buffer, and what other programs leave over.
  EXPECT_FALSE(MeasureBucket(kRate, kRate * 1.2, kRate).GetFillRate(kStart));
  EXPECT_FALSE(MeasureBucket(kRate, kRate * 10, kRate * 0.9).GetFillRate(kStart));
}

}  // namespace
}  // namespace vantage
