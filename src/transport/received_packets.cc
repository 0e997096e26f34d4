#include "transport/received_packets.h"

#include <algorithm>

namespace vantage {

void ReceivedPackets::AddPacket(uint64_t number, Instant receive_time, bool is_ack_eliciting,
                                uint8_t queue_delay) {
  if (number >= GetNextExpected()) {
    highest_receive_time_ = receive_time;
    highest_queue_delay_ = queue_delay;
  }
  window_.Insert(number);
  ranges_.Insert(number, number + 1);
  if (ranges_.GetRangeCount() > AckFrame::kMaxRangeCount) {
    ranges_.DropLowest();
  }
  uint64_t& lowest_new = lowest_new_numbers_[ack_count_ % kRepeatCount];
  lowest_new = std::min(lowest_new, number);
  unacknowledged_count_ += is_ack_eliciting ? 1 : 0;
}

AckFrame ReceivedPackets::TakeAck(Instant now, Lane lane) {
  const uint64_t lowest = std::ranges::min(lowest_new_numbers_);
  while (ranges_.GetRangeCount() > 1 && ranges_.GetLowest().end <= lowest) {
    ranges_.DropLowest();
  }
  AckFrame ack;
  ack.lane = lane;
  ack.ack_delay = now - highest_receive_time_;
  ack.queue_delay = highest_queue_delay_;
  ack.ranges.assign(ranges_.rbegin(), ranges_.rend());

  unacknowledged_count_ = 0;
  lowest_new_numbers_[++ack_count_ % kRepeatCount] = GetNextExpected();
  return ack;
}

}  // namespace vantage
