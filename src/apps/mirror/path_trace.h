#pragma once

#include <string>
#include <vector>

#include "file_system/file_system.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// The entries that the resolution of a path in a share depends on.
struct PathTrace {
  // In the order of the lookups. Entry::path is relative to the share, and has no symlink above its
  // last name. A file has no digest.
  std::vector<Entry> entries;
  std::string resolved_path;

  // An absolute path or target starts at `share_root`, which only "/" permits.
  static Result<PathTrace> Resolve(const Directory& share_root, const std::string& path);
};

}  // namespace vantage::transfer
