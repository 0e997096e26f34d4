#pragma once

#include <algorithm>

#include "base/units.h"
#include "congestion/delay_sample.h"

namespace vantage {

// Returns how many bulk packets a link may send back to back while the node sends at `uplink_rate`.
// A turn costs as much CPU time as several packets, at both ends, but on a fast uplink a long one
// hardly delays other links. Below 670 Mbit/s the result is zero, and LinkPacer's own limits apply.
inline int ComputeTurnLength(Bandwidth uplink_rate) {
  constexpr Duration kMaxTurnDuration = 125us;
  constexpr double kMinTurnLength = 7;
  // Two GSO batches.
  constexpr double kMaxTurnLength = 88;
  const double length = uplink_rate.GetBytesIn(kMaxTurnDuration) / kFullPacketSize;
  return length < kMinTurnLength ? 0 : static_cast<int>(std::min(length, kMaxTurnLength));
}

// Selects a node's turn length. A receiver of many uploads needs long turns as much as a fast
// sender does, although each of its peers sends slowly. So while a peer is short of CPU time, the
// bottleneck bandwidth of the path to it counts as the uplink's rate: both access links are that
// fast.
class TurnLengthSelector {
 public:
  // Call for each report of a peer that is short of CPU time.
  void AddBusyPeer(Instant now, Bandwidth bottleneck_bandwidth) {
    if (bottleneck_bandwidth >= GetPathBandwidth(now)) {
      path_bandwidth_ = bottleneck_bandwidth;
      expiry_ = now + kBandwidthLifetime;
    }
  }
  int GetTurnLength(Instant now, Bandwidth send_rate) const {
    return ComputeTurnLength(std::max(send_rate, GetPathBandwidth(now)));
  }

 private:
  static constexpr Duration kBandwidthLifetime = 1s;

  Bandwidth GetPathBandwidth(Instant now) const {
    return now < expiry_ ? path_bandwidth_ : Bandwidth();
  }

  Bandwidth path_bandwidth_;
  Instant expiry_ = kDistantPast;
};

}  // namespace vantage
