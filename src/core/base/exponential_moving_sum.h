#pragma once

#include <cmath>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// Returns exp(-elapsed / time_constant).
inline double ComputeDecayFactor(Duration elapsed, Duration time_constant) {
  const double exponent = ToSeconds(elapsed) / ToSeconds(time_constant);
  // Under load the exponent is small, and the series is exact to 6e-6.
  return std::abs(exponent) < 1.0 / 32 ? 1 - (exponent * (1 - (exponent / 2)))
                                       : std::exp(-exponent);
}

// A byte count that decays exponentially. At a steady rate it equals rate * `time_constant`, and
// it includes a burst at once.
class ExponentialMovingSum {
 public:
  void Add(uint64_t size, Instant now, Duration time_constant) {
    value_ = static_cast<float>(GetValue(now, time_constant) + static_cast<double>(size));
    update_tick_ = GetTick(now);
  }
  double GetValue(Instant now, Duration time_constant) const {
    const uint32_t tick_count = GetTick(now) - update_tick_;
    return value_ * ComputeDecayFactor(tick_count * kTick, time_constant);
  }

 private:
  // Every stream has three sums, so they are compact. Ticks wrap after 78 hours; a stream that
  // is idle for almost exactly that long resumes with its old value, which is harmless.
  static constexpr Duration kTick{1 << 16};

  static uint32_t GetTick(Instant now) {
    return static_cast<uint32_t>(now.time_since_epoch() / kTick);
  }

  float value_ = 0;
  uint32_t update_tick_ = 0;
};

}  // namespace vantage
