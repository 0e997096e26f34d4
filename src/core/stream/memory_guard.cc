#include "stream/memory_guard.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace vantage {
namespace {

// A stream is stalled if a reader has blocked it for this long. The shorter time applies once the
// bulk budget is used up, so that stalled streams are reset before new ones are refused.
constexpr Duration kStallTime = 2s;
constexpr Duration kShortStallTime = 500ms;
constexpr Duration kSearchInterval = 100ms;
// Streams that wait for the network are skipped, up to this many per size class.
constexpr size_t kMaxSkippedCount = 8;
// A service whose listener accepts has a backlog too, but of less than this part of the limit.
constexpr size_t kTransientBacklogDivisor = 8;

// Returns the time before which a holder must have made its last progress to count as stalled, or
// std::nullopt if enough of `bulk_budget` is left for the windows of active streams.
std::optional<Instant> GetStallCutoff(size_t used_bytes, size_t bulk_budget, Instant now) {
  if (used_bytes <= bulk_budget / 4 * 3) {
    return std::nullopt;
  }
  return now - (used_bytes < bulk_budget ? kStallTime : kShortStallTime);
}

Stream* FindLargestStalledHolder(PeerMemory& peer, Instant cutoff) {
  // Size class 0 holds less than a chunk, which is not worth a reset.
  for (auto& holders : peer.holders | std::views::drop(1) | std::views::reverse) {
    size_t skipped_count = 0;
    for (Stream& stream : holders) {
      if (stream.progress_time > cutoff || skipped_count++ == kMaxSkippedCount) {
        break;
      }
      if (stream.IsBlockedByReader()) {
        return &stream;
      }
    }
  }
  return nullptr;
}

Stream* FindLargestHolder(PeerMemory& peer) {
  for (auto& holders : peer.holders | std::views::reverse) {
    if (!holders.empty()) {
      return &holders.front();
    }
  }
  return peer.closed_holders.empty() ? nullptr : &peer.closed_holders.back();
}

Error MakeBacklogError(size_t byte_count, size_t limit) {
  return {ErrorCode::kOverloaded, fmt::format("stream refused: closed streams wait for an accept: "
                                              "backlog_bytes={}, max_backlog_bytes={}",
                                              byte_count, limit)};
}

MemoryGuard::Eviction MakeEviction(Stream& stream, std::string_view limit_name, size_t limit) {
  return {
      &stream,
      {ErrorCode::kReset, fmt::format("stream reset under memory pressure: buffer_bytes={}, {}={}",
                                      stream.GetAllocatedBytes(), limit_name, limit)}};
}

}  // namespace

PeerMemory& MemoryGuard::AcquirePeer(NodeId id) {
  PeerMemory& peer = peers_.try_emplace(id, id, pool_).first->second;
  ++peer.stream_count;
  return peer;
}

void MemoryGuard::ReleasePeer(PeerMemory& peer) {
  if (--peer.stream_count == 0) {
    peers_.erase(NodeId{peer.id});
  }
}

Result<> MemoryGuard::CheckAdmission(NodeId peer) const {
  if (IsPoolExhausted(pool_)) {
    return MakeError(ErrorCode::kOverloaded, "stream refused: buffer_bytes={}, max_buffer_bytes={}",
                     pool_.used_bytes, pool_.limits.max_buffer_bytes);
  }
  const auto entry = peers_.find(peer);
  if (entry != peers_.end() && entry->second.account.IsExhausted()) {
    return MakeError(ErrorCode::kOverloaded,
                     "stream refused: peer_buffer_bytes={}, max_peer_buffer_bytes={}",
                     entry->second.account.GetUsedBytes(), pool_.limits.max_peer_buffer_bytes);
  }
  return {};
}

