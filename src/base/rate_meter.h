#pragma once

#include <cmath>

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
    const double exponent = ToSeconds(now - time_) / ToSeconds(time_constant_);
    // Under load the exponent is small, and the series is exact to 6e-6.
    return bytes_ * (std::abs(exponent) < 1.0 / 32 ? 1 - (exponent * (1 - (exponent / 2)))
                                                   : std::exp(-exponent));
  }

  Duration time_constant_;
  Instant time_ = kDistantPast;
  double bytes_ = 0;
};

}  // namespace vantage
