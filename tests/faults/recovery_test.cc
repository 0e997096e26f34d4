// A refusal, a failed probe or a stale record stops excluding a route once its cause has ended.

#include <gtest/gtest-spi.h>

#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

constexpr NodeIndex kRelay = 2;
constexpr checker::WorkloadOptions kRequests = {.requests_per_second = 4, .bulk_stream_count = 0};

constexpr std::string_view kHeader =
    "name = 'recovery'\nsettle_s = 20\nduration_s = 1\nwarmup_s = 0\n";

// Only kRelay reaches the server. The client also reaches `other_office_count` other offices.
std::string MakeSingleRelayScenario(int other_office_count) {
  std::string text = std::string(kHeader) + FormatNode("home-client", 10, 10) +
                     FormatNode("home-server", 10, 10) + FormatNode("relay", 100, 100) +
                     FormatPath("home-*", "relay", 100);
  for (int index = 0; index < other_office_count; ++index) {
    const std::string name = fmt::format("office-{}", index);
    text += FormatNode(name, 100, 100) + FormatPath(name, "home-client", 100) +
            FormatPath(name, "relay", 100) + FormatPath(name, "office-*", 100);
  }
  return text;
}

// The client reaches the office in 240 ms directly, and in 80 ms through each of the other homes.
std::string MakeHomeRelayScenario(int relay_count) {
  std::string text = std::string(kHeader) +
                     FormatNode("home-client", 50, 50, "buffer_ms = 100\nnat = 'port-restricted'") +
                     FormatNode("office", 100, 100);
  for (int index = 0; index < relay_count; ++index) {
    text += FormatNode(fmt::format("home-{}", index), 50, 50);
  }
  return text + FormatPath("*", "*", 40) + FormatPath("home-client", "office", 240);
}

// The record of a home without a service is not spread to other homes.
void OfferServiceOnlyAtServer(NodeIndex node, NodeConfig& config) {
  if (node != kServer) {
    config.service_names.clear();
  }
}

TEST(RefusedCircuitTest, StreamTimesOutAfterItsOnlyRelayHasDrainedAndStopped) {
  for (const checker::Script& script :
       {checker::Script{.request_size = 16'000'000}, {.response_size = 16'000'000}}) {
    FaultHarness harness(MakeSingleRelayScenario(0),
                         {.configure = [](NodeIndex, NodeConfig& config) {
                           config.relay_max_rate = Bandwidth::FromMbps(3);
                         }});
    Simulator& simulator = harness.GetSimulator();
    const uint64_t stream = harness.OpenStream(kClient, kServer, script);
    simulator.RunFor(14s);
    simulator.WakeNode(kRelay)->StartDrain();
    simulator.RunFor(5s);
    harness.InjectFault(kRelay, Fault::kCrash, 10min);
    simulator.RunFor(11s);
    const std::optional<checker::Event> error = FindEvent(harness, stream, kOpener, kError);
    ASSERT_TRUE(error);
    EXPECT_EQ(error.value().error, "timeout");
    EXPECT_GT(error.value().time, 28500ms);
  }
}

TEST(RefusedCircuitTest, PullResumesAfterGracefulRestartOfTheOnlyUsableRelay) {
  FaultHarness harness(MakeSingleRelayScenario(14));
  harness.OpenStream(kClient, kServer, {.request_size = 200, .response_size = 12'000'000});
  harness.GetSimulator().RunFor(4s);
  harness.InjectFault(kRelay, Fault::kShutdown, 100ms);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
}

TEST(RefusedCircuitTest, DrainingRelayCarriesStreamsWhileNoOtherRouteWorks) {
  FaultHarness harness(MakeSingleRelayScenario(14));
  harness.AddWorkload(kClient, {kServer}, kRequests);
  harness.GetSimulator().RunFor(4s);
  harness.GetSimulator().WakeNode(kRelay)->StartDrain();
  harness.GetSimulator().RunFor(5s);
  EXPECT_LT(ExpectNoViolation(harness).longest_stall, 1s);
}

