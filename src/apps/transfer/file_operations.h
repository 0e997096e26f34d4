#pragma once

// Operations of several file system calls.

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "file_system/file_system.h"
#include "transfer/path_text.h"

namespace vantage::transfer {

inline constexpr uint16_t kOwnerBits = 0700;
inline constexpr uint16_t kPermissionBits = 0777;
inline constexpr uint16_t kAllModeBits = 07777;
// Every user can read it.
inline constexpr uint16_t kPublicDirectoryMode = 0755;

// These four give the owner of a read-only directory write access for the one call.
Result<DirectoryPointer> CreateDirectory(const Directory& parent, const std::string& name,
                                         uint16_t mode);
Result<> RenameEntry(const Directory& parent, const std::string& name, const Directory& new_parent,
                     const std::string& new_name, RenameMode mode = RenameMode::kNoReplace);
// A missing entry is no error.
Result<> RemoveEntry(const Directory& parent, const std::string& name, bool is_directory);
Result<> RemoveTree(const Directory& parent, const std::string& name);

// Opens `path`, after creating its missing directories with the default mode.
Result<DirectoryPointer> CreateDirectories(const Directory& base, const std::string& path,
                                           bool is_synced = true);
// Opens `path`, or its nearest ancestor that is a directory.
Result<DirectoryPointer> OpenNearestDirectory(const Directory& base, const std::string& path);
// Returns the absolute `path` without the symlinks that lead to directories. It need not exist.
Result<std::string> ResolvePath(const Directory& base, const std::string& path);
// Copies a file, symlink or tree with its modes and times, and syncs the copy.
Result<> CopyTree(const Directory& parent, const std::string& name, const Directory& new_parent,
                  const std::string& new_name);

Result<Bytes> ReadFile(const Directory& parent, const std::string& name);
// `name` must not exist. Does not sync `parent`.
Result<> CreateFile(const Directory& parent, const std::string& name, ByteView content,
                    bool is_synced);
// Replaces the file atomically and durably.
Result<> WriteFile(const Directory& parent, const std::string& name, ByteView content);

// Returns `directory` and then its accessible ancestors, up to `last` if that is not null.
Result<std::vector<DirectoryPointer>> ListAncestors(const Directory& directory,
                                                    const Directory* last);

// True if the directory with `status` is at or above the native `path`, in any mount. That need not
// exist.
bool ContainsPath(FileSystem& file_system, const FileStatus& status,
                  const std::filesystem::path& path);
// Follows symlinks, and needs no permission to read the directory.
Result<FileStatus> InspectDirectory(FileSystem& file_system, const std::filesystem::path& path);

FileTime ToFileTime(FileSystem::Time time);
// Clamps a time that is out of range.
FileSystem::Time FromFileTime(FileTime time);

}  // namespace vantage::transfer
