#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace vantage {

// Tracks whether a session has a working circuit, and since when it has had none. A session begins
// in a stall.
class StallTracker {
 public:
  explicit StallTracker(Instant now) : working_time_(now), start_time_(now) {}

  // A packet has shown that a route works.
  void HandleProgress(Instant now) {
    working_time_ = now;
    start_time_ = kDistantFuture;
  }
  // The first timeout since the last progress dates the stall that may follow.
  void HandleTimeout(Instant now) {
    start_time_ = std::min(start_time_, std::max(working_time_, now - kMaxUnnoticedTime));
  }
  // Data that was under way before the stall has arrived. The stall's clock stops while that goes
  // on, because the probes wait in the same queue.
  void HandleQueuedData(Instant now) {
    const Duration gap = now - std::max(std::exchange(queued_data_time_, now), detection_time_);
    if (gap <= kMaxQueuedDataGap) {
      start_time_ += gap;
    }
  }
  void Start(Instant now) {
    HandleTimeout(now);
    is_stalled_ = true;
    detection_time_ = now;
  }
  void End(Instant now) {
    HandleProgress(now);
    is_stalled_ = false;
    detection_time_ = kDistantPast;
  }

  bool IsStalled() const { return is_stalled_; }
  Instant GetWorkingTime() const { return working_time_; }
  // When the last route probably failed, or kDistantFuture.
  Instant GetStartTime() const { return is_stalled_ ? start_time_ : kDistantFuture; }
  // When Start() was called for the present stall, or kDistantPast.
  Instant GetDetectionTime() const { return detection_time_; }

 private:
  // A failure is dated at most this long before the first timeout, so that after a longer keepalive
  // interval the session still has most of `stall_timeout_s` to recover.
  static constexpr Duration kMaxUnnoticedTime = 1700ms;
  static constexpr Duration kMaxQueuedDataGap = 1s;

  bool is_stalled_ = true;
  Instant working_time_;
  Instant start_time_;
  Instant detection_time_ = kDistantPast;
  Instant queued_data_time_ = kDistantPast;
};

}  // namespace vantage