TEST(RefusedCircuitTest, RequestsSucceedOnceTheOnlyUsableRelayIsEnabledAgain) {
  FaultHarness harness(MakeSingleRelayScenario(6));
  harness.AddWorkload(kClient, {kServer}, kRequests);
  harness.GetSimulator().RunFor(5s);
  harness.InjectFault(kRelay, Fault::kDisableRelay, 2s);
  harness.DeclareNoRoute(kServer, 2s);
  harness.GetSimulator().RunFor(30s);
  EXPECT_GT(ExpectNoViolation(harness).completed_count, 100);
}

TEST(RefusedCircuitTest, RequestsSucceedIfTheRecordThatEnablesTheOnlyRelayIsLost) {
  FaultHarness harness(std::string(kHeader) + FormatNode("home-client", 10, 10) +
                           FormatNode("server", 10, 10) + FormatNode("home-relay", 50, 50) +
                           FormatNode("home-other", 50, 50) + FormatNode("office", 50, 50) +
                           FormatPath("*", "home-relay", 60) + FormatPath("*", "home-other", 40) +
                           FormatPath("*", "office", 60),
                       {.configure = [](NodeIndex node, NodeConfig& config) {
                         constexpr NodeIndex kOffice = 4;
                         config.relay_enabled = config.relay_enabled && node != kOffice;
                       }});
  Simulator& simulator = harness.GetSimulator();
  harness.AddWorkload(kClient, {kServer}, kRequests);
  simulator.RunFor(5s);
  harness.InjectFault(kRelay, Fault::kDisableRelay, 10s);
  simulator.RunFor(9900ms);
  harness.InjectFault(kClient, Fault::kCutInbound, 1500ms);
  harness.InjectFault(harness.GetIndex("home-other"), Fault::kCut, 1min);
  simulator.RunFor(20s);
  ExpectNoViolation(harness);
}

// Only small packets have passed, so the stream has not been verified.
TEST(OutageRecoveryTest, StreamSurvivesAnOutageThatBeginsJustAfterItsAccept) {
  for (const FaultHarness::Options& options : {FaultHarness::Options{}, GetLargeMeshOptions()}) {
    FaultHarness harness(MakeRelayedScenario(), options);
    harness.OpenStream(kClient, kServer, kLookup);
    harness.GetSimulator().RunFor(15s);
    harness.OpenStream(
        kClient, kServer,
        {.behavior = checker::Behavior::kSlowAcceptor, .request_size = 200, .response_size = 200});
    harness.GetSimulator().RunFor(kRoundTrip + 60ms);
    harness.InjectFault(kServer, Fault::kCut, 4s);
    EXPECT_EQ(ExpectNoViolation(harness).completed_count, 2);
  }
}

TEST(OutageRecoveryTest, RelayFailureAfterTheAcceptDoesNotHideTheLossOfLargePackets) {
  FaultHarness harness(MakeRelayedScenario());
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(15s);
  harness.InjectFault(kServer, Fault::kDropLarge, 20s);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(kRoundTrip + 60ms);
  ASSERT_TRUE(FindEvent(harness, stream, kAcceptor, kAccept));
  harness.InjectFault(kRelay, Fault::kCut, 20s);
  harness.InjectFault(kServer, Fault::kCut, 1s);
  ExpectNoViolation(harness);
}

// The answers to the session's first packets arrive late, after the client has been cut off.
TEST(OutageRecoveryTest, OneLateAnswerDoesNotDelayTheErrorOfANewStream) {
  FaultHarness harness(
      std::string(kHeader) + FormatNode("home-client", 10, 10) + FormatNode("server", 10, 10) +
          FormatNode("near", 10, 10) + FormatPath("*", "*", 240) +
          FormatPath("near", "home-client", 20),
      {.configure = [](NodeIndex, NodeConfig& config) { config.relay_enabled = false; }});
  Simulator& simulator = harness.GetSimulator();
  // The session of the start expires, so that the late answer is the first of a new circuit.
  simulator.RunFor(130s);
  const Duration end_time = simulator.GetNow() + 1s;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const bool is_delayed = packet.destination == kClient && simulator.GetNow() < end_time;
    if (is_delayed) {
      simulator.InjectPacket(end_time, packet);
    }
    return packet.destination != kClient;
  });
  harness.OpenStream(kClient, kServer, {.request_size = 3000, .response_size = 200});
  simulator.RunFor(150ms);
  harness.InjectFault(kClient, Fault::kCutOutbound, 15s);
  simulator.RunFor(350ms);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(2900ms);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kError));
}

