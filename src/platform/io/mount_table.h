#pragma once

#include <filesystem>
#include <vector>

#include "base/error.h"

namespace vantage {

// Returns every path without symlinks by which this process can reach `path`, which need not exist.
// Bind mounts give it several, each with other ancestors. The order is the same for all of them.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path);

// Returns the deepest mount point at or above the canonical `path` that shows something other than
// the directory beneath it, or "/". A bind mount of a directory onto itself, as in a sandbox of
// systemd, does not count. Accesses no mount, and `path` need not exist.
Result<std::filesystem::path> FindMountPoint(const std::filesystem::path& path);

}  // namespace vantage
