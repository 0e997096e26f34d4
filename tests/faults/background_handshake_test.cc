// P3 for a setup whose handshake runs in the background.

#include "membership/member_store.h"
#include "membership/setup_key_ring.h"
#include "relayed_mesh.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

TEST(BackgroundHandshakeTest, CopiesOfAPendingSetupCreateOneSessionInOneRoundTrip) {
  FaultHarness harness(MakeRelayedScenario());
  Simulator& simulator = harness.GetSimulator();
  const DhPublicKey key =
      simulator.FindNode(kClient)->GetMembers().FindRecord(simulator.GetId(kServer))->setup_key;
  // Invalid hellos precede each packet, and use up the handshakes that run in the foreground.
  LinkId last_id = 0;
  simulator.SetPacketFilter([&](const NetworkPacket& packet) {
    for (int index = 0; packet.destination == kServer && index < 10; ++index) {
      Bytes hello;
      ByteWriter writer(hello);
      WriteHello({++last_id, static_cast<uint64_t>(GetSetupKeyHint(key)), Bytes(300, 9)}, writer);
      simulator.InjectPacket(simulator.GetNow(), simulator.MakePacket(kClient, kServer, hello));
    }
    simulator.InjectPacket(simulator.GetNow(), packet);
    return false;
  });
  const size_t session_count = simulator.FindNode(kServer)->ListSessions().size();

  const uint64_t stream = harness.OpenStream(kClient, kServer, kLookup);
  simulator.RunFor(kRoundTrip * 3 / 2);
  simulator.SetPacketFilter({});

  EXPECT_TRUE(FindEvent(harness, stream, checker::Side::kOpener, checker::EventType::kClose));
  EXPECT_EQ(simulator.FindNode(kServer)->ListSessions().size(), session_count + 1);
  EXPECT_EQ(ExpectNoViolation(harness).completed_count, 1);
}

}  // namespace
}  // namespace vantage::testbed