// Known bug: the opener receives the same as in an outage of a route that passes large packets.
TEST(OutageRecoveryTest, OutageAfterTheAcceptDoesNotHideTheLossOfLargePackets) {
  FaultHarness harness(MakeRelayedScenario());
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(15s);
  harness.InjectFault(kServer, Fault::kDropLarge, 20s);
  harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(kRoundTrip + 60ms);
  harness.InjectFault(kServer, Fault::kCut, 4s);
  EXPECT_NONFATAL_FAILURE(ExpectNoViolation(harness), "opened without a route");
}

TEST(HomeRelayRecoveryTest, RelaysAreUsedAgainAfterALongOutage) {
  for (const NodeIndex node : {kClient, kRelay}) {
    for (const Duration outage : {30s, 100s, 600s}) {
      SCOPED_TRACE(fmt::format("node={} outage_s={}", node, ToSeconds(outage)));
      FaultHarness harness(MakeHomeRelayScenario(1), {.configure = OfferServiceOnlyAtServer});
      Simulator& simulator = harness.GetSimulator();
      harness.InjectFault(node, Fault::kCut, outage);
      simulator.RunFor(outage);
      harness.AddWorkload(kClient, {kServer}, kRequests);
      simulator.RunFor(30s);
      EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route{simulator.GetId(kRelay)});
      harness.CutPath(kClient, kServer, 10min);
      simulator.RunFor(5s);
      ExpectNoViolation(harness);
    }
  }
}

TEST(HomeRelayRecoveryTest, StreamWithoutARouteDoesNotWaitForTheBackoff) {
  FaultHarness harness(MakeHomeRelayScenario(1), {.configure = OfferServiceOnlyAtServer});
  harness.CutPath(kClient, kRelay, 20min);
  harness.GetSimulator().RunFor(20min);
  harness.AddWorkload(kClient, {kServer}, kRequests);
  harness.GetSimulator().RunFor(3s);
  harness.CutPath(kClient, kServer, 10min);
  harness.GetSimulator().RunFor(5s);
  EXPECT_GT(ExpectNoViolation(harness).completed_count, 15);
}

TEST(HomeRelayRecoveryTest, HomeThatRelaysAgainIsUsed) {
  for (const Duration duration : {20s, 300s}) {
    SCOPED_TRACE(ToSeconds(duration));
    bool is_enabled = false;
    FaultHarness harness(MakeHomeRelayScenario(1),
                         {.configure = [&](NodeIndex node, NodeConfig& config) {
                           OfferServiceOnlyAtServer(node, config);
                           config.relay_enabled = is_enabled || node != kRelay;
                         }});
    Simulator& simulator = harness.GetSimulator();
    simulator.RunFor(duration);
    is_enabled = true;
    simulator.ReloadConfig(kRelay);
    harness.AddWorkload(kClient, {kServer}, kRequests);
    simulator.RunFor(60s);
    EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route{simulator.GetId(kRelay)});
    harness.CutPath(kClient, kServer, 10min);
    simulator.RunFor(5s);
    ExpectNoViolation(harness);
  }
}

void CutOtherPathsToServer(FaultHarness& harness, NodeIndex working) {
  for (NodeIndex node = 0; node < harness.GetSimulator().GetScenario().nodes.size(); ++node) {
    if (node != working && node != kServer) {
      harness.CutPath(node, kServer, 10min);
    }
  }
}

