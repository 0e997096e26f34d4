#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// The rate that a link holds while other programs' traffic keeps a queue full.
//
// Several Vantage links can take each other for such traffic, or outlast it together. Overflow then
// cuts all of them at once, and none grows again while the queue is shrinking, so it empties and
// they all return to delay control.
class CompetingRate {
 public:
  // The part of a full link that Vantage keeps beside other programs' traffic.
  static constexpr double kMaxFraction = 0.56;

  // The rate that a link may hold against other traffic: `fraction` of an access link's `capacity`.
  static Bandwidth GetClaim(Bandwidth capacity, double fraction) {
    return capacity * (capacity < kMinAccessRate ? kCoreFraction : fraction);
  }

  void Start(Instant now, Bandwidth rate) {
    *this = {};
    rate_ = rate;
    update_time_ = now;
  }

  // `capacity` is the raw rate of the full link.
  void AddSample(Instant now, Duration queue_delay, Bandwidth capacity) {
    if (queue_delay < Scale(lowest_delay_, 0.97)) {
      lowest_delay_ = queue_delay;
      hold_until_ = now + kHoldTime;
    }
    if (now >= hold_until_) {
      lowest_delay_ = {};
      rate_ *= 1 + (growth_per_second_ * std::min(0.2, ToSeconds(now - update_time_)));
    }
    rate_ = std::min(rate_, GetClaim(capacity, kMaxFraction));
    update_time_ = now;
  }

  void HandleOverflow(Instant now, Duration queue_delay) {
    rate_ *= kOverflowFactor;
    growth_per_second_ = kSteadyGrowthPerSecond;
    lowest_delay_ = queue_delay;
    hold_until_ = now + kHoldTime;
  }

  Bandwidth GetRate() const { return rate_; }

 private:
  // A bottleneck this far below the slowest supported access link is in the core, where the other
  // traffic is often that of more Vantage links. Up to six of them then let its queue drain.
  static constexpr Bandwidth kMinAccessRate = Bandwidth::FromMbps(3);
  static constexpr double kCoreFraction = 0.15;
  static constexpr double kOverflowFactor = 0.65;
  static constexpr double kInitialGrowthPerSecond = 1.5;
  static constexpr double kSteadyGrowthPerSecond = 0.5;
  static constexpr Duration kHoldTime = 800ms;

  Bandwidth rate_;
  double growth_per_second_ = kInitialGrowthPerSecond;
  Instant update_time_;
  // While the rate is held: the shortest queue since the overflow.
  Duration lowest_delay_{};
  Instant hold_until_ = kDistantPast;
};

}  // namespace vantage
