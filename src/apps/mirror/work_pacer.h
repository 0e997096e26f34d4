#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace vantage::transfer {

// Spaces the repetitions of some work, so that they take a fixed share of the time.
class WorkPacer {
 public:
  // The share is the inverse of `factor`.
  WorkPacer(int factor, Duration max_interval) : factor_(factor), max_interval_(max_interval) {}

  // Returns the interval after a repetition that took `duration`. The shorter of the last two
  // counts, because a stalled disk or a paused process says nothing about the next one.
  Duration ComputeInterval(Duration duration) {
    return std::min(factor_ * std::min(std::exchange(last_duration_, duration), duration),
                    max_interval_);
  }

 private:
  int factor_;
  Duration max_interval_;
  Duration last_duration_{};
};

}  // namespace vantage::transfer
