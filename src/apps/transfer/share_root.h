#pragma once

#include <functional>

#include "config/config.h"
#include "file_system/file_system.h"
#include "transfer/mount_record.h"
#include "transfer/path_inspector.h"

namespace vantage::transfer {

// A mirror whose copy overlaps a share.
struct OfferedMirror {
  // In the share. Empty if the copy contains the share.
  std::string path;
  // Runs CheckCopyIsFilled().
  std::function<Result<>()> check_is_filled;
  MirrorConfig config;
};

// The parts of a share whose emptiness may not mean that their entries have been deleted.
struct ShareLayout {
  // The paths in the share at which a file system was mounted earlier, and is not now.
  std::vector<std::string> unmounted_paths;
  std::vector<OfferedMirror> mirrors;
  // Has the share's path, and the mounts below it.
  MountGuard inner_mounts;

  // True if `path` is at or below the copy of a mirror.
  bool IsMirrored(std::string_view path) const;
};

struct ShareRoot {
  DirectoryPointer directory;
  ShareLayout layout;
};

// A probe neither records nor logs anything, also fails for a missing mount below the root, and
// has errors that name local paths.
enum class RootUse : uint8_t { kRequest, kProbe };

// Opens the directory of `share` for one request. Fails with kDenied if its path passes through a
// symlink that a member or an unprivileged user could have aimed at another's files, or if the
// opened directory violates the conditions of CheckShares(). Fails with kIo while the file system
// that last held the share is not mounted.
Result<ShareRoot> OpenShareRoot(const ShareConfig& share, const Config& config,
                                PathInspector& inspector, RootUse use = RootUse::kRequest);

// Returns a random number other than zero that changes if this node's `state_dir` is lost or
// restored from a backup. The share may then have lost files that nobody has deleted. No property
// of its directory can rule that out, because a disk image reproduces them all. While its file is
// damaged, the result changes with each start.
Result<uint64_t> LoadStorageId(const ShareConfig& share, const Config& config);
// Fails if that file is unreadable or damaged. Errors name local paths.
Result<> CheckStorageRecord(const ShareConfig& share, const Config& config);

}  // namespace vantage::transfer
