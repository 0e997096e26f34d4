#pragma once

#include <functional>
#include <set>
#include <string>

#include "transfer/stored_format.h"
#include "transfer/transaction.h"

namespace vantage::transfer {

// In an upload's directory: Destination::observed.
inline constexpr const char* kObservedName = "observed";
// No entry has this path. In an observation, its change time is when that ended, and in the
// announcement of a commit when the command started.
inline constexpr std::string_view kTimePath = kReservedPrefix;
// In an observation, it makes any replacement of the entry a conflict.
inline constexpr Snapshot kUnmatchedSnapshot{.type = FileType::kSpecial};

// Bounds the recursion of every walk of a destination. No path of kMaxPathSize bytes is deeper.
inline constexpr size_t kMaxDestinationDepth = kMaxPathSize / 2;
bool IsTooDeep(std::string_view path);
// True if `path` in `directory` is a placeholder.
bool HasPlaceholder(const Directory& directory, const std::string& path);

// The file or tree that a transaction changes, and what it has observed there. Paths are relative
// to the transaction's home.
struct Destination {
  static Result<Destination> Open(TransactionOptions options);
  // Sets `target_path`, `name` and `home`, which is null if that directory is missing.
  Result<> FindHome();
  // Creates the missing parents, and for a tree its placeholder. Then calls FindHome().
  Result<> CreateHome(uint16_t tree_mode);
  // False also for a placeholder.
  Result<bool> Exists() const;

  // Returns the home's path in `options.base`.
  std::string GetHomePath() const {
    return name.empty() ? target_path : GetParentPath(target_path);
  }
  std::string GetDisplayPath() const { return options.base->GetDisplayPath(target_path); }
  bool IsConditional() const {
    return options.precondition == Precondition::kAbsent ||
           options.precondition == Precondition::kVersion;
  }
  // Converts between these paths and those of a manifest.
  std::string ToPath(std::string_view entry_path) const { return JoinPath(name, entry_path); }
  std::string ToEntryPath(std::string_view path) const;
  // A pattern also matches another case of a path if the file system does.
  bool IsExcluded(const std::string& path, bool is_directory) const;

  // Replaces `observed` by the current stamps, and by digests where a stamp can miss a write. It
  // leaves all but a few of those to ObserveContent(), because the manifest may lack their files.
  Result<> Observe();
  // Adds the digests of the remaining files that `is_selected` accepts, as long as `may_continue`.
  // Those that had a writer come first, and small ones precede large ones.
  void ObserveContent(const std::function<bool(uint64_t size, bool has_writer)>& is_selected,
                      const std::function<bool()>& may_continue);
  // Adds to `nested_homes`, as Observe() does.
  Result<> FindNestedHomes();
  // Makes each entry that changed between `start_time` and the observation count as unobserved.
  // If a symlink in the home's path did, all do. The clock that sets change times is `clock_lead`
  // ahead of FileSystem::GetTime().
  Result<> DistrustChangesSince(FileSystem::Time start_time, Duration clock_lead);
  // Returns the version that a transfer from the destination would have, if that exists. Calls
  // `check_lock` for each directory.
  Result<std::optional<Version>> ComputeVersion(
      const std::function<Result<>(const Directory&, const std::string& path)>& check_lock) const;

  TransactionOptions options;
  ExcludeList folded_excludes;
  // In `options.base`.
  std::string target_path;
  DirectoryPointer home;
  // As TransactionRecord::name.
  std::string name;
  SnapshotTable observed;
  // The observed files whose stamps can miss a write. A key is a sort prefix and a path.
  SnapshotTable unreliable_files;
  // False once a rename has shown that a directory must be emptied instead, as on overlayfs.
  bool moves_directories = true;
  // The directories below the home in which a walk has met a reserved name.
  std::set<std::string> nested_homes;
};

// Returns the one of `candidates` that the file system of `directory` treats as equal to `name`.
// It asks that file system, by creating `name` in a temporary subdirectory.
Result<std::optional<std::string>> FindEqualName(FileSystem& file_system,
                                                 const Directory& directory,
                                                 const std::string& name,
                                                 std::vector<std::string> candidates);
tl::unexpected<Error> MakeCollisionError(std::string_view display_path, std::string_view name,
                                         std::string_view other_name);
tl::unexpected<Error> MakeConflictError(std::string_view display_path);

}  // namespace vantage::transfer
