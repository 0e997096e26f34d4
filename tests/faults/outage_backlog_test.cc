// P2 for the requests that have waited through an outage, and for a client whose links use TCP.

#include "anycast_mesh.h"
#include "fault_simulation/packet_replayer.h"
#include "link/tcp_fallback.h"
#include "network/test_scenarios.h"

namespace vantage::testbed {
namespace {

constexpr checker::Script kRequest = {.request_size = 10'000, .response_size = 200};

// Makes the client treat its links as tunnels, which deliver in order and never block.
class ClientTunnels final : private TunnelSockets {
 public:
  explicit ClientTunnels(FaultHarness& harness)
      : simulator_(harness.GetSimulator()),
        context_(GetLinkTable(*simulator_.WakeNode(kClient)).GetContext()),
        fallback_(context_.runtime, context_.sink, *this, nullptr) {
    context_.tcp = &fallback_;
    simulator_.SetPacketFilter([&](const NetworkPacket& packet) {
      if (packet.destination == kClient) {
        simulator_.Schedule(simulator_.GetNow() + delay_, [&, packet = packet]() mutable {
          Node* node = simulator_.WakeNode(kClient);
          node->HandleDatagram(context_.runtime.GetNow(), GetAddress(packet.source + 1),
                               packet.data);
        });
      }
      return packet.destination != kClient;
    });
  }
  ClientTunnels(const ClientTunnels&) = delete;
  ClientTunnels& operator=(const ClientTunnels&) = delete;
  ~ClientTunnels() override { context_.tcp = nullptr; }

  // Delays the client's input, as a lane does that shares a queue with bulk.
  void SetDelay(Duration delay) { delay_ = delay; }

 private:
  // The ID of a tunnel is the index of its peer plus one.
  AddressPair GetAddress(TunnelId tunnel) const {
    return {.remote = simulator_.GetAddress(static_cast<NodeIndex>(tunnel - 1)),
            .local = simulator_.GetAddress(kClient).ip,
            .tunnel = tunnel};
  }

  TunnelId OpenTunnel(const SocketAddress& /*address*/) override { return 0; }
  void CloseTunnel(TunnelId /*tunnel*/) override {}
  void ConfirmMember(TunnelId /*tunnel*/) override {}
  std::optional<Instant> GetBlockedUntil(TunnelId /*tunnel*/, Lane /*lane*/) const override {
    return std::nullopt;
  }
  // The datagram is in the sink's buffer.
  void SendDatagram(TunnelId tunnel, Lane /*lane*/, ByteView datagram) override {
    context_.sink.SendDatagram(GetAddress(tunnel), datagram.size());
  }
  void Flush() override {}

  Simulator& simulator_;
  LinkContext& context_;
  TcpFallback fallback_;
  Duration delay_{};
};

void OpenRequests(FaultHarness& harness, int count, Duration interval) {
  for (int index = 0; index < count; ++index) {
    harness.OpenStream(kClient, kServer, kRequest);
    harness.GetSimulator().RunFor(interval);
  }
}

ptrdiff_t CountAccepts(const FaultHarness& harness) {
  return std::ranges::count(harness.GetHistory(), checker::EventType::kAccept,
                            &checker::Event::type);
}

// Opens 60 requests during `outage` of the client, and cuts their relay soon after the first has
// arrived. Returns how many have arrived before that relay times out.
ptrdiff_t CountAcceptsBeforeFailover(Duration outage) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  OpenRequests(harness, 15, 1s);
  const ptrdiff_t earlier_count = CountAccepts(harness);
  harness.InjectFault(kClient, Fault::kCut, outage);
  OpenRequests(harness, 60, outage / 62);
  EXPECT_TRUE(simulator.RunUntil([&] { return CountAccepts(harness) > earlier_count; }, 3s));
  simulator.RunFor(200ms);
  GetPeerLoad(harness, kClient, kServer).HandlePacket({200ms, /*is_shared=*/true});
  const Route route = harness.FindInteractiveRoute(kClient, kServer).value();
  for (const NodeIndex relay : kRelays) {
    if (route == Route{simulator.GetId(relay)}) {
      harness.InjectFault(relay, Fault::kCutInbound, 60s);
    }
  }
  simulator.RunFor(600ms);
  return CountAccepts(harness) - earlier_count;
}

TEST(OutageBacklogTest, MostOfABacklogDoesNotWaitForTheFailureOfItsRelay) {
  ptrdiff_t count = 0;
  for (Duration outage = 1000ms; outage < 1600ms; outage += 50ms) {
    count += CountAcceptsBeforeFailover(outage);
  }
  EXPECT_GT(count, 420);
}

// The last round trips were long, which lengthens both timeouts of the relay.
TEST(OutageBacklogTest, RequestsLeaveASuspectedRelayOnceTheStandbyHasAnswered) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  Simulator& simulator = harness.GetSimulator();
  OpenRequests(harness, 15, 1s);
  const Duration end_time = simulator.GetNow() + 1s;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    const bool is_delayed = packet.destination == kClient && simulator.GetNow() < end_time;
    if (is_delayed) {
      simulator.InjectPacket(std::min(simulator.GetNow() + 500ms, end_time), packet);
    }
    return !is_delayed;
  });
  OpenRequests(harness, 10, 100ms);
  simulator.RunFor(1ms);
  harness.InjectFault(kRelays[0], Fault::kCutInbound, 60s);
  OpenRequests(harness, 10, 1ms);
  EXPECT_LT(ToSeconds(ExpectNoViolation(harness).longest_stall), 1.2);
}

