#pragma once

#include "congestion/packet_feedback.h"

namespace vantage {

// Learns how fast an interactive flight may leave without overflowing a buffer that holds only a
// few packets, or that other links' bulk keeps filling.
class BurstLimit {
 public:
  // Packets in sending order. Trains pass a policer at line rate, but its owner knows
  // `downlink_capacity`.
  void AddFeedback(const PacketFeedback& feedback, const PathProperties& measured_path,
                   Bandwidth downlink_capacity = Bandwidth::Unlimited());

  // Bandwidth::Unlimited() while flights do not overflow.
  Bandwidth GetRate() const { return rate_; }

 private:
  struct Flight {
    Instant first_send_time;
    Instant last_send_time = kDistantPast;
    int packet_count = 0;
    int lost_count = 0;
  };

  void FinishFlight(const PathProperties& path);
  void HandleOverflow(const Flight& flight, Bandwidth min_rate, const PathProperties& path);

  Flight flight_;
  bool was_mostly_lost_ = false;
  Bandwidth rate_ = Bandwidth::Unlimited();
  // The relative increase of `rate_` per flight without overflow.
  double growth_ = 0;
  Instant overflow_time_ = kDistantPast;
};

}  // namespace vantage
