#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"

namespace vantage {

// Finds out whether any upload to a share can succeed. An administrator may own the root, and give
// the daemon only directories or disks at any depth, so it searches for one writable directory.
class WriteProbe {
 public:
  // Blocks while the disk of that directory does. Each call continues the search of a large tree,
  // and returns the result of the last complete one.
  Result<> CheckTree(const transfer::Directory& root);

 private:
  // Adds what may be writable below the directory at `path`. Returns false if that is unknown.
  bool AddCandidates(const transfer::Directory& directory, const std::string& path);

  // The directory that was writable last.
  std::string writable_path_;
  // The directories that the search has yet to visit.
  std::vector<std::string> candidates_;
  Result<> status_;
  Instant next_write_time_ = kDistantPast;
};

}  // namespace vantage
