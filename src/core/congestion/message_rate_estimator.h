#pragma once

#include "congestion/packet_feedback.h"

namespace vantage {

// Measures how fast a path carries a link's large messages. Jitter and other senders' packets
// stretch a train of a few packets, but hardly the dozens that this averages over.
class MessageRateEstimator {
 public:
  // Packets in sending order. `is_queue_expected` says that other senders share the queue.
  void AddFeedback(const PacketFeedback& feedback, Duration jitter, bool is_queue_expected);
  // The highest recent arrival rate. Under jitter it is higher unless a queue has just shown the
  // limit. Zero without a measurement.
  Bandwidth GetRate() const { return rate_; }

 private:
  // Consecutive packets. Their mean times are nearly free of jitter.
  struct Group {
    Instant GetMeanSendTime() const { return start_time + (send_offset_sum / packet_count); }
    Duration GetMeanDelay() const { return first_delay + (delay_offset_sum / packet_count); }

    Instant start_time;
    Duration first_delay{};
    Duration send_offset_sum{};
    Duration delay_offset_sum{};
    int packet_count = 0;
    uint32_t byte_count = 0;
  };

  void CompareGroups(bool is_queued, Duration jitter);

  Group previous_;
  Group current_;
  Instant last_send_time_ = kDistantPast;

  Bandwidth rate_;
  Bandwidth max_rate_;
  Instant max_rate_time_ = kDistantPast;
  // When a queue last grew.
  Instant saturation_time_ = kDistantPast;
};

}  // namespace vantage
