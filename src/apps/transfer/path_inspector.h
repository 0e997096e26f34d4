#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/error.h"

namespace vantage::transfer {

// Calls stat() for paths that may be on a stalled file system, with at most one blocked thread per
// path and query. Thread-safe.
class PathInspector {
 public:
  // Returns nothing if stat() fails. While it has not answered for kShareTimeout, returns its
  // previous result.
  Result<std::optional<struct stat>> InspectPath(const std::filesystem::path& path);
  // Returns ListSubtreeAliases(), or "/" while that has not answered for kShareTimeout.
  std::vector<std::filesystem::path> FindSubtreeAliases(const std::filesystem::path& path);

 private:
  enum class Query : uint8_t { kStatus, kAlias };
  struct Answer {
    std::optional<struct stat> status;
    std::vector<std::filesystem::path> aliases = {"/"};
  };
  struct PathState;

  static Answer ComputeAnswer(const std::filesystem::path& path, Query query);
  Result<Answer> RunQuery(const std::filesystem::path& path, Query query);

  std::mutex mutex_;
  // One for each query of each share that has been configured.
  std::map<std::pair<std::filesystem::path, Query>, std::shared_ptr<PathState>> states_;
};

}  // namespace vantage::transfer
