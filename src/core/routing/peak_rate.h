#pragma once

#include "base/exponential_moving_sum.h"
#include "base/units.h"

namespace vantage {

// The highest recent value of a rate, which decays exponentially.
class PeakRate {
 public:
  Bandwidth GetRate(Instant now) const {
    return rate_ > Bandwidth() ? rate_ * ComputeDecayFactor(now - time_, kTimeConstant) : rate_;
  }
  // Returns true if `rate` is a new peak.
  bool Raise(Instant now, Bandwidth rate) {
    const bool is_peak = rate > GetRate(now);
    if (is_peak) {
      rate_ = rate;
      time_ = now;
    }
    return is_peak;
  }

 private:
  // A return to an overloaded home costs seconds of slow requests, so it must be rare.
  static constexpr Duration kTimeConstant = 2min;

  Bandwidth rate_;
  Instant time_;
};

}  // namespace vantage
