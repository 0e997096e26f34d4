#pragma once

#include <functional>
#include <string>

#include "file_system/file_system.h"
#include "io/windows/win32.h"

namespace vantage::transfer {

// Stands in for an open directory. Windows refuses to rename a directory while anything below it is
// open, and a commit renames the directories that it works in. So a location holds no handle: it
// follows renames, and checks the directory's identity each time that it is opened.
class DirectoryLocation {
 public:
  // `path` is as from ReadFinalPath(), and `status` is that of its directory.
  DirectoryLocation(std::wstring path, const FileStatus& status);
  DirectoryLocation(const DirectoryLocation&) = delete;
  DirectoryLocation& operator=(const DirectoryLocation&) = delete;
  ~DirectoryLocation();

  struct Opened {
    Descriptor handle;
    std::wstring path;
  };
  // Fails with ENOENT only if the directory has been removed. Outside NTFS, a rename or a removal
  // by another process is some other error, since the entries may still exist.
  Opened Open(ACCESS_MASK access = 0) const;
  // As of the location's creation.
  FileStatus GetOriginalStatus() const;

  // Calls `move`, which renames the directory `handle` from `path` to `new_path`, or removes it if
  // that is empty. Updates the locations at and below it if `move` returns true.
  static bool RecordMove(const Descriptor& handle, const std::wstring& path,
                         const std::wstring& new_path, const std::function<bool()>& move);

 private:
  // Guarded by the lock of all locations. Empty once the directory has been removed.
  std::wstring path_;
  FileStatus status_;
};

std::wstring AppendName(const std::wstring& path, std::wstring_view name);

}  // namespace vantage::transfer
