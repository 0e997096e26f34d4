#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace vantage::transfer {

// Runs tasks in order on up to `max_thread_count` threads of low priority, which exist only while
// there is work. No task runs on its caller's thread, so an event loop may add one that blocks.
class ThreadPool {
 public:
  struct ReservationDeleter {
    void operator()(ThreadPool* pool) const;
  };
  // While one exists, the pool has a thread.
  using Reservation = std::unique_ptr<ThreadPool, ReservationDeleter>;

  static constexpr size_t kMaxThreadCount = 8;

  ThreadPool() = default;
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Waits for all tasks.
  ~ThreadPool();

  // Returns null if the pool has no thread and cannot start one.
  Reservation ReserveThread();
  // Where no thread can start, `task` waits for a running one, or for one that a later call starts.
  void AddTask(std::function<void()> task);
  // There this returns false, and drops `task`.
  bool TryAddTask(std::function<void()> task);

 private:
  // Returns false if one more task needs a thread that cannot start. Requires `mutex_`.
  bool ProvideThread();
  void RunTasks();

  const size_t max_thread_count_ = kMaxThreadCount;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  size_t busy_count_ = 0;
  size_t reservation_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace vantage::transfer
