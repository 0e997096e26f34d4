#pragma once

#include <dirent.h>

#include <memory>
#include <string>
#include <vector>

#include "transfer/exclude_list.h"
#include "transfer/file_system.h"
#include "transfer/messages.h"

namespace vantage::transfer {

struct TreeEntry {
  static TreeEntry FromStatus(std::string path, const struct stat& status);
  static TreeEntry FromError(std::string path, const Error& error);
  // As FromError(), and sets Entry::is_unsupported.
  static TreeEntry FromUnsupportedEntry(std::string path, const Error& error);

  // True for partial data, which is no part of the tree.
  bool IsStaging() const { return entry.name.starts_with(kStagingPrefix); }

  Entry entry;
  // Relative to the tree's root, for which it is empty.
  std::string path;
  FileStamp stamp;
};

// Lists a tree depth first, from its root's kDirectory to its root's kDirectoryEnd, in memory
// proportional to its depth. Follows no symlink.
class TreeWalker {
 public:
  // Lists the directory at `start_path` in `root`, without the entries that match `excludes`.
  // No pattern hides a staging directory.
  TreeWalker(const Directory& root, const ExcludeList& excludes, std::string start_path = "")
      : root_(root), excludes_(excludes), start_path_(std::move(start_path)) {}

  bool IsFinished() const { return has_started_ && levels_.empty(); }
  // Returns kUnavailable for a special file, an unreadable directory and a path past the limits.
  Result<TreeEntry> ReadEntry();
  // Omits the children and the kDirectoryEnd of `last_entry`, if it is a directory.
  void SkipChildren(const TreeEntry& last_entry);

 private:
  struct DirectoryCloser {
    void operator()(DIR* stream) const { closedir(stream); }
  };
  struct Level {
    std::unique_ptr<DIR, DirectoryCloser> stream;
    std::string path;
  };

  Result<TreeEntry> DescribeChild(int parent, const char* name, const std::string& path);
  Result<TreeEntry> EnterDirectory(const std::string& path);

  const Directory& root_;
  const ExcludeList& excludes_;
  const std::string start_path_;
  bool has_started_ = false;
  std::vector<Level> levels_;
};

// Returns `name`, or a distinct substitute if it exceeds NAME_MAX bytes, as it can on exFAT and
// NTFS.
std::string ShortenName(const std::string& name);

// These two include the staging directories.
Result<> VisitChildren(const Directory& directory,
                       const std::function<Result<>(const TreeEntry& child)>& visit);
Result<bool> HasChild(const Directory& directory,
                      const std::function<bool(const TreeEntry& child)>& predicate);

// These two keep the entries that match `excludes`, and the directories that contain such entries,
// with their staging directories.
// Deletes everything in the directory at `path`.
Result<> DeleteChildren(const Directory& root, const std::string& path,
                        const ExcludeList& excludes);
// Deletes the entry at `path`, of any type.
Result<> DeleteRecursively(const Directory& root, const std::string& path,
                           const ExcludeList& excludes);

}  // namespace vantage::transfer