Result<> MemoryGuard::CheckBacklog(NodeId peer, std::string_view service, bool is_opener) const {
  const auto service_entry = service_backlog_bytes_.find(service);
  if (service_entry == service_backlog_bytes_.end()) {
    return {};
  }
  const auto peer_entry = peers_.find(peer);
  const auto has_backlog_at_peer = [&] {
    return peer_entry != peers_.end() &&
           std::ranges::any_of(peer_entry->second.closed_holders,
                               [&](const Stream& stream) { return stream.service == service; });
  };
  for (const auto& [byte_count, limit] :
       {std::pair(backlog_bytes_, pool_.limits.max_buffer_bytes / 2),
        std::pair(peer_entry != peers_.end() ? peer_entry->second.backlog_bytes : 0,
                  pool_.limits.max_peer_buffer_bytes / 2)}) {
    if (byte_count >= limit && service_entry->second >= limit / kTransientBacklogDivisor &&
        (!is_opener || has_backlog_at_peer())) {
      return tl::unexpected(MakeBacklogError(byte_count, limit));
    }
  }
  return {};
}

void MemoryGuard::AddToBacklog(Stream& stream) {
  if (stream.is_opener) {
    stream.send.CompactData();
  } else {
    stream.receive.CompactData();
  }
  stream.holder_hook.unlink();
  stream.peer.closed_holders.push_back(stream);
  stream.size_class = PeerMemory::kSizeClassCount;
  const size_t size = stream.GetAllocatedBytes();
  stream_backlog_bytes_[stream.handle] = size;
  stream.peer.backlog_bytes += size;
  backlog_bytes_ += size;
  service_backlog_bytes_[stream.service] += size;
}

void MemoryGuard::RemoveFromBacklog(Stream& stream) {
  if (stream.size_class != PeerMemory::kSizeClassCount) {
    return;
  }
  stream.size_class = 0;
  const size_t size = stream_backlog_bytes_.extract(stream.handle).mapped();
  stream.holder_hook.unlink();
  stream.peer.backlog_bytes -= size;
  backlog_bytes_ -= size;
  const auto entry = service_backlog_bytes_.find(stream.service);
  entry->second -= size;
  if (entry->second == 0) {
    service_backlog_bytes_.erase(entry);
  }
}

void MemoryGuard::UpdateHolder(Stream& stream, bool has_progressed, Instant now) {
  RemoveFromBacklog(stream);
  const size_t size = stream.GetAllocatedBytes();
  if (size == 0) {
    stream.holder_hook.unlink();
    return;
  }
  if (stream.IsWaitingOnlyForAccept()) {
    AddToBacklog(stream);
    return;
  }
  const auto size_class = static_cast<uint8_t>(
      std::min<size_t>(std::bit_width(size / kChunkSize), PeerMemory::kSizeClassCount - 1));
  if (has_progressed || !stream.holder_hook.is_linked() || size_class != stream.size_class) {
    stream.holder_hook.unlink();
    stream.peer.holders[size_class].push_back(stream);
    stream.size_class = size_class;
    stream.progress_time = now;
  }
}

std::optional<MemoryGuard::Eviction> MemoryGuard::FindEviction(NodeId active_peer, Instant now) {
  if (Stream* victim = FindNodeVictim(now)) {
    return MakeEviction(*victim, "max_buffer_bytes", pool_.limits.max_buffer_bytes);
  }
  if (Stream* victim = FindPeerVictim(active_peer, now)) {
    return MakeEviction(*victim, "max_peer_buffer_bytes", pool_.limits.max_peer_buffer_bytes);
  }
  return FindBacklogEviction(active_peer);
}

// Streams can be admitted before they have data, so admission alone does not bound the backlog.
std::optional<MemoryGuard::Eviction> MemoryGuard::FindBacklogEviction(NodeId active_peer) {
  const auto entry = backlog_bytes_ > 0 ? peers_.find(active_peer) : peers_.end();
  if (entry == peers_.end() || entry->second.closed_holders.empty()) {
    return std::nullopt;
  }
  PeerMemory& peer = entry->second;
  const bool is_peer_limit = peer.backlog_bytes > GetPeerBulkBudget(pool_.limits);
  const size_t byte_count = is_peer_limit ? peer.backlog_bytes : backlog_bytes_;
  const size_t limit =
      is_peer_limit ? GetPeerBulkBudget(pool_.limits) : GetBulkBudget(pool_.limits);
  if (byte_count <= limit) {
    return std::nullopt;
  }
  // Many paused services can fill the backlog with a small part each.
  const size_t min_service_bytes =
      std::min(limit / kTransientBacklogDivisor,
               std::ranges::max(service_backlog_bytes_ | std::views::values));
  Stream* victim = FindNewestClosedHolder(peer, min_service_bytes);
  for (auto other = peers_.begin(); !is_peer_limit && victim == nullptr && other != peers_.end();
       ++other) {
    victim = FindNewestClosedHolder(other->second, min_service_bytes);
  }
  if (victim == nullptr) {
    victim = &*std::ranges::max_element(
        peer.closed_holders | std::views::reverse, {},
        [this](const Stream& stream) { return service_backlog_bytes_.at(stream.service); });
  }
  return Eviction{victim, MakeBacklogError(byte_count, limit)};
}

