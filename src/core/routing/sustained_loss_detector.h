#pragma once

#include "transport/route_policy.h"

namespace vantage {

// Detects within about 2 s that one direction of a circuit has become lossy. The links' own
// estimates average over thousands of packets, and arrive only with probes.
class SustainedLossDetector {
 public:
  // Returns true if this call ends an interval of a long episode of heavy loss. One outage or
  // overflow is not enough.
  bool Update(Instant now, const PacketCounts& totals);

 private:
  Instant interval_start_ = kDistantPast;
  PacketCounts totals_at_start_;
  // An episode is a run of intervals that all had heavy loss.
  Instant episode_start_ = kDistantPast;
  PacketCounts totals_before_episode_;
};

}  // namespace vantage
