#pragma once

// An unmounted disk leaves an ordinary directory, so only a record tells the two apart. A mount
// point that shows other storage than the recorded one counts as unmounted too.

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "file_system/file_system.h"
#include "io/mount_table.h"
#include "transfer/exclude_list.h"

namespace vantage::transfer {

struct MountRecord {
  std::string key;
  // Parents come first. MountedStorage::is_whole_file_system is not stored.
  MountPoints mount_points;
  // The mount points of other keys, latest first. They apply again when their key returns, as after
  // the rollback of a symlink.
  std::vector<std::pair<std::string, MountPoints>> earlier_keys;

  static Result<MountRecord> Decode(ByteView content);
  Bytes Encode() const;

  bool operator==(const MountRecord&) const = default;
};

inline constexpr std::string_view kShareMountsDirectoryName = "share-mounts";
inline constexpr std::string_view kMirrorMountsSuffix = ".mounts";

// True if another whole file system, or another directory of the recorded one, may replace the
// storage at `mount_point`. The bare mount point of a missing disk is neither.
using ReplacementPredicate = std::function<bool(const std::string& mount_point)>;

// With kRead, the result is the same, and the record stays unchanged.
enum class RecordAccess : uint8_t { kUpdate, kRead };

struct MountComparison {
  // The reading that was compared with the record.
  MountListing listing;
  std::vector<std::string> unmounted_paths;
};

// Adds the mount points at, above and below the canonical `path` to the file `record_path`, and
// finds those of earlier calls with the same `key` that are not mounted now. Forgets one below
// `path` whose directory has been removed from its disk. Fails if the record is damaged; errors
// name local paths. Thread-safe. With `root`, a handle of `path`, renaming that removes nothing.
Result<MountComparison> CompareMounts(const std::filesystem::path& record_path,
                                      const std::string& key, const std::string& path,
                                      const ReplacementPredicate& may_be_replaced,
                                      RecordAccess access = RecordAccess::kUpdate,
                                      const Directory* root = nullptr);
// Returns only MountComparison::unmounted_paths.
Result<std::vector<std::string>> FindUnmountedPaths(const std::filesystem::path& record_path,
                                                    const std::string& key, const std::string& path,
                                                    const ReplacementPredicate& may_be_replaced);
// Fails if any of `record_paths` names a mount point at or above `path` that has neither its
// recorded storage nor a replacement as in ReplacementPredicate. Writes nothing.
Result<> CheckAncestorsAreMounted(const std::vector<std::filesystem::path>& record_paths,
                                  const std::string& path);
// Returns the records of all shares and mirrors, including those that are no longer configured.
Result<std::vector<std::filesystem::path>> ListMountRecords(
    const std::filesystem::path& state_directory);
tl::unexpected<Error> MakeUnmountedError(const std::string& mount_point,
                                         const std::filesystem::path& record_path);

// True if `other_path` is at or above `path`, or below it and not excluded.
bool OverlapsTree(std::string_view other_path, std::string_view path, const ExcludeList& excludes);

// The mounts that a command or a request found at its start. All paths are absolute and canonical.
class MountGuard {
 public:
  MountGuard() = default;
  // Reads the mount table.
  explicit MountGuard(std::string path);
  MountGuard(std::string path, MountPoints mount_points)
      : path_(std::move(path)), mount_points_(std::move(mount_points)) {}

  const std::string& GetPath() const { return path_; }
  // Returns the mount points below `path`, relative to it.
  std::set<std::string> ListInnerMountPoints(const std::string& path) const;
  // True if `handle`, opened at `path`, is on the storage that was mounted there or above.
  // Unlike CheckMounts(), this holds for all that is read through the handle, whatever is mounted
  // before or afterwards.
  Result<bool> IsOnKnownStorage(const std::string& path, const FileHandle& handle,
                                const MountLister& list_mounts = CreateMountLister()) const;

  // Fails if a mount that overlapped the tree at the canonical `path` has gone or been replaced.
  Result<> CheckMounts(const std::string& path, const ExcludeList& excludes) const;

 private:
  std::string path_;
  Result<MountPoints> mount_points_;
};

}  // namespace vantage::transfer
