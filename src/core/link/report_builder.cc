#include "link/report_builder.h"

#include <algorithm>
#include <utility>

#include "crypto/replay_window.h"

namespace vantage {

bool ReportBuilder::AddPacket(Instant receive_time, uint64_t sequence, Duration delay) {
  if (!std::exchange(has_received_, true)) {
    first_sequence_ = sequence;
  }
  if (sequence < first_sequence_) {
    reorder_window_.AddLag(delay - highest_packet_delay_);
  } else if (sequence - first_sequence_ < entries_.size()) {
    Entry& entry = entries_[sequence - first_sequence_];
    reorder_window_.AddLag(receive_time - entry.receive_time);
    entry.delay = delay;
  } else {
    // Older packets could not pass the link's replay window.
    if (sequence - first_sequence_ >= ReplayWindow::kSize) {
      DropOldestEntries(sequence - first_sequence_ - ReplayWindow::kSize + 1);
    }
    while (first_sequence_ + entries_.size() < sequence) {
      PushGrowing(entries_, {.receive_time = receive_time});
    }
    PushGrowing(entries_, {.receive_time = receive_time, .delay = delay});
    highest_packet_delay_ = delay;
  }
  reorder_window_.CountPackets(receive_time, 1);
  DetectLosses(receive_time);
  return std::exchange(has_detected_loss_, false);
}

void ReportBuilder::DetectLosses(Instant now) {
  while (GetLossDeadline() <= now) {
    // A report ends with a received packet, so it covers only the end of a longer gap.
    if (resolved_count_ == DelayReport::kMaxPacketCount) {
      DropOldestEntries(1);
    }
    if (entries_[resolved_count_++].delay == kMissing) {
      has_detected_loss_ = true;
    } else {
      reportable_count_ = resolved_count_;
    }
  }
}

Instant ReportBuilder::GetLossDeadline() const {
  const bool is_report_full =
      resolved_count_ == DelayReport::kMaxPacketCount && reportable_count_ > 0;
  if (resolved_count_ == entries_.size() || is_report_full) {
    return kDistantFuture;
  }
  const Entry& entry = entries_[resolved_count_];
  return entry.delay == kMissing ? entry.receive_time + reorder_window_.GetDuration()
                                 : kDistantPast;
}

DelayReport ReportBuilder::TakeReport(Instant now) {
  Duration base = kMissing;
  for (size_t index = 0; index < reportable_count_; ++index) {
    base = std::min(base, entries_[index].delay);
  }
  DelayReport report;
  report.first_sequence = static_cast<uint32_t>(first_sequence_);
  report.base_delay_ticks = ToTimestamp(Instant(base));
  for (size_t index = 0; index < reportable_count_; ++index) {
    const Entry& entry = entries_[index];
    report.offsets.push_back(
        entry.delay == kMissing
            ? DelayReport::kMissing
            : static_cast<uint16_t>(std::min<int64_t>(
                  (entry.delay - base) / DelayReport::kOffsetUnit, DelayReport::kMissing - 1)));
  }
  DropOldestEntries(reportable_count_);
  DetectLosses(now);
  return report;
}

void ReportBuilder::DropOldestEntries(uint64_t count) {
  // Shrinking before the erasure keeps the capacity that one report needs.
  ShrinkIfSparse(entries_);
  entries_.erase_begin(std::min(count, entries_.size()));
  first_sequence_ += count;
  resolved_count_ -= std::min(count, resolved_count_);
  reportable_count_ -= std::min(count, reportable_count_);
}

}  // namespace vantage
