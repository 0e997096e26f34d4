#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/error.h"

namespace vantage {

// Returns every path without symlinks by which this process can reach `path`, which need not exist.
// Bind mounts give it several, each with other ancestors. The order is the same for all of them.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path);

// Returns the mount points at, above or below the canonical `path` that show something other than
// the directory beneath them. A bind mount of a directory onto itself, as in a sandbox of systemd,
// does not count. Accesses no mount.
Result<std::set<std::filesystem::path>> ListMountPoints(const std::filesystem::path& path);

}  // namespace vantage
