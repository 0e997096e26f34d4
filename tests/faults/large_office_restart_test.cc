// A graceful restart of an office to which hundreds of homes reconnect at once.

#include <gtest/gtest-spi.h>

#include "anycast/peer_health.h"
#include "network/test_scenarios.h"
#include "relayed_mesh.h"
#include "routing/router.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kOffice = 0;

std::string MakeLargeOfficeScenario(NodeIndex home_count) {
  return "name = 'restart'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n" +
         FormatNode("office", 200, 200) +
         FormatNode("home", 50, 50, fmt::format("buffer_ms = 300\ncount = {}", home_count)) +
         FormatPath("*", "*", 150);
}

void ConfigureNode(NodeIndex node, NodeConfig& config) {
  config.relay_enabled = false;
  config.service_names.resize(node == kOffice ? 1 : 0);
}

// 300 homes make 100 lookups a second, while the office restarts at once. It has one core, and
// needs `packet_cost` per datagram. Returns how many lookups fail.
size_t CountRestartFailures(Duration packet_cost, bool defers_sessions = false) {
  constexpr NodeIndex kHomeCount = 300;
  const auto configure = [=](NodeIndex node, NodeConfig& config) {
    ConfigureNode(node, config);
    config.tuning.defer_sessions = defers_sessions;
  };
  FaultHarness harness(
      MakeLargeOfficeScenario(kHomeCount),
      {.configure = configure, .packet_cost = packet_cost, .is_single_core = true});
  const auto run_lookups = [&](NodeIndex count, Duration interval) {
    for (NodeIndex index = 0; index < count; ++index) {
      harness.OpenStream(1 + (index % kHomeCount), kOffice, kLookup);
      harness.GetSimulator().RunFor(interval);
    }
  };
  const auto count_failures = [&] {
    return std::ranges::count(harness.GetHistory(), checker::EventType::kError,
                              &checker::Event::type);
  };
  harness.GetSimulator().RunFor(20s);
  run_lookups(kHomeCount, 40ms);
  run_lookups(kHomeCount, 10ms);
  EXPECT_EQ(count_failures(), 0) << "before the restart";
  harness.InjectFault(kOffice, Fault::kShutdown, 100ms);
  run_lookups(4 * kHomeCount, 10ms);
  return count_failures();
}

TEST(LargeOfficeRestartTest, WaitingHomesDoNotOverloadTheNextProcess) {
  EXPECT_EQ(CountRestartFailures(90us), 0);
}

TEST(LargeOfficeRestartTest, RequestsWaitWhileTheNextProcessDefersSessions) {
  EXPECT_EQ(CountRestartFailures(110us, /*defers_sessions=*/true), 0);
}

// Known bug: the new links and sessions alone need more CPU time than a stream may wait.
TEST(LargeOfficeRestartTest, RequestsWaitForHandshakesThatTakeSeconds) {
  const size_t failure_count = CountRestartFailures(200us);
  EXPECT_LT(failure_count, 800);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

// A stream that a home sends later would arrive after the exit, and not be safe to retry.
TEST(LargeOfficeRestartTest, EveryHomeLearnsOfTheStopInTime) {
  constexpr NodeIndex kHomeCount = 1500;
  FaultHarness harness(MakeLargeOfficeScenario(kHomeCount), {.configure = ConfigureNode});
  Simulator& simulator = harness.GetSimulator();
  harness.InjectFault(kOffice, Fault::kShutdown, 100ms);
  simulator.RunFor(FaultHarness::kShutdownTime - 75ms);
  size_t informed_count = 0;
  for (NodeIndex home = 1; home <= kHomeCount; ++home) {
    const PeerHealth& health = simulator.WakeNode(home)->GetRouter().GetPeerHealth();
    informed_count += health.IsRestarting(simulator.GetId(kOffice)) ? 1 : 0;
  }
  EXPECT_EQ(informed_count, kHomeCount);
}

}  // namespace
}  // namespace vantage::testbed
