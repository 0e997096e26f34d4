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

SocketAddress MakePrivateAddress(uint16_t port) {
  return SocketAddress::FromIpv4(0x0a000001, port);
}

// The server's first address is IPv4, and takes kDelay each way.
class AddressChoiceTest : public testing::Test, public TestNetwork {
 protected:
  explicit AddressChoiceTest(SocketAddress (*make_second_address)(uint16_t) = MakeIpv6Address) {
    RecordContent content = static_cast<const RecordContent&>(*server.record);
    ++content.version;
    content.addresses.push_back(make_second_address(server.address.port));
    client.members.InsertRecord(MemberRecord::Sign(server_identity, content)).value();
    filter = [this, make_second_address](const TestDatagram& datagram) {
      if (datagram.destination.ip == server.address.ip) {
        return datagram.bytes.size() <= max_first_size;
      }
      if (datagram.bytes.size() > max_second_size) {
        return false;
      }
      timers
          .emplace_back(runtime,
                        [this, make_second_address, datagram] {
                          Deliver({make_second_address(datagram.source.port),
                                   MakeAddress(datagram.destination.port), datagram.bytes});
                        })
          .ArmAfter(second_delay);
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

  static bool UsesFirstAddress(TestNode& node, const TestNode& peer) {
    return node.links.AcquireNeighbor(peer.id)->GetActiveLink()->GetAddress().remote.ip ==
           peer.address.ip;
  }

  const Identity server_identity = authority.CreateIdentity("server");
  TestNode& client = StartNode(authority.CreateIdentity("client"), 1);
  TestNode& server = StartNode(server_identity, 2);
  std::shared_ptr<Neighbor> neighbor = client.links.AcquireNeighbor(server.id);
  FullPacketSource source{*neighbor};
  size_t max_first_size = kMaxDatagramSize;
  size_t max_second_size = kMaxDatagramSize;
  Duration second_delay = 120ms;
  std::list<Timer> timers;
};

TEST_F(AddressChoiceTest, FirstFlightFollowsTheAddressThatAnswers) {
  max_first_size = 0;
  second_delay = 1ms;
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
  max_first_size = kBaseDatagramSize;
  max_second_size = 0;
  SendMessages(100s);
  ASSERT_EQ(neighbor->GetMaxDatagramSize(), kBaseDatagramSize);
  source.kind = PayloadKind::kCircuit;
  max_first_size = 0;
  SendMessages(10s);
  // The next link to the other address is active until it is down too.
  neighbor->AbandonHandshakes();
  SendMessages(40s);
  max_first_size = kBaseDatagramSize;
  source.kind = PayloadKind::kMessage;
  EXPECT_GT(SendMessages(20s), 0);
}

TEST_F(AddressChoiceTest, BothEndsReturnToTheFasterFamilyAfterEachOutage) {
  for (int round = 0; round < 6; ++round) {
    SendMessages(10s);
    ASSERT_TRUE(UsesFirstAddress(client, server) && UsesFirstAddress(server, client))
        << "round=" << round;
    max_first_size = 0;
    SendMessages(round == 5 ? 100s : 4s);
    ASSERT_FALSE(UsesFirstAddress(client, server));
    max_first_size = kMaxDatagramSize;
  }
  SendMessages(10s);
  EXPECT_TRUE(UsesFirstAddress(client, server));
}

TEST_F(AddressChoiceTest, OtherFamilyTakesOverBeforeTheLinkIsDown) {
  SendMessages(100s);
  // Five probe timeouts then take seconds.
  neighbor->GetPeerLoad().HandlePacket({200ms, /*is_shared=*/true});
  ASSERT_TRUE(UsesFirstAddress(client, server));
  max_first_size = 0;
  EXPECT_GT(SendMessages(2s), 0);
}

TEST_F(AddressChoiceTest, BriefOutageDoesNotReplaceAWorkingFamily) {
  max_second_size = 0;
  SendMessages(100s);
  max_first_size = 0;
  SendMessages(800ms);
  max_first_size = kMaxDatagramSize;
  max_second_size = kMaxDatagramSize;
  second_delay = 1ms;
  SendMessages(5s);
  EXPECT_TRUE(UsesFirstAddress(client, server) && UsesFirstAddress(server, client));
}

TEST_F(AddressChoiceTest, FamilyThatDropsLargePacketsIsLeft) {
  SendMessages(100s);
  max_first_size = 700;
  SendMessages(3s);
  EXPECT_GT(SendMessages(10s), 190);
}

TEST_F(AddressChoiceTest, BothEndsReturnOnceLargePacketsPassAgain) {
  SendMessages(100s);
  max_first_size = 700;
  SendMessages(4s);
  ASSERT_FALSE(UsesFirstAddress(client, server));
  max_first_size = kMaxDatagramSize;
  SendMessages(5500ms);
  EXPECT_TRUE(UsesFirstAddress(client, server) && UsesFirstAddress(server, client));
}

// The second address is IPv4 too. The parameter varies the links' random IDs.
class PrivateAddressTest : public AddressChoiceTest, public testing::WithParamInterface<int> {
 protected:
  PrivateAddressTest() : AddressChoiceTest(MakePrivateAddress) {
    for (int index = 0; index < GetParam(); ++index) {
      random();
    }
  }
};

TEST_P(PrivateAddressTest, BothEndsUseTheFasterAddress) {
  source.Trigger();
  for (int round = 0; round < 20; ++round) {
    RunFor(3s);
    ASSERT_TRUE(UsesFirstAddress(client, server) && UsesFirstAddress(server, client))
        << "round=" << round;
  }
}

TEST_P(PrivateAddressTest, BothEndsLeaveAFailedAddressAndReturn) {
  SendMessages(100s);
  for (const size_t max_size : {0, 700}) {
    for (const Duration duration : {10s, 100s}) {
      SCOPED_TRACE(fmt::format("max_size={} duration_s={}", max_size, ToSeconds(duration)));
      max_first_size = max_size;
      SendMessages(3s);
      EXPECT_GE(SendMessages(duration), (duration / 50ms) - 3);
      max_first_size = kMaxDatagramSize;
      SendMessages(5500ms);
      ASSERT_TRUE(UsesFirstAddress(client, server) && UsesFirstAddress(server, client));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PrivateAddressTest, testing::Range(0, 8));

}  // namespace
}  // namespace vantage
