#pragma once

#include <cstdint>
#include <optional>

#include "congestion/delay_sample.h"

namespace vantage {

// Measures the rate at which a standing queue is served, for all its senders together, from the
// spacing of the trains that have waited in it.
//
// It pools the trains of all of a node's links and forgets them when the queue ends. A link's own
// estimate can be many seconds older than a drop in rate, and behind a token bucket it is the line
// rate.
class QueueRateMeter {
 public:
  // Call for each delivered packet, in the order of its link.
  void AddPacket(Instant now, uint32_t link_id, const DelaySample& sample, Duration queue_delay);
  // Empty unless several trains have waited recently.
  std::optional<Bandwidth> GetRate(Instant now) const;
  // Returns a link's `bottleneck_bandwidth`, or the queue's rate if that is clearly lower.
  std::optional<Bandwidth> LimitBandwidth(Instant now,
                                          std::optional<Bandwidth> bottleneck_bandwidth) const;

 private:
  // Of the previous packet. Zero unless it can start a train.
  uint32_t previous_link_id_ = 0;
  DelaySample previous_sample_;
  // Of the packets that followed another in a train.
  TrainAverage average_;
  Instant expiry_ = kDistantPast;
};

}  // namespace vantage
