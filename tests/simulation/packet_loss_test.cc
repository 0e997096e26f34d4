// Reordering, loss of whole GSO batches, and relays that become lossy.

#include <gtest/gtest.h>

#include "benchmark_test_support.h"
#include "routing_test_support.h"

namespace vantage::testbed {
namespace {

Scenario MakePull(std::string_view home_extra, std::string_view path_extra) {
  return MakeTestScenario(
      FormatNode("home", 10, 30, fmt::format("buffer_ms = 300\n{}", home_extra)) +
          FormatNode("office", 200, 200) + FormatPath("home", "office", 60, path_extra) +
          FormatTraffic("bulk", "home", "office") +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 50\nrequest_bytes = 200\nresponse_bytes = 10000"),
      "settle_s = 5\nduration_s = 25\nwarmup_s = 8");
}

TEST(PacketLossTest, ReorderedPacketsAreNeitherReportedLostNorResent) {
  for (const Scenario& scenario : {MakePull("jitter_ms = 5\njitter_reorders = true", ""),
                                   MakePull("jitter_ms = 30\njitter_reorders = true", ""),
                                   MakePull("", "reorder_percent = 25")}) {
    SCOPED_TRACE(fmt::format("jitter_ms={}", ToMilliseconds(scenario.nodes[0].jitter)));
    WorkloadRunner runner(scenario);
    const Metrics metrics = runner.Run();
    ExpectNoFailure(metrics);
    EXPECT_GT(metrics.bulk.goodput_ratio, 0.8);

    const auto counters = GetNode(runner.GetSimulator(), "office").GetStatus().counters;
    EXPECT_LT(counters.packets_lost, counters.datagrams_sent / 200);
    const CircuitMetrics circuit =
        GetNode(runner.GetSimulator(), "home").ListSessions().at(0).circuits.at(0);
    EXPECT_LT(circuit.inbound_hops.at(0).loss.rate, 0.005);
  }
}

TEST(PacketLossTest, BatchLossCostsNoMoreGoodputThanPacketLoss) {
  const Metrics packet_loss = WorkloadRunner(MakePull("", "loss_percent = 2")).Run();
  const Metrics batch_loss =
      WorkloadRunner(MakePull("", "loss_percent = 2\nbatch_loss = true")).Run();

  EXPECT_GT(batch_loss.bulk.goodput_ratio, packet_loss.bulk.goodput_ratio - 0.02);
  EXPECT_LT(batch_loss.labels.at(0).floor_ratio.p99, 1.3);
}

// From 15 s on, the paths that match `between` lose 30%.
Scenario MakeLossyDetour(std::string_view traffic, std::string_view between) {
  return MakeTestScenario(
      FormatDetour() + std::string(traffic) +
          FormatEvent(15, "set_path", fmt::format("between = {}\nloss_percent = 30", between)),
      kTiming);
}

std::string FormatLookups() {
  return FormatTraffic("interactive", "home", "office",
                       "rate_per_s = 10\nrequest_bytes = 200\nresponse_bytes = 10000");
}

TEST(PacketLossTest, SessionLeavesALossyRelayWithinThreeSeconds) {
  for (const std::string& traffic :
       {FormatLookups(), FormatTraffic("bulk", "home", "office"),
        FormatTraffic("bulk", "home", "office", "direction = 'push'")}) {
    SCOPED_TRACE(traffic);
    const Scenario scenario = MakeLossyDetour(traffic, "['relay-a', 'office']");
    WorkloadRunner runner(scenario);
    Simulator& simulator = runner.GetSimulator();
    simulator.RunUntil(15s);
    ASSERT_EQ(GetInteractiveRoute(simulator), Names{"relay-a"});

    simulator.RunUntil(18s);
    EXPECT_EQ(GetInteractiveRoute(simulator), Names{"relay-b"});
    EXPECT_FALSE(ListBulkRoutes(simulator).contains({"relay-a"}));
  }
}

TEST(PacketLossTest, SessionReturnsToItsRelayIfEveryRouteIsLossy) {
  const Scenario scenario = MakeLossyDetour(FormatLookups(), "['home', '*']");
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(25s);
  EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()), Names{"relay-a"});
}

}  // namespace
}  // namespace vantage::testbed
