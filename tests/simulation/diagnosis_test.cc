// The findings of `vantage status` name only limits that the simulated network really has.

#include "daemon/diagnosis.h"

#include <gtest/gtest.h>

#include <map>

#include "network/test_scenarios.h"
#include "simulator/workload_runner.h"
#include "simulator_test_support.h"
#include "stream/stream_host.h"

namespace vantage::testbed {
namespace {

constexpr int kSampleCount = 100;

TrafficSnapshot TakeSnapshot(Node& node) {
  TrafficSnapshot traffic{.access = node.GetNeighbors().GetAccessMetrics(),
                          .sessions = node.ListSessions(0, Node::kSessionPartitionCount),
                          .streams = node.GetStreams().ListStreams(SIZE_MAX)};
  for (const NodeId neighbor : node.GetNeighbors().ListNeighbors()) {
    if (const auto link = node.GetNeighbors().GetLinkMetrics(neighbor)) {
      traffic.links.push_back(*link);
    }
  }
  return traffic;
}

// Returns how many of kSampleCount diagnoses at `node` have each cause.
std::map<std::string, int> CountCauses(std::string_view tables, std::string_view node) {
  const Scenario scenario = MakeTestScenario(tables, "settle_s = 8\nduration_s = 60");
  WorkloadRunner runner(scenario);
  Simulator& simulator = runner.GetSimulator();
  simulator.RunUntil(20s);
  std::map<std::string, int> counts;
  for (int index = 0; index < kSampleCount; ++index) {
    simulator.RunFor(170ms);
    const TrafficSnapshot traffic = TakeSnapshot(*simulator.WakeNode(GetIndex(simulator, node)));
    for (const Finding& finding : DiagnoseTraffic(traffic, [](NodeId) { return "peer"; })) {
      ++counts[finding.cause];
    }
  }
  return counts;
}

// The homes pull from the office, and their direct paths are useless.
std::string FormatRelayedPulls(int home_count, double home_mbit, double office_mbit) {
  return FormatNode("home", home_mbit / 3, home_mbit,
                    fmt::format("buffer_ms = 300\ncount = {}", home_count)) +
         FormatNode("relay", 100, 100) + FormatNode("office", office_mbit, office_mbit) +
         FormatPath("*", "*", 40) + FormatPath("home", "office", 400, "rate_mbit = 0.1") +
         FormatTraffic("bulk", "home*", "office");
}

TEST(SimulatedDiagnosisTest, HeavyLossIsNotBlamedOnAnApplication) {
  const std::string tables = FormatNode("home", 10, 50) + FormatNode("office", 200, 200) +
                             FormatPath("*", "*", 80, "loss_percent = 30") +
                             FormatTraffic("bulk", "home", "office");
  for (const std::string_view node : {"home", "office"}) {
    std::map<std::string, int> counts = CountCauses(tables, node);
    EXPECT_EQ(counts["application"], 0) << node;
    EXPECT_GT(counts["loss"], kSampleCount / 2) << node;
  }
}

TEST(SimulatedDiagnosisTest, OfficeNamesASlowHomeBeyondARelay) {
  EXPECT_GT(CountCauses(FormatRelayedPulls(1, 1.5, 200), "office")["relay"], kSampleCount * 3 / 4);
}

TEST(SimulatedDiagnosisTest, OfficeWithAFullUplinkDoesNotBlameTheHopsBeyondARelay) {
  std::map<std::string, int> counts = CountCauses(FormatRelayedPulls(6, 50, 20), "office");
  EXPECT_EQ(counts["relay"], 0);
  EXPECT_GT(counts["uplink"] + counts["path"], kSampleCount / 2);
}

}  // namespace
}  // namespace vantage::testbed
