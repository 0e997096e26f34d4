// The choice of bulk routes, and herding.

#include <gtest/gtest.h>

#include <algorithm>

#include "benchmark_test_support.h"
#include "network/report.h"
#include "routing_test_support.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

TEST(BulkRoutingTest, PullSpreadsOverDisjointBottlenecks) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour(100, 10) + FormatPath("home", "office", 100, "rate_mbit = 10") +
                           FormatTraffic("bulk", "home", "office"),
                       kTiming);
  WorkloadRunner runner(scenario);
  EXPECT_GT(runner.Run().bulk.goodput_mbit, 24);
  EXPECT_EQ(ListBulkRoutes(runner.GetSimulator()).size(), 3);
}

// Every packet train shows 20 Mbit/s, as it would on a downlink of that rate.
TEST(BulkRoutingTest, PullSpreadsOverThreePathsOfEqualRate) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour(100, 200) + FormatPath("home", "*", 45, "rate_mbit = 20") +
                           FormatTraffic("bulk", "home", "office"),
                       kTiming);
  EXPECT_GT(WorkloadRunner(scenario).Run().bulk.goodput_mbit, 48);
}

TEST(BulkRoutingTest, PushDoesNotTakeTheRoutesOfAPull) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const Scenario scenario = MakeTestScenario(
        FormatDetour(100, 30) + FormatTraffic("bulk", "home", "office") +
            FormatTraffic("bulk", "home", "office", "direction = 'push'\nstart_s = 12"),
        kTiming, {.seed = seed});
    WorkloadRunner runner(scenario);
    Simulator& simulator = runner.GetSimulator();
    // From about 15 s the push tries further routes of its own.
    simulator.RunUntil(13500ms);

    // In about two seeds of five, the pull has no second route yet.
    if (seed == 1) {
      EXPECT_GT(ListBulkRoutes(simulator).size(), 1);
    }
    EXPECT_EQ(ListRoutes(simulator,
                         [](const CircuitRoles& roles, CircuitNumber number) {
                           return std::ranges::count(roles.push, number) > 0;
                         }),
              std::set<Names>{})
        << seed;
  }
}

// The push's trial of a second route falls within the measured time.
TEST(BulkRoutingTest, TrialOnAFullUplinkBarelyDelaysRequests) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 15, 100, "buffer_ms = 1000") + FormatNode("office", 200, 200) +
          FormatNode("relay", 200, 200) + FormatPath("*", "*", 150) +
          FormatTraffic("bulk", "home", "office", "direction = 'push'") +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 50\nrequest_bytes = 100\nresponse_bytes = 100"),
      "settle_s = 8\nduration_s = 10\nwarmup_s = 2");
  const Metrics metrics = WorkloadRunner(scenario).Run();

  EXPECT_EQ(metrics.relays.size(), 1);
  EXPECT_LT(metrics.labels.at(0).time_ms.max, 150 + 15) << FormatTextReport(metrics);
}

// The other homes keep the office's uplink full, and 15 neighbours share the narrow path.
TEST(BulkRoutingTest, PullBelowItsShareOfAFullOfficeFindsAHomeInAnotherCity) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 50, 50, "buffer_ms = 100\ncount = 16") + FormatNode("office", 40, 40) +
          FormatNode("home-busy", 50, 50, "buffer_ms = 100\ncount = 9\nsite_count = 9") +
          FormatNode("home-idle", 50, 50) + FormatPath("*", "*", 60) +
          FormatPath("home-idle", "*", 40) + FormatPath("home", "office", 60, "rate_mbit = 0.5") +
          FormatTraffic("bulk", "home-busy-*", "office") +
          FormatTraffic("bulk", "home-0", "office", "start_s = 3"),
      kTiming);
  const Metrics metrics = WorkloadRunner(scenario, {.tuning = {.large_mesh = true}}).Run();
  EXPECT_GT(metrics.bulk.lowest_share, 0.7) << FormatTextReport(metrics);
}

TEST(BulkRoutingTest, PullThatFillsTheHomeLinkStaysOnTheInteractiveRoute) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour(10) + FormatTraffic("bulk", "home", "office"),
                       "settle_s = 8\nduration_s = 60\nwarmup_s = 40");
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(59s);
  EXPECT_FALSE(ListBulkRoutes(runner.GetSimulator()).contains({}));
  EXPECT_GT(runner.Run().bulk.goodput_ratio, 0.85);
}

