#include "io/offload_pool.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "io/system.h"

namespace vantage {
namespace {

// A few milliseconds of work for one thread.
constexpr size_t kMaxQueuedCount = 64;
// Finished tasks count too, until the next turn.
constexpr size_t kMaxOutstandingCount = 4096;
// While the loop batches, this many tasks are worth a wake-up of their own.
constexpr size_t kMinBacklogCount = 8;
// Reading a thread's CPU time is a system call.
constexpr Duration kCpuTimeInterval = 5ms;

}  // namespace

OffloadPool::Handle::~Handle() {
  if (task_) {
    task_->completion = nullptr;
    if (!task_->pool->TryClaim(*task_)) {
      task_->pool->WaitUntilDone(*task_);
    }
  }
}

bool OffloadPool::Handle::IsDone() const { return !task_ || task_->state == State::kDone; }

void OffloadPool::Handle::Finish() {
  if (const Handle released(std::move(task_));
      released && released.task_->pool->TryClaim(*released.task_)) {
    released.task_->work();
  }
}

OffloadPool::OffloadPool(size_t max_thread_count, std::function<void()> wake_loop)
    : max_thread_count_(max_thread_count), wake_loop_(std::move(wake_loop)) {}

OffloadPool::~OffloadPool() {
  for (const std::shared_ptr<Task>& task : outstanding_) {
    Handle(task).Finish();
  }
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  task_queued_.notify_all();
}

bool OffloadPool::HasRoom() {
  while (threads_.size() < max_thread_count_) {
    std::jthread thread = TryStartThread([this](const std::stop_token&) { RunTasks(); });
    if (!thread.joinable()) {
      break;
    }
    threads_.push_back(std::move(thread));
  }
  return !threads_.empty() && queued_count_ < kMaxQueuedCount &&
         outstanding_.size() < kMaxOutstandingCount;
}

// A wake-up takes as long as building several packets, so the threads wake each other.
OffloadPool::Handle OffloadPool::Submit(TaskKind kind, std::function<void()> work,
                                        std::function<void()> completion) {
  Task& task = *outstanding_.emplace_back(std::make_shared<Task>());
  task.pool = this;
  task.kind = kind;
  task.submission_time = ReadMonotonicClock();
  task.work = std::move(work);
  task.has_completion = completion != nullptr;
  task.completion = std::move(completion);
  std::unique_lock lock(mutex_);
  const bool are_threads_idle = running_count_ == 0 && queued_count_ == 0;
  queues_[static_cast<size_t>(kind)].push_back(task);
  ++queued_count_;
  lock.unlock();
  unannounced_count_ += are_threads_idle || unannounced_count_ > 0 ? 1 : 0;
  if (!is_batching_ || kind == TaskKind::kDatagrams || unannounced_count_ >= kMinBacklogCount) {
    WakeThread();
  }
  return Handle(outstanding_.back());
}

void OffloadPool::WakeThread() {
  if (std::exchange(unannounced_count_, 0) > 0) {
    task_queued_.notify_one();
  }
}

void OffloadPool::StartTurn(Instant now, bool is_batching) {
  is_batching_ = is_batching;
  // Before the states are read, so that no finished task is missed.
  needs_wakeup_ = !is_batching;
  for (const std::shared_ptr<Task>& task : outstanding_) {
    if (now - task->submission_time >= kMaxQueueTime && TryClaim(*task)) {
      task->work();
    }
  }
  CompleteFinishedTasks(/*only_connections=*/false);
}

void OffloadPool::CompleteConnections(Instant deadline) {
  auto connections = outstanding_ | std::views::filter([](const std::shared_ptr<Task>& task) {
                       return task->kind == TaskKind::kConnection;
                     });
  for (const std::shared_ptr<Task>& task : connections) {
    if (ReadMonotonicClock() < deadline && TryClaim(*task)) {
      task->work();
    }
  }
  for (const std::shared_ptr<Task>& task : connections) {
    if (task->state == State::kRunning && ReadMonotonicClock() < deadline) {
      std::unique_lock lock(mutex_);
      task_done_.wait_for(lock, deadline - ReadMonotonicClock(),
                          [&] { return task->state == State::kDone; });
    }
  }
  CompleteFinishedTasks(/*only_connections=*/true);
  WakeThread();
}

bool OffloadPool::TryClaim(Task& task) {
  if (task.state != State::kQueued) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  if (task.state != State::kQueued) {
    return false;
  }
  queues_[static_cast<size_t>(task.kind)].erase(TaskQueue::s_iterator_to(task));
  --queued_count_;
  task.state = State::kDone;
  return true;
}

void OffloadPool::WaitUntilDone(const Task& task) {
  if (task.state != State::kDone) {
    std::unique_lock lock(mutex_);
    task_done_.wait(lock, [&] { return task.state == State::kDone; });
  }
}

// A completion may submit tasks, and cancel other completions.
void OffloadPool::CompleteFinishedTasks(bool only_connections) {
  for (std::shared_ptr<Task>& task : outstanding_) {
    if ((!only_connections || task->kind == TaskKind::kConnection) && task->state == State::kDone) {
      finished_.push_back(std::move(task));
    }
  }
  std::erase(outstanding_, nullptr);
  for (const std::shared_ptr<Task>& task : finished_) {
    if (const std::function<void()> completion = std::exchange(task->completion, nullptr)) {
      completion();
    }
  }
  finished_.clear();
}

// One thread finishes the few small calls of a batching loop's turn before another would be awake.
bool OffloadPool::HasBacklog() const {
  return queued_count_ >= (is_batching_ ? kMinBacklogCount : 1) ||
         !queues_[static_cast<size_t>(TaskKind::kDatagrams)].empty();
}

void OffloadPool::RunTasks() {
  RequestShortTimeSlices();
  Instant measurement_time = ReadMonotonicClock();
  Duration cpu_time = ReadThreadCpuTime();
  std::unique_lock lock(mutex_);
  while (true) {
    task_queued_.wait(lock, [this] { return is_stopping_ || queued_count_ > 0; });
    if (is_stopping_) {
      return;
    }
    TaskQueue& queue = *std::ranges::find_if_not(queues_, &TaskQueue::empty);
    Task& task = queue.front();
    queue.pop_front();
    --queued_count_;
    task.state = State::kRunning;
    ++running_count_;
    const bool has_backlog = HasBacklog();
    lock.unlock();
    if (has_backlog) {
      task_queued_.notify_one();
    }
    task.work();
    const bool has_completion = task.has_completion;
    lock.lock();
    --running_count_;
    // The loop may destroy the task from here on.
    task.state = State::kDone;
    lock.unlock();
    task_done_.notify_one();
    if (has_completion && needs_wakeup_.exchange(false)) {
      wake_loop_();
    }
    if (const Instant now = ReadMonotonicClock(); now - measurement_time >= kCpuTimeInterval) {
      measurement_time = now;
      const Duration previous_cpu_time = std::exchange(cpu_time, ReadThreadCpuTime());
      cpu_nanoseconds_ += (cpu_time - previous_cpu_time).count();
    }
    lock.lock();
  }
}

}  // namespace vantage
