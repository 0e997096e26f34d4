#include "io/worker_pool.h"

#include "io/system.h"

namespace vantage {

void WorkerPool::Submit(std::function<void()> work, std::function<void()> completion) {
  std::unique_lock lock(mutex_);
  if (threads_.size() <= tasks_.size() && threads_.size() < max_thread_count_) {
    if (std::jthread thread =
            TryStartThread([this](const std::stop_token& token) { RunTasks(token); });
        thread.joinable()) {
      threads_.push_back(std::move(thread));
    }
  }
  if (threads_.empty()) {
    work();
    loop_.Post(std::move(completion));
    return;
  }
  tasks_.emplace_back(std::move(work), std::move(completion));
  lock.unlock();
  condition_.notify_one();
}

void WorkerPool::RunTasks(const std::stop_token& stop_token) {
  if (priority_ == ThreadPriority::kLow) {
    LowerThreadPriority();
  }
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); }) &&
         !stop_token.stop_requested()) {
    auto [work, completion] = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(work, {})();
    loop_.Post(std::move(completion));
    lock.lock();
  }
}

}  // namespace vantage
