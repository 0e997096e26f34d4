#pragma once

#include <cmath>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// A byte count that decays exponentially. At a steady rate it equals rate * `time_constant`, and
// it includes a burst at once.
class DecayingCounter {
 public:
  void Add(uint64_t size, Instant now, Duration time_constant) {
    value_ = GetValue(now, time_constant) + static_cast<double>(size);
    update_time_ = now;
  }
  double GetValue(Instant now, Duration time_constant) const {
    return now == update_time_
               ? value_
               : value_ * std::exp(-ToSeconds(now - update_time_) / ToSeconds(time_constant));
  }

 private:
  double value_ = 0;
  Instant update_time_ = kDistantPast;
};

}  // namespace vantage