TEST(HomeRelayRecoveryTest, TheOnlyWorkingRelayIsFoundAmongSimilarOnes) {
  constexpr int kRelayCount = 10;
  for (NodeIndex working = kRelay; working < kRelay + kRelayCount; ++working) {
    SCOPED_TRACE(working);
    FaultHarness harness(MakeHomeRelayScenario(kRelayCount),
                         {.configure = OfferServiceOnlyAtServer});
    harness.AddWorkload(kClient, {kServer}, kRequests);
    harness.GetSimulator().RunFor(12s);
    CutOtherPathsToServer(harness, working);
    harness.GetSimulator().RunFor(12s);
    EXPECT_GT(ExpectNoViolation(harness).completed_count, 60);
  }
}

// Cuts every route of an upload, and restores only the one through `working`, after `outage`.
Duration MeasureStallAfterRelayOutage(int relay_count, NodeIndex working, Duration outage) {
  FaultHarness harness(MakeHomeRelayScenario(relay_count), GetLargeMeshOptions());
  harness.OpenStream(kClient, kServer, {.request_size = 16'000'000});
  harness.GetSimulator().RunFor(2s);
  CutOtherPathsToServer(harness, working);
  harness.CutPath(working, kServer, outage);
  harness.DeclareNoRoute(kServer, outage);
  return harness.DrainAndCheck().longest_stall;
}

// Once every route has failed, they take turns.
TEST(HomeRelayRecoveryTest, TheOnlyWorkingRelayIsFoundSoonAfterItsOwnOutage) {
  constexpr int kRelayCount = 12;
  Duration longest_stall{};
  for (int run = 0; run < 3 * kRelayCount && longest_stall < 3s; ++run) {
    const NodeIndex working = kRelay + (run % kRelayCount);
    longest_stall =
        std::max(longest_stall,
                 MeasureStallAfterRelayOutage(kRelayCount + (run / kRelayCount), working, 2500ms));
  }
  EXPECT_LT(ToSeconds(longest_stall), 3);
}

// Known bug: the races get through only about 50 routes in 2 s.
TEST(HomeRelayRecoveryTest, TheOnlyWorkingRelayIsFoundSoonAmongAHundredFailedOnes) {
  Duration longest_stall{};
  for (NodeIndex working = kRelay; working < kRelay + 20 && longest_stall < 3s; ++working) {
    longest_stall = MeasureStallAfterRelayOutage(100, working, 5s);
  }
  EXPECT_LT(ToSeconds(longest_stall), 6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ToSeconds(longest_stall), 3), "longest_stall");
}

// These routes need three races for one turn each.
TEST(HomeRelayRecoveryTest, TheOnlyWorkingRelayOfThirtyIsFoundSoonAfterItsOwnOutage) {
  for (int run = 0; run < 3; ++run) {
    const NodeIndex working = kRelay + (11 * run);
    const Duration outage = 3s + (run * 400ms);
    FaultHarness harness(MakeHomeRelayScenario(30), GetLargeMeshOptions());
    const uint64_t stream = harness.OpenStream(kClient, kServer, {.request_size = 16'000'000});
    harness.GetSimulator().RunFor(2s);
    CutOtherPathsToServer(harness, working);
    harness.CutPath(working, kServer, outage);
    harness.GetSimulator().RunFor(outage);
    const Duration repair_time = harness.GetSimulator().GetNow();
    harness.GetSimulator().RunFor(3s);
    EXPECT_TRUE(std::ranges::any_of(harness.GetHistory(),
                                    [&](const checker::Event& event) {
                                      return event.stream == stream && event.type == kRead &&
                                             event.time > repair_time;
                                    }))
        << "run=" << run;
  }
}