// Opens a few requests during `outage` of `node`, and runs until 500 ms after the first arrives.
void RecoverFromOutage(FaultHarness& harness, NodeIndex node, Duration outage) {
  const ptrdiff_t earlier_count = CountAccepts(harness);
  harness.InjectFault(node, Fault::kCut, outage);
  OpenRequests(harness, 10, 140ms);
  Simulator& simulator = harness.GetSimulator();
  EXPECT_TRUE(simulator.RunUntil([&] { return CountAccepts(harness) > earlier_count; }, 3s));
  simulator.RunFor(500ms);
}

TEST(OutageBacklogTest, OverdueRequestMovesToACircuitThatHasAnsweredSince) {
  constexpr int kRunCount = 16;
  Duration total_time{};
  for (int run = 0; run < kRunCount; ++run) {
    FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
    OpenRequests(harness, 15, 1s);
    RecoverFromOutage(harness, kClient, 1500ms + (run * 25ms));
    // As after a backlog, the timeouts are long.
    GetPeerLoad(harness, kClient, kServer).SetLateness(200ms);
    const Route route = harness.FindInteractiveRoute(kClient, kServer).value();
    for (const NodeIndex relay : kRelays) {
      if (route == Route{harness.GetSimulator().GetId(relay)}) {
        harness.CutPath(relay, kServer, 60s);
      }
    }
    const uint64_t stream = harness.OpenStream(kClient, kServer, kRequest);
    ExpectNoViolation(harness);
    total_time += GetOutcome(harness, stream).duration;
  }
  EXPECT_LT(ToSeconds(total_time / kRunCount), 0.73);
}

// The home is the best relay, until a backlog of its own leaves it less than the requests need.
TEST(OutageBacklogTest, RequestsLeaveASlowHomeRelayForAnOffice) {
  constexpr NodeIndex kHomeRelay = 2;
  constexpr int kRunCount = 16;
  Duration total_time{};
  for (int run = 0; run < kRunCount; ++run) {
    FaultHarness harness("name = 'backlog'\nsettle_s = 20\nduration_s = 1\nwarmup_s = 0\n" +
                         FormatNode("home", 20, 20) + FormatNode("server", 100, 100) +
                         FormatNode("home-relay", 20, 20, "buffer_ms = 300") +
                         FormatNode("relay", 100, 100) + FormatPath("relay", "*", 55) +
                         FormatPath("home-relay", "*", 30));
    OpenRequests(harness, 15, 1s);
    RecoverFromOutage(harness, kServer, 1500ms + (run * 25ms));
    harness.GetSimulator().ApplyEvent({.nodes = {kHomeRelay}, .up_rate = Bandwidth::FromMbps(2.5)});
    std::vector<uint64_t> streams(60);
    for (uint64_t& stream : streams) {
      stream = harness.OpenStream(kClient, kServer, kRequest);
      harness.GetSimulator().RunFor(30ms);
    }
    ExpectNoViolation(harness);
    for (const uint64_t stream : streams) {
      total_time += GetOutcome(harness, stream).duration / std::ssize(streams);
    }
  }
  EXPECT_LT(ToSeconds(total_time / kRunCount), 0.137);
}

TEST(TunnelFailoverTest, SilentRelayIsLeftWithoutASecondFullTimeout) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  const ClientTunnels tunnels(harness);
  OpenRequests(harness, 15, 1s);
  harness.InjectFault(kRelays[0], Fault::kPause, 60s);
  harness.InjectFault(kRelays[1], Fault::kPause, 60s);
  GetPeerLoad(harness, kClient, kServer).HandlePacket({200ms, /*is_shared=*/true});
  harness.OpenStream(kClient, kServer, kRequest);
  EXPECT_LT(ToSeconds(ExpectNoViolation(harness).longest_stall), 1.27);
}

TEST(TunnelFailoverTest, DelayOfALaneDoesNotShrinkTheWindow) {
  FaultHarness harness(MakeRelayedScenario(), GetLargeMeshOptions());
  ClientTunnels tunnels(harness);
  OpenRequests(harness, 15, 1s);
  tunnels.SetDelay(200ms);
  OpenRequests(harness, 80, 1ms);
  EXPECT_LT(ToSeconds(ExpectNoViolation(harness).longest_stall), 0.8);
}

}  // namespace
}  // namespace vantage::testbed
