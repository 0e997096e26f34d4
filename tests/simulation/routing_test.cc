// The choice of interactive routes, and NAT traversal.

#include <gtest/gtest.h>

#include "network/report.h"
#include "routing_test_support.h"
#include "simulator/route_monitor.h"
#include "simulator/workload_runner.h"

namespace vantage::testbed {
namespace {

TEST(RoutingTest, FirstRequestTakesOneRoundTripOfTheBestRoute) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour() + FormatRequests(), "settle_s = 8\nduration_s = 2");
  const Metrics metrics = WorkloadRunner(scenario).Run();
  EXPECT_LT(metrics.labels.at(0).time_ms.max, 70) << FormatTextReport(metrics);
}

TEST(RoutingTest, PingExplainsTheRouteBesideTheDirectPath) {
  const Scenario scenario = MakeTestScenario(FormatDetour(), kTiming);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);

  const PingReport report = RunPing(simulator, "home", "Office", true).value();

  ASSERT_EQ(report.route.hops.size(), 2);
  EXPECT_EQ(report.route.hops[0].to, "relay-a");
  EXPECT_NEAR(ToMilliseconds(report.route.hops[1].base_rtt), 30, 2);
  EXPECT_EQ(report.standby->relays, Names{"relay-b"});
  EXPECT_NEAR(ToMilliseconds(report.direct.base_rtt), 200, 2);
  EXPECT_NEAR(ToMilliseconds(report.idle_latency.median), 60, 2);
  EXPECT_GT(report.load->goodput.ToMbps(), 12);
  EXPECT_EQ(RunPing(simulator, "home", "atlantis").error().code, ErrorCode::kUnknownNode);
  EXPECT_EQ(RunPing(simulator, "home", "home").error().code, ErrorCode::kInvalidArgument);
}

TEST(RoutingTest, TwoRelaysAreUsedWhereTheyAreFastest) {
  const Scenario scenario = MakeTestScenario(
      FormatDetour() + FormatNode("home-relay", 50, 50) + FormatPath("home-relay", "*", 150) +
          FormatPath("home", "relay-*", 150) + FormatPath("home", "home-relay", 10) +
          FormatPath("home-relay", "relay-a", 10),
      kTiming);
  Simulator simulator(scenario);
  simulator.RunUntil(0s);
  EXPECT_EQ(RunPing(simulator, "home", "office")->route.relays, (Names{"home-relay", "relay-a"}));
}

TEST(RoutingTest, LossyRouteYieldsToASlightlySlowerOne) {
  const Scenario scenario = MakeTestScenario(
      FormatDetour() + FormatPath("home", "office", 55, "loss_percent = 20") + FormatRequests(),
      kTiming);
  WorkloadRunner runner(scenario);
  runner.Run();
  EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()), Names{"relay-a"});
}

TEST(RoutingTest, HomeRelayIsUsedOnlyByRequestsThatFitItsLimit) {
  for (const int rate_per_s : {1, 40}) {
    const Scenario scenario = MakeTestScenario(
        FormatNode("home", 50, 50) + FormatNode("home-relay", 10, 10) +
            FormatNode("office", 200, 200) + FormatPath("*", "*", 40) +
            FormatPath("home", "office", 120) +
            FormatTraffic(
                "interactive", "home", "office",
                fmt::format("rate_per_s = {}\nrequest_bytes = 200\nresponse_bytes = 10000",
                            rate_per_s)) +
            FormatTraffic("bulk", "home-relay", "office"),
        "settle_s = 8\nduration_s = 30\nwarmup_s = 6");
    WorkloadRunner runner(scenario);
    const RouteMonitor monitor(runner.GetSimulator());

    EXPECT_LT(runner.Run().labels.at(0).time_ms.p99, 135);
    EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()),
              rate_per_s == 1 ? Names{"home-relay"} : Names{});
    EXPECT_EQ(monitor.ComputeQuality().change_count, 0);
  }
}

TEST(RoutingTest, NarrowPathYieldsToASlightlySlowerOne) {
  const Scenario scenario = MakeTestScenario(
      FormatDetour() + FormatPath("home", "office", 50, "rate_mbit = 2") +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 2\nrequest_bytes = 200\nresponse_bytes = 10000"),
      kTiming);
  // The direct path takes 50 ms, and 40 ms more for the response.
  EXPECT_LT(WorkloadRunner(scenario).Run().labels.at(0).time_ms.p99, 75);
}

