#include "transfer/mount_locks.h"

#include <fcntl.h>

#include <set>

#include "io/mount_table.h"
#include "transfer/path_set.h"
#include "transfer/result_macros.h"
#include "transfer/staging.h"

namespace vantage::transfer {
namespace {

// A byte-range lock, because scripts use flock() on directories for their own purposes.
struct flock MakeLock(int16_t type) { return {.l_type = type, .l_len = 1}; }

std::filesystem::path GetDescriptorPath(const Directory& directory) {
  return fmt::format("/proc/self/fd/{}", directory.Get());
}

// Any reader of `directory` can lock it, so the lock counts only if no staging directory can tell.
Result<> CheckIsUnlocked(const Directory& directory) {
  struct flock lock = MakeLock(F_WRLCK);
  if (fcntl(directory.Get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
      ListPathAliases(GetDescriptorPath(directory), /*includes_inaccessible=*/true) !=
          directory.ListAliases()) {
    return MakeLockedError(directory.GetDisplayPath());
  }
  return {};
}

// Returns paths relative to `tree`.
std::vector<std::string> ListMountedSubdirectories(const Directory& tree,
                                                   const ExcludeList& excludes) {
  std::error_code error;
  const std::string prefix = std::filesystem::weakly_canonical(GetDescriptorPath(tree), error) / "";
  std::set<std::filesystem::path> visited_paths;
  std::vector<std::string> relative_paths;
  for (const auto& alias : ListSubdirectoryAliases(GetDescriptorPath(tree), excludes)) {
    if (visited_paths.contains(alias)) {
      continue;
    }
    for (const auto& path : ListPathAliases(alias, /*includes_inaccessible=*/true)) {
      if (visited_paths.insert(path).second && path.native().starts_with(prefix)) {
        relative_paths.push_back(path.native().substr(prefix.size()));
      }
    }
  }
  return relative_paths;
}

}  // namespace

Result<MountLocks> MountLocks::LockSubdirectories(const Directory& tree,
                                                  const ExcludeList& excludes) {
  MountLocks locks;
  for (const std::string& path : ListMountedSubdirectories(tree, excludes)) {
    Result<Directory> directory = tree.OpenDirectory(path);
    if (IsOverloaded(directory)) {
      return tl::unexpected(directory.error());
    }
    // A transfer changes nothing in a directory that it cannot read.
    if (!directory) {
      continue;
    }
    ASSIGN_OR_RETURN(const struct stat status, InspectFile(directory->Get(), path));
    const struct flock lock = MakeLock(F_RDLCK);
    // Without support for locks, only the ticket shows this transfer.
    fcntl(directory->Get(), F_OFD_SETLK, &lock);
    locks.directories_.try_emplace({status.st_dev, status.st_ino}, std::move(*directory));
  }
  return locks;
}

Result<> MountLocks::CheckOtherLocks(const Directory& directory) const {
  for (const auto& [inode, subdirectory] : directories_) {
    RETURN_IF_ERROR(CheckIsUnlocked(subdirectory));
  }
  const auto check_directory = [this](const Directory& candidate) -> Result<> {
    ASSIGN_OR_RETURN(const struct stat status,
                     InspectFile(candidate.Get(), candidate.GetDisplayPath()));
    if (directories_.contains({status.st_dev, status.st_ino})) {
      return {};
    }
    // An ancestor has an O_PATH descriptor, and need not be readable.
    const Result<> result = candidate.OpenDirectory("").and_then(CheckIsUnlocked);
    return IsOverloaded(result) ? result : Result<>();
  };
  RETURN_IF_ERROR(check_directory(directory));
  return VisitAncestors(directory, check_directory);
}

}  // namespace vantage::transfer
