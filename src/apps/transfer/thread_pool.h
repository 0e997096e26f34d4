#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace vantage::transfer {

// Runs tasks in order on up to `max_thread_count` threads of low priority, which exist only while
// there is work.
class ThreadPool {
 public:
  static constexpr size_t kMaxThreadCount = 8;

  ThreadPool() = default;
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Waits for all tasks.
  ~ThreadPool();

  // Where no thread can start, the task runs on the caller's.
  void AddTask(std::function<void()> task);
  // There this returns false, and drops the task. Only one thread may add tasks then.
  bool TryAddTask(std::function<void()> task);

 private:
  // Returns false if a thread failed to start, which `thread_count_` still includes.
  bool QueueTask(std::function<void()> task);
  // Returns after `idle_timeout` without a task.
  void RunTasks(std::chrono::milliseconds idle_timeout);

  const size_t max_thread_count_ = kMaxThreadCount;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  size_t busy_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace vantage::transfer
