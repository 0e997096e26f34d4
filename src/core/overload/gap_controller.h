#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/units.h"

namespace vantage {

// Call gapping: tells each opener how long to refuse streams after the one that it has just sent.
//
// The gaps end `interval` apart, like the departures of a FIFO with that service time. Each end
// allows one stream, so the total rate is 1 / `interval` whatever the openers are offered, and
// openers with much demand take turns instead of colliding.
class GapController {
 public:
  // The first gaps of `opener_count` openers end at random within one gap from `start_time`.
  void Restart(Instant start_time, size_t opener_count, Duration interval) {
    update_time_ = start_time;
    interval_ = interval;
    gap_ = Scale(interval, static_cast<double>(opener_count));
  }

  // Call for each stream that arrives. Returns the gap for its opener.
  Duration AssignGap(Instant now, Duration interval, Duration rtt) {
    // The gap follows a new limit at once. Otherwise that would keep rising before it has an
    // effect.
    if (const Duration previous = std::exchange(interval_, interval); previous > Duration::zero()) {
      gap_ = std::clamp(Scale(gap_, ToSeconds(interval) / ToSeconds(previous)), kMinGap, kMaxGap);
    }
    if (now > update_time_) {
      // An opener repeats a gap that is shorter than `rtt` several times before it hears another.
      const double gain = std::min(1.0, ToSeconds(gap_ + interval) / ToSeconds(4 * rtt));
      gap_ = std::clamp(gap_ + Scale(interval - (now - update_time_), gain), kMinGap, kMaxGap);
      update_time_ = now;
    }
    return gap_;
  }

  Duration GetGap() const { return gap_; }

 private:
  static constexpr Duration kMinGap = 100us;
  static constexpr Duration kMaxGap = 6s;

  Instant update_time_ = kDistantFuture;
  Duration gap_{};
  Duration interval_{};
};

}  // namespace vantage
