// P5: new streams are refused quickly, and memory is bounded.

#include <numeric>

#include "membership/member_store.h"
#include "membership/setup_key_ring.h"
#include "network/test_scenarios.h"
#include "relayed_mesh.h"
#include "transport/opener_session.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

using enum checker::EventType;
using enum checker::Side;

constexpr checker::Limits kRefusalLimits = {.refusal_time = kRoundTrip + 100ms};

// Accepts every stream and writes to it without end.
class EndlessSource final : public StreamListener, public StreamHandler {
 public:
  explicit EndlessSource(StreamHost& host) : host_(host) {
    EXPECT_TRUE(host.Listen("endless", *this));
  }

  void HandleIncomingStream(const IncomingStream& stream) override {
    host_.Accept(stream.handle, {.handler = this});
    HandleStreamEvents(stream.handle, {});
  }
  void HandleStreamEvents(StreamHandle stream, StreamEvents /*events*/) override {
    Result<size_t> size;
    do {
      size = host_.Write(stream, chunk_);
    } while (size.value_or(0) > 0);
    if (!size) {
      host_.Reset(stream);
    }
  }

 private:
  StreamHost& host_;
  Bytes chunk_ = Bytes(16'384);
};

StreamHost& WakeStreams(FaultHarness& harness, NodeIndex node) {
  return harness.GetSimulator().WakeNode(node)->GetStreams();
}

// Returns the times of the streams that opened at or after `begin` and ended in `type`, in order.
std::vector<Duration> ListCompletionTimes(const FaultHarness& harness, Duration begin,
                                          checker::EventType type = kClose) {
  std::map<uint64_t, Duration> open_times;
  std::vector<Duration> times;
  for (const checker::Event& event : harness.GetHistory()) {
    if (event.type == kOpen && event.time >= begin) {
      open_times[event.stream] = event.time;
    } else if (event.type == type && event.side == kOpener && open_times.contains(event.stream)) {
      times.push_back(event.time - open_times[event.stream]);
    }
  }
  std::ranges::sort(times);
  return times;
}

void OpenLookups(FaultHarness& harness, int count, Duration interval,
                 const std::vector<NodeIndex>& clients = {kClient}) {
  for (int index = 0; index < count; ++index) {
    harness.OpenStream(clients[index % clients.size()], kServer, kLookup);
    harness.GetSimulator().RunFor(interval);
  }
}

TEST(OverloadTest, StreamLimitRefusesInOneRoundTripAndNamesItself) {
  for (const NodeIndex limited_node : {kClient, kServer}) {
    FaultHarness harness(MakeRelayedScenario(),
                         {.configure = [&](NodeIndex node, NodeConfig& config) {
                           config.max_streams = node == limited_node ? 2 : 1000;
                         }});
    harness.DeclareOverload(limited_node);
    harness.OpenStream(kClient, kServer, kPull);
    harness.OpenStream(kClient, kServer, kPull);
    harness.GetSimulator().RunFor(2s);
    OpenLookups(harness, 200, 10ms);

    StreamHost& host = WakeStreams(harness, kClient);
    const auto stream = host.Open(harness.GetSimulator().GetId(kServer), "scripted", {});
    harness.GetSimulator().RunFor(kRefusalLimits.refusal_time);
    const Error error = stream ? host.GetError(*stream).value() : stream.error();
    EXPECT_NE(error.message.find("max_streams=2"), std::string::npos) << error.message;
    EXPECT_FALSE(error.peer_may_have_data);
    WakeStreams(harness, kClient).Reset(stream.value_or(StreamHandle{}));

    checker::Verdict verdict = ExpectNoViolation(harness, kRefusalLimits);
    EXPECT_EQ(verdict.completed_count, 2);
    EXPECT_EQ(verdict.opener_error_counts["overloaded"], 200);
  }
}

// Has `clients` demand twice the 10 Mbit/s that the bottleneck carries, then little.
void ExpectRefusalsAndRecovery(FaultHarness& harness, const std::vector<NodeIndex>& clients) {
  harness.DeclareOverload(kServer);
  OpenLookups(harness, 20, 100ms, clients);
  OpenLookups(harness, 2500, 4ms, clients);
  const std::vector<Duration> loaded_times = ListCompletionTimes(harness, 5s);
  harness.GetSimulator().RunFor(3s);
  const Duration recovery_time = harness.GetSimulator().GetNow();
  OpenLookups(harness, 20, 100ms, clients);

  checker::Verdict verdict = ExpectNoViolation(harness, kRefusalLimits);
  ASSERT_GT(verdict.opener_error_counts["overloaded"], 1000);
  // Half of the link's capacity is 437 lookups in those 7 s.
  ASSERT_GT(loaded_times.size(), 437);
  const Duration floor = kRoundTrip + Bandwidth::FromMbps(10).GetTransferTime(10'200);
  EXPECT_LT(loaded_times[loaded_times.size() * 99 / 100], floor * 3 / 2);
  EXPECT_EQ(ListCompletionTimes(harness, recovery_time).size(), 20);
}

TEST(OverloadTest, InteractiveDemandBeyondRouteIsRefusedThenRecovers) {
  FaultHarness harness(MakeRelayedScenario());
  ExpectRefusalsAndRecovery(harness, {kClient});
}

TEST(OverloadTest, InteractiveDemandBeyondUplinkIsRefusedThenRecovers) {
  FaultHarness harness(R"(
    name = "star"
    settle_s = 10
    duration_s = 1
    warmup_s = 0
    node = [
      {name="idle", role="home", site="a", up_mbit=50, down_mbit=50, buffer_ms=300},
      {name="server", role="office", site="b", up_mbit=10, down_mbit=10, buffer_ms=300},
      {name="client", count=19, role="home", site="a", up_mbit=50, down_mbit=50, buffer_ms=300},
    ]
    path = [{between=["a", "b"], rtt_ms=80}])");
  std::vector<NodeIndex> clients(19);
  std::iota(clients.begin(), clients.end(), kServer + 1);
  ExpectRefusalsAndRecovery(harness, clients);
}

TEST(OverloadTest, OverloadedRouteToOnePeerCausesNoRefusalForAnother) {
  FaultHarness harness(R"(
    name = "slow-peer"
    settle_s = 10
    duration_s = 1
    warmup_s = 0
    node = [
      {name="slow", role="home", site="a", up_mbit=5, down_mbit=5, buffer_ms=300},
      {name="server", role="office", site="b", up_mbit=100, down_mbit=100, buffer_ms=300},
      {name="fast", role="home", site="a", up_mbit=50, down_mbit=50, buffer_ms=300},
    ]
    path = [{between=["a", "b"], rtt_ms=80}])");
  constexpr NodeIndex kFastClient = 2;
  harness.DeclareOverload(kServer);
  std::vector<uint64_t> fast_streams;
  for (int index = 0; index < 100; ++index) {
    fast_streams.push_back(harness.OpenStream(kFastClient, kServer, kLookup));
    OpenLookups(harness, 25, 4ms);
  }

  checker::Verdict verdict = harness.DrainAndCheck({});
  ASSERT_GT(verdict.opener_error_counts["overloaded"], 1000);
  const auto has_failed = [&](uint64_t stream) {
    return FindEvent(harness, stream, kOpener, kError).has_value();
  };
  EXPECT_EQ(std::ranges::count_if(fast_streams, has_failed), 0);
}

// The parameter is the rate in Mbit/s of every node but the peer, which has 10.
class PeerAvailabilityTest : public ::testing::TestWithParam<int> {};

TEST_P(PeerAvailabilityTest, OpenerKnowsWhetherItsPeerIsOverloadedOrSilent) {
  FaultHarness harness(MakeRelayedScenario(/*loss_percent=*/0, GetParam()));
  Simulator& simulator = harness.GetSimulator();
  const auto get_availability = [&] {
    return simulator.WakeNode(kClient)->GetPeerAvailability(simulator.GetId(kServer));
  };
  OpenLookups(harness, 20, 200ms);
  EXPECT_EQ(get_availability().open_fraction, 1);
  EXPECT_EQ(get_availability().silence, 0s);
  const auto count_accepts = [&] {
    return std::ranges::count(harness.GetHistory(), kAccept, &checker::Event::type);
  };
  OpenLookups(harness, 1500, 2ms);
  const ptrdiff_t earlier_accept_count = count_accepts();
  double mean_open_fraction = 0;
  for (int index = 0; index < 50; ++index) {
    OpenLookups(harness, 10, 2ms);
    mean_open_fraction += get_availability().open_fraction / 50;
  }
  EXPECT_LT(mean_open_fraction, 0.75);
  // The peer's uplink carries a quarter of them.
  EXPECT_LT(count_accepts() - earlier_accept_count, 125);
  // An opener whose downlink is as narrow refuses for that too, which hides demand from the peer.
  if (GetParam() > 10) {
    EXPECT_LT(get_availability().open_fraction, 0.5);
  }
  EXPECT_EQ(harness.FindInteractiveRoute(kClient, kServer), Route{simulator.GetId(kRelays[0])});

  OpenLookups(harness, 20, 200ms);
  harness.InjectFault(kServer, Fault::kCut, 10s);
  OpenLookups(harness, 1, 1s);
  EXPECT_EQ(get_availability().open_fraction, 1);
  EXPECT_NEAR(ToSeconds(get_availability().silence), 1, 0.2);
}

INSTANTIATE_TEST_SUITE_P(OtherRates, PeerAvailabilityTest, ::testing::Values(10, 20, 100),
                         ::testing::PrintToStringParamName());

TEST(OverloadTest, SessionLimitRefusesUntilOldSessionsExpire) {
  FaultHarness harness(MakeRelayedScenario() + "[[path]]\nbetween = ['s0', 's1']\nrtt_ms = 20\n");
  harness.DeclareOverload(kServer);
  harness.GetSimulator().RunFor(5min);
  // A process that gets no reply leaves a session that replaces no earlier one. The server keeps 64
  // per peer.
  for (int index = 0; index < 66; ++index) {
    harness.GetSimulator().SetPacketFilter([index](const NetworkPacket& packet) {
      return index >= 64 || packet.destination != kClient;
    });
    harness.InjectFault(kClient, Fault::kCrash, 10ms);
    harness.GetSimulator().RunFor(30ms);
    OpenLookups(harness, 1, index < 64 ? 20ms : 200ms);
  }
  ASSERT_GT(std::ranges::count(harness.GetHistory(), kError, &checker::Event::type), 0);
  const checker::Event refusal =
      *std::ranges::find(harness.GetHistory(), kError, &checker::Event::type);
  EXPECT_EQ(refusal.error, "overloaded");
  EXPECT_EQ(refusal.value, 0);
  EXPECT_LT(ListCompletionTimes(harness, 0s, kError).back(), 20ms + 100ms);

  harness.GetSimulator().RunFor(3min);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  ExpectNoViolation(harness);
  EXPECT_TRUE(FindEvent(harness, stream, kOpener, kClose));
}

TEST(OverloadTest, HandshakeFloodIsLimitedAndSparesEstablishedSessions) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  OpenLookups(harness, 1, 1s);
  const DhPublicKey key =
      simulator.FindNode(kClient)->GetMembers().FindRecord(simulator.GetId(kServer))->setup_key;
  for (LinkId id = 1; id <= 5000; ++id) {
    Bytes hello;
    ByteWriter writer(hello);
    WriteHello({id, static_cast<uint64_t>(GetSetupKeyHint(key)), Bytes(300, 9)}, writer);
    simulator.InjectPacket(simulator.GetNow() + (id * 200us),
                           simulator.MakePacket(kRelays.back(), kServer, hello));
  }
  OpenLookups(harness, 20, 50ms);
  ExpectNoViolation(harness);
  EXPECT_GT(simulator.FindNode(kServer)->GetStatus().counters.handshakes_refused, 3500);
  EXPECT_LT(ListCompletionTimes(harness, 1s).back(), kRoundTrip * 3 / 2);
}

TEST(OverloadTest, BacklogAtOnePeerDoesNotRefuseItsServiceAtAnother) {
  constexpr size_t kBudget = size_t{1} << 20;
  struct Listener final : StreamListener {
    void HandleIncomingStream(const IncomingStream& /*stream*/) override { ++stream_count; }
    int stream_count = 0;
  };
  Listener paused_listener;
  Listener idle_listener;
  FaultHarness harness("name = 'backlog'\nsettle_s = 10\nduration_s = 1\nwarmup_s = 0\n" +
                       FormatNode("sender", 50, 50) + FormatNode("paused", 50, 50) +
                       FormatNode("idle", 50, 50) + FormatPath("*", "*", 40));
  Simulator& simulator = harness.GetSimulator();
  WakeStreams(harness, 0)
      .SetLimits({.max_buffer_bytes = kBudget, .interactive_reserve_bytes = kBudget / 8});
  ASSERT_TRUE(WakeStreams(harness, 1).Listen("inbox", paused_listener));
  ASSERT_TRUE(WakeStreams(harness, 2).Listen("inbox", idle_listener));
  for (int index = 0; index < 100; ++index) {
    StreamHost& host = WakeStreams(harness, 0);
    if (const auto stream = host.Open(simulator.GetId(1), "inbox", {})) {
      ASSERT_TRUE(host.Write(*stream, Bytes(10'000)));
      host.Close(*stream);
    }
    simulator.RunFor(100ms);
  }
  ASSERT_FALSE(WakeStreams(harness, 0).Open(simulator.GetId(1), "inbox", {}));
  EXPECT_TRUE(WakeStreams(harness, 0).Open(simulator.GetId(2), "inbox", {}));
  simulator.RunFor(1s);
  EXPECT_EQ(idle_listener.stream_count, 1);
}

TEST(OverloadTest, StalledReadersNeitherSlowOthersNorExceedBudget) {
  constexpr size_t kBudget = size_t{4} << 20;
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  for (const NodeIndex node : {kClient, kServer}) {
    WakeStreams(harness, node)
        .SetLimits({.max_buffer_bytes = kBudget,
                    .interactive_reserve_bytes = kBudget / 8,
                    .max_peer_buffer_bytes = kBudget});
  }
  EndlessSource source(WakeStreams(harness, kServer));
  std::vector<StreamHandle> stalled_streams;
  size_t peak_bytes = 0;
  for (int index = 0; index < 400; ++index) {
    if (const auto stream =
            WakeStreams(harness, kClient).Open(simulator.GetId(kServer), "endless", {})) {
      stalled_streams.push_back(*stream);
    }
    simulator.RunFor(50ms);
    for (const NodeIndex node : {kClient, kServer}) {
      peak_bytes = std::max(peak_bytes, WakeStreams(harness, node).GetStatistics().buffer_bytes);
    }
  }
  EXPECT_GT(stalled_streams.size(), 200);
  EXPECT_GT(peak_bytes, kBudget / 2);
  EXPECT_LE(peak_bytes, kBudget);

  const Duration begin = simulator.GetNow();
  OpenLookups(harness, 50, 100ms);
  harness.OpenStream(kClient, kServer, kPull);
  simulator.RunFor(10s);
  const std::vector<Duration> times = ListCompletionTimes(harness, begin);
  ASSERT_EQ(times.size(), 51);
  EXPECT_LT(times[49], kRoundTrip * 3 / 2);

  for (const StreamHandle stream : stalled_streams) {
    WakeStreams(harness, kClient).Reset(stream);
  }
  ExpectNoViolation(harness);
}

}  // namespace
}  // namespace vantage::testbed