Stream* MemoryGuard::FindNewestClosedHolder(PeerMemory& peer, size_t min_service_bytes) const {
  for (Stream& stream : peer.closed_holders | std::views::reverse) {
    if (service_backlog_bytes_.at(stream.service) >= min_service_bytes) {
      return &stream;
    }
  }
  return nullptr;
}

Stream* MemoryGuard::FindPeerVictim(NodeId id, Instant now) {
  const size_t bulk_budget = GetPeerBulkBudget(pool_.limits);
  // The node's usage bounds the peer's, which usually saves the lookup.
  const auto entry =
      GetStallCutoff(pool_.used_bytes, bulk_budget, now) ? peers_.find(id) : peers_.end();
  if (entry == peers_.end()) {
    return nullptr;
  }
  PeerMemory& peer = entry->second;
  const size_t used_bytes = peer.account.GetUsedBytes();
  const std::optional<Instant> cutoff = GetStallCutoff(used_bytes, bulk_budget, now);
  Stream* victim = cutoff ? FindLargestStalledHolder(peer, *cutoff) : nullptr;
  // Writes and new streams stop at the quota. The margin is for data that already had credit.
  if (victim == nullptr && used_bytes > pool_.limits.max_peer_buffer_bytes / 4 * 5) {
    return FindLargestHolder(peer);
  }
  return victim;
}

Stream* MemoryGuard::FindNodeVictim(Instant now) {
  const std::optional<Instant> cutoff =
      GetStallCutoff(pool_.used_bytes, GetBulkBudget(pool_.limits), now);
  const bool is_over_limit = pool_.used_bytes > pool_.limits.max_buffer_bytes;
  if (!cutoff || (!is_over_limit && now < next_search_time_)) {
    return nullptr;
  }
  Stream* victim = nullptr;
  PeerMemory* largest_peer = nullptr;
  for (auto& [id, peer] : peers_) {
    Stream* stalled = FindLargestStalledHolder(peer, *cutoff);
    if (stalled != nullptr && (victim == nullptr || stalled->size_class > victim->size_class)) {
      victim = stalled;
    }
    if (largest_peer == nullptr ||
        peer.account.GetUsedBytes() > largest_peer->account.GetUsedBytes()) {
      largest_peer = &peer;
    }
  }
  if (victim != nullptr) {
    return victim;
  }
  next_search_time_ = now + kSearchInterval;
  return is_over_limit && largest_peer != nullptr ? FindLargestHolder(*largest_peer) : nullptr;
}

void MemoryGuard::AddWaiter(Stream& stream) {
  stream.is_waiting_for_memory = true;
  waiters_[stream.peer.id].push_back(stream.handle);
}

void MemoryGuard::RemoveWaiter(Stream& stream) {
  if (!stream.is_waiting_for_memory) {
    return;
  }
  stream.is_waiting_for_memory = false;
  const auto entry = waiters_.find(stream.peer.id);
  entry->second.get<1>().erase(stream.handle);
  if (entry->second.empty()) {
    waiters_.erase(entry);
  }
}

std::optional<StreamHandle> MemoryGuard::FindReadyWaiter() const {
  if (IsPoolExhausted(pool_)) {
    return std::nullopt;
  }
  for (const auto& [id, handles] : waiters_) {
    if (!peers_.at(id).account.IsExhausted()) {
      return *handles.begin();
    }
  }
  return std::nullopt;
}

}  // namespace vantage
