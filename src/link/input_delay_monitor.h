#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Detects that the event loop cannot keep up with its datagrams, from how long they wait in the
// socket. As in CoDel (RFC 8289), only a standing queue counts, not a burst or a single stall.
class InputDelayMonitor {
 public:
  void AddDatagram(Instant now, Instant receive_time) {
    latest_delay_ = now - receive_time;
    if (latest_delay_ < kMaxNormalDelay) {
      delayed_since_ = kDistantFuture;
      return;
    }
    delayed_since_ = std::min(delayed_since_, now);
    // The backlog of one stall arrived before the loop resumed.
    if (receive_time - delayed_since_ >= kMinBacklogTime) {
      overload_end_ = now + kHoldTime;
    }
    if (receive_time - delayed_since_ >= kMinSheddingTime) {
      shedding_end_ = now + kHoldTime;
    }
  }

  Duration GetLatestDelay() const { return latest_delay_; }
  bool IsOverloaded(Instant now) const { return now < overload_end_; }
  // The overload has lasted, and the latest datagram waited long, so new work should be refused.
  bool ShouldShedLoad(Instant now) const {
    return now < shedding_end_ && latest_delay_ > kMaxDelay;
  }

  // Well below the delay at which peers time out and add retransmissions to the load.
  static constexpr Duration kMaxDelay = 20ms;

 private:
  // Ten times the longest that the loop postpones a read.
  static constexpr Duration kMaxNormalDelay = 10ms;
  static constexpr Duration kMinBacklogTime = 100ms;
  static constexpr Duration kMinSheddingTime = 300ms;
  // Bridges the gaps between the peaks of one overload.
  static constexpr Duration kHoldTime = 1s;

  Instant delayed_since_ = kDistantFuture;
  Instant overload_end_ = kDistantPast;
  Instant shedding_end_ = kDistantPast;
  Duration latest_delay_{};
};

}  // namespace vantage
