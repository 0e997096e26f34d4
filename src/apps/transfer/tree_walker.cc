#include "transfer/tree_walker.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <set>

#include "base/text.h"
#include "transfer/activity.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// A directory that `was_listed` is kept if it still has entries, since those are excluded.
Result<> UnlinkEntry(ParentCache& parents, const std::string& path, bool was_listed) {
  ASSIGN_OR_RETURN(const Directory* parent, parents.OpenParent(path));
  const std::string name = GetFileName(path);
  if (unlinkat(parent->Get(), name.c_str(), 0) == 0 ||
      (errno == EISDIR && unlinkat(parent->Get(), name.c_str(), AT_REMOVEDIR) == 0) ||
      errno == ENOENT || (errno == ENOTEMPTY && was_listed)) {
    return {};
  }
  return MakeFileError("delete", parent->GetDisplayPath(name));
}

// Deletes the staging directories in the directory at `path`, unless it has other entries, which
// they may mark as incomplete.
Result<> DeleteUnneededStaging(const Directory& root, const std::string& path) {
  ASSIGN_OR_RETURN(const Directory directory, root.OpenDirectory(path));
  ASSIGN_OR_RETURN(const bool has_entries, HasChild(directory, std::not_fn(&TreeEntry::IsStaging)));
  return has_entries ? Result<>() : VisitChildren(directory, [&](const TreeEntry& child) {
    return DeleteRecursively(directory, child.path, {});
  });
}

}  // namespace

TreeEntry TreeEntry::FromStatus(std::string path, const struct stat& status) {
  Entry entry{.name = GetFileName(path),
              .mode = static_cast<uint16_t>(status.st_mode & 0777),
              .modification_time = ToFileTime(status.st_mtim)};
  if (S_ISREG(status.st_mode)) {
    entry.size = status.st_size;
  } else {
    entry.type = S_ISDIR(status.st_mode) ? EntryType::kDirectory : EntryType::kSymlink;
  }
  return {std::move(entry), std::move(path), FileStamp::FromStatus(status)};
}

TreeEntry TreeEntry::FromError(std::string path, const Error& error) {
  Entry entry{.type = EntryType::kUnavailable, .name = GetFileName(path), .content = error.message};
  return {std::move(entry), std::move(path)};
}

TreeEntry TreeEntry::FromUnsupportedEntry(std::string path, const Error& error) {
  TreeEntry item = FromError(std::move(path), error);
  item.entry.is_unsupported = true;
  return item;
}

Result<TreeEntry> TreeWalker::ReadEntry() {
  if (!std::exchange(has_started_, true)) {
    return EnterDirectory(start_path_);
  }
  while (true) {
    ReportActivity();
    Level& level = levels_.back();
    errno = 0;
    const dirent* child = readdir(level.stream.get());
    if (child == nullptr && errno != 0) {
      return MakeFileError("list", root_.GetDisplayPath(level.path));
    }
    if (child == nullptr) {
      TreeEntry end{{.type = EntryType::kDirectoryEnd}, std::move(level.path)};
      levels_.pop_back();
      return end;
    }
    const std::string_view name = child->d_name;
    if (name == "." || name == "..") {
      continue;
    }
    std::string path = JoinPath(level.path, name);
    Result<TreeEntry> described = DescribeChild(dirfd(level.stream.get()), child->d_name, path);
    if (IsOverloaded(described)) {
      return described;
    }
    TreeEntry entry = described ? std::move(*described)
                                : TreeEntry::FromError(std::move(path), described.error());
    if (entry.IsStaging() ||
        !excludes_.IsExcluded(
            entry.path, entry.entry.type == EntryType::kDirectory || child->d_type == DT_DIR)) {
      return entry;
    }
    SkipChildren(entry);
  }
}

void TreeWalker::SkipChildren(const TreeEntry& last_entry) {
  if (last_entry.entry.type == EntryType::kDirectory) {
    levels_.pop_back();
  }
}

