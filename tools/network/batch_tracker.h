#pragma once

#include <cstdint>

#include "network/network_model.h"

namespace vantage::testbed {

// Groups one sender's packets as UDP GSO does: a batch has one destination and one segment size,
// and ends after a shorter segment or at 64 KB.
class BatchTracker {
 public:
  // Returns the `batch_id` of the sender's next packet.
  uint32_t AddPacket(const NetworkPacket& packet) {
    if (packet.destination != destination_ || packet.size > segment_size_ ||
        byte_count_ + packet.size > kMaxBatchBytes) {
      ++batch_id_;
      destination_ = packet.destination;
      segment_size_ = packet.size;
      byte_count_ = 0;
    }
    byte_count_ += packet.size;
    if (packet.size < segment_size_) {
      FinishBatch();
    }
    return batch_id_;
  }

  // Call when the sender's system call ends.
  void FinishBatch() { segment_size_ = 0; }

 private:
  static constexpr uint32_t kMaxBatchBytes = 65'535;

  uint32_t batch_id_ = 0;
  NodeIndex destination_ = 0;
  uint32_t segment_size_ = 0;
  uint32_t byte_count_ = 0;
};

}  // namespace vantage::testbed
