#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/action_budget.h"
#include "base/ring_queue.h"
#include "link/link.h"
#include "membership/member_record.h"

namespace vantage {

class LinkTable;

// Another node as a next hop. It outlives any one link, so that queues and circuits survive a
// reconnection. Several links exist while an old one expires or when both sides connect at once;
// one of them carries the traffic.
class Neighbor final : public EgressPort, private Link::Owner {
 public:
  Neighbor(LinkTable& table, NodeId id);
  ~Neighbor() override;

  NodeId GetId() const { return id_; }
  bool IsUp() const { return active_link_ != nullptr && active_link_->IsUp(); }
  bool IsHoldingBulk() const { return active_link_ == nullptr || active_link_->IsHoldingBulk(); }
  bool IsSendingBulk() const {
    return active_link_ != nullptr && active_link_->GetPath().IsSendingBulk();
  }
  bool IsPeerSilent() const { return active_link_ != nullptr && active_link_->IsPeerSilent(); }
  bool IsOverTcp() const { return active_link_ != nullptr && active_link_->IsOverTcp(); }
  bool HasFullBuffer() const {
    return active_link_ != nullptr && active_link_->GetPath().HasFullBuffer();
  }
  bool HasLongQueue() const {
    return active_link_ != nullptr && active_link_->GetPath().HasLongQueue();
  }
  PeerLoad& GetPeerLoad() override { return peer_load_; }
  const PeerLoad& GetPeerLoad() const { return peer_load_; }
  Duration GetPeerIncastDelay() const {
    return active_link_ != nullptr ? active_link_->GetPath().GetPeerIncastDelay() : Duration();
  }
  Duration GetRetransmissionDelay() const {
    return active_link_ != nullptr ? active_link_->GetRetransmissionDelay() : Duration();
  }
  std::optional<Duration> GetMaxTimeoutExcess(bool is_repeated) const {
    return active_link_ != nullptr ? active_link_->GetMaxTimeoutExcess(is_repeated) : std::nullopt;
  }
  // Null if there is no link.
  const Link* GetActiveLink() const { return active_link_; }
  // Requires a link.
  LinkPacer& GetPacer() { return active_link_->GetPacer(); }
  // Cautious defaults if there is no link.
  HopMetrics GetOutboundMetrics() const;
  LossStatistics GetOutboundLoss() const;
  // Zero without a link.
  Bandwidth GetLargeMessageCapacity() const;
  size_t GetMaxDatagramSize() const;

  // Returns whether a new relayed circuit may lead here. While the peer is silent or overloaded,
  // all its clients look for other routes at once, and only a few are admitted.
  bool TryAdmitCircuit();
  // See LinkPath.
  void SetRateCapWait(Duration wait);
  // See LinkPath.
  void AddRelayedPacket(size_t size, Bandwidth circuit_rate);

  // Queues one unreliable packet at urgent priority.
  void SendPayload(PayloadKind kind, ByteView payload);
  // See Neighbors.
  void Connect(std::optional<SocketAddress> address);
  void SetKeepalive(std::optional<Duration> interval);

  // The rest is for the LinkTable.
  Link& AddLink(Link::Parameters parameters);
  // Probes the link that carries the traffic, if there is one.
  void SendProbe();
  void HandlePacketReceived(Link& link, const CpuLoad& load);
  // If `is_dropping_hellos`, the peer's handshake budget is spent.
  void HandleUnknownAtPeer(Link& link, bool is_dropping_hellos);
  void SendReservation(const Reservation& reservation);
  void HandleReservation(const Reservation& reservation) {
    if (active_link_ != nullptr) {
      active_link_->HandleReservation(reservation);
    }
  }
  // The peer at `address` has shown `record`. Repeats a hello that used another setup key, and
  // replaces a silent link that did.
  void HandleRecordReply(const SocketAddress& address, const MemberRecord& record);
  // Opens links to the addresses that the peer's record has gained, if the present link leads to
  // one that it has lost. A NAT drops what the peer sends from a new address.
  void FollowAddressChange(const MemberRecord& previous, const MemberRecord& current);
  // Removes idle links and those of a revoked peer. Returns true if nothing else needs this object.
  bool RemoveExpiredLinks();
  // Removes the links whose hello is unanswered, so that the next attempt makes a new one.
  void AbandonHandshakes();

 private:
  class PayloadQueue final : public PacketSource {
   public:
    explicit PayloadQueue(EgressPort& port) : PacketSource(port, Priority::kUrgent) {}
    void Push(PayloadKind kind, ByteView payload);
    bool HasPacket() override { return !payloads_.empty(); }
    void WritePacket(OutgoingPayload& payload) override;

   private:
    RingQueue<std::pair<PayloadKind, Bytes>> payloads_;
  };

  Instant GetReleaseTime(Priority priority) override;
  size_t SendPacket(PacketSource& source) override;
  size_t SendRun(PacketSource& source, size_t max_packet_count) override;
  void FinishBurst() override;
  void PrefetchTurn(const PacketSource& source) const override;
  void HandleLinkStateChange(Link& link) override;
  void HandleLinkFeedback() override { WakePriorities(); }
  double GetDemandWeight() const override { return GetBulkDemand(); }

  void OpenLink(const SocketAddress& address, const DhPublicKey& setup_key,
                std::shared_ptr<const Certificate> certificate);
  // `record` may be null if there is an active link.
  void DialAddresses(const std::vector<SocketAddress>& addresses, const MemberRecordPtr& record);
  void ReconnectIfDue();
  void ProbeNewerLinks();
  // Dials the peer's addresses that may be better than that of the active link.
  void CheckOtherAddresses();
  // True if `address` is better than that of the active link whenever it works.
  bool IsPreferredAddress(const SocketAddress& address) const;
  void RecordAddressRtt(const Link& link);
  // Compares `link`, which is up, with the active link.
  bool IsBetterLink(const Link& link) const;
  // `next` is about to replace the active link.
  void HandleLinkSwitch(const Link& next);
  void SelectActiveLink();
  void SetActiveLink(Link* link);
  void RemoveLink(const Link& link);
  void HandleKeepaliveTimer();
  void NotifyObserver();

  LinkTable& table_;
  Runtime& runtime_;
  NodeId id_;
  PeerLoad peer_load_;
  std::vector<std::unique_ptr<Link>> links_;
  Link* active_link_ = nullptr;
  PayloadQueue payload_queue_{*this};

  // Through 40 relays, an overloaded office gets 200 new circuits per second.
  ActionBudget circuit_budget_{200ms, 10};

  Instant next_connect_time_ = kDistantPast;
  int failed_connect_count_ = 0;
  Instant next_address_check_time_ = kDistantPast;
  Instant next_address_return_time_ = kDistantPast;
  // The family that answered first.
  std::optional<bool> prefers_ipv4_;
  // Within that family. They outlast the link, which expires in a long outage.
  SocketAddress fastest_address_;
  Duration fastest_rtt_{};
  std::optional<Duration> keepalive_interval_;
  Timer keepalive_timer_;

  // The link that the observer last heard of as up. It is told from a timer, outside any link call.
  std::optional<LinkId> announced_link_;
  Timer notification_timer_;
};

}  // namespace vantage
