// A neighbour has two addresses.

#include <gtest/gtest.h>

#include <list>

#include "link/test_network.h"
#include "wire/circuit_packet.h"

namespace vantage {
namespace {

SocketAddress MakeIpv6Address(uint16_t port) {
  return {.ip = {0x20, 0x01, 0x0d, 0xb8}, .port = port};
}

// Sends one message that fills its packet at each Trigger().
class FullPacketSource final : public PacketSource {
 public:
  explicit FullPacketSource(EgressPort& port) : PacketSource(port, Priority::kUrgent) {}
  void Trigger() {
    has_packet_ = true;
    Activate();
  }
  bool HasPacket() override { return has_packet_; }
  void WritePacket(OutgoingPayload& payload) override {
    has_packet_ = false;
    payload.kind = kind;
    payload.writer.WriteBytes(Bytes(payload.writer.GetRemainingSize()));
  }

  PayloadKind kind = PayloadKind::kMessage;

 private:
  bool has_packet_ = false;
};

// IPv4 is the server's first address, and takes kDelay each way.
class AddressChoiceTest : public testing::Test, public TestNetwork {
 protected:
  AddressChoiceTest() {
    RecordContent content = static_cast<const RecordContent&>(*server.record);
    ++content.version;
    content.addresses.push_back(MakeIpv6Address(server.address.port));
    client.members.InsertRecord(MemberRecord::Sign(server_identity, content)).value();
    filter = [this](const TestDatagram& datagram) {
      if (datagram.destination.IsIpv4()) {
        return datagram.bytes.size() <= max_ipv4_size;
      }
      if (datagram.bytes.size() > max_ipv6_size) {
        return false;
      }
      timers
          .emplace_back(runtime,
                        [this, datagram] {
                          Deliver({MakeIpv6Address(datagram.source.port),
                                   MakeAddress(datagram.destination.port), datagram.bytes});
                        })
          .ArmAfter(ipv6_delay);
      return false;
    };
  }

  // Sends a full packet every 50 ms, and returns how many have arrived meanwhile.
  size_t SendMessages(Duration duration) {
    server.messages.clear();
    for (Duration time{}; time < duration; time += 50ms) {
      source.Trigger();
      RunFor(50ms);
    }
    return server.messages.size();
  }

  static bool UsesIpv4(TestNode& node, const TestNode& peer) {
    return node.links.AcquireNeighbor(peer.id)->GetActiveLink()->GetAddress().remote.IsIpv4();
  }

  const Identity server_identity = authority.CreateIdentity("server");
  TestNode& client = StartNode(authority.CreateIdentity("client"), 1);
  TestNode& server = StartNode(server_identity, 2);
  std::shared_ptr<Neighbor> neighbor = client.links.AcquireNeighbor(server.id);
  FullPacketSource source{*neighbor};
  size_t max_ipv4_size = kMaxDatagramSize;
  size_t max_ipv6_size = kMaxDatagramSize;
  Duration ipv6_delay = 120ms;
  std::list<Timer> timers;
};

TEST_F(AddressChoiceTest, FirstFlightFollowsTheAddressThatAnswers) {
  max_ipv4_size = 0;
  ipv6_delay = 1ms;
  int packet_count = 0;
  server.circuit_callback = [&](Neighbor&, const IncomingPayload&) { return ++packet_count; };
  Bytes payload(100);
  ByteWriter writer{MutableByteView(payload)};
  WriteCircuitHeader({}, writer);
  neighbor->SendPayload(PayloadKind::kCircuit, payload);
  RunFor(10ms);
  EXPECT_EQ(packet_count, 1);
}

TEST_F(AddressChoiceTest, FirstFlightDoesNotExceedTheMtuOfAnEarlierLink) {
  server.circuit_callback = [](Neighbor&, const IncomingPayload&) { return true; };
  max_ipv4_size = kBaseDatagramSize;
  max_ipv6_size = 0;
  SendMessages(100s);
  ASSERT_EQ(neighbor->GetMaxDatagramSize(), kBaseDatagramSize);
  source.kind = PayloadKind::kCircuit;
  max_ipv4_size = 0;
  SendMessages(10s);
  // The next link to the other address is active until it is down too.
  neighbor->AbandonHandshakes();
  SendMessages(40s);
  max_ipv4_size = kBaseDatagramSize;
  source.kind = PayloadKind::kMessage;
  EXPECT_GT(SendMessages(20s), 0);
}

TEST_F(AddressChoiceTest, BothEndsReturnToTheFasterFamilyAfterEachOutage) {
  for (int round = 0; round < 6; ++round) {
    SendMessages(10s);
    ASSERT_TRUE(UsesIpv4(client, server) && UsesIpv4(server, client)) << "round=" << round;
    max_ipv4_size = 0;
    SendMessages(round == 5 ? 100s : 4s);
    ASSERT_FALSE(UsesIpv4(client, server));
    max_ipv4_size = kMaxDatagramSize;
  }
  SendMessages(10s);
  EXPECT_TRUE(UsesIpv4(client, server));
}

TEST_F(AddressChoiceTest, OtherFamilyTakesOverBeforeTheLinkIsDown) {
  SendMessages(100s);
  // Five probe timeouts then take seconds.
  neighbor->GetPeerLoad().HandlePacket({200ms, /*is_shared=*/true});
  ASSERT_TRUE(UsesIpv4(client, server));
  max_ipv4_size = 0;
  EXPECT_GT(SendMessages(2s), 0);
}

TEST_F(AddressChoiceTest, BriefOutageDoesNotReplaceAWorkingFamily) {
  max_ipv6_size = 0;
  SendMessages(100s);
  max_ipv4_size = 0;
  SendMessages(800ms);
  max_ipv4_size = kMaxDatagramSize;
  max_ipv6_size = kMaxDatagramSize;
  ipv6_delay = 1ms;
  SendMessages(5s);
  EXPECT_TRUE(UsesIpv4(client, server) && UsesIpv4(server, client));
}

TEST_F(AddressChoiceTest, FamilyThatDropsLargePacketsIsLeft) {
  SendMessages(100s);
  max_ipv4_size = 700;
  SendMessages(3s);
  EXPECT_GT(SendMessages(10s), 190);
}

}  // namespace
}  // namespace vantage
