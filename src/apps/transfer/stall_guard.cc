#include "transfer/stall_guard.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "io/system.h"

namespace vantage::transfer {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kIdleTimeout = 1s;
// Of the tasks that wait for a stalled disk.
constexpr size_t kMaxBacklogSize = size_t{8} << 20;
constexpr size_t kTaskOverheadSize = 256;

}  // namespace

struct StallGuard::State {
  struct Task {
    std::function<void()> run;
    size_t size = 0;
    bool has_run = false;
    std::condition_variable ended;
  };

  void RunTasks() {
    std::unique_lock lock(mutex);
    while (task_added.wait_for(lock, kIdleTimeout, [this] { return !tasks.empty(); })) {
      const std::shared_ptr<Task> task = std::move(tasks.front());
      tasks.pop_front();
      backlog_size -= task->size;
      start_time = Clock::now();
      lock.unlock();
      std::exchange(task->run, nullptr)();
      lock.lock();
      start_time.reset();
      task->has_run = true;
      task->ended.notify_one();
    }
    has_thread = false;
  }

  std::mutex mutex;
  std::condition_variable task_added;
  std::deque<std::shared_ptr<Task>> tasks;
  size_t backlog_size = 0;
  // Of the running task.
  std::optional<Clock::time_point> start_time;
  bool has_thread = false;
};

StallGuard::StallGuard(Duration stall_timeout)
    : stall_timeout_(stall_timeout), state_(std::make_shared<State>()) {}

bool StallGuard::RunTask(std::function<void()> task, size_t size) const {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  const auto get_deadline = [&] {
    return state.start_time.value_or(Clock::now()) + stall_timeout_;
  };
  if (Clock::now() >= get_deadline() && (size == 0 || state.backlog_size >= kMaxBacklogSize)) {
    return false;
  }
  if (!state.has_thread) {
    std::jthread thread =
        TryStartThread([owner = state_](const std::stop_token&) { owner->RunTasks(); });
    if (!thread.joinable()) {
      return false;
    }
    thread.detach();
    state.has_thread = true;
  }
  const auto queued = std::make_shared<State::Task>();
  queued->run = std::move(task);
  queued->size = size + kTaskOverheadSize;
  state.backlog_size += queued->size;
  state.tasks.push_back(queued);
  state.task_added.notify_one();
  while (!queued->has_run && Clock::now() < get_deadline()) {
    queued->ended.wait_until(lock, get_deadline());
  }
  return queued->has_run;
}

}  // namespace vantage::transfer
