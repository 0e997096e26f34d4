#include "transport/received_packets.h"

#include <algorithm>

namespace vantage {

bool ReceivedPackets::HasAll(uint64_t first_number, size_t count) const {
  for (uint64_t number = first_number; number < first_number + count; ++number) {
    if (IsFresh(number)) {
      return false;
    }
  }
  return true;
}

void ReceivedPackets::AddPacket(uint64_t number, Instant receive_time, bool is_ack_eliciting,
                                uint8_t queue_delay) {
  if (number >= GetNextExpected()) {
    highest_receive_time_ = receive_time;
    highest_queue_delay_ = queue_delay;
  }
  window_.Insert(number);
  ranges_.Insert(number, number + 1);
  new_ranges_.Insert(number, number + 1);
  if (ranges_.GetRangeCount() > kMaxStoredRangeCount) {
    new_ranges_.Erase(0, ranges_.GetLowest().end);
    ranges_.DropLowest();
  }
  uint64_t& lowest_new = lowest_new_numbers_[ack_count_ % kRepeatCount];
  lowest_new = std::min(lowest_new, number);
  unacknowledged_count_ += is_ack_eliciting ? 1 : 0;
}

AckFrame ReceivedPackets::TakeAck(Instant now, Priority priority) {
  const uint64_t lowest = std::ranges::min(lowest_new_numbers_);
  while (ranges_.GetRangeCount() > 1 && ranges_.GetLowest().end <= lowest) {
    ranges_.DropLowest();
  }
  AckFrame ack;
  ack.priority = priority;
  ack.ack_delay = now - highest_receive_time_;
  ack.queue_delay = highest_queue_delay_;
  SelectRanges(ack);

  unacknowledged_count_ = 0;
  lowest_new_numbers_[++ack_count_ % kRepeatCount] = GetNextExpected();
  return ack;
}

// Repeated ranges are omitted first. Then the higher ones, which are furthest from their loss
// deadline, wait for the next frame. The highest one is always present, as the RTT sample.
void ReceivedPackets::SelectRanges(AckFrame& ack) {
  const Range highest = ranges_.GetHighest();
  size_t remaining_count = ranges_.GetRangeCount();
  uint64_t covered_end = highest.end;
  for (const Range& range : ranges_) {
    if (range != highest && ack.ranges.size() + 1 == AckFrame::kMaxRangeCount) {
      covered_end = range.begin;
      ack.ranges.push_back(highest);
      break;
    }
    const bool fits_with_higher_ranges =
        ack.ranges.size() + remaining_count-- <= AckFrame::kMaxRangeCount;
    if (fits_with_higher_ranges || new_ranges_.FindFirstGap(range.begin, range.end) != range) {
      ack.ranges.push_back(range);
    }
  }
  std::ranges::reverse(ack.ranges);
  new_ranges_.Erase(0, covered_end);
}

}  // namespace vantage
