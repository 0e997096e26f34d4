#include "base/timer.h"

#include <algorithm>

namespace vantage {
namespace {

// The mean lateness is an exponential moving average over about this many samples. They are
// clamped, so that one pause of the process does not dominate it.
constexpr int kLatenessSampleCount = 128;
constexpr Duration kMaxLatenessSample = 5ms;

}  // namespace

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
    const Duration lateness = std::min(now_ - deadline, kMaxLatenessSample);
    mean_lateness_ += (lateness - mean_lateness_) / kLatenessSampleCount;
  }
  last_run_time_ = now_;
  while (GetNextDeadline() <= now_) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    timer.callback_();
  }
}

}  // namespace vantage
