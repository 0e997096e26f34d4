#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"

namespace vantage {

// Returns every path without symlinks by which this process can reach `path`, which need not exist.
// Bind mounts give it several, each with other ancestors. The order is the same for all of them.
std::vector<std::filesystem::path> ListPathAliases(const std::filesystem::path& path);

// The paths that lead into a directory tree.
struct TreeAliases {
  // The ListPathAliases() of its root.
  std::vector<std::filesystem::path> root_aliases;
  // The other paths of each mount point below its root. Listing them accesses no file system.
  std::map<std::filesystem::path, std::vector<std::filesystem::path>> mount_aliases;
};
using TreeAliasFinder = std::function<TreeAliases(const std::filesystem::path& root)>;

// Reads the mount table once, for all calls of the result, which is thread-safe.
TreeAliasFinder CreateTreeAliasFinder();

// What a mount point shows.
struct MountedStorage {
  // Survives a reboot, and differs for another disk or directory. Empty if it is unknown.
  std::string identity;
  // False for a bind mount of a subdirectory, which can be the mount point of a missing disk.
  bool is_whole_file_system = false;
  // Equal for the directories of one file system. A reboot can change it, except on ext4 and Btrfs.
  std::string file_system_id;

  bool operator==(const MountedStorage&) const = default;
};
using MountPoints = std::map<std::filesystem::path, MountedStorage>;

// Returns the mount points at, above or below the canonical `path` that show something other than
// the directory beneath them. A bind mount of a directory onto itself, as in a sandbox of systemd,
// does not count, nor does a mount that another hides. Accesses only mounts of local disks.
Result<MountPoints> ListMountPoints(const std::filesystem::path& path);

// What one reading of the mount table says about a path.
struct MountListing {
  // As ListMountPoints().
  MountPoints mount_points;
  // That of the mount which shows the path. A later mount can reuse it, unless this one still has
  // an open handle.
  uint64_t mount_id = 0;
};
using MountLister = std::function<Result<MountListing>(const std::filesystem::path& path)>;

// Each call of the result uses the current table, which it reads again only after a change. For one
// thread at a time.
MountLister CreateMountLister();

// True if `path` does not exist at an instant when ListMountPoints(`root`) is `mount_points`.
bool IsMissingFromMounts(const std::filesystem::path& path, const std::filesystem::path& root,
                         const MountPoints& mount_points);

// Returns a text that survives a reboot and a rename, and that a new directory or a copy lacks if
// the file system records creation times. It is empty unless `path` is a directory.
std::string GetDirectoryIdentity(const std::filesystem::path& path);

}  // namespace vantage
