#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "file_system/file_system.h"
#include "io/descriptor.h"

namespace vantage::transfer {

// Remembers the result of Directory::ListHiddenChildren() for the most recently used directories,
// and keeps it current with inotify. It requires a file system on which only this kernel changes
// names. No thread does disk I/O while it holds the mutex.
class HiddenNameIndex {
 public:
  using Listing = Result<std::vector<DirectoryEntry>>;

  // `descriptor` is open for reading. `list_directory` runs if the index lacks that directory.
  Listing ListNames(int descriptor, const std::function<Listing()>& list_directory);

 private:
  struct Watch {
    // Whether each is a directory. Until `is_complete`, a name that has left stays without a value,
    // because a running listing may still return it.
    std::map<std::string, std::optional<bool>> names;
    bool is_complete = false;
    uint64_t last_use = 0;
  };

  // Returns null if the directory cannot be watched.
  std::shared_ptr<Watch> WatchDirectory(int descriptor);
  // These two require `mutex_`.
  void ApplyEvents();
  void RemoveWatch(int watch_id);

  std::mutex mutex_;
  Descriptor events_;
  // A watch that has left this map gets no further events.
  std::map<int, std::shared_ptr<Watch>> watches_;
  uint64_t use_count_ = 0;
  uint64_t removal_count_ = 0;
};

}  // namespace vantage::transfer
