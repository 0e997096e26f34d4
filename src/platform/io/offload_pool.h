#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"

namespace vantage {

// Threads that make a busy event loop's system calls. Each task's work runs at most once, on one of
// them or on the loop: the loop takes back what no thread has started in time, so a thread that is
// stalled or saturated holds up only the task that it is running. Work must never block.
//
// Only the loop may use this class and its handles. See journal/offloaded_system_calls.md.
class OffloadPool {
  struct Task;

 public:
  // Threads start tasks in this order, and those of one kind in the order of their submission.
  enum class TaskKind : uint8_t {
    // They carry timestamps, so their delay looks like a queue in the network.
    kDatagrams,
    // Its completion continues a request, and must not wait for the next batch.
    kConnection,
    kOther,
  };

  // Releasing it cancels the completion, and the work unless that has started. Then it waits.
  class Handle {
   public:
    Handle() = default;
    Handle(Handle&&) = default;
    Handle& operator=(Handle other) noexcept {
      std::swap(task_, other.task_);
      return *this;
    }
    ~Handle();

    explicit operator bool() const { return task_ != nullptr; }
    // True for a released handle too.
    bool IsDone() const;
    // Runs the work or waits for it, and releases the handle.
    void Finish();
    // Releases the handle, but lets the work and the completion run.
    void Detach() { task_.reset(); }

   private:
    friend class OffloadPool;
    explicit Handle(std::shared_ptr<Task> task) : task_(std::move(task)) {}

    std::shared_ptr<Task> task_;
  };

  // A thread's wake-up takes a fraction of this.
  static constexpr Duration kMaxQueueTime = 500us;

  // A thread calls `wake_loop` when a completion is due.
  OffloadPool(size_t max_thread_count, std::function<void()> wake_loop);
  OffloadPool(const OffloadPool&) = delete;
  OffloadPool& operator=(const OffloadPool&) = delete;
  // Finishes the work of detached tasks, without their completions. No handle may remain.
  ~OffloadPool();

  // False if no thread can run, or so many tasks are queued that the loop should help.
  bool HasRoom();
  size_t GetThreadCount() const { return threads_.size(); }
  bool IsEmpty() const { return outstanding_.empty(); }
  // Of the threads.
  Duration GetCpuTime() const { return Duration(cpu_nanoseconds_); }

  // `completion` may be empty. Both functions are destroyed on the loop.
  [[nodiscard]] Handle Submit(TaskKind kind, std::function<void()> work,
                              std::function<void()> completion);
  // Runs the work that has been queued for kMaxQueueTime, and the completions of finished work.
  // With `is_batching`, the threads do not call `wake_loop` until the next call, and Submit() wakes
  // them only for datagrams or a backlog. The loop must call WakeThread() before it sleeps.
  void StartTurn(Instant now, bool is_batching);
  // Does nothing unless a task waits for that.
  void WakeThread();
  // Runs or awaits the work of kConnection tasks until `deadline`, and then their completions.
  void CompleteConnections(Instant deadline);

 private:
  enum class State : uint8_t { kQueued, kRunning, kDone };

  struct Task : boost::intrusive::list_base_hook<> {
    OffloadPool* pool = nullptr;
    TaskKind kind = TaskKind::kOther;
    Instant submission_time;
    std::function<void()> work;
    // Only the loop uses it.
    std::function<void()> completion;
    bool has_completion = false;
    // Changes under `mutex_`.
    std::atomic<State> state = State::kQueued;
  };
  using TaskQueue = boost::intrusive::list<Task>;

  // Removes the task from its queue, and marks it as done. Returns false if it has started.
  bool TryClaim(Task& task);
  void WaitUntilDone(const Task& task);
  // Of the finished tasks, or only of those of kind kConnection.
  void CompleteFinishedTasks(bool only_connections);
  // True if a further thread should wake. Needs `mutex_`.
  bool HasBacklog() const;
  void RunTasks();

  size_t max_thread_count_;
  std::function<void()> wake_loop_;
  // Until their completions have run.
  std::vector<std::shared_ptr<Task>> outstanding_;
  std::vector<std::shared_ptr<Task>> finished_;
  std::atomic<bool> is_batching_ = false;
  // Of the tasks that were submitted to idle threads without a wake-up.
  size_t unannounced_count_ = 0;
  std::atomic<bool> needs_wakeup_ = true;
  std::atomic<Duration::rep> cpu_nanoseconds_ = 0;

  std::mutex mutex_;
  std::condition_variable task_queued_;
  std::condition_variable task_done_;
  // By TaskKind.
  std::array<TaskQueue, 3> queues_;
  std::atomic<size_t> queued_count_ = 0;
  size_t running_count_ = 0;
  bool is_stopping_ = false;
  // They start when they are first needed.
  std::vector<std::jthread> threads_;
};

}  // namespace vantage
