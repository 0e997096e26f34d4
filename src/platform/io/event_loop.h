#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/timer.h"
#include "io/descriptor.h"
#include "io/offload_pool.h"
#include "io/system.h"

namespace vantage {

// The daemon's thread. Each turn collects ready descriptors, sets the Runtime's time, runs their
// callbacks and the posted tasks, and then runs the turn handler, which polls the core. Callbacks
// may therefore call the core freely and never need to poll it. Timers are those of GetRuntime().
class EventLoop {
 public:
  using Task = std::function<void()>;
  // Runs the Runtime's expired timers and returns when the next turn is due. kDistantPast does not
  // wait for the batch interval.
  using TurnHandler = std::function<Instant()>;

  // IsBusy() holds while the thread and its OffloadPool use at least `min_busy_load` of a core, or
  // half of that while a batching loop is a whole interval late, so that it catches up sooner.
  // Below the default, waking another thread would only add latency and CPU time.
  explicit EventLoop(double min_busy_load = 0.8, size_t max_thread_count = GetStageThreadCount());
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Its clock counts suspend, and its RandomSource is cryptographic.
  Runtime& GetRuntime();
  // Sets the Runtime's time from the system clocks.
  void UpdateTime();
  // True if the thread has recently used so much of a core that work is worth passing to another.
  bool IsBusy() const;
  // True if IsBusy(), and the pool has room for a task.
  bool ShouldOffload();
  // The completions of its tasks run as callbacks do.
  OffloadPool& GetOffloadPool();
  // Until `end_time`, the loop wakes only at multiples of `interval`, and then handles all input
  // and timers that have become due. With an `interval` of zero, it wakes for each.
  // Meanwhile a StandbyThread may run some of the turns, never two at once.
  void SetBatchInterval(Duration interval, Instant end_time);
  bool IsBatching() const;

  // Runs `task` in the next turn. Any thread may call it.
  void Post(Task task);

  // Runs turns until Stop().
  void Run(const TurnHandler& turn_handler);
  void Stop();

 private:
  friend class WatchedDescriptor;
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

enum class Readiness : uint8_t {
  kReadable,
  kWritable,
  // An error, or a socket whose two directions have both ended. These also end the other waits.
  kFailed,
};

// A non-blocking descriptor whose readiness the loop reports. Waits are one-shot and
// level-triggered: a callback does a bounded amount of work and waits again, which lets other
// descriptors run in between. The callback may destroy this object, and never runs afterwards.
class WatchedDescriptor {
 public:
  using Callback = std::function<void(Readiness readiness)>;

  WatchedDescriptor(EventLoop& loop, Descriptor descriptor, Callback callback);
  WatchedDescriptor(const WatchedDescriptor&) = delete;
  WatchedDescriptor& operator=(const WatchedDescriptor&) = delete;
  ~WatchedDescriptor();

  int Get() const;
  // Does nothing if that wait is already pending.
  void Wait(Readiness readiness);
  void CancelWaits();
  // Cancels all waits and gives up the descriptor. Only destruction is legal afterwards.
  Descriptor Release();
  // The same, but the loop's OffloadPool closes the descriptor, and then runs `completion`.
  void CloseInBackground(std::function<void()> completion);

 private:
  friend class EventLoop;
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace vantage