Result<TreeEntry> TreeWalker::DescribeChild(int parent, const char* name, const std::string& path) {
  if (path.size() > kMaxPathSize || levels_.size() > kMaxDirectoryDepth) {
    return MakeError(ErrorCode::kIo, "path {} exceeds max_path_size={} or max_depth={}",
                     QuoteText(path), kMaxPathSize, kMaxDirectoryDepth);
  }
  struct stat status;
  if (fstatat(parent, name, &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeFileError("inspect", root_.GetDisplayPath(path));
  }
  if (S_ISDIR(status.st_mode)) {
    return EnterDirectory(path);
  }
  if (S_ISREG(status.st_mode)) {
    return TreeEntry::FromStatus(path, status);
  }
  if (!S_ISLNK(status.st_mode)) {
    return TreeEntry::FromUnsupportedEntry(
        path, MakeError(ErrorCode::kIo, "{} is not a regular file, directory or symlink",
                        QuoteText(root_.GetDisplayPath(path)))
                  .value());
  }
  std::string target(PATH_MAX, '\0');
  const ssize_t target_size = readlinkat(parent, name, target.data(), target.size());
  if (target_size < 0) {
    return MakeFileError("read symlink", root_.GetDisplayPath(path));
  }
  TreeEntry link = TreeEntry::FromStatus(path, status);
  link.entry.content = target.substr(0, target_size);
  return link;
}

Result<TreeEntry> TreeWalker::EnterDirectory(const std::string& path) {
  ASSIGN_OR_RETURN(Descriptor descriptor, root_.OpenFile(path, O_RDONLY | O_DIRECTORY));
  struct stat status;
  DIR* stream = fstat(descriptor.Get(), &status) == 0 ? fdopendir(descriptor.Get()) : nullptr;
  if (stream == nullptr) {
    return MakeFileError("list", root_.GetDisplayPath(path));
  }
  descriptor.Release();
  levels_.push_back({std::unique_ptr<DIR, DirectoryCloser>(stream), path});
  return TreeEntry::FromStatus(path, status);
}

std::string ShortenName(const std::string& name) {
  if (name.size() <= NAME_MAX) {
    return name;
  }
  const std::string suffix =
      fmt::format("...{:016x}", ComputeFingerprint(ComputeSha256(AsBytes(name))));
  return name.substr(0, NAME_MAX - suffix.size()) + suffix;
}

Result<> VisitChildren(const Directory& directory,
                       const std::function<Result<>(const TreeEntry& child)>& visit) {
  Result<> status;
  RETURN_IF_ERROR(HasChild(directory, [&](const TreeEntry& child) {
    status = visit(child);
    return !status;
  }));
  return status;
}

Result<bool> HasChild(const Directory& directory,
                      const std::function<bool(const TreeEntry& child)>& predicate) {
  const ExcludeList excludes;
  TreeWalker walker(directory, excludes);
  RETURN_IF_ERROR(walker.ReadEntry());
  while (true) {
    ASSIGN_OR_RETURN(const TreeEntry child, walker.ReadEntry());
    if (walker.IsFinished() || predicate(child)) {
      return !walker.IsFinished();
    }
    walker.SkipChildren(child);
  }
}

Result<> DeleteChildren(const Directory& root, const std::string& path,
                        const ExcludeList& excludes) {
  ParentCache parents(root);
  // At most one for each level of the walk.
  std::set<std::string> paths_with_staging;
  for (TreeWalker walker(root, excludes, path); !walker.IsFinished();) {
    ASSIGN_OR_RETURN(const TreeEntry item, walker.ReadEntry());
    if (item.IsStaging() && item.path != path) {
      walker.SkipChildren(item);
      paths_with_staging.insert(GetParentPath(item.path));
    } else if (item.entry.type == EntryType::kDirectory) {
      RETURN_IF_ERROR(root.OpenDirectory(item.path).and_then(MakeWritable));
    } else {
      if (paths_with_staging.erase(item.path) != 0) {
        RETURN_IF_ERROR(DeleteUnneededStaging(root, item.path));
      }
      RETURN_IF_ERROR(
          walker.IsFinished()
              ? Result<>()
              : UnlinkEntry(parents, item.path, item.entry.type == EntryType::kDirectoryEnd));
    }
  }
  return {};
}

Result<> DeleteRecursively(const Directory& root, const std::string& path,
                           const ExcludeList& excludes) {
  // An unreadable directory can still be deleted if it is empty.
  const Result<Directory> directory = root.OpenDirectory(path);
  if (directory) {
    RETURN_IF_ERROR(DeleteChildren(root, path, excludes));
  } else if (IsOverloaded(directory)) {
    return tl::unexpected(directory.error());
  }
  ParentCache parents(root);
  return UnlinkEntry(parents, path, directory.has_value());
}

}  // namespace vantage::transfer
