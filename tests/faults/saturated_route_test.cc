// Requests leave a route that cannot carry them, if another can.

#include "anycast_mesh.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

constexpr std::string_view kHeader =
    "name = 'saturated'\nsettle_s = 20\nduration_s = 1\nwarmup_s = 0\n";
constexpr checker::Script kUpload = {.request_size = 10'000, .response_size = 200};

// The direct path takes 40 ms and carries 8 Mbit/s. An idle relay adds 30 ms.
std::string MakeNarrowDirectScenario() {
  return std::string(kHeader) + FormatNode("home", 50, 50) + FormatNode("server", 100, 100) +
         FormatNode("relay", 100, 100) + FormatPath("*", "*", 35) +
         FormatPath("home", "server", 40, "rate_mbit = 8\nbuffer_ms = 200");
}

// Opens `script` every `interval` for `duration`, and returns how many streams fail meanwhile.
size_t CountFailures(FaultHarness& harness, const checker::Script& script, Duration interval,
                     Duration duration) {
  const size_t first_index = harness.GetHistory().size();
  for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
    harness.OpenStream(kClient, kServer, script);
    harness.GetSimulator().RunFor(interval);
  }
  return std::ranges::count(std::span(harness.GetHistory()).subspan(first_index),
                            checker::EventType::kError, &checker::Event::type);
}

TEST(SaturatedRouteTest, RequestsLeaveADirectPathThatTheyOverload) {
  for (const checker::Script& script : {kLookup, kUpload}) {
    SCOPED_TRACE(script.request_size);
    FaultHarness harness(MakeNarrowDirectScenario());
    CountFailures(harness, script, 7ms, 3s);
    EXPECT_NE(harness.FindInteractiveRoute(kClient, kServer), Route());
    EXPECT_EQ(CountFailures(harness, script, 7ms, 22s), 0);
  }
}

TEST(SaturatedRouteTest, OverloadOfThePeersAccessLinkCausesNoDetour) {
  for (const checker::Script& script : {kLookup, kUpload}) {
    SCOPED_TRACE(script.request_size);
    FaultHarness harness(std::string(kHeader) + FormatNode("home", 50, 50) +
                         FormatNode("server", 5, 5, "buffer_ms = 300") +
                         FormatNode("relay", 100, 100) + FormatPath("*", "*", 60));
    CountFailures(harness, script, 50ms, 5s);
    int detour_count = 0;
    for (int step = 0; step < 30; ++step) {
      CountFailures(harness, script, 7ms, 500ms);
      detour_count += harness.FindInteractiveRoute(kClient, kServer) == Route() ? 0 : 1;
    }
    EXPECT_EQ(detour_count, 0);
  }
}

TEST(SaturatedRouteTest, RequestsReturnAfterTheirDemandHasFallen) {
  FaultHarness harness(MakeNarrowDirectScenario());
  CountFailures(harness, kLookup, 7ms, 10s);
  ASSERT_NE(harness.FindInteractiveRoute(kClient, kServer), Route());
  CountFailures(harness, kLookup, 200ms, 70s);
  EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route());
}

TEST(SaturatedRouteTest, EarlierUseOfAHomeRelayDoesNotDelayTheReturn) {
  constexpr NodeIndex kHomeRelay = 2;
  constexpr NodeIndex kOfficeRelay = 3;
  FaultHarness harness(std::string(kHeader) + FormatNode("home", 20, 100) +
                       FormatNode("server", 200, 200) + FormatNode("home-relay", 20, 100) +
                       FormatNode("relay", 200, 200) + FormatPath("*", "*", 60) +
                       FormatPath("home-relay", "*", 35) +
                       FormatPath("home", "server", 40, "rate_mbit = 8\nbuffer_ms = 100"));
  const auto find_route = [&] { return harness.FindInteractiveRoute(kClient, kServer); };
  CountFailures(harness, kLookup, 250ms, 10s);
  harness.CutPath(kClient, kServer, 6s);
  CountFailures(harness, kLookup, 250ms, 6s);
  ASSERT_EQ(find_route(), Route{harness.GetSimulator().GetId(kHomeRelay)});
  CountFailures(harness, kLookup, 250ms, 15s);
  CountFailures(harness, kLookup, 3300us, 10s);
  ASSERT_EQ(find_route(), Route{harness.GetSimulator().GetId(kOfficeRelay)});
  CountFailures(harness, kLookup, 250ms, 90s);
  EXPECT_EQ(find_route(), Route());
}

