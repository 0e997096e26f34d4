#include "transfer/thread_pool.h"

#include "base/units.h"
#include "io/system.h"

namespace vantage::transfer {
namespace {

constexpr Duration kIdleTimeout = 1s;

}  // namespace

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
  changed_.wait(lock, [this] { return thread_count_ == 0; });
}

void ThreadPool::ReservationDeleter::operator()(ThreadPool* pool) const {
  const std::lock_guard lock(pool->mutex_);
  --pool->reservation_count_;
}

ThreadPool::Reservation ThreadPool::ReserveThread() {
  const std::lock_guard lock(mutex_);
  if (thread_count_ == 0 && !ProvideThread()) {
    return nullptr;
  }
  ++reservation_count_;
  return Reservation(this);
}

void ThreadPool::AddTask(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  ProvideThread();
  tasks_.push_back(std::move(task));
  changed_.notify_one();
}

bool ThreadPool::TryAddTask(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (!ProvideThread()) {
    return false;
  }
  tasks_.push_back(std::move(task));
  changed_.notify_one();
  return true;
}

bool ThreadPool::ProvideThread() {
  if (thread_count_ >= std::min(busy_count_ + tasks_.size() + 1, max_thread_count_)) {
    return true;
  }
  std::jthread thread = TryStartThread([this](const std::stop_token&) {
    LowerThreadPriority();
    RunTasks();
  });
  if (!thread.joinable()) {
    return false;
  }
  thread.detach();
  ++thread_count_;
  return true;
}

void ThreadPool::RunTasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait_for(lock, kIdleTimeout, [this] { return is_stopping_ || !tasks_.empty(); });
    if (!tasks_.empty()) {
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      ++busy_count_;
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
      --busy_count_;
    } else if (is_stopping_ || thread_count_ > 1 || reservation_count_ == 0) {
      break;
    }
  }
  if (--thread_count_ == 0) {
    changed_.notify_all();
  }
}

}  // namespace vantage::transfer
