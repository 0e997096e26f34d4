#pragma once

#include "base/bytes.h"

namespace vantage {

// A contiguous FIFO of bytes. An empty queue keeps at most `retained_capacity` bytes of memory.
class ByteQueue {
 public:
  explicit ByteQueue(size_t retained_capacity = 0) : retained_capacity_(retained_capacity) {}

  bool IsEmpty() const { return GetSize() == 0; }
  size_t GetSize() const { return storage_.size() - start_; }
  // Valid until the next modification.
  ByteView Peek() const { return ByteView(storage_).subspan(start_); }

  void Append(ByteView bytes) {
    // Compacting only when half is consumed moves each byte at most once on average.
    if (start_ > GetSize()) {
      storage_.erase(storage_.begin(), storage_.begin() + start_);
      start_ = 0;
    }
    storage_.insert(storage_.end(), bytes.begin(), bytes.end());
  }

  // `size` must not exceed GetSize().
  void Consume(size_t size) {
    start_ += size;
    if (IsEmpty()) {
      start_ = 0;
      storage_.clear();
      if (storage_.capacity() > retained_capacity_) {
        storage_ = Bytes();
      }
    }
  }
  void Clear() { Consume(GetSize()); }

 private:
  size_t retained_capacity_;
  Bytes storage_;
  size_t start_ = 0;
};

// Sends and consumes as much of `output` as `socket` takes without blocking. If the peer has
// closed, discards `output` and returns false; the reading side reports that after the peer's last
// bytes.
bool SendQueuedBytes(int socket, ByteQueue& output);

}  // namespace vantage
