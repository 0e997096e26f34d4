#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/test_executor.h"
#include "link/link_table.h"
#include "membership/test_authority.h"

// Link layers joined in memory, in virtual time. For tests only.
namespace vantage {

struct TestDatagram {
  SocketAddress source;
  SocketAddress destination;
  Bytes bytes;
};

// One process. It records what its LinkTable sends and delivers.
struct TestNode final : DatagramSink, NeighborObserver, CircuitHandler {
  TestNode(Runtime& runtime, const Identity& identity, SocketAddress own_address)
      : address(own_address),
        members(identity.ca_key, std::make_shared<VerificationCache>()),
        setup_keys(identity, runtime.GetRandom(), runtime.GetNow()),
        record(MemberRecord::Sign(identity, {.setup_key = setup_keys.GetCurrentKey().GetPublicKey(),
                                             .addresses = {address}})),
        id(record->GetId()),
        context{runtime, *this, tuning, counters},
        scheduler(runtime, context.uplink, context.load.GetBulkThrottle()),
        handshakes(context, executor, setup_keys, members),
        links(context, scheduler, handshakes, members) {
    links.SetHandlers(*this, *this);
  }

  bool IsUp(const TestNode& peer) const {
    return links.GetLinkMetrics(peer.id).value_or(LinkMetrics()).is_up;
  }

  MutableByteView GetBuffer() override { return buffer; }
  void SendDatagram(const AddressPair& pair, size_t size) override {
    outbox.push_back({address, pair.remote, CopyBytes(ByteView(buffer).first(size))});
  }

  ByteView GetOwnRecord() const override { return record->GetEncoded(); }
  void HandleRecordReply(const SocketAddress& /*address*/, NodeId /*member*/) override {}
  void HandleInvalidRecord(const SocketAddress& /*address*/, std::string_view reason,
                           bool /*is_revoked*/) override {
    invalid_record_reason = reason;
  }
  void HandleLinkUp(NodeId /*peer*/) override { ++link_up_count; }
  void HandleLinkDown(NodeId /*peer*/) override { ++link_down_count; }
  void HandleMessage(NodeId /*peer*/, ByteView message) override {
    messages.emplace_back(AsText(message));
  }

  bool HandleCircuitPacket(Neighbor& from, const IncomingPayload& payload) override {
    return circuit_callback(from, payload);
  }
  void HandleCircuitNotice(Neighbor& /*from*/, const CircuitNotice& notice) override {
    notices.push_back(notice.reason);
  }
  std::optional<Bytes> RefuseSession(const CircuitHeader& /*header*/,
                                     const SocketAddress& /*source*/) override {
    return {};
  }

  SocketAddress address;
  Bytes buffer = Bytes(kMaxDatagramSize);
  std::vector<TestDatagram> outbox;
  std::vector<std::string> messages;
  std::vector<CircuitNotice::Reason> notices;
  std::function<bool(Neighbor&, const IncomingPayload&)> circuit_callback;
  std::string invalid_record_reason;
  int link_up_count = 0;
  int link_down_count = 0;

  Tuning tuning;
  NodeCounters counters;
  MemberStore members;
  SetupKeyRing setup_keys;
  MemberRecordPtr record;
  NodeId id;
  LinkContext context;
  EgressScheduler scheduler;
  TestExecutor executor{context.runtime};
  HandshakeService handshakes;
  LinkTable links;
};

// Has a fixed delay and no rate limit.
class TestNetwork {
 public:
  static constexpr Duration kDelay = 10ms;

  static SocketAddress MakeAddress(uint16_t port) {
    return SocketAddress::FromIpv4(0xc0000201, port);
  }

  // Replaces any process at `port`. The new one has the other nodes' records, and they have its
  // record unless they have an earlier one.
  TestNode& StartNode(const Identity& identity, uint16_t port) {
    nodes_.erase(port);
    auto node = std::make_unique<TestNode>(runtime, identity, MakeAddress(port));
    for (const auto& [other_port, other] : nodes_) {
      node->members.InsertRecord(other->record).value();
      if (!other->members.FindRecord(node->id)) {
        other->members.InsertRecord(node->record).value();
      }
    }
    return *(nodes_[port] = std::move(node));
  }

  void Deliver(TestDatagram datagram) {
    for (const auto& [port, node] : nodes_) {
      if (node->address == datagram.destination) {
        node->links.HandleDatagram(runtime.GetNow(), {datagram.source}, datagram.bytes);
      }
    }
  }

  // Lets the node's events of the last 200 ms have waited 50 ms each.
  void MakeLate(TestNode& node) const {
    for (Instant time = runtime.GetNow() - 200ms; time <= runtime.GetNow(); time += 10ms) {
      node.context.load.AddEvent(time, time - 50ms);
    }
  }

  void RunFor(Duration duration) {
    const Instant end = runtime.GetNow() + duration;
    for (Instant time = runtime.GetNow(); time <= end; time = GetNextEventTime()) {
      runtime.SetTime(std::max(time, runtime.GetNow()), {});
      while (!in_transit_.empty() && in_transit_.begin()->first <= time) {
        Deliver(std::move(in_transit_.extract(in_transit_.begin()).mapped()));
      }
      runtime.RunExpiredTimers();
      SendPackets();
    }
    runtime.SetTime(end, {});
  }

  SeededRandom random{1};
  Runtime runtime{random, Instant(1h), {}};
  TestAuthority authority;
  // Sees every datagram as it leaves, and returns false to discard it.
  std::function<bool(const TestDatagram&)> filter;

 private:
  Instant GetNextEventTime() const {
    return std::min(runtime.GetNextDeadline(),
                    in_transit_.empty() ? kDistantFuture : in_transit_.begin()->first);
  }

  void SendPackets() {
    for (const auto& [port, node] : nodes_) {
      node->scheduler.SendPackets();
      for (TestDatagram& datagram : std::exchange(node->outbox, {})) {
        if (!filter || filter(datagram)) {
          in_transit_.emplace(runtime.GetNow() + kDelay, std::move(datagram));
        }
      }
    }
  }

  std::map<uint16_t, std::unique_ptr<TestNode>> nodes_;
  std::multimap<Instant, TestDatagram> in_transit_;
};

}  // namespace vantage
