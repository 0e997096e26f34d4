#include "transfer/thread_pool.h"

#include "base/units.h"
#include "io/system.h"

namespace vantage::transfer {

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return thread_count_ == 0; });
}

void ThreadPool::AddTask(std::function<void()> task) {
  if (!QueueTask(std::move(task))) {
    RunTasks(0s);
  }
}

bool ThreadPool::TryAddTask(std::function<void()> task) {
  if (QueueTask(std::move(task))) {
    return true;
  }
  const std::lock_guard lock(mutex_);
  --thread_count_;
  // Another thread may have become free meanwhile.
  if (tasks_.empty()) {
    return true;
  }
  tasks_.pop_back();
  return false;
}

bool ThreadPool::QueueTask(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  changed_.notify_one();
  if (thread_count_ >= std::min(busy_count_ + tasks_.size(), max_thread_count_)) {
    return true;
  }
  ++thread_count_;
  lock.unlock();
  std::jthread thread = TryStartThread([this](const std::stop_token&) {
    LowerThreadPriority();
    RunTasks(1s);
  });
  if (!thread.joinable()) {
    return false;
  }
  thread.detach();
  return true;
}

void ThreadPool::RunTasks(std::chrono::milliseconds idle_timeout) {
  std::unique_lock lock(mutex_);
  while (changed_.wait_for(lock, idle_timeout, [this] { return is_stopping_ || !tasks_.empty(); }),
         !tasks_.empty()) {
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++busy_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    --busy_count_;
  }
  if (--thread_count_ == 0) {
    changed_.notify_all();
  }
}

}  // namespace vantage::transfer
