#pragma once

// The entries by which a commit locks a directory, and marks it as incomplete. Each is a
// "container": a directory with a reserved name, whose one child is a transaction's stage.

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/emptiness_markers.h"

namespace vantage::transfer {

// A transaction that reports no progress for this long loses its locks and its turn.
inline constexpr Duration kProgressTimeout = 10s;
inline constexpr Duration kProgressInterval = 2s;

// A stage is named by its transaction's ID. It has one of these suffixes from before its first
// change until after its last. With the first, its directory is incomplete meanwhile.
inline constexpr std::string_view kApplyingSuffix = ".applying";
inline constexpr std::string_view kAtomicSuffix = ".atomic";
// Takes the place of the ID in a marker for entries that a commit has not transferred.
inline constexpr std::string_view kFailureOwner = "failed";
inline constexpr const char* kNamesFile = "names";
inline constexpr size_t kStagedNameSize = 32;
// An empty directory in a new tree, until the first commit there. Its modification time shows the
// progress of a transaction.
inline constexpr const char* kUncommittedName = ".vantage-partial-new";

enum class ContainerKind : uint8_t {
  // Not yet locked, or no longer needed.
  kIdle,
  kLock,
  // Formerly a lock.
  kRevoked,
  // The staging directory of a tree, from a release before 0.3.0.
  kOld,
};

struct Marker {
  std::string name;
  ContainerKind kind = ContainerKind::kIdle;
  // Empty if the container is.
  std::string stage_name;

  std::string GetOwner() const { return stage_name.substr(0, stage_name.find('.')); }
  // It has changed, or may be changing, its directory.
  bool IsActive() const { return kind != ContainerKind::kIdle && stage_name != GetOwner(); }
  bool IsIncomplete() const { return IsActive() && stage_name.ends_with(kApplyingSuffix); }
  bool operator==(const Marker&) const = default;
};

std::optional<ContainerKind> GetContainerKind(std::string_view name);
// Returns the name under which any release stages the file at `path` of a tree.
std::string GetStagedName(std::string_view path);
// Before 0.3.0, for the lone file `name`, or for a tree if that is empty.
std::string GetOldStagingName(std::string_view name);
// `kind` is kIdle or kRevoked.
std::string GenerateContainerName(FileSystem& file_system, ContainerKind kind);
// In a sticky directory, where nobody could revoke another user's lock, each user has one.
Result<std::string> GetLockName(FileSystem& file_system, const Directory& directory);
// Returns the error by which a transfer waits for another.
tl::unexpected<Error> MakeBusyError(std::string_view display_path);
// True if the last of the modification times that `status` gets as progress is too old.
bool IsStalled(FileSystem& file_system, const FileStatus& status, Duration timeout);

// Returns nothing unless `name` is a container.
Result<std::optional<Marker>> ReadMarker(const Directory& directory, const std::string& name);
// Returns the paths in `directory` that the marker's owner may have changed, if they are known.
Result<std::optional<std::vector<std::string>>> ReadMarkedPaths(const Directory& directory,
                                                                const Marker& marker);
bool IsEmptinessMarker(const Directory& directory, const Marker& marker);
// True if the owner of the kLock `marker` has made no progress for kProgressTimeout.
Result<bool> IsLockStalled(FileSystem& file_system, const Directory& directory,
                           const Marker& marker);
// Renames the container `name` if it exists, which ends its owner's ability to change `directory`.
Result<> RevokeMarker(FileSystem& file_system, const Directory& directory, const std::string& name);
// Ends the meaning of a revoked marker, and deletes it unless it holds displaced entries.
Result<> ClearMarker(FileSystem& file_system, const Directory& directory, Marker marker);
// Deletes an inactive container if its stage has only its list of names. A power loss must not then
// bring back the stage's entries or its suffix, so that `needs_sync` unless the caller has synced.
Result<> DeleteContainer(const Directory& directory, const Marker& marker, bool needs_sync);
// Durably marks `directory` as incomplete, because its entries `names` were not transferred.
Result<> MarkFailures(FileSystem& file_system, const Directory& directory,
                      const std::vector<std::string>& names);

// A "placeholder" is the root of a new tree that has kUncommittedName, and only reserved names. It
// holds the transactions that are creating that tree, and counts as absent.
bool IsPlaceholder(const std::vector<DirectoryEntry>& children);
// Creates the placeholder `name` atomically and durably, unless that name exists.
Result<> CreatePlaceholder(FileSystem& file_system, const Directory& parent,
                           const std::string& name, uint16_t mode);
// Deletes `directory` if it is a placeholder with nothing in it. `id` names the caller's lock.
Result<> RemovePlaceholder(FileSystem& file_system, const Directory& directory,
                           const std::string& id);
// Returns why the placeholder `directory` is no source: kOverloaded while it is being filled.
tl::unexpected<Error> MakePlaceholderError(FileSystem& file_system, const Directory& directory);

// Lists a directory of a source, without its reserved names, or returns nothing for a placeholder.
// Fails with kOverloaded while a commit is changing it, and with kIo if it is incomplete. A tree is
// one version if two consecutive walks list each directory in this way before they inspect its
// children, and find equal statuses.
Result<std::optional<std::vector<DirectoryEntry>>> ListSourceDirectory(
    FileSystem& file_system, const Directory& directory,
    EmptinessMarkers markers = EmptinessMarkers::kRefuse);

// Fails if a release before 0.3.0 has marked a tree around the source `root` as incomplete.
Result<> CheckEnclosingTrees(FileSystem& file_system, const Directory& root);

}  // namespace vantage::transfer