TEST(BulkRoutingTest, PullInALargeMeshLeavesRelaysThatGainNothing) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour(10) + FormatTraffic("bulk", "home", "office"),
                       "settle_s = 8\nduration_s = 60\nwarmup_s = 40");
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  runner.GetSimulator().RunUntil(59s);
  EXPECT_EQ(ListBulkRoutes(runner.GetSimulator()), std::set<Names>{{}});
  EXPECT_GT(runner.Run().bulk.goodput_ratio, 0.85);
}

TEST(BulkRoutingTest, PullLeavesANarrowDirectPathBesideARelayThatFillsTheHomeLink) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour(7) + FormatPath("home", "office", 200, "rate_mbit = 2") +
                           FormatTraffic("bulk", "home", "office"),
                       kTiming);
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  runner.GetSimulator().RunUntil(29s);
  EXPECT_EQ(ListBulkRoutes(runner.GetSimulator()), std::set<Names>{{"relay-a"}});
}

// The relay's owner has priority on the relay's link, not on the receiver's.
TEST(BulkRoutingTest, PullThroughAHomeGetsAFairShareOfTheReceiversDownlink) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20) + FormatNode("office", 200, 200) + FormatNode("near", 200, 200) +
          FormatNode("home-relay", 100, 100) + FormatPath("home-relay", "*", 30) +
          FormatPath("home", "near", 60) + FormatTraffic("bulk", "home", "office") +
          FormatTraffic("bulk", "home", "near"),
      kTiming);
  EXPECT_GE(WorkloadRunner(scenario).Run().bulk.lowest_share, 0.7);
}

// The links of a large mesh search for their MTU only once the pull has begun.
TEST(BulkRoutingTest, RelayedPullInALargeMeshUsesFullPacketsWithinSeconds) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20) + FormatNode("office", 200, 200) + FormatNode("relay", 200, 200) +
          FormatPath("relay", "*", 30) + FormatTraffic("bulk", "home", "office"),
      kTiming);
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  Simulator& simulator = runner.GetSimulator();
  simulator.RunUntil(6s);
  uint32_t max_size = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    max_size = std::max(max_size, packet.size);
    return true;
  });
  simulator.RunUntil(7s);
  EXPECT_EQ(max_size, 1500);
}

// The links must not take each other for TCP, against which each would hold half of the path.
TEST(BulkRoutingTest, PullsThatShareANarrowPathDoNotKeepItsQueueFull) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20, "buffer_ms = 100\ncount = 3") + FormatNode("office", 200, 200) +
          FormatPath("home", "office", 400, "rate_mbit = 2\nbuffer_ms = 200\nloss_percent = 3") +
          FormatTraffic("bulk", "home-*", "office", "start_s = [0, 4]") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 5\nrequest_bytes = 200\nresponse_bytes = 100") +
          FormatTraffic("interactive", "home-*", "office",
                        "rate_per_s = 0.5\nrequest_bytes = 200\nresponse_bytes = 10000"),
      kTiming);
  EXPECT_LT(WorkloadRunner(scenario).Run().labels.at(0).excess_ms.p95, 100);
}

TEST(BulkRoutingTest, IdleHomeRelaysAroundANarrowPath) {
  const Scenario scenario =
      MakeTestScenario(FormatNode("home", 50, 50) + FormatNode("home-relay", 10, 10) +
                           FormatNode("office", 200, 200) + FormatPath("*", "*", 40) +
                           FormatPath("home", "office", 60, "rate_mbit = 5") +
                           FormatTraffic("bulk", "home", "office"),
                       kTiming);
  EXPECT_GT(WorkloadRunner(scenario).Run().bulk.goodput_mbit, 10);
}

// Returns the highest coefficient of variation of a relay's throughput.
double MeasureRelayVariation(const Tuning& tuning) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20, "buffer_ms = 100\ncount = 12") + FormatNode("office", 200, 200) +
          FormatNode("relay", 8, 8, "buffer_ms = 100\ncount = 3") + FormatPath("relay", "*", 40) +
          FormatTraffic("bulk", "home-*", "office"),
      "settle_s = 8\nduration_s = 30\nwarmup_s = 10");
  const Metrics metrics = WorkloadRunner(scenario, {.tuning = tuning}).Run();
  EXPECT_EQ(metrics.relays.size(), 3);
  return std::ranges::max(metrics.relays, {}, &RelayMetrics::variation).variation;
}

TEST(BulkRoutingTest, RelayLoadSettlesWhereTheNaivePolicyOscillates) {
  EXPECT_LT(MeasureRelayVariation({}), 0.1);
  EXPECT_GT(MeasureRelayVariation({.routing = "naive"}), 0.3);
}

}  // namespace
}  // namespace vantage::testbed
