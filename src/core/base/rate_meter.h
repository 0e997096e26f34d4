#pragma once

#include "base/exponential_moving_sum.h"
#include "base/units.h"

namespace vantage {

// An exponentially weighted average of a byte rate.
class RateMeter {
 public:
  explicit RateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void Add(Instant now, double byte_count) {
    // Decaying in steps keeps exp() off the per-packet path.
    if (now - time_ > time_constant_ / 64) {
      bytes_ = GetDecayedBytes(now);
      time_ = now;
    }
    bytes_ += byte_count;
  }
  Bandwidth GetRate(Instant now) const {
    return Bandwidth::FromBytes(GetDecayedBytes(now), time_constant_);
  }

 private:
  double GetDecayedBytes(Instant now) const {
    return bytes_ * ComputeDecayFactor(now - time_, time_constant_);
  }

  Duration time_constant_;
  Instant time_ = kDistantPast;
  double bytes_ = 0;
};

}  // namespace vantage
