#pragma once

#include <future>
#include <map>
#include <mutex>

#include "transfer/share_root.h"

namespace vantage::transfer {

// Lets simultaneous requests share one OpenShareRoot(), which reads the mount table several times.
// Thread-safe.
class ShareRootBatcher {
 public:
  // Returns the result of a call of `open_root` that starts after this call does. Calls for one
  // `share` object overlap only if one stalls.
  Result<ShareRoot> OpenRoot(const ShareConfig& share,
                             const std::function<Result<ShareRoot>()>& open_root);

 private:
  struct Queue {
    // The last call that has been scheduled.
    std::shared_future<Result<ShareRoot>> result;
    uint64_t call_id = 0;
    bool has_started = false;
  };

  std::mutex mutex_;
  uint64_t call_count_ = 0;
  // Only while a call is scheduled or running, so that no result keeps a disk busy.
  std::map<const ShareConfig*, Queue> queues_;
};

}  // namespace vantage::transfer
