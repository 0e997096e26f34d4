#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/units.h"
#include "stream/stream_types.h"

namespace vantage {

inline constexpr size_t kChunkSize = size_t{16} << 10;
// Holds a short message, so that many streams with one each need little memory.
inline constexpr size_t kSmallChunkSize = 512;

// Uninitialized storage of kChunkSize or kSmallChunkSize bytes.
using Chunk = std::unique_ptr<uint8_t[]>;  // NOLINT(*-avoid-c-arrays)

using ChunkIndex = std::deque<Chunk>;

// The node-wide state of stream buffer memory.
struct BufferPool {
  StreamLimits limits;
  size_t used_bytes = 0;
  size_t read_ahead_count = 0;
  // Those that still take data.
  size_t filling_count = 0;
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
  void ReleaseChunk(Chunk chunk, size_t size);
  std::unique_ptr<ChunkIndex> AllocateIndex();
  // Releases the chunks too.
  void ReleaseIndex(std::unique_ptr<ChunkIndex> index);
  // For memory that is not in chunks.
  void Charge(size_t size);
  void Refund(size_t size);
  // Bound the number of streams that take a whole large message from their application. The
  // reserve, of the same size again, is for streams that may be displays.
  bool TryAcquireReadAhead(bool may_use_reserve);
  // Call once after each acquisition, when the stream stops taking data ahead.
  void StopFilling() { --pool_.filling_count; }
  void ReleaseReadAhead();
  // How long a writer may wait while the node's other streams fill their read-ahead.
  Duration EstimateReadAheadDelay() const;
  // True if the node's streams hold all but the reserve, as when many pulls have just started.
  bool IsNodeReadAheadExhausted() const;

  size_t GetUsedBytes() const { return used_bytes_; }
  // Returns the bytes that one stream may buffer beyond its initial window: half of what is left of
  // the node's or the peer's bulk budget. Streams therefore converge on equal shares and always
  // leave some memory free (Choudhury and Hahne, "Dynamic queue length thresholds", 1998).
  size_t GetGrowthAllowance() const;
  // True while both have enough memory left for read-ahead and for overdrafts of credit.
  bool HasSpareMemory() const;
  // True if the node or the peer has too little memory left to take data from an application.
  bool IsExhausted() const;

 private:
  BufferPool& pool_;
  size_t used_bytes_ = 0;
  size_t read_ahead_count_ = 0;
};

// Each returns the memory that windows may grow into: of the node, and of one peer.
size_t GetBulkBudget(const StreamLimits& limits);
size_t GetPeerBulkBudget(const StreamLimits& limits);
// True if the node has too little memory left for new streams and for data from applications.
bool IsPoolExhausted(const BufferPool& pool);

}  // namespace vantage
