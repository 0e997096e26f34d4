#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "fault_simulation/fault_harness.h"
#include "fault_simulation/packet_replayer.h"

namespace vantage::testbed {

inline constexpr NodeIndex kClient = 0;
inline constexpr NodeIndex kServer = 1;
// In order of their routes' round trips, which are kRoundTrip, then 20 ms more each.
inline constexpr std::array<NodeIndex, 3> kRelays = {2, 3, 4};
inline constexpr Duration kRoundTrip = 80ms;

// Returns a mesh in which the client reaches the server only through relays. The server has 10
// Mbit/s.
inline std::string MakeRelayedScenario(double loss_percent = 0, int other_mbit = 10) {
  std::string text = "name = \"relayed\"\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n";
  for (NodeIndex node = 0; node <= kRelays.back(); ++node) {
    text += fmt::format(
        "[[node]]\nname = \"node-{0}\"\nrole = \"{1}\"\nsite = \"s{0}\"\nup_mbit = {2}\n"
        "down_mbit = {2}\nbuffer_ms = 300\n",
        node, node == kClient ? "home" : "office", node == kServer ? 10 : other_mbit);
    for (NodeIndex peer = 0; node >= kRelays[0] && peer < node; ++peer) {
      text += fmt::format(
          "[[path]]\nbetween = [\"s{}\", \"s{}\"]\nrtt_ms = {}\nloss_percent = {}\n", peer, node,
          (ToMilliseconds(kRoundTrip) / 2) + (10 * (node - kRelays[0])), loss_percent);
    }
  }
  return text;
}

inline FaultHarness::Options GetLargeMeshOptions() {
  return {.configure = [](NodeIndex, NodeConfig& config) { config.tuning.large_mesh = true; }};
}

inline PeerLoad& GetPeerLoad(FaultHarness& harness, NodeIndex node, NodeIndex peer) {
  Simulator& simulator = harness.GetSimulator();
  return GetLinkTable(*simulator.WakeNode(node))
      .AcquireNeighbor(simulator.GetId(peer))
      ->GetPeerLoad();
}

inline checker::Verdict ExpectNoViolation(FaultHarness& harness,
                                          const checker::Limits& limits = {}) {
  checker::Verdict verdict = harness.DrainAndCheck(limits);
  for (const checker::Violation& violation : verdict.violations) {
    ADD_FAILURE() << violation.ToString();
  }
  return verdict;
}

inline std::optional<checker::Event> FindEvent(const FaultHarness& harness, uint64_t stream,
                                               checker::Side side, checker::EventType type) {
  const auto found = std::ranges::find_if(harness.GetHistory(), [&](const checker::Event& event) {
    return event.stream == stream && event.side == side && event.type == type;
  });
  return found == harness.GetHistory().end() ? std::nullopt : std::optional(*found);
}

inline constexpr checker::Script kLookup = {.request_size = 200, .response_size = 10'000};
inline constexpr checker::Script kPull = {.request_size = 200, .response_size = 6'000'000};

}  // namespace vantage::testbed
