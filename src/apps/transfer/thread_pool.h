#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace vantage::transfer {

// Runs tasks in order on up to kMaxThreadCount threads of low priority, which exist only while
// there is work. Where no thread can start, a task runs on the caller's.
class ThreadPool {
 public:
  static constexpr size_t kMaxThreadCount = 8;

  ThreadPool() = default;
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Waits for all tasks.
  ~ThreadPool();

  void AddTask(std::function<void()> task);

 private:
  // Returns after `idle_timeout` without a task.
  void RunTasks(std::chrono::milliseconds idle_timeout);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  size_t busy_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace vantage::transfer
