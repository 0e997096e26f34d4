// P4 where the fastest path is too narrow for the requests of all the homes that share it.

#include "benchmark_test_support.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

TEST(NarrowPathTest, SessionsDoNotOscillateBetweenAFullDirectPathAndARelay) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 50, "buffer_ms = 100\ncount = 12") + FormatNode("office", 200, 200) +
          FormatNode("relay", 200, 200) + FormatPath("*", "*", 110, "loss_percent = 0.5") +
          FormatPath("home", "office", 160, "loss_percent = 1\nrate_mbit = 2\nbuffer_ms = 200") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 1.5\nrequest_bytes = 200\nresponse_bytes = 10000"),
      "settle_s = 10\nduration_s = 400\nwarmup_s = 20");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.p99_latency_ratio, 1.5);
}

// Like bench/scenarios/region_degrades.toml, with a third of the homes.
TEST(NarrowPathTest, RequestsAndPullsLeaveARegionsPathsWithinThreeSeconds) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Scenario scenario = MakeTestScenario(
        FormatNode("home", 20, 80, "buffer_ms = 200\naccess_delay_ms = [2, 6]\ncount = 24") +
            FormatNode("office", 70, 70, "buffer_ms = 100\ncount = 2\nsite_count = 2") +
            FormatNode("branch", 30, 30) +
            FormatNode("home-relay", 80, 200, "buffer_ms = 100\ncount = 4") +
            FormatPath("*", "*", 28, "loss_percent = 0.5") +
            FormatPath("home", "office-*", 45, "loss_percent = 1") +
            FormatTraffic("interactive", "home-[0-9]*", "office-*",
                          "zipf = 1\nrate_per_s = 3\nrequest_bytes = 200\n"
                          "response_bytes = [1000, 20000]") +
            FormatTraffic("bulk", "home-[0-9]*", "office-*", "fraction = 0.4") +
            FormatEvent(10, "set_path",
                        "between = ['home', 'office-*']\nrtt_ms = 160\nloss_percent = 3\n"
                        "rate_mbit = 2"),
        fmt::format("seed = {}\nsettle_s = 15\nduration_s = 30\nwarmup_s = 13", seed));
    const Metrics metrics = WorkloadRunner(scenario).Run();
    SCOPED_TRACE(FormatTextReport(metrics));
    ExpectNoFailure(metrics);
    EXPECT_LT(metrics.labels.at(0).floor_ratio.p95, 1.3);
    EXPECT_LT(metrics.slowest_request_ms, 1000);
    EXPECT_GT(metrics.bulk.goodput_ratio, 0.8);
    EXPECT_LT(metrics.bulk.longest_stall_ms, 3000);
  }
}

// The lookups take 8 Mbit/s. The other site's relay adds a fifth to their round trip.
TEST(NarrowPathTest, SessionsLeaveAllRelaysBehindANarrowPath) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 50, "buffer_ms = 100\ncount = 10") + FormatNode("office", 100, 100) +
          FormatNode("home-relay", 100, 100) + FormatPath("*", "*", 48, "loss_percent = 0.5") +
          FormatTraffic("interactive", "home-[0-9]*", "office",
                        "rate_per_s = 10\nrequest_bytes = 200\nresponse_bytes = 10000") +
          FormatNode("home-near", 100, 100, "buffer_ms = 100\ncount = 4") +
          FormatPath("home-near", "*", 40) + FormatPath("home", "office", 240) +
          FormatEvent(3, "set_path",
                      "between = ['home', 'home-near']\nrate_mbit = 7\nbuffer_ms = 80"),
      "settle_s = 15\nduration_s = 16\nwarmup_s = 6");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  SCOPED_TRACE(FormatTextReport(metrics));
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.labels.at(0).floor_ratio.p99, 2);
}

// The requests overflow the short buffer, which the home takes for an overload of its downlink.
TEST(NarrowPathTest, SessionLeavesAPathThatPassesForItsOwnDownlink) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Scenario scenario = MakeTestScenario(
        FormatNode("home", 20, 120) + FormatNode("office", 40, 40) +
            FormatNode("home-relay", 34, 90) + FormatPath("*", "*", 70, "loss_percent = 1") +
            FormatPath("home", "office", 112, "loss_percent = 1") +
            FormatTraffic("interactive", "home", "office",
                          "rate_per_s = 70\nrequest_bytes = 200\nresponse_bytes = 10000") +
            FormatTraffic("bulk", "home", "office") +
            FormatEvent(12, "set_path",
                        "between = ['home', 'office']\nrate_mbit = 2\nbuffer_ms = 20"),
        fmt::format("seed = {}\nsettle_s = 12\nduration_s = 19\nwarmup_s = 15", seed));
    const Metrics metrics = WorkloadRunner(scenario).Run();
    SCOPED_TRACE(FormatTextReport(metrics));
    ExpectNoFailure(metrics);
  }
}

TEST(NarrowPathTest, PullReturnsToADirectPathThatHasOnlyBecomeLonger) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 80) + FormatNode("office", 200, 200) +
          FormatNode("home-relay", 20, 60) + FormatPath("*", "*", 32) +
          FormatPath("home", "office", 54) +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 18\nrequest_bytes = 200\nresponse_bytes = 10000") +
          FormatTraffic("bulk", "home", "office") +
          FormatEvent(12, "set_path", "between = ['home', 'office']\nrtt_ms = 132"),
      "settle_s = 12\nduration_s = 26\nwarmup_s = 20");
  EXPECT_GT(WorkloadRunner(scenario).Run().bulk.goodput_mbit, 55);
}

TEST(NarrowPathTest, PullSpreadsOverSeveralHomesWithinSixSeconds) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 200) + FormatNode("office", 200, 200) +
          FormatNode("home-relay", 20, 20, "buffer_ms = 100\ncount = 4") +
          FormatPath("*", "*", 40) +
          FormatPath("home", "office", 40, "rate_mbit = 60\nbuffer_ms = 50") +
          FormatTraffic("bulk", "home", "office") +
          FormatEvent(12, "set_path", "between = ['home', 'office']\nrate_mbit = 5"),
      "settle_s = 15\nduration_s = 22\nwarmup_s = 18");
  EXPECT_GT(WorkloadRunner(scenario).Run().bulk.goodput_mbit, 50);
}

}  // namespace
}  // namespace vantage::testbed
