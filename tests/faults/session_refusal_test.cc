#include "relayed_mesh.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

constexpr NodeIndex kClientCount = 150;
constexpr NodeIndex kSlowServer = kClientCount;

// The clients have links to nearer offices, so most also need a link to the server. The checker
// fails the test if the server's application sees a stream of a rejected session too.
checker::Verdict OverloadHandshakes(bool defers_sessions) {
  FaultHarness harness(
      fmt::format(R"(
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
                  kClientCount),
      {.configure = [=](NodeIndex /*node*/,
                        NodeConfig& config) { config.tuning.defer_sessions = defers_sessions; },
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

}  // namespace
}  // namespace vantage::testbed
