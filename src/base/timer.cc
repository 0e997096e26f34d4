#include "base/timer.h"

#include <algorithm>

namespace vantage {

void Timer::ArmAt(Instant deadline) {
  unlink();
  if (deadline < kDistantFuture) {
    deadline_ = deadline;
    runtime_.timers_.insert(*this);
  }
}

void Timer::ArmAfter(Duration delay) { ArmAt(runtime_.GetNow() + delay); }

void Runtime::RunExpiredTimers() {
  if (const Instant deadline = GetNextDeadline(); deadline > last_run_time_ && deadline <= now_) {
    mean_lateness_ += (std::min<Duration>(now_ - deadline, 5ms) - mean_lateness_) / 128;
  }
  last_run_time_ = now_;
  while (GetNextDeadline() <= now_) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    timer.callback_();
  }
}

}  // namespace vantage
