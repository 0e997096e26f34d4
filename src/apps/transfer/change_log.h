#pragma once

#include <functional>
#include <optional>
#include <string>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// A tree's staging directory lists in this file the paths that unfinished transfers may have
// written or deleted. NUL bytes separate them. One that starts with "/" is no path, but the origin
// of those that follow. The number of further leading "/" is their ChangeType.
inline constexpr const char* kChangeLogName = "changes";

enum class ChangeType : uint8_t {
  kWrite,
  kDeletion,
  // An entry that was equal to the source's. It only identifies that source.
  kUnchanged,
  // An entry that kept its content and got a new time, or a directory that got a new mode.
  kAttributes,
};

struct Change {
  // DestinationOptions::origin of the transfer. Empty if it is unknown.
  std::string origin;
  std::string path;
  ChangeType type = ChangeType::kWrite;
  // Set by PruneChangeLog() for a deletion whose entry is gone.
  bool is_completed_deletion = false;
};
using ChangePredicate = std::function<Result<bool>(const Change& change)>;

// Appends to a change log. A path may be written only after a Sync() that follows its addition.
class ChangeLogWriter {
 public:
  explicit ChangeLogWriter(const Directory& staging, std::string name = kChangeLogName)
      : staging_(staging), name_(std::move(name)) {}

  Result<> AddPath(std::string_view origin, std::string_view path,
                   ChangeType type = ChangeType::kWrite);
  // Adds the first unchanged entries of `manifest`, for a transfer that may write nothing.
  Result<> AddUnchangedEntries(std::string_view origin, Manifest& manifest);
  // Adds what DeleteRecursively() is about to delete at and below `path` in `tree`, except the
  // directories, which it may keep.
  Result<> AddDeletedEntry(std::string_view origin, const Directory& tree, const std::string& path,
                           const ExcludeList& excludes);
  Result<> Sync();

 private:
  Result<> Flush();

  const Directory& staging_;
  const std::string name_;
  Descriptor file_;
  std::string buffer_;
  // The prefix and the origin of the last path in `buffer_`.
  std::string origin_;
};

// Lists every entry of `tree` in the log. This suits the staging directories of versions 0.1.0 and
// 0.2.0, which recorded no paths.
Result<> LogAllEntries(const Directory& tree, const Directory& staging);

// Drops the kWrite and kAttributes paths that `tree` lacks, and those for which `is_replaced`
// holds. Returns one remaining path that is not kUnchanged.
Result<std::optional<std::string>> PruneChangeLog(const Directory& tree, const Directory& staging,
                                                  const ChangePredicate& is_replaced);

// Drops the changes of `subdirectory` itself, and those below it for which `is_replaced` holds.
// That function gets paths relative to `subdirectory`.
Result<> PruneSubdirectoryChanges(const Directory& tree, const Directory& staging,
                                  const Directory& subdirectory,
                                  const ChangePredicate& is_replaced);

// False if the log of `tree` has no change at or below its subdirectory `subdirectory`, and no
// deletion above it.
Result<bool> MayHaveChanged(const Directory& tree, const Directory& staging,
                            const Directory& subdirectory);

}  // namespace vantage::transfer
