#include "stream/memory_guard.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace vantage {
namespace {

// A stream is stalled if a reader has blocked it for this long.
constexpr Duration kStallTime = 2s;
constexpr Duration kSearchInterval = 100ms;
// Streams that wait for the network are skipped, up to this many per size class.
constexpr size_t kMaxSkippedCount = 8;

// Above this, windows have shrunk enough to slow active streams, so stalled ones are reset.
size_t GetPressureThreshold(size_t budget) { return budget / 4 * 3; }

Stream* FindLargestStalledHolder(PeerMemory& peer, Instant now) {
  // Size class 0 holds less than a chunk, which is not worth a reset.
  for (auto& holders : peer.holders | std::views::drop(1) | std::views::reverse) {
    size_t skipped_count = 0;
    for (Stream& stream : holders) {
      if (now - stream.progress_time < kStallTime || skipped_count++ == kMaxSkippedCount) {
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
  return nullptr;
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
  const StreamLimits& limits = pool_.limits;
  const size_t quota = limits.max_peer_buffer_bytes;
  if (pool_.used_bytes > GetPressureThreshold(GetBulkBudget(limits))) {
    if (Stream* victim = FindNodeVictim(pool_.used_bytes > limits.max_buffer_bytes, now)) {
      return MakeEviction(*victim, "max_buffer_bytes", limits.max_buffer_bytes);
    }
  }
  if (pool_.used_bytes <= GetPressureThreshold(quota)) {
    return std::nullopt;
  }
  const auto entry = peers_.find(active_peer);
  if (entry == peers_.end() ||
      entry->second.account.GetUsedBytes() <= GetPressureThreshold(quota)) {
    return std::nullopt;
  }
  Stream* victim = FindLargestStalledHolder(entry->second, now);
  // Writes and new streams stop at the quota. The margin is for data that already had credit.
  if (victim == nullptr && entry->second.account.GetUsedBytes() > quota + (quota / 4)) {
    victim = FindLargestHolder(entry->second);
  }
  if (victim == nullptr) {
    return std::nullopt;
  }
  return MakeEviction(*victim, "max_peer_buffer_bytes", quota);
}

Stream* MemoryGuard::FindNodeVictim(bool is_over_limit, Instant now) {
  if (!is_over_limit && now < next_search_time_) {
    return nullptr;
  }
  Stream* victim = nullptr;
  PeerMemory* largest_peer = nullptr;
  for (auto& [id, peer] : peers_) {
    Stream* stalled = FindLargestStalledHolder(peer, now);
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
  waiters_[stream.peer.id].insert(stream.handle);
}

void MemoryGuard::RemoveWaiter(Stream& stream) {
  if (!stream.is_waiting_for_memory) {
    return;
  }
  stream.is_waiting_for_memory = false;
  const auto entry = waiters_.find(stream.peer.id);
  entry->second.erase(stream.handle);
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
