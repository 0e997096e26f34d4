#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <utility>

#include "base/random.h"
#include "base/units.h"

namespace vantage {

class Runtime;

// A one-shot timer, cancelled on destruction. The callback may re-arm or destroy its own timer; it
// must not use its captures after destroying it.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Timer(Runtime& runtime, std::function<void()> callback)
      : runtime_(runtime), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() = default;

  // Replaces the deadline. kDistantFuture cancels.
  void ArmAt(Instant deadline);
  void ArmAfter(Duration delay);
  // Arms the timer unless it already expires at or before `deadline`.
  void ArmNoLaterThan(Instant deadline) {
    if (deadline < GetDeadline()) {
      ArmAt(deadline);
    }
  }
  void Cancel() { unlink(); }

  bool IsArmed() const { return is_linked(); }
  Instant GetDeadline() const { return is_linked() ? deadline_ : kDistantFuture; }

  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Runtime;

  Runtime& runtime_;
  std::function<void()> callback_;
  Instant deadline_;
};

// The time, timers and randomness of one node. The owner sets the time; nothing here reads a clock.
class Runtime {
 public:
  Runtime(RandomSource& random, Instant now, WallTime wall_time)
      : random_(random), now_(now), wall_time_(wall_time) {}

  Instant GetNow() const { return now_; }
  WallTime GetWallTime() const { return wall_time_; }
  RandomSource& GetRandom() { return random_; }

  // Runs no timer. `now` must not decrease; `wall_time` may.
  void SetTime(Instant now, WallTime wall_time) {
    now_ = now;
    wall_time_ = wall_time;
  }
  // Runs every timer whose deadline is not after the current time, in deadline order.
  void RunExpiredTimers();
  // How late the owner has recently been in running timers.
  Duration GetMeanLateness() const { return mean_lateness_; }
  // Returns kDistantFuture if no timer is armed.
  Instant GetNextDeadline() const {
    return timers_.empty() ? kDistantFuture : timers_.begin()->deadline_;
  }

 private:
  friend class Timer;

  RandomSource& random_;
  Instant now_;
  WallTime wall_time_;
  Instant last_run_time_ = kDistantFuture;
  Duration mean_lateness_{};
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
};

}  // namespace vantage
