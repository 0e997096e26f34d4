#include "emulator/timing_histogram.h"

#include <gtest/gtest.h>

namespace vantage::testbed {
namespace {

TEST(TimingHistogramTest, ReportsQuantilesAndExactMaximum) {
  TimingHistogram histogram;
  EXPECT_EQ(histogram.GetQuantile(0.99), 0s);
  for (int index = 0; index < 98; ++index) {
    histogram.AddSample(25us);
  }
  TimingHistogram other;
  other.AddSample(1995us);
  other.AddSample(3s);
  histogram.Merge(other);
  EXPECT_EQ(histogram.GetQuantile(0.5), 30us);
  EXPECT_EQ(histogram.GetQuantile(0.99), 2ms);
  EXPECT_EQ(histogram.GetMax(), 3s);
}

}  // namespace
}  // namespace vantage::testbed
