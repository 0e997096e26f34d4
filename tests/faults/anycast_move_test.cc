// SERVICE.any after a home has moved to another network.

#include <gtest/gtest.h>

#include "anycast_mesh.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

// The home has no link to the offices that become its nearest.
TEST(AnycastMoveTest, HomeThatMovesFindsItsNewNearestOffice) {
  constexpr NodeIndex kOfficeCount = 10;
  constexpr NodeIndex kSource = kOfficeCount;
  const auto get_rtt_ms = [](NodeIndex distance) { return 14 + (24 * distance); };
  MeshOptions options{.rtts = {}, .home_count = 1};
  for (NodeIndex office = 0; office < kOfficeCount; ++office) {
    options.rtts.emplace_back(std::chrono::milliseconds(get_rtt_ms(office)));
  }
  FaultHarness harness(MakeScenario(options));
  Simulator& simulator = harness.GetSimulator();
  EXPECT_EQ(RunLookups(harness, kAnyNode, 50, 2s, kSource).back().acceptor, 0);
  const auto& nodes = simulator.GetScenario().nodes;
  for (NodeIndex office = 0; office < kOfficeCount; ++office) {
    simulator.ApplyEvent({.action = EventAction::kSetPath,
                          .site_pairs = {{nodes[kSource].site, nodes[office].site}},
                          .rtt = std::chrono::milliseconds(get_rtt_ms(kOfficeCount - 1 - office))});
  }
  simulator.ChangeAddress(kSource);
  const NodeIndex acceptor = RunLookups(harness, kAnyNode, 30, 2s, kSource).back().acceptor;
  EXPECT_EQ(acceptor, kOfficeCount - 1);
}

}  // namespace
}  // namespace vantage::testbed
