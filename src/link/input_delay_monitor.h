#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Detects that the event loop cannot keep up with its datagrams, from how long they wait in the
// socket. As in CoDel (RFC 8289), only a standing queue counts, not a burst or a single stall.
class InputDelayMonitor {
 public:
  void AddDatagram(Instant now, Instant receive_time) {
    if (now - receive_time < kMaxNormalDelay) {
      delayed_since_ = kDistantFuture;
      return;
    }
    delayed_since_ = std::min(delayed_since_, now);
    // The backlog of one stall arrived before the loop resumed.
    if (receive_time - delayed_since_ >= kMinBacklogTime) {
      overload_end_ = now + kHoldTime;
    }
  }

  bool IsOverloaded(Instant now) const { return now < overload_end_; }

 private:
  // Ten times the longest that the loop postpones a read.
  static constexpr Duration kMaxNormalDelay = 10ms;
  static constexpr Duration kMinBacklogTime = 100ms;
  // Bridges the gaps between the peaks of one overload.
  static constexpr Duration kHoldTime = 1s;

  Instant delayed_since_ = kDistantFuture;
  Instant overload_end_ = kDistantPast;
};

}  // namespace vantage
