#pragma once

#include "congestion/feedback_sampler.h"

namespace vantage {

// Measures how fast a path carries a link's large messages. Jitter and other senders' packets
// stretch a train of a few packets, but hardly the dozens that this averages over.
class MessageRateEstimator {
 public:
  // Packets in sending order. `is_queue_expected` says that other senders share the queue.
  void AddFeedback(PacketFeedback feedback, Duration jitter, bool is_queue_expected);
  // The highest recent arrival rate. Under jitter it is higher unless a queue has just shown the
  // limit. Zero without a measurement.
  Bandwidth GetRate() const { return rate_; }

 private:
  FeedbackSampler sampler_;
  Bandwidth rate_;
  Bandwidth max_rate_;
  Instant max_rate_time_ = kDistantPast;
  // When a queue last grew.
  Instant saturation_time_ = kDistantPast;
};

}  // namespace vantage
