#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/units.h"

namespace vantage {

// Runs a batching event loop's turns on another core while the loop's own thread is late from its
// sleep. A hypervisor stalls each virtual core by itself, mostly when it wakes. The standby starts
// only once a wake-up has been that late, so a host that runs on time pays nothing.
//
// Turns never overlap: the standby runs one only while the loop's thread is inside RunSleep().
// See journal/host_stalls.md.
class StandbyThread {
 public:
  // Runs one turn, and returns when the next is due.
  using Turn = std::function<Instant()>;

  explicit StandbyThread(Turn turn) : turn_(std::move(turn)) {}

  // Calls `sleep`, which should return at `wakeup_time`. Only the loop's thread may call this.
  void RunSleep(Instant wakeup_time, const std::function<void()>& sleep);

 private:
  void Activate(Instant now);
  void WatchWakeups(const std::stop_token& stop_token);
  // Returns when the next turn is due, or std::nullopt unless it has run one.
  std::optional<Instant> TryRunTurn();

  Turn turn_;
  // Guards `is_sleeping_`, and is held during each of the standby's turns.
  std::mutex turn_mutex_;
  bool is_sleeping_ = false;
  // kDistantFuture unless the loop's thread sleeps.
  std::atomic<Instant> wakeup_time_ = kDistantFuture;
  // Of the loop's thread, and so of the timer that wakes it.
  std::atomic<int> loop_core_ = -1;
  // The core that the standby's affinity excludes.
  int avoided_core_ = -1;

  std::mutex activation_mutex_;
  std::condition_variable_any activation_;
  Instant active_until_ = kDistantPast;
  std::jthread thread_;
};

}  // namespace vantage
