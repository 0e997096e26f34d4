#include "transfer/change_log.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <vector>

#include "transfer/case_folding.h"
#include "transfer/result_macros.h"
#include "transfer/tree_walker.h"

namespace vantage::transfer {
namespace {

constexpr size_t kBufferSize = size_t{64} << 10;
constexpr const char* kNewChangeLogName = "changes.new";
constexpr size_t kMaxUnchangedEntryCount = 1000;

std::string GetOriginPrefix(ChangeType type) {
  return std::string(static_cast<size_t>(type) + 1, '/');
}

Result<> ReplaceLog(const Directory& staging,
                    const std::function<Result<>(ChangeLogWriter& writer)>& add_paths) {
  RETURN_IF_ERROR(staging.OpenFile(kNewChangeLogName, O_WRONLY | O_CREAT | O_TRUNC));
  ChangeLogWriter writer(staging, kNewChangeLogName);
  RETURN_IF_ERROR(add_paths(writer));
  RETURN_IF_ERROR(writer.Sync());
  if (renameat(staging.Get(), kNewChangeLogName, staging.Get(), kChangeLogName) != 0) {
    return MakeFileError("replace", staging.GetDisplayPath(kChangeLogName));
  }
  return staging.Sync();
}

Result<> VisitLoggedPaths(const Directory& staging,
                          const std::function<Result<>(const Change& change)>& visit) {
  const std::string display_path = staging.GetDisplayPath(kChangeLogName);
  ASSIGN_OR_RETURN(const Descriptor file, staging.OpenFile(kChangeLogName, O_RDONLY));
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file.Get(), display_path));
  const auto size = static_cast<uint64_t>(status.st_size);
  std::string origin;
  ChangeType type = ChangeType::kWrite;
  std::string path;
  for (uint64_t offset = 0; offset < size; offset += kBufferSize) {
    Bytes buffer(std::min<uint64_t>(kBufferSize, size - offset));
    RETURN_IF_ERROR(ReadFileRange(file, offset, buffer, display_path));
    for (const char byte : AsText(buffer)) {
      if (byte != '\0') {
        path += byte;
      } else if (path.starts_with('/')) {
        type = path.starts_with("//") ? ChangeType::kDeletion : ChangeType::kWrite;
        type = path.starts_with("///") ? ChangeType::kUnchanged : type;
        type = path.starts_with("////") ? ChangeType::kAttributes : type;
        origin = std::exchange(path, {}).substr(GetOriginPrefix(type).size());
      } else if (!path.empty()) {
        RETURN_IF_ERROR(visit({origin, std::exchange(path, {}), type}));
      }
    }
  }
  return {};
}

// Omits staging directories.
Result<> VisitDescendants(const Directory& tree, const std::string& path,
                          const ExcludeList& excludes,
                          const std::function<Result<>(const TreeEntry& item)>& visit) {
  for (TreeWalker walker(tree, excludes, path); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
    if (item.IsStaging()) {
      walker.SkipChildren(item);
    } else if (item.path != path && item.entry.type != EntryType::kDirectoryEnd) {
      RETURN_IF_ERROR(visit(item));
    }
  }
  return {};
}

// True also if that cannot be determined.
bool MayHaveEntry(const Directory& tree, const std::string& path) {
  // A path through a symlink names another entry.
  const Result<std::optional<Directory>> parent = tree.FindDirectory(GetParentPath(path));
  if (!parent || !*parent) {
    return !parent;
  }
  struct stat status;
  return fstatat((*parent)->Get(), GetFileName(path).c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 ||
         (errno != ENOENT && errno != ENAMETOOLONG && errno != EINVAL && errno != EILSEQ);
}

bool IsCompletedDeletion(const Directory& tree, const Change& change) {
  return change.type == ChangeType::kDeletion && !MayHaveEntry(tree, change.path);
}

// Returns the normalized paths that lead from `tree` to `subdirectory`, through any mount.
std::vector<std::string> ListRelativePaths(const Directory& tree, const Directory& subdirectory,
                                           std::string (*normalize_path)(const std::string& path)) {
  const std::vector<std::filesystem::path> aliases = subdirectory.ListAliases();
  std::vector<std::string> relative_paths;
  for (const std::filesystem::path& tree_alias : tree.ListAliases()) {
    const std::string prefix = normalize_path(tree_alias);
    for (const std::filesystem::path& alias : aliases) {
      if (const std::string path = normalize_path(alias); path.starts_with(prefix)) {
        relative_paths.push_back(path.substr(prefix.size()));
      }
    }
  }
  return relative_paths;
}

}  // namespace

Result<> ChangeLogWriter::AddPath(std::string_view origin, std::string_view path, ChangeType type) {
  const std::string prefixed_origin = GetOriginPrefix(type).append(origin);
  if (buffer_.empty() || prefixed_origin != origin_) {
    origin_ = prefixed_origin;
    // The first separator ends a path that a crash has truncated.
    buffer_.append(1, '\0').append(origin_).push_back('\0');
  }
  buffer_.append(path).push_back('\0');
  return buffer_.size() >= kBufferSize ? Flush() : Result<>();
}

Result<> ChangeLogWriter::AddUnchangedEntries(std::string_view origin, Manifest& manifest) {
  return manifest.VisitUnchangedRecords(kMaxUnchangedEntryCount, [&](const ManifestRecord& record) {
    return AddPath(origin, record.path, ChangeType::kUnchanged);
  });
}

