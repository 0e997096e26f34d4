#include "base/timer.h"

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
  while (GetNextDeadline() <= now_) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    timer.callback_();
  }
}

}  // namespace vantage
