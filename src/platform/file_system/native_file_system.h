#pragma once

// What each platform implements, in the subdirectory with its name.

#include <string>

#include "file_system/file_system.h"

namespace vantage::transfer {

// The file system of this process.
FileSystem& GetNativeFileSystem();

// Returns an empty file in memory, which has no name.
Result<FilePointer> CreateMemoryFile();

// A directory or a symlink on a path that the caller resolves itself.
struct PathComponent {
  // Has Confinement::kBeneath, and need not be readable. Null for a symlink.
  DirectoryPointer directory;
  // These two describe one inode, even if its name is being replaced.
  FileStatus status;
  std::string symlink_target;
};
// Opens the child `name` of the native `parent`, or the root directory that `name` denotes. Follows
// no symlink. `display_path` names the result and its errors.
Result<PathComponent> OpenPathComponent(const Directory& parent, const std::string& name,
                                        const std::string& display_path);

}  // namespace vantage::transfer
