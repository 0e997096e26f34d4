#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "stream/buffer_budget.h"
#include "stream/detached_buffer.h"

namespace vantage {

// Sparse storage for a sliding range of a stream's bytes, addressed by stream offset. Chunks are
// allocated when first written, and an empty buffer owns no memory.
class ChunkBuffer {
 public:
  explicit ChunkBuffer(BufferAccount& account) : account_(account) {}
  ChunkBuffer(const ChunkBuffer&) = delete;
  ChunkBuffer& operator=(const ChunkBuffer&) = delete;
  ~ChunkBuffer() { Clear(0); }

  // Returns storage for a non-empty prefix of the `size` bytes at `offset`.
  MutableByteView Reserve(uint64_t offset, size_t size);
  void Write(uint64_t offset, ByteView data);
  // Returns storage for at most `max_size` bytes at `offset`. It ends with a chunk.
  DetachedBuffer AllocateDetached(uint64_t offset, size_t max_size) const;
  // As Write(), for bytes at the end of the data. Takes over the chunk if it is aligned.
  void Adopt(uint64_t offset, DetachedBuffer::Part part);
  // Returns a non-empty prefix of the `size` bytes at `offset`, which must have been written.
  ByteView Peek(uint64_t offset, uint64_t size) const;
  // The same with a reference to the chunk. The bytes must not be written again.
  SharedBytes Share(uint64_t offset, uint64_t size) const;
  void Read(uint64_t offset, MutableByteView output) const;

  // Moves the data to a small chunk if all of it, which ends at `end`, fits one.
  void ShrinkToFit(uint64_t end);
  // The same for data that will not grow, to a chunk of exactly its size if that is smaller.
  void CompactData(uint64_t end);
  // Releases the chunks that lie entirely below `offset`. Data must remain at or above it.
  void ReleaseBelow(uint64_t offset);
  // Releases everything. Later offsets must not be below `origin`.
  void Clear(uint64_t origin);

  size_t GetAllocatedBytes() const { return allocated_bytes_; }
  BufferAccount& GetAccount() const { return account_; }

 private:
  const Chunk& GetChunk(uint64_t offset) const;
  Chunk Allocate(size_t size);
  // `index` is at least 1. The result is null if that chunk has not been allocated.
  Chunk& AcquireLaterSlot(size_t index);
  void ReleaseFirstChunk();
  void ResizeFirstChunk(size_t size);

  BufferAccount& account_;
  // The stream offset of the first chunk. Chunk `i` starts at origin_ + i * kChunkSize.
  uint64_t origin_ = 0;
  // Kept apart from the rest, so that a buffer of one chunk allocates no index.
  Chunk first_chunk_;
  std::unique_ptr<ChunkIndex> later_chunks_;
  uint32_t allocated_bytes_ = 0;
  uint32_t first_chunk_size_ = 0;
};

}  // namespace vantage
