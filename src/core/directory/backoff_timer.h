#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "base/timer.h"

namespace vantage {

// A periodic timer whose mean interval grows from `minimum` to `maximum`. Each interval is drawn at
// random. The callback must not destroy the timer.
class BackoffTimer {
 public:
  BackoffTimer(Runtime& runtime, Duration minimum, Duration maximum, std::function<void()> callback)
      : runtime_(runtime),
        minimum_(minimum),
        maximum_(maximum),
        interval_(minimum),
        timer_(runtime, [this, callback = std::move(callback)] {
          interval_ = std::min(Scale(interval_, kGrowthFactor), maximum_);
          ScheduleNext();
          callback();
        }) {}

  // Starts the timer, or returns it to the minimum interval. Never postpones the next expiry.
  void Restart() {
    interval_ = minimum_;
    ScheduleNext();
  }
  void Cancel() { timer_.Cancel(); }
  Duration GetInterval() const { return interval_; }

 private:
  static constexpr double kGrowthFactor = 1.5;

  void ScheduleNext() {
    timer_.ArmNoLaterThan(runtime_.GetNow() + runtime_.GetRandom().DrawInterval(interval_));
  }

  Runtime& runtime_;
  Duration minimum_;
  Duration maximum_;
  Duration interval_;
  Timer timer_;
};

}  // namespace vantage
