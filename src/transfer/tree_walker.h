#pragma once

#include <dirent.h>

#include <memory>
#include <string>
#include <vector>

#include "transfer/file_system.h"
#include "transfer/messages.h"

namespace vantage::transfer {

struct SourceEntry {
  static SourceEntry FromStatus(std::string path, const struct stat& status);
  // True if `status` shows that the file is the same one and was not modified.
  bool IsUnchanged(const struct stat& status) const;

  Entry entry;
  // Relative to the tree's root, for which it is empty.
  std::string path;
  ino_t inode = 0;
  FileTime change_time;
};

// Lists a tree depth first, from its root's kDirectory to its root's kDirectoryEnd, in memory
// proportional to its depth. Follows no symlink and omits staging directories.
class TreeWalker {
 public:
  explicit TreeWalker(const Directory& root) : root_(root) {}

  bool IsFinished() const { return has_started_ && levels_.empty(); }
  // Fails for a special file, a symlink that leaves the tree, and a path past the limits.
  Result<SourceEntry> ReadEntry();

 private:
  struct DirectoryCloser {
    void operator()(DIR* stream) const { closedir(stream); }
  };
  struct Level {
    std::unique_ptr<DIR, DirectoryCloser> stream;
    std::string path;
  };

  Result<SourceEntry> DescribeChild(int parent, const char* name, std::string path);
  Result<SourceEntry> EnterDirectory(std::string path);

  const Directory& root_;
  bool has_started_ = false;
  std::vector<Level> levels_;
};

}  // namespace vantage::transfer