// A shared office that is silent has a small retry budget.
TEST(HomeRelayRecoveryTest, FirstRequestFindsTheOnlyWorkingRelayToASharedOffice) {
  constexpr int kRelayCount = 12;
  for (NodeIndex working = kRelay; working < kRelay + kRelayCount; ++working) {
    SCOPED_TRACE(working);
    FaultHarness harness(MakeHomeRelayScenario(kRelayCount), GetLargeMeshOptions());
    for (int index = 0; index < 12; ++index) {
      harness.OpenStream(kClient, kServer, kLookup);
      harness.GetSimulator().RunFor(1s);
    }
    CutOtherPathsToServer(harness, working);
    harness.GetSimulator().RunFor(1400ms);
    harness.OpenStream(kClient, kServer, kLookup);
    const checker::Verdict verdict = ExpectNoViolation(harness);
    EXPECT_LT(ToSeconds(verdict.longest_stall), 2.2);
  }
}

bool ReturnsToRecoveredRelay(double narrow_mbit, double recovered_mbit, int seed) {
  FaultHarness harness(
      fmt::format("seed = {}\n", seed) + MakeRelayedScenario() +
      FormatPath("s0", "s2", 40, fmt::format("rate_mbit = {}\nbuffer_ms = 200", narrow_mbit)));
  Simulator& simulator = harness.GetSimulator();
  const auto uses_relay = [&] {
    return harness.FindInteractiveRoute(kClient, kServer) == Route{simulator.GetId(kRelay)};
  };
  harness.AddWorkload(kClient, {kServer}, kRequests);
  simulator.RunFor(20s);
  EXPECT_FALSE(simulator.RunUntil(uses_relay, 60s)) << seed;
  const std::vector<NodeSpec>& nodes = simulator.GetScenario().nodes;
  simulator.ApplyEvent({.action = EventAction::kSetPath,
                        .site_pairs = {{nodes[kClient].site, nodes[kRelay].site}},
                        .path_rate = Bandwidth::FromMbps(recovered_mbit)});
  simulator.RunFor(90s);
  return uses_relay();
}

// Only packet trains renew a link's bandwidth estimate, and a low one keeps requests away.
TEST(NarrowPathRecoveryTest, RequestsReturnToARelayWhosePathHasRecovered) {
  for (const auto& [narrow_mbit, recovered_mbit] : {std::pair(1.0, 100), {0.3, 100}, {1.8, 5}}) {
    SCOPED_TRACE(narrow_mbit);
    for (int seed = 1; seed <= 3; ++seed) {
      EXPECT_TRUE(ReturnsToRecoveredRelay(narrow_mbit, recovered_mbit, seed)) << seed;
    }
  }
}

// Cuts the path between kRelay, which is the best relay in `scenario`, and `endpoint`.
void ExpectReturnAfterOutage(const std::string& scenario, NodeIndex endpoint, Duration outage) {
  FaultHarness harness(scenario);
  Simulator& simulator = harness.GetSimulator();
  const Route best_route{simulator.GetId(kRelay)};
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 1, .bulk_stream_count = 0});
  simulator.RunFor(15s);
  ASSERT_EQ(harness.FindInteractiveRoute(kClient, kServer), best_route);
  harness.CutPath(kRelay, endpoint, outage);
  simulator.RunFor(outage + 90s);
  EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), best_route);
}

TEST(LongOutageRecoveryTest, RequestsReturnWithinNinetySeconds) {
  for (int seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    ExpectReturnAfterOutage(fmt::format("seed = {}\n{}", seed, MakeRelayedScenario()), kServer,
                            200s);
  }
}

TEST(LongOutageRecoveryTest, RequestsReturnToAHomeRelayAfterAnOutageOfEitherHop) {
  for (const NodeIndex endpoint : {kClient, kServer}) {
    SCOPED_TRACE(endpoint);
    ExpectReturnAfterOutage(MakeHomeRelayScenario(1), endpoint, 30min);
  }
}

TEST(LongOutageRecoveryTest, ReturnsToARelayThatDropsLargePacketsBecomeRare) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 1, .bulk_stream_count = 0});
  simulator.RunFor(15s);
  harness.InjectFault(kRelay, Fault::kDropLarge, 1h);
  int return_count = 0;
  bool was_used = true;
  while (simulator.GetNow() < 20min) {
    simulator.RunFor(100ms);
    const bool is_used =
        harness.FindInteractiveRoute(kClient, kServer) == Route{simulator.GetId(kRelay)};
    return_count += is_used && !was_used ? 1 : 0;
    was_used = is_used;
  }
  EXPECT_LE(return_count, 13);
}

