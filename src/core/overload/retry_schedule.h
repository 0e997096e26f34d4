#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// A queue of sessions that is stored at their openers. Each opener is told when to try again, and
// sends nothing until then. So the retries arrive at the rate at which handshakes finish, however
// many openers wait. See docs/internals/overload.md.
class RetrySchedule {
 public:
  // Lets the handshakes that are already pending finish.
  static constexpr Duration kMinDelay = 200ms;
  static constexpr Duration kMaxDelay = 5s;

  // Reserves `service_time` after all earlier reservations, and returns the delay until it begins.
  // Returns zero, and reserves nothing, if that would exceed kMaxDelay.
  Duration Reserve(Instant now, Duration service_time) {
    const Duration delay = std::max(end_time_, now + kMinDelay) - now;
    if (delay > kMaxDelay) {
      return {};
    }
    end_time_ = now + delay + service_time;
    return delay;
  }

 private:
  Instant end_time_ = kDistantPast;
};

}  // namespace vantage
