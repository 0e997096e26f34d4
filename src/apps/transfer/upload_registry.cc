#include "transfer/upload_registry.h"

#include "file_system/activity.h"

namespace vantage::transfer {
namespace {

constexpr Duration kActivityInterval = 500ms;

}  // namespace

UploadRegistry::Handle UploadRegistry::AddUpload(const std::string& directory_name,
                                                 const std::string& destination_name) {
  const std::lock_guard lock(names_mutex_);
  return {nullptr,
          [this, entry = destination_names_.emplace(directory_name, destination_name)](void*) {
            const std::lock_guard end_lock(names_mutex_);
            destination_names_.erase(entry);
          }};
}

void UploadRegistry::EraseUnrelated(
    std::vector<DirectoryEntry>& children,
    const std::function<bool(const std::string& name)>& is_unrelated) const {
  const std::shared_lock lock(names_mutex_);
  std::erase_if(children, [&](const DirectoryEntry& child) {
    const auto entry = destination_names_.find(child.name);
    return entry != destination_names_.end() && is_unrelated(entry->second);
  });
}

UploadRegistry::Handle UploadRegistry::WaitForTurn(const FileStatus& home) {
  std::unique_lock lock(queues_mutex_);
  const auto entry = queues_.try_emplace({home.device, home.inode}).first;
  TurnQueue& queue = entry->second;
  ++queue.user_count;
  // Turns are granted, not taken, because a waiter can block while it reports activity.
  Waiter waiter;
  queue.waiters.push_back(&waiter);
  GrantTurns(queue);
  while (!waiter.granted.wait_for(lock, std::min(kActivityInterval, turn_timeout_),
                                  [&] { return waiter.generation.has_value(); })) {
    GrantTurns(queue);
    lock.unlock();
    ReportActivity();
    lock.lock();
  }
  return {nullptr, [this, entry, generation = *waiter.generation](void*) {
            const std::lock_guard end_lock(queues_mutex_);
            TurnQueue& own = entry->second;
            own.running_count -= generation == own.generation ? 1 : 0;
            own.progress_time = Clock::now();
            GrantTurns(own);
            if (--own.user_count == 0) {
              queues_.erase(entry);
            }
          }};
}

// Uploads that hash large files, or that have stalled, must not block the others.
void UploadRegistry::GrantTurns(TurnQueue& queue) const {
  if (Clock::now() - queue.progress_time >= turn_timeout_) {
    queue.running_count = 0;
    ++queue.generation;
  }
  for (; !queue.waiters.empty() && queue.running_count < kMaxTurnCount; ++queue.running_count) {
    queue.waiters.front()->generation = queue.generation;
    queue.waiters.front()->granted.notify_one();
    queue.waiters.pop_front();
    queue.progress_time = Clock::now();
  }
}

}  // namespace vantage::transfer
