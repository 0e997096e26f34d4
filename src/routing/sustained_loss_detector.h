#pragma once

#include <array>
#include <cstddef>

#include "transport/route_policy.h"

namespace vantage {

// Detects within about 2 s that one direction of a circuit has become lossy. The links' own
// estimates average over thousands of packets, and arrive only with probes.
class SustainedLossDetector {
 public:
  // Returns true if this call ends the third consecutive interval with heavy loss. One outage or
  // overflow is not enough.
  bool Update(Instant now, const PacketCounts& totals);

 private:
  bool IsLossy() const;

  Instant interval_start_ = kDistantPast;
  PacketCounts totals_at_start_;
  std::array<double, 3> loss_rates_{};
  size_t interval_count_ = 0;
};

}  // namespace vantage
