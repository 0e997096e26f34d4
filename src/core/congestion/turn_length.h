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

}  // namespace vantage
