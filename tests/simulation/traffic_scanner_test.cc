#include "daemon/traffic_scanner.h"

#include <gtest/gtest.h>

#include <vector>

#include "network/test_scenarios.h"
#include "simulator/simulator.h"
#include "stream/stream_host.h"

namespace vantage::testbed {
namespace {

struct ScannerApplication final : Application {
  explicit ScannerApplication(const ProcessContext& process)
      : scanner(process.runtime, process.node) {}

  TrafficScanner scanner;
};

TEST(TrafficScannerTest, CountsEveryLinkAndSessionOfALargeNodeInSeveralSteps) {
  constexpr NodeIndex kHomeCount = 300;
  const Scenario scenario = MakeTestScenario(
      FormatNode("home", 20, 20, fmt::format("buffer_ms = 100\ncount = {}", kHomeCount)) +
      FormatNode("office", 200, 200) + FormatPath("*", "*", 20));
  Simulator simulator(
      scenario, {.configure = [](NodeIndex, NodeConfig& config) { config.relay_enabled = false; },
                 .make_application =
                     [](const ProcessContext& process) {
                       return std::make_unique<ScannerApplication>(process);
                     }});
  const NodeIndex office = scenario.FindNode("office").value();
  simulator.RunUntil(5s);
  for (NodeIndex home = 0; home < kHomeCount; ++home) {
    ASSERT_TRUE(simulator.WakeNode(home)->GetStreams().Open(simulator.GetId(office), "web", {}));
  }
  simulator.RunFor(1s);

  std::vector<TrafficSummary> summaries;
  simulator.WakeNode(office);
  for (int request = 0; request < 2; ++request) {
    dynamic_cast<ScannerApplication&>(*simulator.FindApplication(office))
        .scanner.RequestSummary(
            [&](const TrafficSummary& summary) { summaries.push_back(summary); });
  }
  simulator.RunFor(1ms);
  EXPECT_TRUE(summaries.empty());
  simulator.RunFor(10ms);

  ASSERT_EQ(summaries.size(), 2);
  EXPECT_EQ(summaries[1].link_count, kHomeCount);
  EXPECT_EQ(summaries[1].session_count, kHomeCount);
  EXPECT_EQ(summaries[1].busiest.links.size(), 64);
  EXPECT_EQ(summaries[1].busiest.sessions.size(), 64);
}

}  // namespace
}  // namespace vantage::testbed
