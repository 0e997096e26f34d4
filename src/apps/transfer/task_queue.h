#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <ranges>
#include <semaphore>
#include <thread>

#include "base/units.h"
#include "file_system/activity.h"
#include "io/system.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {

inline constexpr size_t kMaxHelperThreadCount = 16;
// Shared by all queues of the process, so that many transfers do not multiply its threads.
inline std::counting_semaphore<kMaxHelperThreadCount> helper_thread_permits(kMaxHelperThreadCount);

// Runs each task on a helper thread, or on the caller's if none is available, and passes the
// results to `consume` on the caller's thread, in order. Their file I/O counts as activity of the
// caller, which also runs `on_wait` while it waits. The destructor waits for running tasks.
template <typename T>
class TaskQueue {
 public:
  explicit TaskQueue(
      std::function<Result<>(T result)> consume, std::function<void()> on_wait = [] {})
      : consume_(std::move(consume)), on_wait_(std::move(on_wait)) {}

  Result<> AddTask(std::function<T()> function) {
    Result<> status = ConsumeResults(kMaxHelperThreadCount - 1);
    Task& task = tasks_.emplace_back(std::packaged_task<T()>(std::move(function)));
    if (helper_thread_permits.try_acquire()) {
      task.thread = TryStartThread([this, &task](const std::stop_token&) {
        LowerThreadPriority();
        const ActivityObserver observer(
            [this] { has_activity_.store(true, std::memory_order_relaxed); });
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
      for (bool is_ready = false; !is_ready; on_wait_()) {
        is_ready = tasks_.front().result.wait_for(100ms) == std::future_status::ready;
        if (has_activity_.exchange(false)) {
          ReportActivity();
        }
      }
      status = consume_(tasks_.front().result.get());
    }
    return status;
  }

  const std::function<Result<>(T result)> consume_;
  const std::function<void()> on_wait_;
  std::atomic<bool> has_activity_ = false;
  std::deque<Task> tasks_;
};

// Calls `visit` for each of `items` until one fails. More than a few are spread over threads,
// because creating and deleting entries can wait for the disk or the file server.
template <typename Items, typename Visitor>
Result<> VisitInParallel(Items& items, const Visitor& visit) {
  constexpr ptrdiff_t kBatchSize = 16;
  TaskQueue<Result<>> tasks([](Result<> result) { return result; });
  for (auto end = items.begin();;) {
    const auto begin = end;
    std::ranges::advance(end, kBatchSize, items.end());
    const auto visit_batch = [begin, end, &visit]() -> Result<> {
      for (auto& item : std::ranges::subrange(begin, end)) {
        RETURN_IF_ERROR(visit(item));
      }
      return {};
    };
    if (end == items.end()) {
      return tasks.Finish(visit_batch);
    }
    RETURN_IF_ERROR(tasks.AddTask(visit_batch));
  }
}

}  // namespace vantage::transfer
