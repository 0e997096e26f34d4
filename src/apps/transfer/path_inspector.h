#pragma once

#include <filesystem>
#include <functional>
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
  // Returns each of `paths` with its ListPathAliases(), which can be a few seconds old. The paths
  // are inspected concurrently, and one that has answered before is waited for only briefly.
  Result<std::vector<std::vector<std::filesystem::path>>> ListAliases(
      const std::vector<std::filesystem::path>& paths);

 private:
  struct Answer {
    std::optional<FileStatus> status;
    std::vector<std::filesystem::path> aliases;
  };
  struct PathState;
  // Waits until an inspection has run for `refresh_timeout`, or the first one for kShareTimeout.
  using AnswerWaiter = std::function<Answer(Duration refresh_timeout)>;

  // Starts one unless one is running, or the last answer is younger than `max_age`.
  Result<AnswerWaiter> StartInspection(const std::filesystem::path& path, Duration max_age);

  std::mutex mutex_;
  // One for each share and mirror that has been configured.
  std::map<std::filesystem::path, std::shared_ptr<PathState>> states_;
};

}  // namespace vantage::transfer