Result<> ChangeLogWriter::AddDeletedEntry(std::string_view origin, const Directory& tree,
                                          const std::string& path, const ExcludeList& excludes) {
  // The content of an unreadable directory cannot be deleted either.
  if (const Result<Directory> directory = tree.OpenDirectory(path);
      !directory && !IsOverloaded(directory)) {
    return AddPath(origin, path, ChangeType::kDeletion);
  }
  return VisitDescendants(tree, path, excludes, [&](const TreeEntry& item) {
    return item.entry.type == EntryType::kDirectory
               ? Result<>()
               : AddPath(origin, item.path, ChangeType::kDeletion);
  });
}

Result<> ChangeLogWriter::Sync() {
  RETURN_IF_ERROR(buffer_.empty() ? Result<>() : Flush());
  const Descriptor file = std::move(file_);
  return file.IsOpen() ? SyncFile(file.Get(), staging_.GetDisplayPath(name_)) : Result<>();
}

Result<> ChangeLogWriter::Flush() {
  const std::string display_path = staging_.GetDisplayPath(name_);
  if (!file_.IsOpen()) {
    ASSIGN_OR_RETURN(file_, staging_.OpenFile(name_, O_WRONLY));
  }
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(file_.Get(), display_path));
  return WriteFileRange(file_, status.st_size, AsBytes(std::exchange(buffer_, {})), display_path);
}

Result<> LogAllEntries(const Directory& tree, const Directory& staging) {
  return ReplaceLog(staging, [&](ChangeLogWriter& writer) {
    return VisitDescendants(tree, /*path=*/"", ExcludeList(), [&](const TreeEntry& item) {
      return writer.AddPath(/*origin=*/"", item.path);
    });
  });
}

Result<std::optional<std::string>> PruneChangeLog(const Directory& tree, const Directory& staging,
                                                  const ChangePredicate& is_replaced) {
  const auto visit_remaining_paths = [&](const auto& visit) {
    return VisitLoggedPaths(staging, [&](Change change) -> Result<> {
      change.is_completed_deletion = IsCompletedDeletion(tree, change);
      ASSIGN_OR_RETURN(const bool is_dropped, is_replaced(change));
      const bool requires_entry =
          change.type == ChangeType::kWrite || change.type == ChangeType::kAttributes;
      return is_dropped || (requires_entry && !MayHaveEntry(tree, change.path)) ? Result<>()
                                                                                : visit(change);
    });
  };
  std::optional<std::string> remaining_path;
  RETURN_IF_ERROR(visit_remaining_paths([&](const Change& change) {
    if (change.type != ChangeType::kUnchanged) {
      remaining_path = change.path;
    }
    return Result<>();
  }));
  // The caller deletes a log without remaining paths.
  if (remaining_path) {
    RETURN_IF_ERROR(ReplaceLog(staging, [&](ChangeLogWriter& writer) {
      return visit_remaining_paths([&](const Change& change) {
        return writer.AddPath(change.origin, change.path, change.type);
      });
    }));
  }
  return remaining_path;
}

Result<> PruneSubdirectoryChanges(const Directory& tree, const Directory& staging,
                                  const Directory& subdirectory,
                                  const ChangePredicate& is_replaced) {
  const std::vector<std::string> prefixes = ListRelativePaths(
      tree, subdirectory,
      [](const std::string& path) { return path.ends_with('/') ? path : path + '/'; });
  const auto is_dropped = [&](Change change) -> Result<bool> {
    const auto prefix = std::ranges::find_if(prefixes, [&](const std::string& candidate) {
      return (change.path + '/').starts_with(candidate);
    });
    if (prefix == prefixes.end() || change.type == ChangeType::kUnchanged) {
      return false;
    }
    change.is_completed_deletion = IsCompletedDeletion(tree, change);
    return change.path.erase(0, prefix->size()).empty() ? true : is_replaced(change);
  };
  return ReplaceLog(staging, [&](ChangeLogWriter& writer) {
    return VisitLoggedPaths(staging, [&](const Change& change) -> Result<> {
      ASSIGN_OR_RETURN(const bool omits_change, is_dropped(change));
      return omits_change ? Result<>() : writer.AddPath(change.origin, change.path, change.type);
    });
  });
}

Result<bool> MayHaveChanged(const Directory& tree, const Directory& staging,
                            const Directory& subdirectory) {
  const std::vector<std::string> relative_paths =
      ListRelativePaths(tree, subdirectory, NormalizeOverlapPath);
  bool is_changed = relative_paths.empty();
  RETURN_IF_ERROR(VisitLoggedPaths(staging, [&](const Change& change) {
    const std::string path = NormalizeOverlapPath(change.path);
    // Each entry of a written directory is logged by itself, unlike those of a deleted one that
    // could not be listed.
    is_changed |=
        change.type != ChangeType::kUnchanged &&
        std::ranges::any_of(relative_paths, [&](const std::string& relative_path) {
          return path.starts_with(relative_path) ||
                 (change.type == ChangeType::kDeletion && relative_path.starts_with(path));
        });
    return Result<>();
  }));
  return is_changed;
}

}  // namespace vantage::transfer
