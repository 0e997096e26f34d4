#include "stream/memory_guard.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace vantage {
namespace {

// A stream is stalled if a reader has blocked it for this long. The shorter time applies once the
// bulk budget is used up, so that stalled streams are reset before new ones are refused.
constexpr Duration kStallTime = 2s;
constexpr Duration kShortStallTime = 500ms;
constexpr Duration kSearchInterval = 100ms;
// Streams that wait for the network are skipped, up to this many per size class.
constexpr size_t kMaxSkippedCount = 8;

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

void MemoryGuard::UpdateHolder(Stream& stream, bool has_progressed, Instant now) {
  const size_t size = stream.GetAllocatedBytes();
  if (size == 0) {
    stream.holder_hook.unlink();
    return;
  }
  if (stream.IsWaitingOnlyForAccept()) {
    stream.holder_hook.unlink();
    stream.peer.closed_holders.push_back(stream);
    stream.size_class = PeerMemory::kSizeClassCount;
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
  return std::nullopt;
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
