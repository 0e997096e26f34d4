#pragma once

#include <algorithm>
#include <condition_variable>
#include <future>
#include <iterator>
#include <mutex>
#include <utility>
#include <vector>

#include "network/network_model.h"

namespace vantage::testbed {

// The input of one shard from other threads. Thread-safe.
class Mailbox {
 public:
  struct Contents {
    // Each `time` counts from the epoch of the machine's clock.
    std::vector<NetworkPacket> packets;
    std::vector<std::packaged_task<void()>> tasks;
  };

  // Empties `packets`. They are ahead of their time, so they do not wake the reader.
  void PostPackets(std::vector<NetworkPacket>& packets) {
    if (!packets.empty()) {
      const std::scoped_lock lock(mutex_);
      std::ranges::move(packets, std::back_inserter(contents_.packets));
      packets.clear();
    }
  }

  std::future<void> PostTask(std::packaged_task<void()> task) {
    const std::scoped_lock lock(mutex_);
    has_task_.notify_one();
    return contents_.tasks.emplace_back(std::move(task)).get_future();
  }

  // Waits until `deadline` or a task, and then replaces `contents`.
  void TakeContents(Instant deadline, Contents& contents) {
    contents.packets.clear();
    contents.tasks.clear();
    std::unique_lock lock(mutex_);
    has_task_.wait_until(lock, std::chrono::steady_clock::time_point(deadline.time_since_epoch()),
                         [this] { return !contents_.tasks.empty(); });
    std::swap(contents, contents_);
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_task_;
  Contents contents_;
};

}  // namespace vantage::testbed
