#include "congestion/comparison/comparison_controllers.h"

#include <gtest/gtest.h>

#include "congestion/test_bottleneck.h"

namespace vantage {
namespace {

double MeasureUtilizationWithLoss(std::string_view name) {
  const auto controller = CreateComparisonController(name).value();
  return TestBottleneck(*controller).RunFor(30s, {.loss_rate = 0.02}).utilization;
}

TEST(ComparisonControllersTest, NameSelectsTheLossResponse) {
  for (const char* name : {"bbr", "vegas_delay_only", "ledbat_delay_only"}) {
    EXPECT_GT(MeasureUtilizationWithLoss(name), 0.8) << name;
  }
  for (const char* name : {"cubic", "vegas", "ledbat"}) {
    EXPECT_LT(MeasureUtilizationWithLoss(name), 0.2) << name;
  }
}

TEST(ComparisonControllersTest, RejectsAnUnknownName) {
  EXPECT_FALSE(CreateComparisonController("reno"));
}

}  // namespace
}  // namespace vantage
