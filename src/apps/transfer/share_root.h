#pragma once

#include "config/config.h"
#include "file_system/file_system.h"
#include "transfer/path_inspector.h"

namespace vantage::transfer {

struct ShareRoot {
  DirectoryPointer directory;
  // The paths in the share at which a file system was mounted earlier, and is not now.
  std::vector<std::string> unmounted_paths;
};

// Opens the directory of `share` for one request. Fails with kDenied if its path passes through a
// symlink that a member or an unprivileged user could have aimed at another's files, or if the
// opened directory violates the conditions of CheckShares(). Fails with kIo while the file system
// that last held the share is not mounted.
Result<ShareRoot> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector);

}  // namespace vantage::transfer
