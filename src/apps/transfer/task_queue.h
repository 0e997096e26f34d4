#pragma once

#include <deque>
#include <functional>
#include <future>
#include <semaphore>
#include <thread>

#include "io/system.h"

namespace vantage::transfer {

inline constexpr size_t kMaxHelperThreadCount = 8;
// Shared by all queues of the process, so that many transfers do not multiply its threads.
inline std::counting_semaphore<kMaxHelperThreadCount> helper_thread_permits(kMaxHelperThreadCount);

// Runs each task on a helper thread, or on the caller's if none is available, and passes the
// results to `consume` on the caller's thread, in order. The destructor waits for running tasks.
template <typename T>
class TaskQueue {
 public:
  explicit TaskQueue(std::function<Result<>(T result)> consume) : consume_(std::move(consume)) {}

  Result<> AddTask(std::function<T()> function) {
    Result<> status = ConsumeResults(kMaxHelperThreadCount - 1);
    Task& task = tasks_.emplace_back(std::packaged_task<T()>(std::move(function)));
    if (helper_thread_permits.try_acquire()) {
      task.thread = TryStartThread([&task](const std::stop_token&) {
        LowerThreadPriority();
        task.function();
        helper_thread_permits.release();
      });
      if (task.thread.joinable()) {
        return status;
      }
      helper_thread_permits.release();
    }
    task.function();
    return status;
  }

  // Runs the last task on the caller's thread, and consumes all results.
  Result<> Finish(const std::function<T()>& function) {
    T result = function();
    return ConsumeResults(0).and_then([&] { return consume_(std::move(result)); });
  }

 private:
  struct Task {
    std::packaged_task<T()> function;
    std::future<T> result = function.get_future();
    std::jthread thread;
  };

  Result<> ConsumeResults(size_t max_remaining_count) {
    Result<> status;
    for (; status && tasks_.size() > max_remaining_count; tasks_.pop_front()) {
      status = consume_(tasks_.front().result.get());
    }
    return status;
  }

  const std::function<Result<>(T result)> consume_;
  std::deque<Task> tasks_;
};

}  // namespace vantage::transfer
