#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"

namespace vantage::transfer {

// Inspects directories that may be on a stalled file system, with at most one blocked thread per
// path. Thread-safe.
class PathInspector {
 public:
  // Returns nothing if that fails. While it has not answered for kShareTimeout, returns its
  // previous result.
  Result<std::optional<FileStatus>> InspectPath(const std::filesystem::path& path);
  // As that, for ListPathAliases(). The result can be a few seconds old.
  Result<std::vector<std::filesystem::path>> ListAliases(const std::filesystem::path& path);

 private:
  struct Answer {
    std::optional<FileStatus> status;
    std::vector<std::filesystem::path> aliases;
  };
  struct PathState;

  Result<Answer> GetAnswer(const std::filesystem::path& path, Duration max_age);

  std::mutex mutex_;
  // One for each share and mirror that has been configured.
  std::map<std::filesystem::path, std::shared_ptr<PathState>> states_;
};

}  // namespace vantage::transfer
