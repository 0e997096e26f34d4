#pragma once

#include <filesystem>
#include <vector>

namespace vantage {

// Returns every path without symlinks by which this process can reach `path`, which need not exist.
// Bind mounts give it several, each with other ancestors. The order is the same for all of them.
// With `includes_inaccessible`, it adds those that a missing permission keeps it from confirming.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path,
                                                   bool includes_inaccessible = false);

// Returns paths at or below which are all aliases of `path` and of its descendants. It accesses no
// other mount, which may be stalled, so it also lists those that a later mount hides.
std::vector<std::filesystem::path> ListSubtreeAliases(const std::filesystem::path& path);

// Returns "DEVICE/PATH", which names the canonical `path` in every mount namespace. It is empty if
// no mount is known.
std::filesystem::path GetDevicePath(const std::filesystem::path& path);
// The inverse, in this namespace. It accesses no mount, so it also lists the hidden paths.
std::vector<std::filesystem::path> ResolveDevicePath(const std::filesystem::path& device_path);

}  // namespace vantage
