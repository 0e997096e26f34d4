#pragma once

#include <utility>

#include "base/units.h"

namespace vantage {

// Tracks for how long openers have kept refusing streams by themselves.
class RefusalPeriod {
 public:
  // Returns true if the refusals have outlasted a burst.
  bool AddRefusal(Instant now) {
    if (std::exchange(end_time_, now) < now - kMaxGap) {
      start_time_ = now;
    }
    return now - start_time_ > kMaxBurstDuration;
  }

 private:
  // Twice the time for which uploads wait at a full buffer before their opener refuses more.
  static constexpr Duration kMaxGap = 500ms;
  static constexpr Duration kMaxBurstDuration = 1s;

  Instant start_time_ = kDistantPast;
  Instant end_time_ = kDistantPast;
};

}  // namespace vantage
