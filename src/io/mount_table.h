#pragma once

#include <filesystem>
#include <vector>

namespace vantage {

// Returns every path without symlinks by which this process can reach `path`, which need not exist.
// Bind mounts give it several, each with other ancestors. The order is the same for all of them.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path);

}  // namespace vantage
