// P2 while the peer's packets keep arriving and announce an overload.

#include <gtest/gtest-spi.h>

#include <limits>

#include "anycast_mesh.h"
#include "fault_simulation/packet_replayer.h"
#include "network/test_scenarios.h"
#include "wire/control_message.h"

namespace vantage::testbed {
namespace {

constexpr std::string_view kHeader = "name = 'peer'\nsettle_s = 20\nduration_s = 1\nwarmup_s = 0\n";

// 60 homes offer the office eight times its downlink. Returns the longest duration in seconds of
// the uploads that ten of them open after `fault`.
double MeasureFailureTimeInIncast(Fault fault, bool is_relayed) {
  constexpr NodeIndex kHomeCount = 60;
  constexpr NodeIndex kFaultyCount = 10;
  constexpr checker::Script kUpload = {.request_size = 10'000, .response_size = 200};
  std::string text = std::string(kHeader) + FormatNode("office", 50, 5, "buffer_ms = 1000");
  for (NodeIndex home = 1; home <= kHomeCount; ++home) {
    text += FormatNode(fmt::format("home-{}", home), 50, 50);
  }
  text += is_relayed ? FormatNode("relay", 200, 200) + FormatPath("*", "relay", 50)
                     : FormatPath("home-*", "office", 100);
  FaultHarness harness(text);
  for (NodeIndex home = 1; home <= kHomeCount; ++home) {
    harness.OpenStream(home, 0, kUpload);
    harness.GetSimulator().RunFor(50ms);
  }
  constexpr int kFaultRound = 2;
  std::vector<uint64_t> streams;
  for (int round = 0; round < 30; ++round) {
    for (NodeIndex home = 1; home <= kHomeCount; ++home) {
      if (round == kFaultRound && home <= kFaultyCount) {
        harness.InjectFault(home, fault, 60s);
      }
      const uint64_t stream = harness.OpenStream(home, 0, kUpload);
      if (round >= kFaultRound && home <= kFaultyCount) {
        streams.push_back(stream);
      }
      harness.GetSimulator().RunFor(2ms);
    }
  }
  harness.GetSimulator().RunFor(8s);
  Duration longest{};
  for (const uint64_t stream : streams) {
    longest = std::max(longest, GetOutcome(harness, stream).duration);
  }
  return ToSeconds(longest);
}

TEST(OverloadedPeerTest, UploadQueueDoesNotDelayUnreachable) {
  for (const bool is_relayed : {false, true}) {
    EXPECT_LT(MeasureFailureTimeInIncast(Fault::kCutOutbound, is_relayed), 3) << is_relayed;
  }
}

// Known bug: the overflow of a queue also drops the large packets and passes the small ones.
TEST(OverloadedPeerTest, UploadQueueDoesNotDelayUnreachableIfOnlySmallPacketsPass) {
  const double failure_time_s = MeasureFailureTimeInIncast(Fault::kDropLarge, /*is_relayed=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(failure_time_s, 3), "failure_time_s");
}

std::string MakeLateOfficeScenario(std::string_view relay_prefix, int direct_rtt_ms) {
  std::string text =
      std::string(kHeader) + FormatNode("home-client", 10, 10) + FormatNode("server", 10, 10);
  for (const NodeIndex relay : kRelays) {
    text += FormatNode(fmt::format("{}-{}", relay_prefix, relay), 50, 50);
  }
  return text + FormatPath("*", "*", 60) + FormatPath("home-client", "server", direct_rtt_ms);
}

// Runs `script` while the server receives only from `working_nodes`, and returns the first
// violation. The server keeps sending to the client, as it does when it relays for it, and each
// packet announces a lateness of 300 ms.
std::string RunFailover(const std::string& scenario, const std::set<NodeIndex>& working_nodes,
                        const checker::Script& script) {
  FaultHarness harness(scenario, GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(15s);
  for (Duration delay{}; delay < 12s; delay += 300ms) {
    simulator.Schedule(simulator.GetNow() + delay, [&] {
      GetLinkTable(*simulator.WakeNode(kServer))
          .SendMessage(simulator.GetId(kClient), EncodeControlMessage(HeartbeatRequest{}));
    });
  }
  const auto announce_lateness = [&] {
    GetPeerLoad(harness, kClient, kServer).HandlePacket({300ms, /*is_shared=*/true});
  };
  announce_lateness();
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    if (packet.source == kServer && packet.destination == kClient) {
      simulator.Schedule(simulator.GetNow() + 1us, announce_lateness);
    }
    return packet.destination != kServer || working_nodes.contains(packet.source);
  });
  harness.OpenStream(kClient, kServer, script);
  const checker::Verdict verdict = harness.DrainAndCheck();
  return verdict.violations.empty() ? "" : verdict.violations.front().ToString();
}

