#include "file_system/linux/hidden_name_index.h"

#include <dirent.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

namespace vantage::transfer {
namespace {

constexpr size_t kMaxWatchCount = 64;
// Of each directory.
constexpr size_t kMaxNameCount = 8192;
constexpr uint32_t kArrivalEvents = IN_CREATE | IN_MOVED_TO;

// A lookup can see a change before its event is queued. Both happen under the directory's lock,
// which this takes.
bool WaitForRunningChanges(int descriptor) {
  dirent64 entry{};
  const bool has_read = syscall(SYS_getdents64, descriptor, &entry, sizeof(entry)) >= 0;
  return lseek(descriptor, 0, SEEK_SET) == 0 && has_read;
}

}  // namespace

HiddenNameIndex::Listing HiddenNameIndex::ListNames(
    int descriptor, const std::function<Listing()>& list_directory) {
  const std::shared_ptr<Watch> watch =
      WaitForRunningChanges(descriptor) ? WatchDirectory(descriptor) : nullptr;
  if (!watch) {
    return list_directory();
  }
  std::unique_lock lock(mutex_);
  if (watch->is_complete) {
    std::vector<DirectoryEntry> children;
    children.reserve(watch->names.size());
    for (const auto& [name, is_directory] : watch->names) {
      children.push_back({name, is_directory == true});
    }
    return children;
  }
  lock.unlock();
  Listing children = list_directory();
  lock.lock();
  // The events since the watch began override the listing, whether they are applied yet or not.
  if (children && children->size() <= kMaxNameCount && !watch->is_complete) {
    for (const DirectoryEntry& child : *children) {
      watch->names.try_emplace(child.name, child.is_directory);
    }
    std::erase_if(watch->names, [](const auto& entry) { return !entry.second.has_value(); });
    watch->is_complete = true;
  }
  return children;
}

// The kernel identifies the directory, so a reused inode number cannot mislead the index.
std::shared_ptr<HiddenNameIndex::Watch> HiddenNameIndex::WatchDirectory(int descriptor) {
  std::unique_lock lock(mutex_);
  if (!events_.IsOpen()) {
    events_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  const int events = events_.Get();
  const uint64_t removal_count = removal_count_;
  lock.unlock();
  const int watch_id =
      inotify_add_watch(events, fmt::format("/proc/self/fd/{}", descriptor).c_str(),
                        kArrivalEvents | IN_DELETE | IN_MOVED_FROM | IN_ONLYDIR | IN_MASK_ADD);
  if (watch_id < 0) {
    return nullptr;
  }
  lock.lock();
  if (std::shared_ptr<Watch>& watch = watches_[watch_id]; !watch) {
    watch = std::make_shared<Watch>();
  }
  watches_[watch_id]->last_use = ++use_count_;
  ApplyEvents();
  // Any watch that has been removed meanwhile may be this one.
  std::shared_ptr<Watch> watch = removal_count == removal_count_ ? watches_.at(watch_id) : nullptr;
  if (watches_.size() > kMaxWatchCount) {
    RemoveWatch(std::ranges::min_element(watches_, {}, [](const auto& entry) {
                  return entry.second->last_use;
                })->first);
  }
  return watch;
}

void HiddenNameIndex::ApplyEvents() {
  std::array<char, size_t{16} << 10> buffer;
  bool has_lost_events = false;
  ssize_t size = 0;
  while (!has_lost_events && (size = read(events_.Get(), buffer.data(), buffer.size())) > 0) {
    inotify_event event{};
    for (const char* next = buffer.data(); next < buffer.data() + size; next += event.len) {
      std::memcpy(&event, next, sizeof(event));
      next += sizeof(event);
      has_lost_events |= (event.mask & IN_Q_OVERFLOW) != 0;
      const auto entry = watches_.find(event.wd);
      if (entry == watches_.end()) {
        continue;
      }
      Watch& watch = *entry->second;
      if ((event.mask & IN_IGNORED) != 0 || watch.names.size() > kMaxNameCount) {
        RemoveWatch(event.wd);
      } else if (event.len == 0 || *next != '.') {
        continue;
      } else if ((event.mask & kArrivalEvents) != 0) {
        watch.names[next] = (event.mask & IN_ISDIR) != 0;
      } else if (watch.is_complete) {
        watch.names.erase(next);
      } else {
        watch.names[next] = std::nullopt;
      }
    }
  }
  has_lost_events |= size < 0 && errno != EAGAIN;
  while (has_lost_events && !watches_.empty()) {
    RemoveWatch(watches_.begin()->first);
  }
}

void HiddenNameIndex::RemoveWatch(int watch_id) {
  inotify_rm_watch(events_.Get(), watch_id);
  watches_.erase(watch_id);
  ++removal_count_;
}

}  // namespace vantage::transfer
