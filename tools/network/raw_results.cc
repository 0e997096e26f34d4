#include "network/raw_results.h"

#include <algorithm>
#include <functional>

namespace vantage::testbed {
namespace {

template <typename T>
void AddElementwise(std::vector<T>& total, const std::vector<T>& addend) {
  total.resize(std::max(total.size(), addend.size()));
  std::ranges::transform(addend, total, total.begin(), std::plus());
}

}  // namespace

void BulkResult::RecordDelivery(Duration now, size_t byte_count, Duration warmup) {
  const auto bin = static_cast<size_t>(std::max(now, Duration::zero()) / kBulkBinWidth);
  if (bin >= bin_bytes.size()) {
    bin_bytes.resize(bin + 1);
  }
  bin_bytes[bin] += static_cast<uint32_t>(byte_count);
  if (now > warmup && last_delivery != kNever) {
    longest_gap = std::max(longest_gap, now - last_delivery);
  }
  last_delivery = now;
}

void AppendStall(Stall stall, std::vector<Stall>& stalls) {
  for (; !stalls.empty() && stalls.back().end >= stall.begin; stalls.pop_back()) {
    stall.begin = std::min(stall.begin, stalls.back().begin);
  }
  stalls.push_back(stall);
}

Duration MachineResult::FindLongestStall(Duration begin, Duration end) const {
  Duration longest{};
  for (auto stall = std::ranges::upper_bound(stalls, begin, {}, &Stall::end);
       stall != stalls.end() && stall->begin < end; ++stall) {
    longest = std::max(longest, stall->end - stall->begin);
  }
  return longest;
}

void RawResults::Merge(const RawResults& other) {
  requests.insert(requests.end(), other.requests.begin(), other.requests.end());
  idle.insert(idle.end(), other.idle.begin(), other.idle.end());
  for (const auto& [index, result] : other.bulk) {
    BulkResult& merged = bulk[index];
    merged.outcome = std::max(merged.outcome, result.outcome);
    AddElementwise(merged.bin_bytes, result.bin_bytes);
    // Only the receiving side has a delivery time; the other has kNever.
    merged.last_delivery = std::min(merged.last_delivery, result.last_delivery);
    merged.longest_gap = std::max(merged.longest_gap, result.longest_gap);
  }
  for (const auto& [node, byte_counts] : other.sent_bytes) {
    AddElementwise(sent_bytes[node], byte_counts);
  }
  fetches.insert(other.fetches.begin(), other.fetches.end());
  event_nodes.insert(other.event_nodes.begin(), other.event_nodes.end());
  tracks_packet_loss |= other.tracks_packet_loss;
  machines.insert(machines.end(), other.machines.begin(), other.machines.end());
}

}  // namespace vantage::testbed
