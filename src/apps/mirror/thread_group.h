#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

#include "io/system.h"

namespace vantage::transfer {

// Threads of low priority that nobody joins, because a stalled file system can block them for ever.
// Each function must therefore own what it uses. Copies share the threads.
class ThreadGroup {
 public:
  // Returns false at the process's thread limit.
  bool StartThread(std::function<void()> function) const {
    const std::lock_guard lock(state_->mutex);
    std::jthread thread = TryStartThread(
        [state = state_, function = std::move(function)](const std::stop_token&) mutable {
          LowerThreadPriority();
          std::exchange(function, nullptr)();
          const std::lock_guard end_lock(state->mutex);
          --state->thread_count;
          state->thread_ended.notify_all();
        });
    if (!thread.joinable()) {
      return false;
    }
    ++state_->thread_count;
    thread.detach();
    return true;
  }

  // Returns false if a thread still runs after `timeout`.
  bool WaitForThreads(Duration timeout) const {
    std::unique_lock lock(state_->mutex);
    return state_->thread_ended.wait_for(lock, timeout, [&] { return state_->thread_count == 0; });
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable thread_ended;
    size_t thread_count = 0;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace vantage::transfer
