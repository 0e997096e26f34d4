#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "transfer/copy_layout.h"

namespace vantage::transfer {

// What the successive mirrors of one path, and the scanners that offer its copy, share.
class MirrorRegistry {
 public:
  struct Slot {
    // The running mirror holds it, so that its successor begins only once it has ended.
    std::timed_mutex owner_mutex;
    std::atomic<bool> is_failing = false;
    std::mutex layout_mutex;
    // Absent until a mirror's thread has read it.
    std::optional<CopyLayout> layout;
  };

  // The slot lasts while anybody holds it.
  std::shared_ptr<Slot> GetSlot(const std::filesystem::path& path) {
    const std::lock_guard lock(mutex_);
    std::erase_if(slots_, [](const auto& item) { return item.second.expired(); });
    std::shared_ptr<Slot> slot = slots_[path].lock();
    if (!slot) {
      slots_[path] = slot = std::make_shared<Slot>();
    }
    return slot;
  }

 private:
  std::mutex mutex_;
  std::map<std::filesystem::path, std::weak_ptr<Slot>> slots_;
};

}  // namespace vantage::transfer
