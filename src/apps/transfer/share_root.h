#pragma once

#include "config/config.h"
#include "transfer/file_system.h"
#include "transfer/path_inspector.h"

namespace vantage::transfer {

// Opens the directory of `share` for one request. Fails with kDenied if its path passes through a
// symlink that a member or an unprivileged user could have aimed at another's files, or if the
// opened directory violates the conditions of CheckShares().
Result<Directory> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector);

}  // namespace vantage::transfer
