#include "stream/buffer_budget.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxFreeChunkCount = 64;
// With the default limits, spare memory ends when a peer's buffers reach 64 MB or the node's 320
// MB, before MemoryGuard resets any stream.
constexpr size_t kMinSpareAllowance = size_t{64} << 20;
// About 10 MB and 80 MB.
constexpr size_t kMaxPeerReadAheadCount = 8;
constexpr size_t kMaxReadAheadCount = 64;
// This many messages show MessageAdmission that the streams without read-ahead are messages too.
constexpr size_t kMinSampleCount = 4;
constexpr Duration kSampleInterval = 1s;
// A pull that shares a slow route still sends within this time.
constexpr Duration kReadAheadIdleTime = 2s;
// A busy host takes up to this long to write and read one socket buffer.
constexpr Duration kReadAheadTurnTime = 2ms;

size_t SubtractSaturating(size_t minuend, size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

bool IsPooledSize(size_t size) { return size == kChunkSize || size == kSmallChunkSize; }

std::vector<Chunk>& GetFreeChunks(BufferPool& pool, size_t size) {
  return pool.free_chunks[size == kChunkSize ? 1 : 0];
}

}  // namespace

size_t GetBulkBudget(const StreamLimits& limits) {
  return limits.max_buffer_bytes -
         std::min(limits.interactive_reserve_bytes, limits.max_buffer_bytes / 2);
}

size_t GetPeerBulkBudget(const StreamLimits& limits) {
  return limits.max_peer_buffer_bytes / 4 * 3;
}

bool IsPoolExhausted(const BufferPool& pool) {
  // The upper half of the reserve is left for received data, which cannot be declined.
  return pool.used_bytes >= (GetBulkBudget(pool.limits) + pool.limits.max_buffer_bytes) / 2;
}

Chunk BufferAccount::AllocateChunk(size_t size) {
  Charge(size);
  return TakeFreeChunk(size);
}

Chunk BufferAccount::TakeFreeChunk(size_t size) {
  std::vector<Chunk>& free_chunks = GetFreeChunks(pool_, size);
  if (free_chunks.empty() || !IsPooledSize(size)) {
    return Chunk(size);
  }
  Chunk chunk = std::move(free_chunks.back());
  free_chunks.pop_back();
  return chunk;
}

void BufferAccount::ReleaseChunk(Chunk chunk, size_t size) {
  Refund(size);
  // A packet that waits for its encryption may still refer to the chunk.
  if (!IsPooledSize(size) || chunk.IsShared()) {
    return;
  }
  std::vector<Chunk>& free_chunks = GetFreeChunks(pool_, size);
  free_chunks.push_back(std::move(chunk));
  // The free list shrinks with the load, so an idle node keeps two chunks of each size.
  const size_t max_count = std::min(kMaxFreeChunkCount, 2 + (pool_.used_bytes / kChunkSize));
  if (free_chunks.size() > max_count) {
    free_chunks.resize(max_count);
  }
}

std::unique_ptr<ChunkIndex> BufferAccount::AllocateIndex() {
  return pool_.free_index ? std::move(pool_.free_index) : std::make_unique<ChunkIndex>();
}

void BufferAccount::ReleaseIndex(std::unique_ptr<ChunkIndex> index) {
  for (Chunk& chunk : *index) {
    if (chunk) {
      ReleaseChunk(std::move(chunk), kChunkSize);
    }
  }
  index->clear();
  pool_.free_index = std::move(index);
}

void BufferAccount::Charge(size_t size) {
  used_bytes_ += size;
  pool_.used_bytes += size;
}

void BufferAccount::Refund(size_t size) {
  used_bytes_ -= size;
  pool_.used_bytes -= size;
}

bool BufferAccount::TryAcquireReadAhead(const SendBuffer& buffer, bool may_use_reserve) {
  const size_t factor = may_use_reserve ? 2 : 1;
  if (read_ahead_count_ >= factor * kMaxPeerReadAheadCount ||
      pool_.read_ahead_times.size() >= factor * kMaxReadAheadCount || !HasSpareMemory()) {
    return false;
  }
  ++read_ahead_count_;
  RecordReadAheadProgress(buffer);
  ++pool_.filling_count;
  ++filling_count_;
  return true;
}

Duration BufferAccount::EstimateReadAheadDelay() const {
  const auto excess_count = static_cast<int64_t>(
      pool_.filling_count - std::min(pool_.filling_count, kMaxPeerReadAheadCount));
  return excess_count * kReadAheadTurnTime;
}

void BufferAccount::RecordReadAheadProgress(const SendBuffer& buffer) {
  pool_.read_ahead_times[&buffer] = pool_.runtime.GetNow();
}

void BufferAccount::ReleaseReadAhead(const SendBuffer& buffer) {
  --read_ahead_count_;
  pool_.read_ahead_times.erase(&buffer);
}

bool BufferAccount::IsNodeReadAheadExhausted() const {
  const Instant cutoff = pool_.runtime.GetNow() - kReadAheadIdleTime;
  const auto is_sending = [cutoff](const auto& entry) { return entry.second > cutoff; };
  return pool_.read_ahead_times.size() >= kMaxReadAheadCount &&
         std::cmp_greater_equal(std::ranges::count_if(pool_.read_ahead_times, is_sending),
                                kMaxReadAheadCount);
}

bool BufferAccount::IsReadAheadHeldByBulk() const {
  return (read_ahead_count_ >= kMaxPeerReadAheadCount && filling_count_ < kMinSampleCount) ||
         (pool_.read_ahead_times.size() >= kMaxReadAheadCount &&
          pool_.filling_count < kMinSampleCount);
}

bool BufferAccount::HasReadAheadJustShownBulk() const {
  const Instant transfer_time =
      read_ahead_count_ >= kMaxPeerReadAheadCount ? transfer_time_ : pool_.transfer_time;
  return IsReadAheadHeldByBulk() && pool_.runtime.GetNow() - transfer_time <= kSampleInterval;
}

bool BufferAccount::NeedsReadAheadSample() const {
  return IsReadAheadHeldByBulk() && !HasReadAheadJustShownBulk() &&
         2 * read_ahead_count_ < 3 * kMaxPeerReadAheadCount &&
         2 * pool_.read_ahead_times.size() < 3 * kMaxReadAheadCount;
}

size_t BufferAccount::GetGrowthAllowance() const {
  return std::min(SubtractSaturating(GetBulkBudget(pool_.limits), pool_.used_bytes),
                  SubtractSaturating(GetPeerBulkBudget(pool_.limits), used_bytes_)) /
         2;
}

bool BufferAccount::HasSpareMemory() const { return GetGrowthAllowance() >= kMinSpareAllowance; }

bool BufferAccount::IsExhausted() const {
  return IsPoolExhausted(pool_) || used_bytes_ >= pool_.limits.max_peer_buffer_bytes;
}

bool BufferAccount::IsMarginExhausted() const {
  const StreamLimits& limits = pool_.limits;
  return pool_.used_bytes >= (GetBulkBudget(limits) + (3 * limits.max_buffer_bytes)) / 4 ||
         used_bytes_ >= limits.max_peer_buffer_bytes / 8 * 9;
}

}  // namespace vantage