// A penalty of 200 ms against a detour of 6 ms.
TEST(SaturatedRouteTest, SmallGainDoesNotRiskARelapseAtOnce) {
  FaultHarness harness(std::string(kHeader) + FormatNode("home", 50, 50) +
                       FormatNode("server", 100, 100) + FormatNode("relay", 100, 100) +
                       FormatPath("*", "*", 23) + FormatPath("home", "server", 40));
  Simulator& simulator = harness.GetSimulator();
  const std::vector<NodeSpec>& nodes = simulator.GetScenario().nodes;
  for (const Duration rtt : {40ms, 240ms, 40ms}) {
    simulator.ApplyEvent({.action = EventAction::kSetPath,
                          .site_pairs = {{nodes[kClient].site, nodes[kServer].site}},
                          .rtt = rtt});
    CountFailures(harness, kLookup, 100ms, 2s);
  }
  CountFailures(harness, kLookup, 100ms, 12s);
  EXPECT_NE(harness.FindInteractiveRoute(kClient, kServer), Route());
  CountFailures(harness, kLookup, 200ms, 55s);
  EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route());
}

// The requests take half of the home's downlink, which so has no room for their copies.
TEST(SaturatedRouteTest, RequestsThatCannotBeMirroredReturnAfterThePathHasRecovered) {
  FaultHarness harness(std::string(kHeader) + FormatNode("home", 10, 10) +
                       FormatNode("server", 100, 100) + FormatNode("relay", 100, 100) +
                       FormatPath("*", "*", 35) + FormatPath("home", "server", 40));
  Simulator& simulator = harness.GetSimulator();
  const std::vector<NodeSpec>& nodes = simulator.GetScenario().nodes;
  const auto set_path_rate = [&](double rate_mbit) {
    simulator.ApplyEvent({.action = EventAction::kSetPath,
                          .site_pairs = {{nodes[kClient].site, nodes[kServer].site}},
                          .path_rate = Bandwidth::FromMbps(rate_mbit)});
  };
  CountFailures(harness, kLookup, 18ms, 5s);
  set_path_rate(1);
  CountFailures(harness, kLookup, 18ms, 10s);
  ASSERT_NE(harness.FindInteractiveRoute(kClient, kServer), Route());
  set_path_rate(100);
  EXPECT_EQ(CountFailures(harness, kLookup, 18ms, 3min), 0);
  EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route());
}

TEST(SaturatedRouteTest, RequestsDoNotReturnToAnOfficeRelayThatIsTooNarrow) {
  size_t failure_count = 0;
  for (int seed = 1; seed <= 5; ++seed) {
    FaultHarness harness(fmt::format("seed = {}\n", seed) + MakeNarrowDirectScenario() +
                         FormatNode("narrow", 5, 5) + FormatPath("narrow", "*", 20) +
                         FormatPath("home", "server", 200));
    CountFailures(harness, kLookup, 12ms, 30s);
    failure_count += CountFailures(harness, kLookup, 12ms, 100s);
  }
  EXPECT_EQ(failure_count, 0);
}

TEST(SaturatedRouteTest, DipOfAnAccessLinkCausesNoDetour) {
  FaultHarness harness(std::string(kHeader) + FormatNode("home", 50, 50) +
                       FormatNode("server", 100, 100) + FormatNode("relay", 100, 100) +
                       FormatPath("*", "*", 40));
  CountFailures(harness, kUpload, 25ms, 15s);
  for (const auto& [rate_mbit, duration] : {std::pair(2, 8s), {50, 10s}}) {
    harness.GetSimulator().ApplyEvent(
        {.nodes = {kClient}, .up_rate = Bandwidth::FromMbps(rate_mbit)});
    CountFailures(harness, kUpload, 25ms, duration);
  }
  const bool is_direct = harness.FindInteractiveRoute(kClient, kServer) == Route();
  EXPECT_TRUE(is_direct);
}

TEST(SaturatedRouteTest, RequestsDoNotReturnWhileTheirDemandLasts) {
  FaultHarness harness(MakeNarrowDirectScenario());
  CountFailures(harness, kLookup, 7ms, 20s);
  const size_t failure_count = CountFailures(harness, kLookup, 7ms, 60s);
  EXPECT_EQ(failure_count, 0);
}

TEST(SaturatedRouteTest, RequestsDoNotReturnToAnOfficeRelayWhoseCapIsTooLow) {
  constexpr NodeIndex kCapped = 3;
  FaultHarness harness(MakeNarrowDirectScenario() + FormatNode("capped", 100, 100) +
                           FormatPath("capped", "*", 20) + FormatPath("home", "server", 200),
                       {.configure = [](NodeIndex node, NodeConfig& config) {
                         if (node == kCapped) {
                           config.relay_max_rate = Bandwidth::FromMbps(5);
                         }
                       }});
  CountFailures(harness, kLookup, 12ms, 30s);
  const size_t failure_count = CountFailures(harness, kLookup, 12ms, 100s);
  EXPECT_EQ(failure_count, 0);
}

