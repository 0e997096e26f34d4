#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "link/handshake_service.h"
#include "link/neighbor.h"
#include "link/neighbors.h"
#include "link/preemption_service.h"
#include "link/used_hellos.h"
#include "membership/mesh_cipher.h"
#include "wire/circuit_packet.h"

namespace vantage {

// Receives the circuit traffic of all links.
class CircuitHandler {
 public:
  virtual ~CircuitHandler() = default;
  // A packet that is not authenticated yet names the circuit `id`.
  virtual void PrefetchCircuit(CircuitId /*id*/) const {}
  // Returns false if the packet is invalid.
  virtual bool HandleCircuitPacket(Neighbor& from, const IncomingPayload& payload) = 0;
  virtual void HandleCircuitNotice(Neighbor& from, const CircuitNotice& notice) = 0;
  // `header` is unauthenticated. Returns the circuit packet that refuses its session, if any.
  virtual std::optional<Bytes> RefuseSession(const CircuitHeader& header,
                                             const SocketAddress& source) = 0;
};

void SendCircuitNotice(Neighbor& neighbor, const CircuitNotice& notice);

// All links of a node. Demultiplexes incoming datagrams and answers those that set up links.
class LinkTable final : public Neighbors {
 public:
  LinkTable(LinkContext& context, EgressScheduler& scheduler, HandshakeService& handshakes,
            MemberStore& members);

  // Must precede every other call.
  void SetHandlers(NeighborObserver& observer, CircuitHandler& circuit_handler);

  void HandleDatagram(Instant receive_time, const AddressPair& address, MutableByteView datagram);
  // Creates the neighbour if necessary. It connects when it first has a packet to send.
  std::shared_ptr<Neighbor> AcquireNeighbor(NodeId peer);
  // Each returns null if there is none.
  Neighbor* FindNeighbor(NodeId peer) const;
  Neighbor* FindLinkOwner(LinkId link) const;
  bool IsOffice(NodeId node) const { return members_.IsOffice(node); }
  // Asks the senders of bulk to leave room for `size` stream bytes that will arrive from `last_hop`
  // after `delay`.
  void ReserveDownlink(const Neighbor& last_hop, double size, Duration delay);
  // True if there is a link to `peer`, or a record with which to open one.
  bool IsKnown(NodeId peer) const;
  // See PeerLoad::GetLateness().
  Duration GetPeerLateness(NodeId peer) const;
  // Call after a renewal: an unanswered hello would keep repeating the old certificate.
  void AbandonHandshakes();

  void QueryRecord(const SocketAddress& address) override;
  void Connect(NodeId peer, std::optional<SocketAddress> address) override;
  void SetKeepalive(NodeId peer, std::optional<Duration> interval) override;
  void SendMessage(NodeId peer, ByteView message) override;
  std::optional<LinkMetrics> GetLinkMetrics(NodeId peer) const override;
  std::optional<LinkSummary> FindLinkSummary(NodeId peer) const override;
  std::vector<NodeId> ListNeighbors() const override;
  AccessMetrics GetAccessMetrics() const override;
  void HandlePathFault() override;
  bool IsPeerLate(NodeId peer) const override;
  std::optional<Instant> GetSessionRetryTime(NodeId peer) const override;
  bool HasPeerAnnouncedOverload(NodeId peer) const override;
  bool IsPeerTimingOutAllRoutes(NodeId peer) const override;
  bool IsSharedOffice(NodeId peer) const override;
  bool TryChargeRetry(NodeId peer) override;
  bool TryChargeBackgroundWork(NodeId peer) override;
  LinkContext& GetContext() { return context_; }

 private:
  friend class Neighbor;

  struct LinkEntry {
    Neighbor* neighbor = nullptr;
    Link* link = nullptr;
  };

  // The highest of any link.
  struct BottleneckBandwidths {
    Bandwidth outbound;
    Bandwidth inbound;
    Instant expiry = kDistantPast;
  };

  // Each returns false if the datagram is invalid.
  bool HandleLinkPacket(Instant receive_time, const AddressPair& address, MutableByteView datagram);
  bool HandleCompactPacket(Instant receive_time, const AddressPair& address,
                           const LinkHeader& header, MutableByteView datagram);
  bool HandleAuthenticPacket(LinkEntry entry, const LinkHeader& header, size_t datagram_size,
                             const IncomingPayload& payload);
  bool HandlePayload(Neighbor& neighbor, IncomingPayload payload);
  bool HandleSetupDatagram(const AddressPair& address, ByteView datagram);
  bool HandleHello(const AddressPair& address, ByteView body);
  bool AcceptLink(const AddressPair& address, LinkId id, size_t hello_size,
                  const Result<HandshakeService::Acceptance>& acceptance);
  bool HandleRecordQuery(const AddressPair& address, ByteView body);
  bool HandleRevocationReply(ByteView body);
  bool HandleHeldRecord(ByteView body);
  bool HandleRecordReply(const SocketAddress& address, ByteView body);
  bool HandleUnknownLink(const SocketAddress& address, ByteView body);
  bool HandleSessionRefusal(const SocketAddress& address, ByteView body);
  void IndexLink(Neighbor& neighbor, Link& link);
  void UnindexLink(const Link& link);
  // Returns null unless the link exists and leads to `address`.
  const LinkEntry* FindLink(LinkId id, const SocketAddress& address) const;

  void AnswerUnknownLink(const AddressPair& address, const LinkHeader& header, ByteView body);
  void AnnounceAddress(NodeId reporter);
  // Answers an unauthenticated datagram, within a rate limit.
  void SendSetupReply(const AddressPair& address, SetupType type, ByteView body);
  void SendSealedReply(const AddressPair& address, SetupType type, ByteView plaintext);
  void SendHeldRecordToClone(const Neighbor& neighbor, const Link& link);
  // Fills all but the peer's certificate.
  std::optional<Link::Parameters> InitiateLink(const SocketAddress& address,
                                               const DhPublicKey& setup_key);
  void RemoveExpiredLinks();
  const BottleneckBandwidths& GetBottleneckBandwidths() const;

  LinkContext& context_;
  EgressScheduler& scheduler_;
  HandshakeService& handshakes_;
  MemberStore& members_;
  NodeId own_id_;
  MeshCipher mesh_cipher_;
  PreemptionService preemption_{context_, *this, own_id_};
  NeighborObserver* observer_ = nullptr;
  CircuitHandler* circuit_handler_ = nullptr;

  boost::unordered_flat_map<LinkId, LinkEntry> links_;
  boost::unordered_flat_map<ShortLinkId, boost::container::small_vector<LinkEntry, 1>>
      links_by_short_id_;
  boost::unordered_flat_map<NodeId, std::shared_ptr<Neighbor>> neighbors_;
  LinkId prefetched_link_id_ = 0;
  mutable BottleneckBandwidths bandwidths_;
  TokenBucket reply_budget_;
  // When a hello last met a backlog of handshakes.
  Instant hello_refusal_time_ = kDistantPast;
  // Every peer that an announcement reaches reports the change again.
  ActionBudget announcement_budget_{2s, 1};
  Instant hello_drop_time_ = kDistantPast;
  UsedHellos used_hellos_;
  Timer expiry_timer_;
};

}  // namespace vantage
