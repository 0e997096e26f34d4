#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <utility>

namespace vantage::testbed {

// Cores that all processes share, with one FIFO run queue. No process is preempted within a turn
// of its event loop.
class SharedCores {
 public:
  explicit SharedCores(size_t core_count) : idle_count_(core_count) {}

  // Calls `run` once a core is idle, which may be at once. ReleaseCore() must follow it.
  void AcquireCore(std::function<void()> run) {
    if (idle_count_ == 0) {
      run_queue_.push_back(std::move(run));
      return;
    }
    --idle_count_;
    run();
  }

  void ReleaseCore() {
    if (run_queue_.empty()) {
      ++idle_count_;
      return;
    }
    const std::function<void()> run = std::move(run_queue_.front());
    run_queue_.pop_front();
    run();
  }

 private:
  size_t idle_count_;
  std::deque<std::function<void()>> run_queue_;
};

}  // namespace vantage::testbed
