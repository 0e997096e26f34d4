#pragma once

#include "network/fast_random.h"
#include "network/scenario.h"

namespace vantage::testbed {

struct StallSpec {
  // Of the time, from 0 to under 1. Zero disables the model.
  double fraction = 0;
  Duration mean_duration = 3ms;
};

// The intervals in which a thread does not run, because another thread or virtual machine has its
// core. Their durations and gaps are exponentially distributed.
class StallModel {
 public:
  StallModel(const StallSpec& spec, FastRandom random, Duration start_time)
      : spec_(spec), random_(random), end_time_(spec.fraction > 0 ? start_time : kNever) {}

  // Returns the end of the stall that includes `now`, or else `now`, which must not decrease.
  Duration GetResumeTime(Duration now) {
    while (end_time_ <= now) {
      start_time_ = end_time_ + DrawDuration((1 - spec_.fraction) / spec_.fraction);
      end_time_ = start_time_ + DrawDuration(1);
    }
    return now >= start_time_ ? end_time_ : now;
  }

 private:
  Duration DrawDuration(double factor) {
    return Scale(spec_.mean_duration, factor * random_.DrawExponential(1));
  }

  StallSpec spec_;
  FastRandom random_;
  // Of the current or next stall.
  Duration start_time_ = kNever;
  Duration end_time_;
};

}  // namespace vantage::testbed
