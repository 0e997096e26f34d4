// P2 where some of the routes that remain are too narrow for the traffic.

#include "network/test_scenarios.h"
#include "relayed_mesh.h"

namespace vantage::testbed {
namespace {

constexpr std::string_view kHeader =
    "name = 'narrow'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n";
constexpr NodeIndex kOfficeCount = 16;

FaultHarness::Options GetOptions(bool is_large_mesh) {
  return {.configure = [=](NodeIndex, NodeConfig& config) {
    config.tuning.large_mesh = is_large_mesh;
  }};
}

// The offices come first, then the clients, which reach each office over 2 Mbit/s. Their best relay
// is home-relay, and office-0 is the next.
std::string FormatDegradedCity(NodeIndex client_count) {
  constexpr std::string_view kNarrow = "loss_percent = 3\nrate_mbit = 2\nbuffer_ms = 200";
  return std::string(kHeader) +
         FormatNode("office", 200, 200,
                    fmt::format("buffer_ms = 100\ncount = {0}\nsite_count = {0}", kOfficeCount)) +
         FormatNode("home", 20, 20, fmt::format("buffer_ms = 100\ncount = {}", client_count)) +
         FormatNode("home-relay", 100, 100) + FormatPath("*", "*", 60) +
         FormatPath("home", "home-relay", 20) + FormatPath("home", "office-*", 250, kNarrow) +
         FormatPath("home", "office-0", 50, kNarrow);
}

// Each client makes three lookups per second, from the offices in turn.
void RunLookups(FaultHarness& harness, NodeIndex client_count, Duration duration) {
  const Duration interval = Duration(1s) / (3 * client_count);
  for (NodeIndex index = 0; index < duration / interval; ++index) {
    const NodeIndex client = index % client_count;
    harness.OpenStream(kOfficeCount + client, (client + (index / client_count)) % kOfficeCount,
                       kLookup);
    harness.GetSimulator().RunFor(interval);
  }
}

// Counts the sessions of `client` in which the circuit with `role` goes through `relay` alone.
size_t CountRoutes(FaultHarness& harness, NodeIndex client, auto CircuitRoles::* role,
                   NodeIndex relay) {
  const Simulator& simulator = harness.GetSimulator();
  size_t count = 0;
  for (const SessionMetrics& session : simulator.FindNode(client)->ListSessions()) {
    count += std::ranges::count_if(session.circuits, [&](const CircuitMetrics& circuit) {
      return session.roles.*role == circuit.number &&
             circuit.route == Route{simulator.GetId(relay)};
    });
  }
  return count;
}

// The city's requests need 4.8 Mbit/s.
void CheckCityFailover(bool is_large_mesh, uint64_t seed) {
  constexpr NodeIndex kClientCount = 20;
  FaultHarness harness(fmt::format("seed = {}\n{}", seed, FormatDegradedCity(kClientCount)),
                       GetOptions(is_large_mesh));
  RunLookups(harness, kClientCount, 10s);
  EXPECT_LE(CountRoutes(harness, kOfficeCount, &CircuitRoles::standby, /*relay=*/0), 1);
  harness.InjectFault(harness.GetIndex("home-relay"), Fault::kCrash, 60s);
  RunLookups(harness, kClientCount, 15s);
  const checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_EQ(verdict.completed_count, verdict.stream_count);
}

class CityFailoverSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CityFailoverSeedTest, PaddedProbesDoNotOverloadTheRemainingPaths) {
  CheckCityFailover(/*is_large_mesh=*/false, GetParam());
}

// These seeds have stalled for over 3 s. journal/mass_failure.md has the cause.
INSTANTIATE_TEST_SUITE_P(Seeds, CityFailoverSeedTest, testing::Values(4, 5, 7, 28, 33),
                         testing::PrintToStringParamName());

// The parameter selects the limits of a large mesh.
class NarrowFallbackTest : public testing::TestWithParam<bool> {};

TEST_P(NarrowFallbackTest, CityThatLosesItsRelayDoesNotOverloadThePathToItsNearestOffice) {
  CheckCityFailover(GetParam(), /*seed=*/1);
}

TEST_P(NarrowFallbackTest, AllSessionsOfAHomeFindTheNextRelayWithinSeconds) {
  FaultHarness harness(FormatDegradedCity(1) + FormatNode("home-spare", 100, 100) +
                           FormatPath("home-spare", "*", 60) + FormatPath("home-spare", "home", 35),
                       GetOptions(GetParam()));
  RunLookups(harness, 1, 10s);
  harness.InjectFault(harness.GetIndex("home-relay"), Fault::kCrash, 60s);
  RunLookups(harness, 1, 10s);
  // The direct path to office-0 is faster than any relay.
  EXPECT_EQ(CountRoutes(harness, kOfficeCount, &CircuitRoles::interactive,
                        harness.GetIndex("home-spare")),
            kOfficeCount - 1);
}

// Another session has found the relay silent.
TEST_P(NarrowFallbackTest, RequestThatFollowsAKnownFailureDoesNotWaitForATimeout) {
  FaultHarness harness(FormatDegradedCity(1), GetOptions(GetParam()));
  Simulator& simulator = harness.GetSimulator();
  constexpr NodeIndex kHome = kOfficeCount;
  RunLookups(harness, 1, 10s);
  harness.OpenStream(kHome, 1, kLookup);
  simulator.RunFor(3s);
  harness.InjectFault(harness.GetIndex("home-relay"), Fault::kCrash, 60s);
  harness.OpenStream(kHome, 2, kLookup);
  simulator.RunFor(1s);
  const Duration open_time = simulator.GetNow();
  const uint64_t stream = harness.OpenStream(kHome, 1, kLookup);
  ExpectNoViolation(harness);
  // No standby takes more than 125 ms one way.
  EXPECT_LT(FindEvent(harness, stream, checker::Side::kAcceptor, checker::EventType::kAccept)
                    .value()
                    .time -
                open_time,
            150ms);
}

// The third node is a home, which relays 4 Mbit/s of requests beside its owner's transfers. The
// route through it takes 60 ms, and that through an office `office_rtt_ms`.
std::string FormatHomeRelay(double office_rtt_ms) {
  return std::string(kHeader) + FormatNode("home", 10, 20) + FormatNode("office", 100, 100) +
         FormatNode("home-relay", 10, 20) + FormatNode("relay", 100, 100) +
         FormatPath("*", "*", 30) + FormatPath("relay", "*", office_rtt_ms / 2) +
         FormatPath("home", "office", 240);
}

// The applications' connections wait in the kernel during the pause.
void PauseWithWaitingRequests(FaultHarness& harness) {
  harness.AddWorkload(kClient, {kServer}, {.requests_per_second = 5, .bulk_stream_count = 2});
  harness.AddWorkload(kRelays[0], {kServer}, {.requests_per_second = 5, .bulk_stream_count = 2});
  harness.GetSimulator().RunFor(10s);
  harness.InjectFault(kClient, Fault::kPause, 14s);
  harness.GetSimulator().RunFor(14s + 1ms);
  for (int index = 0; index < 250; ++index) {
    harness.OpenStream(kClient, kServer, kLookup);
  }
}

TEST_P(NarrowFallbackTest, BurstThatExceedsAHomeRelayTakesTheStandbyToo) {
  FaultHarness harness(FormatHomeRelay(140), GetOptions(GetParam()));
  PauseWithWaitingRequests(harness);
  ASSERT_EQ(CountRoutes(harness, kClient, &CircuitRoles::interactive, kRelays[0]), 1);
  ExpectNoViolation(harness);
}

// The home's circuit answers first, but is not worth its narrow link.
TEST_P(NarrowFallbackTest, RepeatedHandshakeKeepsTheRoute) {
  FaultHarness harness(FormatHomeRelay(66), GetOptions(GetParam()));
  PauseWithWaitingRequests(harness);
  for (int step = 0; step < 100; ++step) {
    harness.GetSimulator().RunFor(5ms);
    ASSERT_EQ(CountRoutes(harness, kClient, &CircuitRoles::interactive, kRelays[0]), 0);
  }
  ExpectNoViolation(harness);
}

INSTANTIATE_TEST_SUITE_P(MeshSizes, NarrowFallbackTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Large" : "Small"; });

}  // namespace
}  // namespace vantage::testbed
