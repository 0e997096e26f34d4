#include "transport/repair_encoder.h"

#include <algorithm>

#include "fec/repair_count.h"

namespace vantage {
namespace {

// A block ends with a message if it has this many packets, and anywhere at twice as many.
constexpr size_t kPreferredSourceCount = 16;
// The fraction of messages that may still need a retransmission. The two directions of a request
// together stay well under the 1% that would show at p99.
constexpr double kBlockResidualLoss = 0.003;
// The same for p99.9.
constexpr double kLowResidualLoss = 0.0003;
// A message of 1 MB has 16 blocks of kMaxSourceCount packets.
constexpr double kLargeBlockResidualLoss = 0.0004;
// A reply within bulk waits only for the blocks of one round trip.
constexpr double kBulkBlockResidualLoss = 0.02;
// A copy of a small packet costs less than a repair packet.
constexpr double kCopyResidualFraction = 1.0 / 3;

double GetResidualLoss(Priority priority, bool is_repair_cheap) {
  if (priority == Priority::kBulk) {
    return kBulkBlockResidualLoss;
  }
  if (priority == Priority::kLargeMessage) {
    return kLargeBlockResidualLoss;
  }
  return is_repair_cheap ? kLowResidualLoss : kBlockResidualLoss;
}

}  // namespace

void RepairEncoder::AddSource(ByteView plaintext, bool ends_message) {
  sources_.push_back(CopyBytes(plaintext));
  const size_t max_count = IsPaced(priority_) ? kMaxSourceCount : 2 * kPreferredSourceCount;
  is_full_ = sources_.size() >= (ends_message ? kPreferredSourceCount : max_count);
}

void RepairEncoder::CloseBlock(const LossStatistics& loss, bool is_repair_cheap) {
  source_count_ = sources_.size();
  // Beyond doubling the traffic, redundancy would feed the overload that causes such loss. Beyond a
  // sixth, it would delay a large message more than a retransmission does.
  const size_t repair_count = std::min(GetRepairCount(source_count_, loss.rate, loss.continuation,
                                                      GetResidualLoss(priority_, is_repair_cheap)),
                                       (source_count_ / (IsPaced(priority_) ? 6 : 1)) + 2);
  const std::vector<ByteView> views(sources_.begin(), sources_.end());
  symbols_ = repair_count > 0 ? EncodeRepairSymbols(views, repair_count) : std::vector<Bytes>();
  next_index_ = 0;
  sources_.clear();
  is_full_ = false;
}

size_t RepairEncoder::WriteRepair(size_t max_size, ByteWriter& writer) {
  const size_t index = next_index_++;
  const bool fits = RepairFrame::kHeaderSize + symbols_[index].size() <= max_size;
  if (fits) {
    WriteRepairFrame({.source_count = source_count_, .index = index, .symbol = symbols_[index]},
                     writer);
  }
  if (!fits || !HasRepair()) {
    symbols_.clear();
  }
  return fits ? source_count_ + index + 1 : 0;
}

size_t GetCopyCount(const LossStatistics& loss, bool is_repair_cheap) {
  return GetRepairCount(
      1, loss.rate, loss.continuation,
      GetResidualLoss(Priority::kUrgent, is_repair_cheap) * kCopyResidualFraction);
}

}  // namespace vantage