TEST(RoutingTest, LargeMeshUsesARelayThatSavesTenPercent) {
  const Scenario scenario = MakeTestScenario(
      FormatDetour() + FormatPath("home", "office", 67) + FormatRequests(), kTiming);
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  runner.Run();
  EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()), Names{"relay-a"});
}

TEST(RoutingTest, HomeOfAnotherCityRelaysWhenTheNearestCityFails) {
  const Scenario scenario =
      MakeTestScenario(FormatNode("home", 50, 50) + FormatNode("office", 200, 200) +
                           FormatNode("home-near", 50, 50, "buffer_ms = 100\ncount = 16") +
                           FormatNode("home-far", 50, 50) + FormatPath("*", "*", 30) +
                           FormatPath("home-far", "*", 40) + FormatPath("home", "office", 200) +
                           FormatRequests() + FormatEvent(5, "kill", "node = 'home-near-*'"),
                       kTiming);
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(9s);
  EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()), Names{"home-far"});
}

TEST(RoutingTest, RelayThatIsDisabledIsAvoided) {
  const Scenario scenario = MakeTestScenario(FormatDetour(), kTiming);
  Simulator simulator(scenario, {.configure = [&](NodeIndex node, NodeConfig& config) {
                        config.relay_enabled = scenario.nodes[node].name != "relay-a";
                      }});
  simulator.RunUntil(0s);
  EXPECT_EQ(RunPing(simulator, "home", "office")->route.relays, Names{"relay-b"});
}

// The parameter is the length of the outage in seconds. After the longer one, the failed circuit is
// gone and the route must be found again.
class RecoveryTest : public testing::TestWithParam<int> {};

TEST_P(RecoveryTest, TrafficReturnsToTheBetterRoute) {
  const Scenario scenario =
      MakeTestScenario(FormatDetour() + FormatRequests(), "settle_s = 8\nduration_s = 300");
  WorkloadRunner runner(scenario);
  Simulator& simulator = runner.GetSimulator();
  simulator.RunUntil(15s);
  simulator.Kill(GetIndex(simulator, "relay-a"));
  simulator.RunFor(GetParam() * 1s);
  EXPECT_EQ(GetInteractiveRoute(simulator), Names{"relay-b"});

  simulator.Restart(GetIndex(simulator, "relay-a"));
  simulator.RunFor(GetParam() < 60 ? 6s : 45s);
  EXPECT_EQ(GetInteractiveRoute(simulator), Names{"relay-a"});
  EXPECT_EQ(runner.Run().labels.at(0).failed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(OutageSeconds, RecoveryTest, testing::Values(3, 150));

// The copies of one burst exceed the standby's window, and no other interactive data follows them.
TEST(RoutingTest, CopiesThatWaitForTheWindowOfTheStandbyAreSent) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 200, 200) + FormatNode("office", 200, 200) +
          FormatNode("relay", 200, 200) + FormatPath("*", "*", 100) +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 5\nrequest_bytes = 100\nresponse_bytes = 100") +
          FormatTraffic("interactive", "home", "office",
                        "rate_per_s = 1000\nrequest_bytes = 200\nresponse_bytes = 10000\n"
                        "start_s = 1\nstop_s = 1.03"),
      "settle_s = 8\nduration_s = 4\nwarmup_s = 0");
  WorkloadRunner runner(scenario, {.tuning = {.standby_copy = true}});
  runner.GetSimulator().RunUntil(3s);

  const std::vector<SessionMetrics> sessions =
      GetNode(runner.GetSimulator(), "home").ListSessions();
  const auto session = std::ranges::find(sessions, GetNodeId("office"), &SessionMetrics::peer);
  ASSERT_EQ(session->circuits.size(), 2);
  for (const CircuitMetrics& circuit : session->circuits) {
    EXPECT_GT(circuit.interactive_bytes_received, 200'000)
        << "relay_count=" << circuit.route.size();
  }
}

TEST(RoutingTest, CandidatesRaceWhenTheStandbyFailsToo) {
  const Scenario scenario = MakeTestScenario(
      FormatDetour() + FormatRequests() + FormatEvent(20, "pause", "node = 'relay-*'"), kTiming);
  const LabelMetrics label = WorkloadRunner(scenario).Run().labels.at(0);
  EXPECT_EQ(label.failed_count, 0);
  EXPECT_LT(label.time_ms.max, 1500);
}

