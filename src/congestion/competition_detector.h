#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Decides whether a long queue belongs to other programs' traffic. Every Vantage sender drains a
// queue that it sees, so one that does not shrink is not theirs.
class CompetitionDetector {
 public:
  // `send_time` is that of the packet that measured `queue_delay`. The queue must fail to shrink
  // in `check_count` consecutive intervals.
  void AddSample(Instant now, Instant send_time, Duration queue_delay, int check_count = 1) {
    if (queue_delay < kShortQueue) {
      short_since_ = std::min(short_since_, now);
      if (!is_competing_ || now - short_since_ > kExitDelay) {
        is_competing_ = false;
        check_time_ = kDistantFuture;
      }
      return;
    }
    short_since_ = kDistantFuture;
    if (is_competing_ || (check_time_ == kDistantFuture && queue_delay < kLongQueue)) {
      return;
    }
    if (check_time_ == kDistantFuture) {
      failed_check_count_ = 0;
      StartCheck(now, queue_delay);
    } else if (send_time < check_time_ - kCheckInterval + kReactionTime) {
      reference_delay_ = std::max(reference_delay_, queue_delay);
    } else if (send_time >= check_time_) {
      const bool has_shrunk =
          reference_delay_ - queue_delay >= std::min<Duration>(reference_delay_ / 5, 50ms);
      failed_check_count_ = has_shrunk ? 0 : failed_check_count_ + 1;
      is_competing_ = failed_check_count_ >= check_count;
      StartCheck(now, queue_delay);
    }
  }

  // Discards the verdict and the evidence gathered so far.
  void Reset() { *this = {}; }

  bool IsCompeting() const { return is_competing_; }

 private:
  static constexpr Duration kShortQueue = 10ms;
  static constexpr Duration kLongQueue = 20ms;
  // Lets the slowest other sender see the queue and react before the reference is taken.
  static constexpr Duration kReactionTime = 300ms;
  static constexpr Duration kCheckInterval = 650ms;
  static constexpr Duration kExitDelay = 150ms;

  void StartCheck(Instant now, Duration queue_delay) {
    check_time_ = now + kCheckInterval;
    reference_delay_ = queue_delay;
  }

  bool is_competing_ = false;
  Instant check_time_ = kDistantFuture;
  Duration reference_delay_{};
  int failed_check_count_ = 0;
  Instant short_since_ = kDistantFuture;
};

}  // namespace vantage
