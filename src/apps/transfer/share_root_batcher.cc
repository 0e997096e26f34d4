#include "transfer/share_root_batcher.h"

#include <thread>

namespace vantage::transfer {
namespace {

// A call that has had to wait for another one collects further requests for this long.
constexpr Duration kBatchTime = 10ms;
// A call may block for ever in a file system that has since been replaced.
constexpr Duration kMaxWaitTime = 1s;

}  // namespace

Result<ShareRoot> ShareRootBatcher::OpenRoot(const ShareConfig& share,
                                             const std::function<Result<ShareRoot>()>& open_root) {
  std::unique_lock lock(mutex_);
  Queue& queue = queues_[&share];
  const std::shared_future<Result<ShareRoot>> previous = queue.result;
  if (previous.valid() && !queue.has_started) {
    lock.unlock();
    return previous.get();
  }
  std::packaged_task<Result<ShareRoot>()> call(open_root);
  const std::shared_future<Result<ShareRoot>> result = call.get_future();
  const uint64_t call_id = ++call_count_;
  queue = {result, call_id};
  if (previous.valid()) {
    lock.unlock();
    previous.wait_for(kMaxWaitTime);
    std::this_thread::sleep_for(kBatchTime);
    lock.lock();
  }
  queue.has_started = true;
  lock.unlock();
  call();
  lock.lock();
  // A later call may have replaced `queue`, or erased it.
  std::erase_if(queues_, [&](const auto& entry) { return entry.second.call_id == call_id; });
  lock.unlock();
  return result.get();
}

}  // namespace vantage::transfer