// The home reaches the server only at the address of "home-firewall", which no record lists for it.
TEST(SeedRecoveryTest, HomeReturnsToAnOfficeBehindAPortForward) {
  constexpr NodeIndex kOtherOffice = 2;
  constexpr NodeIndex kFirewall = 3;
  std::vector<SocketAddress> seeds;
  FaultHarness harness(std::string(kHeader) + FormatNode("home-client", 50, 50) +
                           FormatNode("server", 50, 50) + FormatNode("other", 50, 50) +
                           FormatNode("home-firewall", 50, 50) + FormatPath("*", "*", 40),
                       {.configure = [&](NodeIndex node, NodeConfig& config) {
                         config.relay_enabled = false;
                         config.seeds = node == kClient ? seeds : config.seeds;
                       }});
  Simulator& simulator = harness.GetSimulator();
  simulator.Kill(kFirewall);
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const std::pair ends(packet.source, packet.destination);
    if (ends == std::pair(kClient, kFirewall)) {
      simulator.InjectPacket(simulator.GetNow(),
                             simulator.MakePacket(kClient, kServer, packet.data));
    } else if (ends == std::pair(kServer, kClient)) {
      simulator.InjectPacket(simulator.GetNow(),
                             simulator.MakePacket(kFirewall, kClient, packet.data));
    }
    return packet.source == kOtherOffice || packet.destination == kOtherOffice;
  });
  seeds = {simulator.GetAddress(kFirewall), simulator.GetAddress(kOtherOffice)};
  simulator.ReloadConfig(kClient);
  simulator.RunFor(10s);
  harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(1s);
  harness.InjectFault(kServer, Fault::kCrash, 120s);
  simulator.RunFor(130s);
  harness.OpenStream(kClient, kServer, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 2);
}

// The client reaches "near" and the offices "first-*", and the server "near" and "second-*".
std::string MakeTwoRelayScenario(int pair_count) {
  std::string text = std::string(kHeader) + FormatNode("home-client", 50, 50) +
                     FormatNode("server", 100, 100) + FormatNode("near", 100, 100);
  for (int index = 0; index < pair_count; ++index) {
    text += FormatNode(fmt::format("first-{}", index), 100, 100) +
            FormatNode(fmt::format("second-{}", index), 100, 100);
  }
  return text + FormatPath("near", "*", 40) + FormatPath("home-client", "first-*", 40) +
         FormatPath("first-*", "second-*", 40) + FormatPath("second-*", "server", 40);
}

class TwoRelayFailoverTest : public testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(TwoRelayFailoverTest, SlowerRouteThroughTwoRelaysReplacesTheOnlyShorterOne) {
  const auto [pair_count, is_killed] = GetParam();
  FaultHarness harness(MakeTwoRelayScenario(pair_count), {.configure = OfferServiceOnlyAtServer});
  harness.AddWorkload(kClient, {kServer}, kRequests);
  harness.GetSimulator().RunFor(40s);
  if (is_killed) {
    harness.InjectFault(kRelay, Fault::kCrash, 10min);
  } else {
    harness.CutPath(kRelay, kServer, 10min);
  }
  harness.GetSimulator().RunFor(20s);
  EXPECT_LT(ToSeconds(ExpectNoViolation(harness).longest_stall), 2);
}

INSTANTIATE_TEST_SUITE_P(Meshes, TwoRelayFailoverTest,
                         testing::Combine(testing::Values(1, 3, 8), testing::Bool()));

TEST(TwoRelayRouteTest, FirstStreamFindsTheOnlyRoute) {
  FaultHarness harness(MakeTwoRelayScenario(1), {.configure = OfferServiceOnlyAtServer});
  harness.CutPath(kRelay, kServer, 10min);
  harness.OpenStream(kClient, kServer, kLookup);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
}

}  // namespace
}  // namespace vantage::testbed
