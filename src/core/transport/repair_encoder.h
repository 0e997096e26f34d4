#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "fec/erasure_code.h"
#include "wire/circuit_frames.h"

namespace vantage {

// Groups the packets of one priority of a circuit into blocks and produces each block's repair
// packets.
class RepairEncoder {
 public:
  // A repair packet is this much longer than the longest plaintext of its block.
  static constexpr size_t kOverhead = RepairFrame::kHeaderSize + kRepairOverhead;

  explicit RepairEncoder(Priority priority = Priority::kInteractive) : priority_(priority) {}

  // No repair frame may be pending.
  void AddSource(ByteView plaintext, bool ends_message);
  // Zero once the block is closed.
  size_t GetOpenSourceCount() const { return source_sizes_.size(); }
  // The block should not take another packet.
  bool IsFull() const { return is_full_; }
  // Sizes the redundancy for `loss`. The larger the route's `bandwidth_delay_product`, in bytes,
  // the fewer interactive messages need a retransmission. The block must have a packet.
  void CloseBlock(const LossStatistics& loss, double bandwidth_delay_product = 0);

  bool HasRepair() const { return next_index_ < symbols_.size(); }
  // Writes the next repair frame and returns the number of packets from the block's first to this
  // one. If it does not fit in `max_size`, abandons the block and returns 0.
  size_t WriteRepair(size_t max_size, ByteWriter& writer);

 private:
  // The packets of the open block, one after another.
  Bytes sources_;
  boost::container::static_vector<uint16_t, kMaxSourceCount> source_sizes_;
  Priority priority_;
  bool is_full_ = false;

  size_t source_count_ = 0;
  std::vector<Bytes> symbols_;
  size_t next_index_ = 0;
};

// Returns how many extra copies of a single small packet to send. See CloseBlock().
size_t GetCopyCount(const LossStatistics& loss, size_t packet_size, double bandwidth_delay_product);

}  // namespace vantage
