#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/node_id.h"
#include "base/units.h"
#include "crypto/link_mac.h"
#include "membership/member_record.h"
#include "overload/bulk_throttle.h"
#include "wire/link_packet.h"
#include "wire/route.h"

namespace vantage {

// What currently limits the bulk rate that a link sends.
enum class SendLimit : uint8_t {
  // The link has no backlog: the application, or another hop, is slower.
  kNone,
  kPath,
  kOwnUplink,
  kPeerDownlink,
  // Other programs' traffic fills a queue on the path.
  kCompetingTraffic,
};

struct LinkMetrics {
  NodeId peer{};
  AddressPair address;
  // The peer has answered, and no later probe has timed out.
  bool is_up = false;
  // A probe is unanswered, and nothing else has arrived for a while.
  bool is_peer_silent = false;
  Instant last_receive_time;
  Duration smoothed_rtt{};
  Duration jitter{};
  HopMetrics outbound;
  Duration inbound_queue_delay{};
  LossStatistics inbound_loss;
  // From packet trains; zero until one has arrived.
  Bandwidth inbound_bottleneck_bandwidth;
  // IP bytes, averaged over about one second.
  Bandwidth send_rate;
  Bandwidth receive_rate;
  SendLimit send_limit = SendLimit::kNone;
  bool is_tcp = false;
  // Bulk has recently arrived from a source that is short of CPU time.
  bool receives_batches = false;
};

// The fields of LinkMetrics that rank routes, which take a tenth of the time to read.
struct LinkSummary {
  Duration base_rtt{};
  Duration inbound_queue_delay{};
  Bandwidth inbound_bottleneck_bandwidth;
};

// This node's own access link. A capacity is unknown until several links have filled it together.
struct AccessMetrics {
  std::optional<Bandwidth> uplink_capacity;
  std::optional<Bandwidth> downlink_capacity;
  // Highest rates that packet trains have shown, or zero. Batching on the path can inflate them.
  Bandwidth uplink_bottleneck_bandwidth;
  Bandwidth downlink_bottleneck_bandwidth;
  Bandwidth send_rate;
  Bandwidth receive_rate;
  // What one backlogged bulk stream gets. Valid while that direction is at its known capacity.
  Bandwidth uplink_fair_rate;
  Bandwidth downlink_fair_rate;
  bool is_uplink_saturated = false;
  bool is_downlink_saturated = false;
  // The neighbour whose large messages keep waiting for other senders to yield the downlink.
  std::optional<NodeId> preempting_neighbor;
  CpuMetrics cpu;
};

// Callbacks may call any method of Neighbors.
class NeighborObserver {
 public:
  virtual ~NeighborObserver() = default;

  // The encoded signed record with which this node answers queries.
  virtual ByteView GetOwnRecord() const = 0;
  // `address` answered with a valid record of `member`, which the MemberStore now holds unless it
  // has a newer one.
  virtual void HandleRecordReply(const SocketAddress& address, NodeId member) = 0;
  // `address` sent a query, or a valid reply, with this node's name. It is this node, or a clone.
  virtual void HandleOwnRecordQuery(const SocketAddress& /*address*/) {}
  virtual void HandleOwnRecordReply(const SocketAddress& /*address*/,
                                    const MemberRecordPtr& /*record*/) {}
  // `address` answered with a record that failed verification, such as one of a foreign CA.
  // `is_revoked` means that it is of this mesh, and its certificate is revoked.
  virtual void HandleInvalidRecord(const SocketAddress& address, std::string_view reason,
                                   bool is_revoked) = 0;
  // A link to `peer` came up, whichever side opened it. Repeats when a new link replaces it,
  // or `peer` reports that this node's address has changed.
  virtual void HandleLinkUp(NodeId peer) = 0;
  // No link to `peer` is up any more.
  virtual void HandleLinkDown(NodeId peer) = 0;
  // A datagram from the address of `peer`, which anyone could forge, says that it lacks the link.
  virtual void HandleUnknownLink(NodeId /*peer*/) {}
  virtual void HandleMessage(NodeId peer, ByteView message) = 0;
};

// The link layer, as routing uses it. Links also open by themselves, to the addresses in the peer's
// record, when a circuit needs them; they follow a peer's new address or setup key; and they expire
// after about a minute without a packet.
class Neighbors {
 public:
  static constexpr size_t kMaxMessageSize = kBaseDatagramSize - LinkHeader::kSize - kLinkTagSize;

  virtual ~Neighbors() = default;

  // Sends one unauthenticated query for the record of whichever node listens at `address`. Also
  // opens a NAT mapping towards it.
  virtual void QueryRecord(const SocketAddress& address) = 0;
  // Unless a link is up, opens one to `address`, or else to every address in the record of `peer`.
  // Tries for about 3 s. Does nothing if the MemberStore has no record of `peer`.
  virtual void Connect(NodeId peer, std::optional<SocketAddress> address) = 0;
  // Probes `peer` whenever the link has been silent for a randomized `interval`, reconnecting with
  // backoff if it is down. std::nullopt stops that.
  virtual void SetKeepalive(NodeId peer, std::optional<Duration> interval) = 0;
  // Sends an authenticated, unencrypted and unreliable message, connecting first if necessary.
  virtual void SendMessage(NodeId peer, ByteView message) = 0;

  virtual std::optional<LinkMetrics> GetLinkMetrics(NodeId peer) const = 0;
  // Empty unless the link is up.
  virtual std::optional<LinkSummary> FindLinkSummary(NodeId peer) const = 0;
  // Peers with a link that is up, in an unspecified order.
  virtual std::vector<NodeId> ListNeighbors() const = 0;
  virtual AccessMetrics GetAccessMetrics() const = 0;
  // A path has had a delay that another path did not have. So a recent drop in the capacity of this
  // node's access link was probably that path's, and the capacity is measured again.
  virtual void HandlePathFault() = 0;

  // See PeerLoad.
  virtual bool IsPeerLate(NodeId peer) const = 0;
  virtual std::optional<Instant> GetSessionRetryTime(NodeId peer) const = 0;
  virtual bool HasPeerAnnouncedOverload(NodeId peer) const = 0;
  virtual bool IsPeerTimingOutAllRoutes(NodeId peer) const = 0;
  virtual bool IsSharedOffice(NodeId peer) const = 0;
  virtual bool TryChargeRetry(NodeId peer) = 0;
  virtual bool TryChargeBackgroundWork(NodeId peer) = 0;
};

}  // namespace vantage
