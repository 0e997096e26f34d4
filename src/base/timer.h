#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/units.h"

namespace vantage {

class Runtime;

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
  void ArmAt(Instant deadline);
  void ArmAfter(Duration delay);
  // Arms the timer unless it already expires at or before `deadline`.
  void ArmNoLaterThan(Instant deadline) {
    if (deadline < GetDeadline()) {
      ArmAt(deadline);
    }
  }
  void Cancel() { ArmAt(kDistantFuture); }

  bool IsArmed() const { return deadline_ < kDistantFuture; }
  Instant GetDeadline() const { return deadline_; }

 private:
  friend class Runtime;

  Runtime& runtime_;
  std::function<void()> callback_;
  Instant deadline_ = kDistantFuture;
  // Into Runtime::heap_, while the timer is armed.
  size_t heap_index_ = 0;
};

// The time, timers and randomness of one node. The owner sets the time; nothing here reads a clock.
class Runtime {
 public:
  Runtime(RandomSource& random, Instant now, WallTime wall_time)
      : random_(random), now_(now), wall_time_(wall_time) {}
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  // Cancels the timers, which may then be destroyed later.
  ~Runtime();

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
    return heap_.empty() ? kDistantFuture : heap_.front().deadline;
  }

 private:
  friend class Timer;

  struct HeapEntry {
    Instant deadline;
    // Orders timers of equal deadline by when they were armed.
    uint64_t sequence = 0;
    Timer* timer = nullptr;

    bool operator<(const HeapEntry& other) const {
      return std::pair(deadline, sequence) < std::pair(other.deadline, other.sequence);
    }
  };

  // Overwrites the entry at `index` with `entry`, and restores the heap's order.
  void ReplaceEntry(size_t index, HeapEntry entry);
  void RemoveEntry(size_t index);

  RandomSource& random_;
  Instant now_;
  WallTime wall_time_;
  Instant last_run_time_ = kDistantFuture;
  Duration mean_lateness_{};
  // A d-ary min-heap. The keys are in the array, because following a pointer to each of an office's
  // tens of thousands of timers misses the cache.
  std::vector<HeapEntry> heap_;
  uint64_t next_sequence_ = 0;
};

}  // namespace vantage
