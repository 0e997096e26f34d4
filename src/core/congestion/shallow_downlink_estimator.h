#pragma once

#include <optional>

#include "congestion/buffer_depth_estimator.h"

namespace vantage {

// Measures the capacity of a downlink whose buffer overflows before a standing queue can form, as a
// policer's does. Consecutive packets that both waited left the bottleneck back to back, so their
// spacing gives its rate, with or without a token bucket.
class ShallowDownlinkEstimator {
 public:
  struct Packet {
    uint32_t link = 0;
    Instant arrival_time;
    size_t size = 0;
    Duration queue_delay{};
    // An earlier packet of the same link was lost.
    bool follows_loss = false;
  };

  // Takes the packets of all links, in order of arrival.
  void AddPacket(const Packet& packet);
  // `bandwidth` is that of the link with the highest bulk rate.
  void UpdateCapacity(Instant now, const BottleneckBandwidth& bandwidth);

  // std::nullopt unless several links share a shallow buffer, and have recently overflowed it.
  std::optional<Bandwidth> GetCapacity() const { return capacity_; }

 private:
  struct BusyPeriods {
    // Of the packets that waited, as did their predecessors.
    double byte_count = 0;
    Duration duration{};
    // Of all packets whose predecessors waited.
    int packet_count = 0;
    int loss_count = 0;
  };

  void AddMeasurement(Instant now, const BusyPeriods& periods, Bandwidth train_rate);

  BufferDepthEstimator buffer_;
  // Empty if the previous packet did not wait.
  std::optional<Instant> queued_arrival_time_;
  uint32_t previous_link_ = 0;
  // How often a packet waited if its predecessor did and came from another link. A queue further
  // away, such as a relay's uplink, delays one link only.
  double common_wait_fraction_ = 0;
  // Since the latest measurement.
  BusyPeriods periods_;
  Bandwidth latest_rate_;

  std::optional<Bandwidth> capacity_;
  // Outlasts the expiry of `capacity_`.
  Bandwidth previous_capacity_;
  bool has_dropped_ = false;
  Duration capacity_lifetime_{};
  Instant capacity_expiry_ = kDistantPast;
};

}  // namespace vantage
