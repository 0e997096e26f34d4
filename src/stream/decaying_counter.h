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
    value_ = static_cast<float>(GetValue(now, time_constant) + static_cast<double>(size));
    update_tick_ = GetTick(now);
  }
  double GetValue(Instant now, Duration time_constant) const {
    const uint32_t tick_count = GetTick(now) - update_tick_;
    return tick_count == 0
               ? value_
               : value_ * std::exp(-ToSeconds(tick_count * kTick) / ToSeconds(time_constant));
  }

 private:
  // Every stream has three counters, so they are compact. Ticks wrap after 78 hours; a stream that
  // is idle for almost exactly that long resumes with its old value, which is harmless.
  static constexpr Duration kTick{1 << 16};

  static uint32_t GetTick(Instant now) {
    return static_cast<uint32_t>(now.time_since_epoch() / kTick);
  }

  float value_ = 0;
  uint32_t update_tick_ = 0;
};

}  // namespace vantage
