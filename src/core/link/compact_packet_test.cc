#include <gtest/gtest.h>

#include <numeric>

#include "link/test_network.h"

namespace vantage {
namespace {

constexpr size_t kPayloadSize = 100;

class BulkSource final : public PacketSource {
 public:
  explicit BulkSource(EgressPort& port) : PacketSource(port, Priority::kBulk) {}

  void AddPackets(int count) {
    pending_count_ += count;
    Activate();
  }
  bool HasPacket() override { return pending_count_ > 0; }
  void WritePacket(OutgoingPayload& payload) override {
    --pending_count_;
    payload.kind = PayloadKind::kCircuitBulk;
    payload.urgency = ReportUrgency::kPrompt;
    payload.writer.WriteBytes(GetPayload());
  }

  static Bytes GetPayload() {
    Bytes payload(kPayloadSize);
    std::iota(payload.begin(), payload.end(), 0);
    return payload;
  }

 private:
  int pending_count_ = 0;
};

class CompactPacketTest : public testing::Test, public TestNetwork {
 protected:
  CompactPacketTest() {
    server.circuit_callback = [this](Neighbor& from, const IncomingPayload& payload) {
      senders.push_back(from.GetId());
      last_payload = CopyBytes(payload.bytes);
      return true;
    };
  }

  // Returns the neighbour through which `client` reaches the server over a link with `id`.
  std::shared_ptr<Neighbor> Connect(TestNode& client, LinkId id) {
    const auto add_link = [&](TestNode& node, const TestNode& peer, Bytes hello) {
      const std::shared_ptr<Neighbor> neighbor = node.links.AcquireNeighbor(peer.id);
      neighbor->AddLink({.id = id,
                         .address = {peer.address},
                         .secret = DeriveSecret({}, "test link", id),
                         .peer_certificate = {peer.record, &peer.record->GetCertificate()},
                         .hello = std::move(hello)});
      return neighbor;
    };
    add_link(server, client, {});
    std::shared_ptr<Neighbor> neighbor = add_link(client, server, {0});
    neighbor->SendProbe();
    RunFor(5s);
    return neighbor;
  }

  TestNode& server = StartNode(authority.CreateIdentity("server"), 1);
  TestNode& client = StartNode(authority.CreateIdentity("client"), 2);
  std::vector<NodeId> senders;
  Bytes last_payload;
};

TEST_F(CompactPacketTest, TagCoversAllButTheCiphertext) {
  const auto neighbor = Connect(client, 1);
  BulkSource source(*neighbor);
  constexpr size_t kDatagramSize = kPayloadSize + Link::kCompactOverhead;
  std::vector<size_t> accepted_indices;
  for (size_t index = 0; index < kDatagramSize; ++index) {
    bool is_sent = false;
    filter = [&](const TestDatagram& datagram) {
      if (datagram.bytes.size() != kDatagramSize || std::exchange(is_sent, true)) {
        return true;
      }
      senders.clear();
      TestDatagram changed = datagram;
      changed.bytes[index] ^= 1;
      Deliver(changed);
      if (!senders.empty()) {
        accepted_indices.push_back(index);
      }
      Deliver(datagram);
      EXPECT_EQ(senders.size(), 1) << index;
      return false;
    };
    source.AddPackets(2);  // The first may carry a report.
    RunFor(1s);
    ASSERT_TRUE(is_sent) << index;
  }
  ASSERT_EQ(accepted_indices.size(), kPayloadSize - 9 - 12);
  EXPECT_EQ(accepted_indices.front(), LinkHeader::kCompactSize + 9);
  EXPECT_EQ(accepted_indices.back(), LinkHeader::kCompactSize + kPayloadSize - 12 - 1);
}

TEST_F(CompactPacketTest, LinksWithOneShortIdGetTheirOwnPackets) {
  TestNode& other = StartNode(authority.CreateIdentity("other"), 3);
  const auto first_neighbor = Connect(client, 0x10005);
  const auto second_neighbor = Connect(other, 0x20005);
  BulkSource first_source(*first_neighbor);
  BulkSource second_source(*second_neighbor);

  first_source.AddPackets(10);
  second_source.AddPackets(20);
  RunFor(2s);

  EXPECT_EQ(std::ranges::count(senders, client.id), 10);
  EXPECT_EQ(std::ranges::count(senders, other.id), 20);
  EXPECT_EQ(last_payload, BulkSource::GetPayload());
}

TEST_F(CompactPacketTest, ReplayIsDroppedAfterItsSequenceNumberHasWrapped) {
  const auto neighbor = Connect(client, 1);
  BulkSource source(*neighbor);
  std::vector<TestDatagram> recorded;
  filter = [&](const TestDatagram& datagram) {
    if (IsBulkData(datagram.bytes) && recorded.size() < 20'000) {
      recorded.push_back(datagram);
    }
    return true;
  };
  constexpr int kPacketCount = (1 << kCompactSequenceBits) + 1000;
  source.AddPackets(kPacketCount);
  RunFor(60s);
  ASSERT_EQ(senders.size(), kPacketCount);

  for (const TestDatagram& datagram : recorded) {
    Deliver(datagram);
  }
  EXPECT_EQ(senders.size(), kPacketCount);
}

}  // namespace
}  // namespace vantage
