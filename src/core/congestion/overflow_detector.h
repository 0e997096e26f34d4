#pragma once

#include "congestion/packet_feedback.h"

namespace vantage {

// Detects a buffer that stays full although its queue is too short to count as long: no packet of
// the link finds it empty, and many are lost. Links that share it each see only that.
class OverflowDetector {
 public:
  void AddFeedback(Instant now, const PacketFeedback& feedback);
  bool IsBufferFull(Instant now) const { return now < expiry_; }
  // Unlike IsBufferFull(), false as soon as a packet has found the buffer half empty.
  bool IsOverflowing(Instant now) const {
    return IsBufferFull(now) && latest_delay_ >= full_delay_ / 2;
  }
  // The buffer has been full in the last minute, is not shallow, and has queued the last delivered
  // packet. A loss is then probably its overflow too.
  bool IsBehindQueue() const { return is_behind_queue_; }

 private:
  // Consecutive packets that were queued or lost.
  struct Period {
    Instant start_time = kDistantFuture;
    Duration min_delay = Duration::max();
    Duration max_delay{};
    // The rest counts only large packets.
    int packet_count = 0;
    int lost_count = 0;
    int loss_run_count = 0;
    size_t min_lost_size = SIZE_MAX;
    bool was_last_packet_lost = false;
  };

  Period period_;
  Instant expiry_ = kDistantPast;
  Duration full_delay_{};
  Duration latest_delay_{};
  bool is_behind_queue_ = false;
};

}  // namespace vantage
