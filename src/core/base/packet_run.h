#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace vantage {

// Bulk packets of one size that leave back to back. The core numbers them and updates its state
// once for all of them; their bytes are produced later, on any thread. Only the thread that runs
// the core may destroy a run. See journal/data_plane.md.
class PacketRun {
 public:
  PacketRun(size_t packet_count, size_t packet_size)
      : packet_count_(packet_count), packet_size_(packet_size) {}
  virtual ~PacketRun() = default;

  size_t GetPacketCount() const { return packet_count_; }
  size_t GetPacketSize() const { return packet_size_; }
  // Fills `output`, which has GetPacketSize() bytes. The result depends on `index` alone, so no
  // order or repetition of calls can use a nonce for two plaintexts.
  virtual void WritePacket(size_t index, MutableByteView output) const = 0;

 private:
  size_t packet_count_;
  size_t packet_size_;
};

}  // namespace vantage
