#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Dates the period in which a session has no working circuit. A session begins in one.
class StallTracker {
 public:
  explicit StallTracker(Instant now) : start_time_(now) {}

  void HandlePacketReceived() { first_timeout_time_ = kDistantFuture; }
  void HandleTimeout(Instant now) { first_timeout_time_ = std::min(first_timeout_time_, now); }
  void Start(Instant now, Instant last_receive_time) {
    detection_time_ = now;
    start_time_ =
        std::max(last_receive_time, std::min(first_timeout_time_, now) - kMaxUnnoticedTime);
  }
  void End() {
    start_time_ = kDistantFuture;
    detection_time_ = kDistantPast;
  }

  bool IsStalled() const { return start_time_ != kDistantFuture; }
  // When the last route probably failed, or kDistantFuture.
  Instant GetStartTime() const { return start_time_; }
  // When Start() was called for the present stall, or kDistantPast.
  Instant GetDetectionTime() const { return detection_time_; }

 private:
  // A failure is dated at most this long before the first timeout, so that after a longer keepalive
  // interval the session still has most of `stall_timeout_s` to recover.
  static constexpr Duration kMaxUnnoticedTime = 1700ms;

  Instant start_time_;
  Instant detection_time_ = kDistantPast;
  // Since the last packet arrived.
  Instant first_timeout_time_ = kDistantFuture;
};

}  // namespace vantage
