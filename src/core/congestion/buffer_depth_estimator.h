#pragma once

#include <optional>

#include "congestion/packet_feedback.h"

namespace vantage {

// Recognizes a bottleneck whose buffer holds only a few milliseconds. Random loss is independent of
// delay, while overflow happens only near the maximum delay; a sequential likelihood-ratio test
// (CUSUM) tells them apart.
class BufferDepthEstimator {
 public:
  // Packets in sending order.
  void AddFeedback(const PacketFeedback& feedback);

  // std::nullopt unless the buffer is shallow.
  std::optional<Duration> GetDepth() const { return depth_; }
  // The buffer has held more than a reply behind two ticks of bulk.
  bool HasHeldLongBatch() const;

 private:
  void AddDelay(Instant time, Duration delay);
  void AddOutcome(Instant time, Duration preceding_delay, bool is_lost);

  Duration max_delay_{};
  Instant aging_time_ = kDistantPast;
  // Empty after a loss: only the first loss of a run is evidence.
  std::optional<Duration> previous_delay_;
  Instant previous_arrival_time_ = kDistantPast;
  Instant deep_since_ = kDistantFuture;
  int long_delay_count_ = 0;

  // Packets that followed a low delay, with a prior of 3% loss.
  double low_delay_count_ = 100;
  double low_delay_loss_count_ = 3;
  double log_likelihood_ratio_ = 0;

  std::optional<Duration> depth_;
  Instant detection_time_;
};

}  // namespace vantage
