#include "io/mount_table.h"

namespace vantage {

// The callers compare the identities of directories, which a second drive letter does not change.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path) {
  return {path};
}

TreeAliasFinder CreateTreeAliasFinder() {
  return [](const std::filesystem::path& root) { return TreeAliases{ListPathAliases(root), {}}; };
}

// A missing disk leaves no drive, or a mount point that cannot be opened, and never an ordinary
// directory.
Result<MountPoints> ListMountPoints(const std::filesystem::path& /*path*/) { return MountPoints(); }

MountLister CreateMountLister() {
  return [](const std::filesystem::path&) { return Result<MountListing>(MountListing()); };
}

// No record has a mount point.
bool IsMissingFromMounts(const std::filesystem::path& /*path*/,
                         const std::filesystem::path& /*root*/,
                         const MountPoints& /*mount_points*/) {
  return false;
}

// Only shares need it, and Windows has none.
std::string GetDirectoryIdentity(const std::filesystem::path& /*path*/) { return ""; }

}  // namespace vantage
