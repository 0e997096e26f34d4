#include "io/worker_pool.h"

namespace vantage {

void WorkerPool::Submit(std::function<void()> work, std::function<void()> completion) {
  std::unique_lock lock(mutex_);
  tasks_.emplace_back(std::move(work), std::move(completion));
  const bool needs_thread = threads_.size() < std::min(tasks_.size(), max_thread_count_);
  lock.unlock();
  if (needs_thread) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { RunTasks(stop_token); });
  }
  condition_.notify_one();
}

void WorkerPool::RunTasks(const std::stop_token& stop_token) {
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