TEST(OverloadedPeerTest, StreamFailsOverWhileALateOfficeKeepsSending) {
  for (const checker::Script& script : {kLookup, {.request_size = 1'000'000}}) {
    SCOPED_TRACE(script.request_size);
    for (const NodeIndex relay : kRelays) {
      EXPECT_EQ(RunFailover(MakeLateOfficeScenario("office", 70), {relay}, script), "") << relay;
    }
    EXPECT_EQ(RunFailover(MakeLateOfficeScenario("office", 200), {kClient}, script), "");
    EXPECT_EQ(RunFailover(MakeLateOfficeScenario("home", 200), {kClient}, script), "");
    EXPECT_EQ(
        RunFailover(MakeLateOfficeScenario("home", 70), {kRelays.begin(), kRelays.end()}, script),
        "");
  }
}

// Known bug: a first race has only one home relay, and the lateness leaves no time for a second.
TEST(OverloadedPeerTest, StreamFindsTheOnlyWorkingHomeRelayToALateOffice) {
  std::string violations;
  for (const NodeIndex relay : kRelays) {
    violations += RunFailover(MakeLateOfficeScenario("home", 70), {relay}, kLookup);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violations, ""), "unreachable although a route existed");
}

constexpr checker::Script kLargeUpload = {.request_size = 3'000'000};

// Runs `script` at an office with 200 links, whose datagrams wait `input_wait` in its socket. The
// direct path drops all packets to `cut_destination`. Returns the longest stall in seconds, or
// infinity after an error.
double MeasureStallBehindInputQueue(Duration input_wait, NodeIndex cut_destination,
                                    const checker::Script& script) {
  FaultHarness harness(std::string(kHeader) + FormatNode("home-client", 10, 10) +
                           FormatNode("server", 50, 50) + FormatNode("relay", 50, 50) +
                           "[[node]]\nname = 'idle'\nsite = 'city'\nrole = 'home'\ncount = 200\n"
                           "up_mbit = 10\ndown_mbit = 10\nbuffer_ms = 100\n" +
                           FormatPath("*", "*", 60),
                       {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.relay_enabled = node == kRelays[0];
                       }});
  Simulator& simulator = harness.GetSimulator();
  harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(15s);
  const Duration cut_time = simulator.GetNow() + 1s;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const bool is_cut = simulator.GetNow() >= cut_time && packet.destination == cut_destination &&
                        packet.source == (cut_destination == kServer ? kClient : kServer);
    if (!is_cut && packet.destination == kServer) {
      simulator.Schedule(simulator.GetNow() + input_wait, [&, packet = packet]() mutable {
        const Instant receive_time = harness.WakeApplication(kServer)->GetNow() - input_wait;
        simulator.WakeNode(kServer)->HandleDatagram(receive_time,
                                                    {.remote = simulator.GetAddress(packet.source),
                                                     .local = simulator.GetAddress(kServer).ip},
                                                    packet.data);
      });
    }
    return !is_cut && packet.destination != kServer;
  });
  harness.OpenStream(kClient, kServer, script);
  const checker::Verdict verdict = harness.DrainAndCheck();
  return verdict.completed_count == 2 ? ToSeconds(verdict.longest_stall)
                                      : std::numeric_limits<double>::infinity();
}

TEST(OverloadedPeerTest, PullFailsOverWhileTheInputOfALargeOfficeWaits) {
  EXPECT_LT(MeasureStallBehindInputQueue(100ms, kServer, kPull), 3);
  EXPECT_LT(MeasureStallBehindInputQueue(100ms, kClient, kPull), 3);
}

TEST(OverloadedPeerTest, UploadFailsOverWhileTheInputOfALargeOfficeWaits) {
  EXPECT_LT(MeasureStallBehindInputQueue(100ms, kServer, kLargeUpload), 3);
  EXPECT_LT(MeasureStallBehindInputQueue(100ms, kClient, kLargeUpload), 3);
}

TEST(OverloadedPeerTest, PullFailsOverBehindALongInputQueue) {
  EXPECT_LT(MeasureStallBehindInputQueue(180ms, kClient, kPull), 3);
  EXPECT_LT(MeasureStallBehindInputQueue(300ms, kClient, kPull), 3);
}

// A single draw passes by chance if the office ignores the relayed circuit for too long.
TEST(OverloadedPeerTest, PullFailsOverBehindEachOfSeveralLongInputQueues) {
  for (Duration wait = 270ms; wait <= 320ms; wait += 10ms) {
    EXPECT_LT(MeasureStallBehindInputQueue(wait, kClient, kPull), 3) << ToMilliseconds(wait);
  }
}

TEST(OverloadedPeerTest, UploadFailsOverBehindALongInputQueue) {
  EXPECT_LT(MeasureStallBehindInputQueue(180ms, kClient, kLargeUpload), 3);
  EXPECT_LT(MeasureStallBehindInputQueue(300ms, kServer, kLargeUpload), 3);
}

}  // namespace
}  // namespace vantage::testbed
