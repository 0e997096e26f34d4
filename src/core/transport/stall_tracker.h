#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace vantage {

// Dates the period in which a session has no working circuit. A session begins in one.
class StallTracker {
 public:
  explicit StallTracker(Instant now) : start_time_(now) {}

  void HandlePacketReceived() { first_timeout_time_ = kDistantFuture; }
  void HandleTimeout(Instant now) { first_timeout_time_ = std::min(first_timeout_time_, now); }
  // A circuit in use has become failing. `large_packet_time` is when a large packet last passed, in
  // either direction. If that was after the previous failover, that one has succeeded.
  void HandleFailover(Instant now, Instant large_packet_time) {
    if (large_packet_time >= failover_time_ || now > failover_time_ + kMaxFailoverTime) {
      failover_time_ = now;
    }
  }
  void Start(Instant now, Instant last_receive_time, Instant large_packet_time) {
    detection_time_ = now;
    start_time_ =
        std::max(last_receive_time, std::min(first_timeout_time_, now) - kMaxUnnoticedTime);
    // If only small packets pass, the circuits fail one after another, and the first dates the
    // stall.
    if (large_packet_time < failover_time_ && now <= failover_time_ + kMaxFailoverTime) {
      start_time_ = std::min(start_time_, std::max(failover_time_, now - kMaxUnnoticedTime));
    }
  }
  // Data that was under way before the stall has arrived. The stall's clock stops while that goes
  // on, because the probes wait in the same queue.
  void HandleQueuedData(Instant now) {
    const Duration gap = now - std::max(std::exchange(queued_data_time_, now), detection_time_);
    if (gap <= kMaxQueuedDataGap) {
      start_time_ += gap;
    }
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
  static constexpr Duration kMaxFailoverTime = 4s;
  static constexpr Duration kMaxQueuedDataGap = 1s;

  Instant start_time_;
  Instant detection_time_ = kDistantPast;
  Instant failover_time_ = kDistantPast;
  Instant queued_data_time_ = kDistantPast;
  // Since the last packet arrived.
  Instant first_timeout_time_ = kDistantFuture;
};

}  // namespace vantage
