#pragma once

// What the commits to a share have displaced. Paths are relative to `share`, the share's root.

#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/manifest.h"
#include "transfer/retention.h"

namespace vantage::transfer {

struct HistoryEntry {
  std::string id;
  std::string member;
  FileSystem::Time time;
  Version version{};
  // The commit's destination, without symlinks.
  std::string path;
  // False if the commit was interrupted.
  bool is_complete = true;
};

// Returns the retained commits at or below `path`, and those above it that displaced something
// there, newest first.
Result<std::vector<HistoryEntry>> ListHistory(FileSystem& file_system, const Directory& share,
                                              const std::string& path, const Retention& retention);

// An ordinary file or tree. `path` in `root` has no symlink and no reserved name.
struct RetainedEntry {
  DirectoryPointer root;
  std::string path;
};

// Returns what the commit `id` replaced or deleted at or below `path`. A symlink of the present
// tree is followed only as far as the commit's destination, in which the commit has followed none.
Result<RetainedEntry> OpenRetainedEntry(FileSystem& file_system, const Directory& share,
                                        const std::string& path, const Retention& retention,
                                        const std::string& id);

// Deletes the expired commits and abandoned transactions, saves the ages of the others, and
// collects what interrupted commits have displaced. Lists every directory of the share, so call it
// rarely: each commit also deletes the expired commits of its file system.
Result<> SweepShare(FileSystem& file_system, const Directory& share, const Retention& retention);

// `history` is a directory named kHistoryName.
Result<> DeleteExpiredCommits(FileSystem& file_system, const DirectoryPointer& history,
                              const Retention& retention);

// Deletes the expired commits, and the staged files of the interrupted transactions on the file
// system of `home` unless their destination is `spared_path`. Returns true if there were any.
Result<bool> FreeShareSpace(FileSystem& file_system, const Directory& share,
                            const Retention& retention, const Directory& home,
                            const std::string& spared_path);

// Returns the names of the shares whose periods keep the retained data in `share`.
Result<std::set<std::string>> ListRetainingShares(FileSystem& file_system, const Directory& share,
                                                  const Retention& retention);

// Returns the path in `share` of `absolute_path`, to which `requested_path` has led. Fails if that
// is outside, or is staged or retained data.
Result<std::string> GetSharePath(const Directory& share, const std::string& absolute_path,
                                 const std::string& requested_path);
// Returns `path` without the symlinks that lead to directories. It need not exist.
Result<std::string> ResolveSharePath(const Directory& share, const std::string& path);

}  // namespace vantage::transfer
