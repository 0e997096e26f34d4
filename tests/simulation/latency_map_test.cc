// Relays that a home learns from the rows of its rendezvous offices.

#include "benchmark_test_support.h"
#include "routing_test_support.h"

namespace vantage::testbed {
namespace {

// 80 homes near the client have its slow path to the office, as do 50 near the office. The route
// through home-far takes 100 ms, and the direct path 250 ms.
Scenario MakeCities(const std::string& tables = "", uint64_t seed = 1) {
  return MakeTestScenario(
      FormatNode("home", 50, 50) + FormatNode("office", 200, 200) +
          FormatNode("home-near", 100, 100, "buffer_ms = 100\ncount = 80\nsite_count = 2") +
          FormatNode("home-studio", 100, 100, "buffer_ms = 100\ncount = 50") +
          FormatNode("home-far", 30, 30) + FormatPath("*", "*", 12) +
          FormatPath("*", "office", 250) + FormatPath("*", "home-studio", 250) +
          FormatPath("home-studio", "office", 10) + FormatPath("*", "home-far", 50) + tables +
          FormatRequests(),
      "settle_s = 25\nduration_s = 30\nwarmup_s = 0", {.seed = seed});
}

TEST(LatencyMapTest, FirstRequestUsesTheRelayOfAnotherCity) {
  const Scenario scenario = MakeCities();
  const Metrics metrics = WorkloadRunner(scenario, {.tuning = {.large_mesh = true}}).Run();
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.slowest_request_ms, 110) << FormatTextReport(metrics);
}

// home-false has no path to the office, and tells the hub that it has one of 1 ms. Returns
// for how long the client had a circuit through it.
Duration RunWithFalseRow(uint64_t seed) {
  const Scenario scenario =
      MakeCities(FormatNode("hub", 200, 200) + FormatNode("home-false", 100, 100) +
                     FormatPath("home-false", "*", 70) +
                     FormatPath("home-false", "office", 200, "loss_percent = 100"),
                 seed);
  WorkloadRunner runner(scenario, {.tuning = {.large_mesh = true}});
  Simulator& simulator = runner.GetSimulator();
  const NodeId office = GetNodeId("office");
  Duration trial_time{};
  for (Duration time = -23s; time < 30s; time += 50ms) {
    simulator.RunUntil(time);
    WakeRouter(simulator, "home-false")
        .GetContext()
        .Send(GetNodeId("hub"),
              MapQuery{{office}, {.capacity = Bandwidth::FromMbps(1000), .rtts = {1ms}}});
    const std::set<Names> routes = ListRoutes(simulator, [](const auto&, auto) { return true; });
    trial_time += routes.contains({"home-false"}) ? 50ms : 0ms;
    if (time > 1s) {
      EXPECT_EQ(GetInteractiveRoute(simulator), Names{"home-far"});
    }
  }
  const Metrics metrics = runner.Run();
  ExpectNoFailure(metrics);
  EXPECT_LT(metrics.labels.at(0).time_ms.p50, 110);
  EXPECT_LT(metrics.slowest_request_ms, 500);
  return trial_time;
}

// In some runs the client has that home's own report, which overrides the row.
TEST(LatencyMapTest, FalseRowCostsOnlyATrial) {
  EXPECT_GT(RunWithFalseRow(1) + RunWithFalseRow(2), 0s);
}

}  // namespace
}  // namespace vantage::testbed
