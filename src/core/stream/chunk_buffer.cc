#include "stream/chunk_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace vantage {

MutableByteView ChunkBuffer::Reserve(uint64_t offset, size_t size) {
  const size_t index = (offset - origin_) / kChunkSize;
  const size_t start = (offset - origin_) % kChunkSize;
  size = std::min(size, kChunkSize - start);
  if (index == 0) {
    if (start + size > first_chunk_size_) {
      ResizeFirstChunk(start + size <= kSmallChunkSize ? kSmallChunkSize : kChunkSize);
    }
    return {first_chunk_.GetData() + start, size};
  }
  Chunk& chunk = AcquireLaterSlot(index);
  if (!chunk) {
    chunk = Allocate(kChunkSize);
  }
  return {chunk.GetData() + start, size};
}

Chunk& ChunkBuffer::AcquireLaterSlot(size_t index) {
  if (!later_chunks_) {
    later_chunks_ = account_.AllocateIndex();
  }
  if (later_chunks_->size() < index) {
    later_chunks_->resize(index);
  }
  return (*later_chunks_)[index - 1];
}

DetachedBuffer ChunkBuffer::AllocateDetached(uint64_t offset, size_t max_size) const {
  DetachedBuffer buffer;
  buffer.parts.reserve(1 + (max_size / kChunkSize));
  for (size_t start = (offset - origin_) % kChunkSize; kChunkSize - start <= max_size; start = 0) {
    Chunk chunk = account_.TakeFreeChunk(kChunkSize);
    const MutableByteView bytes(chunk.GetData() + start, kChunkSize - start);
    max_size -= bytes.size();
    buffer.parts.push_back({std::move(chunk), bytes});
  }
  return buffer;
}

void ChunkBuffer::Adopt(uint64_t offset, DetachedBuffer::Part part) {
  const size_t index = (offset - origin_) / kChunkSize;
  if (index == 0 || (offset - origin_) % kChunkSize != 0 ||
      part.bytes.data() != part.chunk.GetData() || AcquireLaterSlot(index)) {
    Write(offset, part.bytes);
    return;
  }
  AcquireLaterSlot(index) = std::move(part.chunk);
  allocated_bytes_ += kChunkSize;
  account_.Charge(kChunkSize);
}

void ChunkBuffer::Write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const MutableByteView storage = Reserve(offset, data.size());
    std::memcpy(storage.data(), data.data(), storage.size());
    offset += storage.size();
    data = data.subspan(storage.size());
  }
}

const Chunk& ChunkBuffer::GetChunk(uint64_t offset) const {
  const size_t index = (offset - origin_) / kChunkSize;
  return index == 0 ? first_chunk_ : (*later_chunks_)[index - 1];
}

ByteView ChunkBuffer::Peek(uint64_t offset, uint64_t size) const {
  const size_t start = (offset - origin_) % kChunkSize;
  return {GetChunk(offset).GetData() + start, std::min(size, kChunkSize - start)};
}

SharedBytes ChunkBuffer::Share(uint64_t offset, uint64_t size) const {
  return {GetChunk(offset), Peek(offset, size)};
}

void ChunkBuffer::Read(uint64_t offset, MutableByteView output) const {
  while (!output.empty()) {
    const ByteView data = Peek(offset, output.size());
    std::memcpy(output.data(), data.data(), data.size());
    offset += data.size();
    output = output.subspan(data.size());
  }
}

void ChunkBuffer::ShrinkToFit(uint64_t end) {
  if (first_chunk_size_ == kChunkSize && end - origin_ <= kSmallChunkSize) {
    ResizeFirstChunk(kSmallChunkSize);
  }
}

void ChunkBuffer::CompactData(uint64_t end) {
  if (const uint64_t size = std::max(end - origin_, kSmallChunkSize); size < first_chunk_size_) {
    ResizeFirstChunk(size);
  }
}

void ChunkBuffer::ReleaseBelow(uint64_t offset) {
  while (offset - origin_ >= kChunkSize) {
    ReleaseFirstChunk();
    first_chunk_ = std::move(later_chunks_->front());
    first_chunk_size_ = first_chunk_ ? kChunkSize : 0;
    later_chunks_->pop_front();
    origin_ += kChunkSize;
  }
}

void ChunkBuffer::Clear(uint64_t origin) {
  ReleaseFirstChunk();
  if (later_chunks_) {
    account_.ReleaseIndex(std::move(later_chunks_));
  }
  allocated_bytes_ = 0;
  origin_ = origin;
}

Chunk ChunkBuffer::Allocate(size_t size) {
  allocated_bytes_ += static_cast<uint32_t>(size);
  return account_.AllocateChunk(size);
}

void ChunkBuffer::ReleaseFirstChunk() {
  if (first_chunk_) {
    allocated_bytes_ -= first_chunk_size_;
    account_.ReleaseChunk(std::move(first_chunk_), std::exchange(first_chunk_size_, 0));
  }
}

void ChunkBuffer::ResizeFirstChunk(size_t size) {
  Chunk resized = Allocate(size);
  if (first_chunk_) {
    std::memcpy(resized.GetData(), first_chunk_.GetData(),
                std::min<size_t>(size, first_chunk_size_));
  }
  ReleaseFirstChunk();
  first_chunk_ = std::move(resized);
  first_chunk_size_ = static_cast<uint32_t>(size);
}

}  // namespace vantage
