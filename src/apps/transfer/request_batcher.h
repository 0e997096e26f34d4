#pragma once

#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.h"

namespace vantage::transfer {

// Lets simultaneous equal requests share one thread and one call that starts after all of them
// came. The calls for one key overlap only if one stalls. Thread-safe.
template <typename Item>
class RequestBatcher {
 public:
  // The next batch of its key waits until it is destroyed. It must not outlive the batcher.
  class Batch {
   public:
    // Waits for the previous batch. Returns the items in their order, after which none is added.
    std::vector<Item> TakeItems() {
      if (previous_end_.valid()) {
        previous_end_.wait_for(kMaxWaitTime);
        std::this_thread::sleep_for(kBatchTime);
      }
      const std::lock_guard lock(batcher_.mutex_);
      return std::exchange(items_, {});
    }

    Batch(RequestBatcher& batcher, std::string key) : batcher_(batcher), key_(std::move(key)) {}
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;
    ~Batch() {
      const std::lock_guard lock(batcher_.mutex_);
      if (const auto entry = batcher_.last_batches_.find(key_);
          entry != batcher_.last_batches_.end() && entry->second == this) {
        batcher_.last_batches_.erase(entry);
      }
      end_.set_value();
    }

   private:
    friend class RequestBatcher;

    RequestBatcher& batcher_;
    const std::string key_;
    // Empty after TakeItems().
    std::vector<Item> items_;
    std::future<void> previous_end_;
    std::promise<void> end_;
  };

  // Returns false, and does nothing, unless a batch of `key` still takes items.
  bool TryJoinBatch(const std::string& key, Item item) {
    const std::lock_guard lock(mutex_);
    const auto entry = last_batches_.find(key);
    if (entry == last_batches_.end() || entry->second->items_.empty()) {
      return false;
    }
    entry->second->items_.push_back(std::move(item));
    return true;
  }

  std::shared_ptr<Batch> StartBatch(const std::string& key, Item item) {
    auto batch = std::make_shared<Batch>(*this, key);
    batch->items_.push_back(std::move(item));
    const std::lock_guard lock(mutex_);
    if (Batch* previous = std::exchange(last_batches_[key], batch.get())) {
      batch->previous_end_ = previous->end_.get_future();
    }
    return batch;
  }

 private:
  // A batch that has had to wait for another one collects further items for this long.
  static constexpr Duration kBatchTime = 10ms;
  // A call may block for ever in a file system that has since been replaced.
  static constexpr Duration kMaxWaitTime = 1s;

  std::mutex mutex_;
  std::map<std::string, Batch*> last_batches_;
};

}  // namespace vantage::transfer
