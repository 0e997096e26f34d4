#pragma once

#include <string>

#include "file_system/file_system.h"
#include "io/windows/file_handle.h"

// Operations on the handle of a file or a directory. Failures set errno.

namespace vantage::transfer {

// Opens the child `name` of `parent`, or `parent` again if it is empty. Follows no link.
Descriptor OpenChild(const Descriptor& parent, std::wstring_view name, ACCESS_MASK access,
                     ULONG options = 0, ULONG disposition = FILE_OPEN, ULONG sharing = kShareAll);
// Opens `handle`, which is no link, again. Unlike with OpenChild(), the file's provider supplies
// the content of a placeholder, such as one of cloud storage.
Descriptor OpenContent(const Descriptor& handle, ACCESS_MASK access);

// Appends the entries of a directory, in any order.
bool ListHandle(const Descriptor& handle, std::vector<DirectoryEntry>& children);
// Encodes the entries of the access list that a new file in that directory inherits.
std::string DescribeInheritedAccess(const Descriptor& handle);

// A symlink, a junction or a mount point is kSpecial. Modes are constant.
std::optional<FileStatus> ReadHandleStatus(const Descriptor& handle);
VolumeTraits ReadVolumeTraits(const Descriptor& handle);
// Returns the absolute path without links, with the prefix that lifts the limit on its length.
std::optional<std::wstring> ReadFinalPath(const Descriptor& handle);
// Turns such a path into the form "C:/directory" or "//server/share/directory".
std::string FormatFinalPath(std::wstring_view path);

// These two open `handle` again unless it `is_writable`. They succeed without an effect if that is
// denied, as for a file that this user cannot have changed, or one that a program is running from.
bool SetModificationTime(const Descriptor& handle, bool is_writable, FileTime time);
bool FlushHandle(const Descriptor& handle, bool is_writable);

}  // namespace vantage::transfer
