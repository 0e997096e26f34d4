#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/batch_grid.h"
#include "base/random.h"
#include "base/units.h"

namespace vantage {

class Runtime;
class Timer;

// The armed timers of a Runtime, in a d-ary min-heap. Keys and indices are in arrays, because
// following a pointer to each of an office's tens of thousands of timers misses the cache.
class TimerHeap {
 public:
  struct Entry {
    Instant deadline = kDistantFuture;
    // Orders timers of equal deadline by when they were armed.
    uint64_t sequence = 0;
    uint32_t slot = 0;

    bool operator<(const Entry& other) const {
      return std::pair(deadline, sequence) < std::pair(other.deadline, other.sequence);
    }
  };

  TimerHeap() = default;
  TimerHeap(const TimerHeap&) = delete;
  TimerHeap& operator=(const TimerHeap&) = delete;
  // Cancels the timers, which may then be destroyed later.
  ~TimerHeap();

  // Returns a default Entry if the heap is empty.
  Entry GetFront() const { return entries_.empty() ? Entry() : entries_.front(); }
  // The heap must not be empty.
  Timer& GetFrontTimer() const { return *slots_[entries_.front().slot].timer; }
  // Returns the slot, which identifies the entry until it is removed.
  uint32_t AddEntry(Instant deadline, uint64_t sequence, Timer& timer);
  // Overwrites the entry of the same slot.
  void UpdateEntry(Entry entry) { ReplaceEntry(slots_[entry.slot].index, entry); }
  void RemoveEntry(uint32_t slot);

 private:
  struct Slot {
    Timer* timer = nullptr;
    size_t index = 0;  // Into `entries_`.
  };

  // Overwrites the entry at `index` with `entry`, and restores the heap's order.
  void ReplaceEntry(size_t index, Entry entry);

  std::vector<Entry> entries_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

// A one-shot timer, cancelled on destruction. The callback may re-arm or destroy its own timer; it
// must not use its captures after destroying it.
class Timer {
 public:
  Timer(Runtime& runtime, std::function<void()> callback)
      : runtime_(runtime), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces the deadline. kDistantFuture cancels.
  void ArmAt(Instant deadline) { Arm(deadline, /*is_lazy=*/false); }
  // Lets the timer wait for the owner's next wake-up after `deadline`, for at most the Runtime's
  // timer slack. Any timer that is armed a second or more ahead may do so too.
  void ArmLazilyAt(Instant deadline) { Arm(deadline, /*is_lazy=*/true); }
  void ArmAfter(Duration delay);
  // Expires within a quarter of `delay` of that time, at an instant that the Runtime's other such
  // timers share. For periodic work of each peer, whose wake-ups would cost more than the work.
  // The timer is lazy.
  void ArmCoarselyAfter(Duration delay);
  // Arms the timer unless it already expires at or before `deadline`.
  void ArmNoLaterThan(Instant deadline);
  void ArmLazilyNoLaterThan(Instant deadline) {
    if (deadline < GetDeadline()) {
      ArmLazilyAt(deadline);
    }
  }
  void Cancel() { ArmAt(kDistantFuture); }

  bool IsArmed() const { return deadline_ < kDistantFuture; }
  Instant GetDeadline() const { return deadline_; }

 private:
  friend class Runtime;
  friend class TimerHeap;

  void Arm(Instant deadline, bool is_lazy);

  Runtime& runtime_;
  std::function<void()> callback_;
  Instant deadline_ = kDistantFuture;
  // Where the timer's entry is, while it is armed.
  uint32_t slot_ = 0;
  bool is_lazy_ = false;
};

// The time, timers and randomness of one node. The owner sets the time; nothing here reads a clock.
class Runtime {
 public:
  Runtime(RandomSource& random, Instant now, WallTime wall_time)
      : random_(random), now_(now), wall_time_(wall_time) {}
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;

  Instant GetNow() const { return now_; }
  WallTime GetWallTime() const { return wall_time_; }
  RandomSource& GetRandom() { return random_; }

  // Runs no timer. `now` must not decrease; `wall_time` may.
  void SetTime(Instant now, WallTime wall_time) {
    running_time_ += now - now_ < kMinStallTime ? now - now_ : Duration();
    now_ = now;
    wall_time_ = wall_time;
  }
  // A clock that omits each step of kMinStallTime or more. A busy owner sets the time more often,
  // so it has slept during such a step, or its host has stalled.
  Duration GetRunningTime() const { return running_time_; }
  // Runs every timer whose deadline is not after the current time, in deadline order.
  void RunExpiredTimers();
  // How late the owner has recently been in running timers.
  Duration GetMeanLateness() const { return mean_lateness_; }
  // How long the earliest timer of this turn of the event loop has waited.
  Duration GetTurnDelay() const { return turn_delay_; }
  void SetTurnDelay(Duration delay) { turn_delay_ = delay; }
  BatchGrid& GetBatchGrid() { return batch_grid_; }
  const BatchGrid& GetBatchGrid() const { return batch_grid_; }
  // How long a lazy timer may wait to share a wake-up, which costs as much as ten packets.
  void SetTimerSlack(Duration slack) { timer_slack_ = slack; }
  // Returns when the owner must run the timers, or kDistantFuture if none is armed.
  Instant GetNextDeadline() const {
    return std::min(exact_timers_.GetFront().deadline,
                    lazy_timers_.GetFront().deadline + timer_slack_);
  }

 private:
  friend class Timer;

  TimerHeap& GetHeap(bool is_lazy) { return is_lazy ? lazy_timers_ : exact_timers_; }

  RandomSource& random_;
  static constexpr Duration kMinStallTime = 25ms;

  Instant now_;
  Duration running_time_{};
  WallTime wall_time_;
  // The phase of coarse timers, which must differ between nodes.
  Instant start_time_ = now_;
  Instant last_run_time_ = kDistantFuture;
  Duration mean_lateness_{};
  Duration turn_delay_{};
  Duration timer_slack_{};
  BatchGrid batch_grid_{RoundUpToPeriod(start_time_ - 1s, 1ms)};
  // Most timers of a large node are those of idle peers, and most changes are to others. Kept
  // apart, the idle ones are not moved by those changes.
  TimerHeap exact_timers_;
  TimerHeap lazy_timers_;
  uint64_t next_sequence_ = 0;
};

inline void Timer::ArmNoLaterThan(Instant deadline) {
  if (deadline < deadline_ || (is_lazy_ && deadline < deadline_ + runtime_.timer_slack_)) {
    ArmAt(std::min(deadline, deadline_));
  }
}

}  // namespace vantage
