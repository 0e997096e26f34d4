#include "benchmark_test_support.h"

namespace vantage::testbed {
namespace {

TEST(AnycastScenarioTest, RequestsMeetTheirNewFloorOneSecondAfterOfficeFailure) {
  const Metrics metrics = RunScenarioFile("cases/office_failure", {.duration_s = 20});
  ExpectNoFailure(metrics);
  EXPECT_EQ(metrics.labels.size(), 3);
  EXPECT_LT(metrics.p99_latency_ratio, 1.5);
}

TEST(AnycastScenarioTest, OverloadedOfficeShedsWithoutRefusal) {
  const Metrics metrics = RunScenarioFile("cases/office_overload", {.duration_s = 8});
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 1000);
}

}  // namespace
}  // namespace vantage::testbed
