// Shortened runs of the benchmark scenarios.

#include "benchmark_test_support.h"

namespace vantage::testbed {
namespace {

constexpr double kDurationSeconds = 18;
constexpr double kMinGoodputRatio = 0.7;

Metrics RunBenchmark(const std::string& name, ScenarioOverrides overrides = {}) {
  overrides.duration_s = overrides.duration_s.value_or(kDurationSeconds);
  return RunScenarioFile(name, overrides);
}

class SaturatedLinkTest : public testing::TestWithParam<std::string> {};

TEST_P(SaturatedLinkTest, RequestsWithoutLossTakeAtMostOneAndAHalfRoundTrips) {
  const Metrics metrics = RunBenchmark(GetParam(), {.disable_loss = true});
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_GE(metrics.bulk.goodput_ratio, kMinGoodputRatio);
  ASSERT_EQ(metrics.labels.size(), 2);
  for (const LabelMetrics& label : metrics.labels) {
    EXPECT_LE(label.rtt_ratio.p99, 1.5) << label.label;
  }
}

TEST_P(SaturatedLinkTest, LossAddsAtMostOneRoundTrip) {
  const Metrics metrics = RunBenchmark(GetParam());
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_GE(metrics.bulk.goodput_ratio, kMinGoodputRatio);
  for (const LabelMetrics& label : metrics.labels) {
    EXPECT_GT(label.lossy_rtt_ratio.count, 10) << label.label;
    EXPECT_LE(label.lossless_rtt_ratio.p99, 1.5) << label.label;
    EXPECT_LE(label.lossy_rtt_ratio.p99, 2.5) << label.label;
  }
}

INSTANTIATE_TEST_SUITE_P(Scenario, SaturatedLinkTest,
                         testing::Values("bufferbloat", "detour", "head_of_line", "long_haul"),
                         [](const auto& info) { return info.param; });

TEST(BenchmarkTest, DetourUsesTheRelayForRequestsAndBulk) {
  const Metrics metrics = RunBenchmark("detour", {.duration_s = 12});
  SCOPED_TRACE(FormatTextReport(metrics));
  // The direct path has 180 ms and 20 Mbit/s.
  EXPECT_LT(metrics.labels.at(0).time_ms.p95, 150);
  ASSERT_EQ(metrics.relays.size(), 1);
  EXPECT_GT(metrics.relays[0].mean_mbit, 70);
}

TEST(BenchmarkTest, RunDependsOnlyOnTheSeed) {
  const auto run = [](uint64_t seed) {
    Metrics metrics =
        RunBenchmark("studio/mass_failure", {.seed = seed, .duration_s = 36, .scale = 0.002});
    metrics.seed = 0;
    return FormatJsonReport(metrics);
  };
  const std::string first = run(5);
  EXPECT_NE(run(6), first);
  EXPECT_EQ(run(5), first);
}

}  // namespace
}  // namespace vantage::testbed
