#pragma once

#include <algorithm>
#include <optional>

#include "congestion/packet_feedback.h"

namespace vantage {

// Recognizes a bottleneck whose buffer holds only a few milliseconds. Random loss is independent of
// delay; overflow happens only when the delay is at its maximum.
class BufferDepthEstimator {
 public:
  void AddFeedback(const PacketFeedback& feedback) {
    // The maximum forgets outliers, such as a stalled host.
    if (feedback.sample.send_time - aging_time_ > 1s) {
      aging_time_ = feedback.sample.send_time;
      max_delay_ = std::max(depth_.value_or(Duration()), Scale(max_delay_, 0.9));
    }
    // The first loss of a run is judged by the packet before it.
    if (previous_delay_ && *previous_delay_ > Scale(max_delay_, 0.7)) {
      full_count_ = (full_count_ * kDecay) + 1;
      full_loss_count_ = (full_loss_count_ * kDecay) + (feedback.is_lost ? 1 : 0);
      if (full_loss_count_ >= kMinLossCount && full_loss_count_ > kMinLossRate * full_count_ &&
          max_delay_ < kMaxShallowDepth) {
        depth_ = max_delay_;
      }
    }
    previous_delay_ = feedback.is_lost ? std::nullopt : std::optional(feedback.queue_delay);
    if (feedback.is_lost || feedback.queue_delay <= max_delay_) {
      return;
    }
    if (feedback.queue_delay > Scale(max_delay_, 1.3)) {
      full_count_ = full_loss_count_ = 0;
    }
    max_delay_ = feedback.queue_delay;
    if (depth_ && max_delay_ > 2 * *depth_) {
      depth_.reset();
    }
  }

  // std::nullopt unless the buffer is shallow.
  std::optional<Duration> GetDepth() const { return depth_; }

 private:
  static constexpr Duration kMaxShallowDepth = 9ms;
  static constexpr double kDecay = 1 - (1.0 / 48);
  static constexpr double kMinLossCount = 5.5;
  static constexpr double kMinLossRate = 0.18;

  Duration max_delay_{};
  Instant aging_time_ = kDistantPast;
  std::optional<Duration> previous_delay_;
  double full_count_ = 0;
  double full_loss_count_ = 0;
  std::optional<Duration> depth_;
};

}  // namespace vantage
