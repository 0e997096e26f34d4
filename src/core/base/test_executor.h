#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/background_executor.h"
#include "base/timer.h"

namespace vantage {

// A deterministic BackgroundExecutor for tests and simulations. It runs its tasks from a timer, one
// per `task_interval`. The default is as fast as three threads run handshakes.
class TestExecutor final : public BackgroundExecutor {
 public:
  explicit TestExecutor(Runtime& runtime, Duration task_interval = {})
      : runtime_(runtime),
        task_interval_(std::max(task_interval, kTaskDuration / kThreadCount)),
        timer_(runtime, [this] { FinishTask(); }) {}

  void Submit(std::function<void()> work, std::function<void()> completion) override {
    tasks_.emplace_back(std::move(work), std::move(completion));
    if (!timer_.IsArmed()) {
      finish_time_ = runtime_.GetNow() + kTaskDuration;
      timer_.ArmAt(finish_time_);
    }
  }

 private:
  static constexpr Duration kTaskDuration = 300us;
  static constexpr int kThreadCount = 3;

  void FinishTask() {
    const auto [work, completion] = std::move(tasks_.front());
    tasks_.pop_front();
    if (!tasks_.empty()) {
      finish_time_ += task_interval_;
      timer_.ArmAt(finish_time_);
    }
    work();
    completion();
  }

  Runtime& runtime_;
  Duration task_interval_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> tasks_;
  Instant finish_time_;
  Timer timer_;
};

}  // namespace vantage
