#include "link/report_builder.h"

#include <algorithm>

namespace vantage {

void ReportBuilder::AddPacket(uint64_t sequence, Duration delay) {
  uint64_t first = first_sequence_.value_or(sequence);
  if (sequence < first) {
    return;
  }
  if (sequence - first >= DelayReport::kMaxPacketCount) {
    const uint64_t skipped_count = sequence - first - (DelayReport::kMaxPacketCount - 1);
    delays_.erase(delays_.begin(), delays_.begin() + static_cast<ptrdiff_t>(
                                                         std::min(skipped_count, delays_.size())));
    first += skipped_count;
  }
  first_sequence_ = first;
  delays_.resize(std::max(delays_.size(), sequence - first + 1), kMissing);
  delays_[sequence - first] = delay;
}

DelayReport ReportBuilder::TakeReport() {
  const uint64_t first = first_sequence_.value_or(0);
  const Duration base = std::ranges::min(delays_);
  DelayReport report;
  report.first_sequence = static_cast<uint32_t>(first);
  report.base_delay_ticks = ToTimestamp(Instant(base));
  for (const Duration delay : delays_) {
    report.offsets.push_back(delay == kMissing ? DelayReport::kMissing
                                               : static_cast<uint16_t>(std::min<int64_t>(
                                                     (delay - base) / DelayReport::kOffsetUnit,
                                                     DelayReport::kMissing - 1)));
  }
  first_sequence_ = first + delays_.size();
  delays_.clear();
  return report;
}

}  // namespace vantage
