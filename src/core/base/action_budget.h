#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Allows `burst_count` actions at once, and one per `interval` on average.
class ActionBudget {
 public:
  ActionBudget(Duration interval, int burst_count)
      : interval_(interval), burst_count_(burst_count) {}

  bool TryConsume(Instant now) {
    const Instant full_time = std::max(full_time_, now) + interval_;
    if (full_time > now + burst_count_ * interval_) {
      return false;
    }
    full_time_ = full_time;
    return true;
  }

 private:
  Duration interval_;
  int burst_count_;
  // When the budget will be full again.
  Instant full_time_ = kDistantPast;
};

}  // namespace vantage
