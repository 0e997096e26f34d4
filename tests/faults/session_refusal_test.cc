#include <gtest/gtest.h>

#include <map>

#include "anycast_mesh.h"
#include "relayed_mesh.h"
#include "wire/circuit_packet.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kClientCount = 150;
constexpr NodeIndex kSlowServer = kClientCount;

// The clients have links to nearer offices, so most also need a link to the server.
std::string MakeStarScenario() {
  return fmt::format(R"(
    name = "star"
    settle_s = 20
    duration_s = 1
    warmup_s = 0
    node = [
      {{name="client", count={}, role="home", site="a", up_mbit=50, down_mbit=50, buffer_ms=300}},
      {{name="server", role="office", site="b", up_mbit=200, down_mbit=200, buffer_ms=100}},
      {{name="near", count=12, role="office", site="a", up_mbit=200, down_mbit=200, buffer_ms=100}},
    ]
    path = [{{between=["a", "b"], rtt_ms=200}}])",
                     kClientCount);
}

// The checker fails the test if the server's application sees a stream of a rejected session too.
checker::Verdict OverloadHandshakes(bool defers_sessions) {
  FaultHarness harness(MakeStarScenario(), {.configure =
                                                [=](NodeIndex /*node*/, NodeConfig& config) {
                                                  config.tuning.defer_sessions = defers_sessions;
                                                },
                                            .packet_cost = 80us,
                                            .is_single_core = true});
  harness.DeclareOverload(kSlowServer);
  int linkless_refusal_count = 0;
  harness.GetSimulator().SetPacketFilter([&](const NetworkPacket& packet) {
    const auto setup = IsLinkPacket(packet.data) ? std::nullopt : ParseSetupDatagram(packet.data);
    linkless_refusal_count += setup && setup->type == SetupType::kSessionRefusal ? 1 : 0;
    return true;
  });
  for (const Duration interval : {1ms, 30ms}) {
    for (NodeIndex client = 0; client < kClientCount; ++client) {
      harness.OpenStream(client, kSlowServer, {.request_size = 200, .response_size = 200});
      harness.GetSimulator().RunFor(interval);
    }
    harness.GetSimulator().RunFor(3s);
  }
  checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_GT(linkless_refusal_count, 0);
  return verdict;
}

TEST(SessionRefusalTest, SessionsBeyondTheHandshakeBacklogAreRefusedAndARetrySucceeds) {
  const checker::Verdict verdict = OverloadHandshakes(/*defers_sessions=*/false);
  EXPECT_GT(verdict.completed_count, kClientCount);
  ASSERT_EQ(verdict.opener_error_counts.size(), 1);
  EXPECT_EQ(verdict.opener_error_counts.begin()->first, "overloaded");
}

TEST(SessionRefusalTest, DeferredSessionsFailNoStream) {
  const checker::Verdict verdict = OverloadHandshakes(/*defers_sessions=*/true);
  EXPECT_EQ(verdict.completed_count, 2 * kClientCount);
  EXPECT_TRUE(verdict.opener_error_counts.empty());
}

bool IsRejection(ByteView datagram) {
  if (!IsLinkPacket(datagram)) {
    const auto setup = ParseSetupDatagram(datagram);
    return setup && setup->type == SetupType::kSessionRefusal;
  }
  ByteReader reader(datagram);
  return ReadLinkHeader(reader).payload_kind == PayloadKind::kCircuit &&
         ReadCircuitHeader(reader).is_rejection;
}

// Overloads the handshakes of a shared office, and drops the first `loss_count` rejections to each
// client.
checker::Verdict DropRejections(int loss_count) {
  FaultHarness harness(MakeStarScenario(), {.configure =
                                                [](NodeIndex /*node*/, NodeConfig& config) {
                                                  config.tuning.large_mesh = true;
                                                  config.relay_enabled = false;
                                                },
                                            .packet_cost = 150us,
                                            .is_single_core = true});
  harness.DeclareOverload(kSlowServer);
  std::map<NodeIndex, int> rejection_counts;
  harness.GetSimulator().SetPacketFilter([&](const NetworkPacket& packet) {
    return !IsRejection(packet.data) || ++rejection_counts[packet.destination] > loss_count;
  });
  for (NodeIndex client = 0; client < kClientCount; ++client) {
    harness.OpenStream(client, kSlowServer, {.request_size = 200, .response_size = 200});
    harness.GetSimulator().RunFor(500us);
  }
  checker::Verdict verdict = ExpectNoViolation(harness);
  EXPECT_GT(rejection_counts.size(), kClientCount / 2);
  return verdict;
}

TEST(SessionRefusalTest, LostRejectionIsRepeatedForTheNextRetransmission) {
  EXPECT_EQ(DropRejections(/*loss_count=*/2).completed_count, kClientCount);
  EXPECT_FALSE(DropRejections(/*loss_count=*/3).opener_error_counts.contains("unreachable"));
}

// Opens a stream whose session is deferred for 2 s. The server has `fault` for `fault_duration`
// from just before the retry, and otherwise refuses every stream.
StreamOutcome RunDeferredStream(Fault fault, Duration fault_duration) {
  FaultHarness harness(MakeRelayedScenario(), {.configure = [](NodeIndex node, NodeConfig& config) {
                         config.max_streams = node == kServer ? 0 : config.max_streams;
                       }});
  GetPeerLoad(harness, kClient, kServer).HandleSessionRefusal(2s);
  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  harness.GetSimulator().RunFor(1900ms);
  harness.InjectFault(kServer, fault, fault_duration);
  harness.GetSimulator().RunFor(8s);
  return GetOutcome(harness, stream);
}

// The opener cannot tell a failed peer from a stalled one in that time. Its data has not left.
TEST(SessionRefusalTest, DeferralDoesNotDelayTheErrorOfAFailedOrStalledPeer) {
  for (const auto& [fault, duration] :
       {std::pair(Fault::kCrash, 60'000ms), {Fault::kPause, 1500ms}}) {
    const StreamOutcome outcome = RunDeferredStream(fault, duration);
    EXPECT_EQ(outcome.error, "overloaded");
    EXPECT_TRUE(outcome.is_retry_safe);
    EXPECT_LT(ToSeconds(outcome.duration), 3);
  }
}

}  // namespace
}  // namespace vantage::testbed
