#include <gtest/gtest-spi.h>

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

// Known bug: the offices pause together. About half of the seeds show it.
TEST(AnycastScenarioTest, SuddenCpuOverloadIsShedWithoutRefusal) {
  uint64_t failed_count = 0;
  for (uint64_t seed = 1; seed <= 30 && failed_count == 0; ++seed) {
    const Metrics metrics = RunScenarioFile(
        "cases/office_overload", {.seed = seed, .duration_s = 6}, {.packet_cost = 250us});
    for (const LabelMetrics& label : metrics.labels) {
      failed_count += label.failed_count;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0), "failed_count");
}

}  // namespace
}  // namespace vantage::testbed
