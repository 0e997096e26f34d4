#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "file_system/file_system.h"

namespace vantage::transfer {

// Inspects directories that may be on a stalled file system, with at most one blocked thread per
// path. Thread-safe.
class PathInspector {
 public:
  // Returns nothing if that fails. While it has not answered for kShareTimeout, returns its
  // previous result.
  Result<std::optional<FileStatus>> InspectPath(const std::filesystem::path& path);

 private:
  struct PathState;

  std::mutex mutex_;
  // One for each share that has been configured.
  std::map<std::filesystem::path, std::shared_ptr<PathState>> states_;
};

}  // namespace vantage::transfer
