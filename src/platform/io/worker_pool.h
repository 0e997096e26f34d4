#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/background_executor.h"
#include "io/event_loop.h"

namespace vantage {

// Threads that work for an event loop. They start when they are first needed, and if none can, the
// caller does the work. Destruction waits for the running tasks and drops the others; the loop must
// not run afterwards.
class WorkerPool final : public BackgroundExecutor {
 public:
  enum class ThreadPriority : uint8_t { kNormal, kLow };

  WorkerPool(EventLoop& loop, size_t max_thread_count,
             ThreadPriority priority = ThreadPriority::kNormal)
      : loop_(loop), max_thread_count_(max_thread_count), priority_(priority) {}

  void Submit(std::function<void()> work, std::function<void()> completion) override;

 private:
  void RunTasks(const std::stop_token& stop_token);

  EventLoop& loop_;
  size_t max_thread_count_;
  ThreadPriority priority_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> tasks_;
  std::vector<std::jthread> threads_;
};

}  // namespace vantage
