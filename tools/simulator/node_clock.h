#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"
#include "network/scenario.h"

namespace vantage::testbed {

// Converts between simulation time and one machine's clocks.
class NodeClock {
 public:
  // `drift` is the relative rate error, such as 100e-6.
  NodeClock(Duration offset, double drift) : offset_(offset), drift_(drift) {}

  Instant ToInstant(Duration time) const { return Instant(offset_ + time + Scale(time, drift_)); }
  // Returns a time at which the clock has just reached `instant`.
  Duration ToSimulationTime(Instant instant) const {
    if (instant >= kDistantFuture) {
      return kNever;
    }
    const Duration elapsed = std::max(instant, Instant()).time_since_epoch() - offset_;
    Duration time = elapsed - Scale(elapsed, drift_ / (1 + drift_));
    while (ToInstant(time) < instant) {
      time += 1ns;
    }
    return time;
  }

  WallTime ToWallTime(Duration time) const {
    return std::chrono::floor<std::chrono::seconds>(time) + wall_epoch_;
  }
  void StepWallClock(std::chrono::seconds step) { wall_epoch_ += step; }

 private:
  Duration offset_;
  double drift_;
  WallTime wall_epoch_ = std::chrono::sys_days(std::chrono::year(2030) / 1 / 15);
};

}  // namespace vantage::testbed
