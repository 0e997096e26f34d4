#include "transport/repair_encoder.h"

#include <algorithm>
#include <utility>

#include "fec/repair_count.h"

namespace vantage {
namespace {

// A block ends with a message if it has this many packets, and anywhere at twice as many.
constexpr size_t kPreferredSourceCount = 16;
// The fraction of messages that may still need a retransmission. The two directions of a request
// together stay under the 1% that would show at p99, and with the lowest value under 0.1%.
constexpr double kMaxResidualLoss = 0.003;
constexpr double kMaxCopyResidualLoss = 0.001;
constexpr double kMinResidualLoss = 0.0002;
// A repair packet delays the requests behind it by its own time, and a retransmission delays one by
// a round trip. So the residual loss is this multiple of the ratio of the two.
constexpr double kResidualLossPerCost = 0.2;
// About the headers and tags of all layers.
constexpr size_t kPacketOverhead = 60;
// A message of 1 MB has 16 blocks of kMaxSourceCount packets.
constexpr double kLargeBlockResidualLoss = 0.0004;
// A reply within bulk waits only for the blocks of one round trip.
constexpr double kBulkBlockResidualLoss = 0.02;

// Most blocks close before the next one opens, so they share one buffer, which stays in the CPU's
// cache.
Bytes& GetSpareBuffer() {
  thread_local Bytes buffer;
  return buffer;
}

double GetResidualLoss(const LossStatistics& loss, Priority priority, size_t packet_size,
                       double bandwidth_delay_product) {
  if (IsPaced(priority)) {
    return priority == Priority::kBulk ? kBulkBlockResidualLoss : kLargeBlockResidualLoss;
  }
  const double max_loss = priority == Priority::kUrgent ? kMaxCopyResidualLoss : kMaxResidualLoss;
  // A loss rate that is mostly assumed has a margin already.
  if (bandwidth_delay_product <= 0 || loss.prior_rate > loss.rate / 2) {
    return max_loss;
  }
  const double cost = static_cast<double>(packet_size + kPacketOverhead) / bandwidth_delay_product;
  return std::clamp(kResidualLossPerCost * cost, kMinResidualLoss, max_loss);
}

}  // namespace

void RepairEncoder::AddSource(ByteView plaintext, bool ends_message) {
  if (source_sizes_.empty()) {
    sources_ = std::exchange(GetSpareBuffer(), {});
  }
  sources_.insert(sources_.end(), plaintext.begin(), plaintext.end());
  source_sizes_.push_back(static_cast<uint16_t>(plaintext.size()));
  const size_t max_count = IsPaced(priority_) ? kMaxSourceCount : 2 * kPreferredSourceCount;
  is_full_ = source_sizes_.size() >= (ends_message ? kPreferredSourceCount : max_count);
}

void RepairEncoder::CloseBlock(const LossStatistics& loss, double bandwidth_delay_product) {
  source_count_ = source_sizes_.size();
  const double residual_loss =
      GetResidualLoss(loss, priority_, std::ranges::max(source_sizes_), bandwidth_delay_product);
  // Beyond doubling the traffic, redundancy would feed the overload that causes such loss. Beyond a
  // sixth, it would delay a large message more than a retransmission does.
  const size_t repair_count =
      std::min(GetRepairCount(source_count_, loss.rate, loss.continuation, residual_loss),
               (source_count_ / (IsPaced(priority_) ? 6 : 1)) + 2);
  boost::container::static_vector<ByteView, kMaxSourceCount> views;
  ByteReader reader(sources_);
  for (const size_t size : source_sizes_) {
    views.push_back(reader.ReadBytes(size));
  }
  symbols_ = EncodeRepairSymbols({views.data(), views.size()}, repair_count);
  next_index_ = 0;
  source_sizes_.clear();
  sources_.clear();
  GetSpareBuffer() = std::move(sources_);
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

size_t GetCopyCount(const LossStatistics& loss, size_t packet_size,
                    double bandwidth_delay_product) {
  return GetRepairCount(
      1, loss.rate, loss.continuation,
      GetResidualLoss(loss, Priority::kUrgent, packet_size, bandwidth_delay_product));
}

}  // namespace vantage
