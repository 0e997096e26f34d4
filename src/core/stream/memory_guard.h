#pragma once

#include <array>
#include <boost/multi_index/identity.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <boost/unordered/unordered_map.hpp>
#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/node_id.h"
#include "stream/buffer_budget.h"
#include "stream/stream.h"

namespace vantage {

// The buffer memory of the streams to and from one peer.
struct PeerMemory {
  static constexpr size_t kSizeClassCount = 16;

  PeerMemory(NodeId peer_id, BufferPool& pool) : id(peer_id), account(pool) {}

  NodeId id;
  // Set once the peer has opened a stream.
  std::string name;
  BufferAccount account;
  size_t stream_count = 0;
  // The streams that hold memory, by the logarithm of its size, least recent progress first.
  std::array<IntrusiveList<Stream, &Stream::holder_hook>, kSizeClassCount> holders;
  // The backlog: those that wait only for an accept. It has limits of its own, because a reset
  // would lose their data without an error at either application.
  IntrusiveList<Stream, &Stream::holder_hook> closed_holders;
  size_t backlog_bytes = 0;
};

// Enforces the node's memory budget and the peers' quotas. Credit is not reserved, because most of
// it is never used; instead, windows shrink as memory fills, and this class names the streams to
// reset if that is not enough.
class MemoryGuard {
 public:
  struct Eviction {
    Stream* stream = nullptr;
    Error error;
  };

  MemoryGuard(const Runtime& runtime, const StreamLimits& limits)
      : pool_{.runtime = runtime, .limits = limits} {}

  // Each stream holds one reference to its peer.
  PeerMemory& AcquirePeer(NodeId id);
  void ReleasePeer(PeerMemory& peer);

  // Fails with kOverloaded if there is no memory for a new stream of `peer`.
  Result<> CheckAdmission(NodeId peer) const;
  // Fails with kOverloaded if the backlog of the node or of `peer` is full, and `service` has a
  // part in that. If `is_opener`, a stream to that service at `peer` must be in the backlog.
  Result<> CheckBacklog(NodeId peer, std::string_view service, bool is_opener) const;
  // Call after the memory of `stream` may have changed. Progress is data consumed or acknowledged.
  void UpdateHolder(Stream& stream, bool has_progressed, Instant now);
  // Call before `stream` is destroyed.
  void RemoveFromBacklog(Stream& stream);
  // Returns a stream to reset, if the node or `active_peer`, which just sent a packet, has too
  // little memory left. Takes constant time unless it has.
  std::optional<Eviction> FindEviction(NodeId active_peer, Instant now);

  // Remembers a writer that an exhausted account blocks.
  void AddWaiter(Stream& stream);
  void RemoveWaiter(Stream& stream);
  // Returns the longest waiting writer of an account that is no longer exhausted.
  std::optional<StreamHandle> FindReadyWaiter() const;

  const StreamLimits& GetLimits() const { return pool_.limits; }
  void SetLimits(const StreamLimits& limits) { pool_.limits = limits; }
  void SetTurnLength(int packet_count) { pool_.turn_length = packet_count; }
  size_t GetUsedBytes() const { return pool_.used_bytes; }

 private:
  using WaiterQueue = boost::multi_index_container<
      StreamHandle,
      boost::multi_index::indexed_by<
          boost::multi_index::sequenced<>,
          boost::multi_index::ordered_unique<boost::multi_index::identity<StreamHandle>>>>;

  void AddToBacklog(Stream& stream);
  std::optional<Eviction> FindBacklogEviction(NodeId active_peer);
  // Considers only the services whose backlog is at least `min_service_bytes`.
  Stream* FindNewestClosedHolder(PeerMemory& peer, size_t min_service_bytes) const;
  Stream* FindNodeVictim(Instant now);
  Stream* FindPeerVictim(NodeId id, Instant now);

  BufferPool pool_;
  boost::unordered_map<NodeId, PeerMemory> peers_;
  std::map<NodeId, WaiterQueue> waiters_;
  size_t backlog_bytes_ = 0;
  std::map<StreamHandle, size_t> stream_backlog_bytes_;
  // Has no entry of zero.
  std::map<std::string, size_t, std::less<>> service_backlog_bytes_;
  // Limits how often all peers are searched in vain for a stalled stream.
  Instant next_search_time_ = kDistantPast;
};

}  // namespace vantage
