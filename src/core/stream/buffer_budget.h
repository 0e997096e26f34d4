#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/shared_bytes.h"
#include "base/timer.h"
#include "base/units.h"
#include "stream/stream_types.h"

namespace vantage {

class SendBuffer;

inline constexpr size_t kChunkSize = size_t{16} << 10;
// Holds a short message, so that many streams with one each need little memory.
inline constexpr size_t kSmallChunkSize = 512;

// Uninitialized storage. Only that of kChunkSize or kSmallChunkSize bytes is pooled.
using Chunk = SharedStorage;

using ChunkIndex = std::deque<Chunk>;

// The node-wide state of stream buffer memory.
struct BufferPool {
  const Runtime& runtime;
  StreamLimits limits;
  size_t used_bytes = 0;
  // See StreamHost::SetTurnLength().
  int turn_length = 0;
  // The buffers that hold read-ahead data, and when each last sent any.
  boost::unordered_flat_map<const SendBuffer*, Instant> read_ahead_times;
  // Those that still take data.
  size_t filling_count = 0;
  // When read-ahead last showed a stream to be bulk.
  Instant transfer_time = kDistantPast;
  // Unused small and full-size chunks.
  std::array<std::vector<Chunk>, 2> free_chunks;
  // A reader that keeps up empties its buffer after every batch of packets and needs an index again
  // for the next.
  std::unique_ptr<ChunkIndex> free_index;
};

// Allocates the buffers of one peer's streams and charges them to the peer and the node.
// Allocation always succeeds; callers consult the budget before they admit data.
class BufferAccount {
 public:
  explicit BufferAccount(BufferPool& pool) : pool_(pool) {}

  Chunk AllocateChunk(size_t size);
  // As AllocateChunk(), but charges nothing.
  Chunk TakeFreeChunk(size_t size);
  void ReleaseChunk(Chunk chunk, size_t size);
  std::unique_ptr<ChunkIndex> AllocateIndex();
  // Releases the chunks too.
  void ReleaseIndex(std::unique_ptr<ChunkIndex> index);
  // For memory that is not in chunks.
  void Charge(size_t size);
  void Refund(size_t size);
  // Bound the number of streams that take a whole large message from their application. The
  // reserve, of the same size again, is for streams that may be displays.
  bool TryAcquireReadAhead(const SendBuffer& buffer, bool may_use_reserve);
  void RecordReadAheadProgress(const SendBuffer& buffer);
  // Call once after each acquisition, when the stream stops taking data ahead.
  void StopFilling() {
    --pool_.filling_count;
    --filling_count_;
  }
  void RecordTransfer() { transfer_time_ = pool_.transfer_time = pool_.runtime.GetNow(); }
  void ReleaseReadAhead(const SendBuffer& buffer);
  // How long a writer may wait while the node's other streams fill their read-ahead.
  Duration EstimateReadAheadDelay() const;
  // True if streams that are sending hold all but the reserve, as when many pulls have just
  // started.
  bool IsNodeReadAheadExhausted() const;
  // True if the peer's or the node's read-ahead is taken, nearly all by streams that it has shown
  // to be bulk.
  bool IsReadAheadHeldByBulk() const;
  // True if the last of those has just been recognized.
  bool HasReadAheadJustShownBulk() const;
  // True if they say nothing about a new stream any more, which may then use half of the reserve.
  bool NeedsReadAheadSample() const;

  size_t GetUsedBytes() const { return used_bytes_; }
  int GetTurnLength() const { return pool_.turn_length; }
  // Returns the bytes that one stream may buffer beyond its initial window: half of what is left of
  // the node's or the peer's bulk budget. Streams therefore converge on equal shares and always
  // leave some memory free (Choudhury and Hahne, "Dynamic queue length thresholds", 1998).
  size_t GetGrowthAllowance() const;
  // True while both have enough memory left for read-ahead and for overdrafts of credit.
  bool HasSpareMemory() const;
  // True if the node or the peer has too little memory left to take data from an application.
  bool IsExhausted() const;
  // True if they are also more than halfway from there to the usage at which streams are reset.
  bool IsMarginExhausted() const;

 private:
  BufferPool& pool_;
  size_t used_bytes_ = 0;
  size_t read_ahead_count_ = 0;
  size_t filling_count_ = 0;
  Instant transfer_time_ = kDistantPast;
};

// Each returns the memory that windows may grow into: of the node, and of one peer.
size_t GetBulkBudget(const StreamLimits& limits);
size_t GetPeerBulkBudget(const StreamLimits& limits);
// True if the node has too little memory left for new streams and for data from applications.
bool IsPoolExhausted(const BufferPool& pool);

}  // namespace vantage
