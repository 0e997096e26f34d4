#include "network/release_metrics.h"

#include <gtest/gtest.h>

#include <cmath>

#include "network/report.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

// Two homes fetch 80 Mbit from 2 s on.
std::string FormatRelease(double origin_up_mbit, double home_up_mbit, double home_down_mbit) {
  return FormatNode("office", origin_up_mbit, 100) +
         FormatNode("home-a", home_up_mbit, home_down_mbit) +
         FormatNode("home-b", home_up_mbit, 100) + FormatPath("*", "*", 20) +
         "[release]\norigin = 'office'\nsize_mb = 10\n"
         "[[release.fetch]]\nfrom = 'home-*'\nstart_s = 2\n";
}

Metrics Measure(const std::string& tables, const RawResults& results = {}) {
  const Scenario scenario = MakeTestScenario(tables, "duration_s = 100");
  return ComputeMetrics(scenario, PlanWorkload(scenario), results);
}

double GetBound(const std::string& tables) { return Measure(tables).release.fetches.at(0).bound_s; }

TEST(ReleaseMetricsTest, BoundIsTheLargestOfThreeTerms) {
  EXPECT_NEAR(GetBound(FormatRelease(10, 50, 100)), 8, 1e-3);
  EXPECT_NEAR(GetBound(FormatRelease(100, 50, 4)), 20, 1e-3);
  EXPECT_NEAR(GetBound(FormatRelease(10, 3, 100)), 10, 1e-3);
}

TEST(ReleaseMetricsTest, KilledNodeNeedsNoCopyAndSendsUntilItsOutage) {
  const std::string tables = FormatRelease(100, 50, 4) + FormatEvent(3, "kill", "node = 'home-a'");
  const Metrics metrics = Measure(tables, {.fetches = {{2, {.finish = 6s}}}});
  EXPECT_NEAR(metrics.release.fetches.at(0).bound_ratio, 4 / 0.8, 1e-3);
  EXPECT_EQ(metrics.release.fetches.at(0).failed_count, 0);
  EXPECT_EQ(metrics.release.end_s, 6);
  EXPECT_EQ(metrics.no_route_count, 1);
}

TEST(ReleaseMetricsTest, MeasuresRequestsAndOriginCopiesUntilTheLastFetch) {
  const Metrics metrics =
      Measure(FormatRelease(10, 3, 100) + FormatTraffic("interactive", "home-a", "office",
                                                        "arrivals = 'periodic'\nrate_per_s = 1"),
              {.sent_bytes = {{0, std::vector<uint64_t>(100, 1'000'000)}},
               .fetches = {{1, {.finish = 12s}}, {2, {.finish = 17s}}}});
  EXPECT_NEAR(metrics.release.fetches.at(0).bound_ratio, 1.5, 1e-3);
  EXPECT_DOUBLE_EQ(metrics.release.origin_copy_count, 1.7);
  EXPECT_EQ(metrics.labels.at(0).time_ms.count, 17);
}

TEST(ReleaseMetricsTest, CorruptOrMissingCopyIsInfinitelySlow) {
  const Metrics metrics = Measure(FormatRelease(10, 3, 100),
                                  {.fetches = {{1, {.outcome = Outcome::kCorrupt, .finish = 5s}}}});
  EXPECT_TRUE(std::isinf(metrics.release.fetches.at(0).time_s.p50));
  EXPECT_NE(FormatSummaryLine(metrics).find("failed 2 corrupt 1 last_over_bound inf"),
            std::string::npos);
}

TEST(ReleaseMetricsTest, RejectsNodeThatFetchesTwiceOrIsTheOrigin) {
  for (const std::string node : {"home-a", "office"}) {
    const auto scenario =
        ParseScenario("name = 'test'\nduration_s = 10\n" + FormatRelease(1, 1, 1) +
                          "[[release.fetch]]\nfrom = '" + node + "'\n",
                      "file.toml");
    ASSERT_FALSE(scenario);
    EXPECT_NE(scenario.error().message.find(node + " is the origin or"), std::string::npos);
  }
}

}  // namespace
}  // namespace vantage::testbed