TEST(RoutingTest, RoutesCaptureTheGainOfRelaysAndThenStay) {
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 50, 50, "buffer_ms = 100\ncount = 30\nsite_count = 30") +
          FormatNode("office", 200, 200, "buffer_ms = 100\ncount = 2\nsite_count = 2") +
          "[[path]]\nbetween = ['*', '*']\nrtt_ms = [20, 150]\nrtt_factor = [1, 2]\n"
          "loss_percent = 1\n" +
          FormatTraffic("idle", "home-*", "office-*", "streams = 1"),
      "settle_s = 8\nduration_s = 120\nwarmup_s = 12");
  WorkloadRunner runner(scenario);
  const RouteMonitor monitor(runner.GetSimulator());
  runner.Run();

  const RouteQuality quality = monitor.ComputeQuality();
  EXPECT_GT(quality.route_counts[1], 0);
  EXPECT_GE(quality.captured_gain, 0.85) << monitor.FormatQuality();
  EXPECT_LE(quality.worst_direct_ratio, 1.05);
  EXPECT_LE(quality.max_session_change_count, 1);
}

TEST(RoutingTest, MonitorShowsNoGainOnTheDirectPolicy) {
  const Scenario scenario = MakeTestScenario(FormatDetour() + FormatRequests(), kTiming);
  WorkloadRunner runner(scenario, {.tuning = {.routing = "direct"}});
  const RouteMonitor monitor(runner.GetSimulator());
  runner.Run();
  EXPECT_EQ(monitor.ComputeQuality().captured_gain, 0);
}

struct NatCase {
  std::string source_nat;
  std::string destination_nat;
  bool is_direct = false;
};

class NatTraversalTest : public testing::TestWithParam<NatCase> {};

// The homes are idle for longer than a mapping lasts, and offer no service.
TEST_P(NatTraversalTest, HomeIsReachableAndDirectWherePossible) {
  const auto format_home = [](std::string_view name, std::string_view nat) {
    return FormatNode(name, 20, 20, fmt::format("buffer_ms = 100\nnat = '{}'", nat));
  };
  const Scenario scenario =
      MakeTestScenario(format_home("home-a", GetParam().source_nat) +
                           format_home("home-b", GetParam().destination_nat) +
                           FormatNode("office", 200, 200, "buffer_ms = 100\ncount = 2") +
                           FormatPath("*", "*", 60) + FormatPath("home-a", "home-b", 20),
                       "settle_s = 100\nduration_s = 10");
  Simulator simulator(scenario);
  simulator.RunUntil(0s);

  const PingReport report = RunPing(simulator, "home-a", "home-b").value();

  EXPECT_LT(simulator.GetNow(), 2500ms);
  EXPECT_EQ(report.route.relays.empty(), GetParam().is_direct);
  const std::string& nat = GetParam().destination_nat;
  EXPECT_EQ(GetNatKindName(WakeRouter(simulator, "home-b").GetDiagnostics().nat_kind),
            nat == "port-restricted" ? "endpoint_independent" : nat);
}

INSTANTIATE_TEST_SUITE_P(Kinds, NatTraversalTest,
                         testing::Values(NatCase{"port-restricted", "port-restricted", true},
                                         NatCase{"none", "symmetric", true},
                                         NatCase{"symmetric", "none", true},
                                         NatCase{"port-restricted", "symmetric", false},
                                         NatCase{"symmetric", "symmetric", false}),
                         [](const auto& info) { return std::to_string(info.index); });

// By 200 s the periodic neighbour selection runs only once a minute.
TEST(RoutingTest, StandbyRelayIsUsedAgainSoonAfterItsRestart) {
  const Scenario scenario = MakeTestScenario(FormatDetour() + FormatRequests() +
                                                 FormatEvent(200, "kill", "node = 'relay-b'") +
                                                 FormatEvent(215, "restart", "node = 'relay-b'") +
                                                 FormatEvent(223, "kill", "node = 'relay-a'"),
                                             "settle_s = 8\nduration_s = 230");
  WorkloadRunner runner(scenario);
  runner.GetSimulator().RunUntil(226s);
  EXPECT_EQ(GetInteractiveRoute(runner.GetSimulator()), Names{"relay-b"});
}

}  // namespace
}  // namespace vantage::testbed