TEST(SaturatedRouteTest, UploadsLeaveADirectPathWhoseRateHasCollapsed) {
  FaultHarness harness(MakeNarrowDirectScenario());
  Simulator& simulator = harness.GetSimulator();
  CountFailures(harness, kUpload, 200ms, 15s);
  const std::vector<NodeSpec>& nodes = simulator.GetScenario().nodes;
  simulator.ApplyEvent({.action = EventAction::kSetPath,
                        .site_pairs = {{nodes[kClient].site, nodes[kServer].site}},
                        .path_rate = Bandwidth::FromMbps(0.25)});
  CountFailures(harness, kUpload, 200ms, 20s);
  const size_t failure_count = CountFailures(harness, kUpload, 200ms, 10s);
  EXPECT_EQ(failure_count, 0);
}

// Limits the direct path to `rate` in the direction from `source`, behind a buffer of 250 ms.
void LimitDirectPath(Simulator& simulator, NodeIndex source, Bandwidth rate,
                     double burst_bytes = 0) {
  simulator.SetPacketFilter(
      [=, &simulator, idle_time = Duration()](const NetworkPacket& packet) mutable {
        if (packet.source != source || packet.destination > kServer) {
          return true;
        }
        if (const Duration now = simulator.GetNow(); idle_time < now + 250ms) {
          idle_time = std::max(idle_time, now - rate.GetTransferTime(burst_bytes)) +
                      rate.GetTransferTime(static_cast<double>(packet.data.size()));
          simulator.InjectPacket(std::max(idle_time, now), packet);
        }
        return false;
      });
}

// A packet train fits in the idle bucket, and so measures the rate of the access link.
TEST(SaturatedRouteTest, TrainsDoNotKeepReturningRequestsToASlowTokenBucket) {
  FaultHarness harness(MakeNarrowDirectScenario());
  LimitDirectPath(harness.GetSimulator(), kServer, Bandwidth::FromMbps(1), /*burst_bytes=*/16'000);
  int return_count = 0;
  bool was_direct = true;
  while (harness.GetSimulator().GetNow() < 5min) {
    CountFailures(harness, kLookup, 70ms, 70ms);
    const bool is_direct = harness.FindInteractiveRoute(kClient, kServer) == Route();
    return_count += is_direct && !was_direct ? 1 : 0;
    was_direct = is_direct;
  }
  EXPECT_LE(return_count, 1);
}

TEST(SaturatedRouteTest, RequestsReturnAfterASecondDropInRate) {
  FaultHarness harness(MakeNarrowDirectScenario());
  const auto returns_after_drop = [&] {
    LimitDirectPath(harness.GetSimulator(), kServer, Bandwidth::FromMbps(1));
    CountFailures(harness, kLookup, 70ms, 15s);
    harness.GetSimulator().SetPacketFilter([](const NetworkPacket&) { return true; });
    CountFailures(harness, kLookup, 70ms, 90s);
    return harness.FindInteractiveRoute(kClient, kServer) == Route();
  };
  ASSERT_TRUE(returns_after_drop());
  EXPECT_TRUE(returns_after_drop());
}

// Returns the failures of five seeds, from 15 to 22 s after LimitDirectPath().
size_t CountFailuresAfterCollapse(const checker::Script& script, NodeIndex source, Bandwidth rate) {
  size_t failure_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FaultHarness harness(fmt::format("seed = {}\n{}", seed, MakeNarrowDirectScenario()));
    CountFailures(harness, script, 200ms, 15s);
    LimitDirectPath(harness.GetSimulator(), source, rate);
    CountFailures(harness, script, 200ms, 15s);
    failure_count += CountFailures(harness, script, 200ms, 7s);
  }
  return failure_count;
}

TEST(SaturatedRouteTest, UploadsLeaveADirectPathWhoseOutboundRateHasCollapsed) {
  const size_t failure_count =
      CountFailuresAfterCollapse(kUpload, kClient, Bandwidth::FromMbps(0.25));
  EXPECT_EQ(failure_count, 0);
}

TEST(SaturatedRouteTest, RequestsLeaveADirectPathWhoseInboundRateHasCollapsed) {
  constexpr checker::Script kEcho = {.request_size = 10'000, .response_size = 10'000};
  const size_t failure_count = CountFailuresAfterCollapse(kEcho, kServer, Bandwidth::FromMbps(0.1));
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace vantage::testbed
