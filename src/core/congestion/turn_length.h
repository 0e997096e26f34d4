#pragma once

#include <algorithm>

#include "base/units.h"
#include "congestion/delay_sample.h"

namespace vantage {

// Returns how many bulk packets a link may send back to back while the node sends at `uplink_rate`.
// A turn costs as much CPU time as several packets, at both ends, but on a fast uplink a long one
// delays no other link. The result exceeds the turns that LinkPacer allows anyway from 600 Mbit/s.
inline int ComputeTurnLength(Bandwidth uplink_rate) {
  constexpr Duration kMaxTurnDuration = 125us;
  constexpr double kMaxTurnLength = 32;
  return static_cast<int>(
      std::min(kMaxTurnLength, uplink_rate.GetBytesIn(kMaxTurnDuration) / kFullPacketSize));
}

}  // namespace vantage
