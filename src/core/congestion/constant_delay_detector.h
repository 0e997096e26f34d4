#pragma once

#include <cstdint>

#include "congestion/packet_feedback.h"

namespace vantage {

// Recognizes, within a few reports, a delay that does not depend on what a link sends. An own queue
// grows with each burst, shrinks in each gap, or overflows. DelayEstimator needs seconds for the
// same conclusion, because bulk relies on it.
class ConstantDelayDetector {
 public:
  // Packets in sending order.
  void AddFeedback(const PacketFeedback& feedback, Duration jitter) {
    const Instant send_time = feedback.sample.send_time;
    const Duration excess = feedback.queue_delay - delay_;
    if (feedback.is_lost) {
      ++lost_count_;
    } else if (std::chrono::abs(excess) < kTolerance + jitter) {
      ++delivered_count_;
      end_time_ = send_time;
    } else if (excess > Duration::zero() && excess <= kMaxBurstDelay + jitter &&
               send_time - end_time_ <= kMaxBurstDuration) {
      ++delivered_count_;
    } else {
      *this = {};
      delay_ = feedback.queue_delay;
      start_time_ = end_time_ = send_time;
    }
  }

  bool IsConstant() const {
    return end_time_ - start_time_ > kMinDuration &&
           lost_count_ * kMinPacketsPerLoss < delivered_count_;
  }

 private:
  static constexpr Duration kTolerance = 1ms;
  static constexpr Duration kMinDuration = 30ms;
  // The link's own bursts may add this delay for this long.
  static constexpr Duration kMaxBurstDelay = 10ms;
  static constexpr Duration kMaxBurstDuration = 100ms;
  static constexpr int kMinPacketsPerLoss = 10;

  // The first and the latest packet with `delay_` left at these times.
  Duration delay_{};
  Instant start_time_ = kDistantPast;
  Instant end_time_ = kDistantPast;
  int64_t delivered_count_ = 0;
  int64_t lost_count_ = 0;
};

}  // namespace vantage
