#include "file_system/windows/directory_location.h"

#include <cerrno>
#include <memory>
#include <set>

#include "file_system/windows/handle_operations.h"

namespace vantage::transfer {
namespace {

using HeldLock = std::unique_ptr<SRWLOCK, decltype(&ReleaseSRWLockShared)>;

SRWLOCK locations_lock = SRWLOCK_INIT;

HeldLock LockShared() {
  AcquireSRWLockShared(&locations_lock);
  return {&locations_lock, ReleaseSRWLockShared};
}

HeldLock LockExclusive() {
  AcquireSRWLockExclusive(&locations_lock);
  return {&locations_lock, ReleaseSRWLockExclusive};
}

// Never destroyed, because the threads of transfers may outlive main().
std::set<DirectoryLocation*>& GetLocations() {
  static auto* const kLocations = new std::set<DirectoryLocation*>;
  return *kLocations;
}

bool IsAtOrBelow(const std::wstring& path, const std::wstring& ancestor) {
  return path.size() >= ancestor.size() &&
         (path.size() == ancestor.size() || path[ancestor.size()] == L'\\') &&
         CompareStringOrdinal(path.data(), ancestor.size(), ancestor.data(), ancestor.size(),
                              /*bIgnoreCase=*/TRUE) == CSTR_EQUAL;
}

// Fails with ENOENT only if the directory is known to have been removed.
std::optional<std::wstring> FindMovedDirectory(const std::wstring& old_path,
                                               const FileStatus& status) {
  Descriptor ancestor;
  for (size_t size = old_path.rfind(L'\\');
       !ancestor.IsOpen() && size != std::wstring::npos && size > 0;
       size = old_path.rfind(L'\\', size - 1)) {
    ancestor = OpenPath(old_path.substr(0, size + 1), FILE_READ_ATTRIBUTES);
  }
  const std::optional<FileStatus> volume = ReadHandleStatus(ancestor);
  if (!volume || volume->device != status.device || ReadVolumeTraits(ancestor).is_remote) {
    errno = -ERROR_FILE_INVALID;
    return std::nullopt;
  }
  FILE_ID_DESCRIPTOR id{.dwSize = sizeof(id), .Type = FileIdType};
  id.FileId.QuadPart = static_cast<int64_t>(status.inode);
  const Descriptor directory =
      AdoptFileResult(OpenFileById(ToHandle(ancestor), &id, FILE_READ_ATTRIBUTES, kShareAll,
                                   nullptr, FILE_FLAG_BACKUP_SEMANTICS));
  // That is how NTFS reports an unknown ID.
  errno = errno == -ERROR_INVALID_PARAMETER ? ENOENT : errno;
  return ReadFinalPath(directory);
}

}  // namespace

DirectoryLocation::DirectoryLocation(std::wstring path, const FileStatus& status)
    : path_(std::move(path)), status_(status) {
  const HeldLock lock = LockExclusive();
  GetLocations().insert(this);
}

DirectoryLocation::~DirectoryLocation() {
  const HeldLock lock = LockExclusive();
  GetLocations().erase(this);
}

DirectoryLocation::Opened DirectoryLocation::Open(ACCESS_MASK access) const {
  const HeldLock lock = LockShared();
  if (path_.empty()) {
    errno = ENOENT;
    return {};
  }
  const auto open_verified = [&](const std::wstring& path) -> Opened {
    Descriptor handle = OpenPath(path, access | FILE_READ_ATTRIBUTES);
    const std::optional<FileStatus> status = ReadHandleStatus(handle);
    if (status && status->IsSameInode(status_)) {
      return {std::move(handle), path};
    }
    if (status || errno == ENOENT) {
      errno = -ERROR_FILE_INVALID;
    }
    return {};
  };
  Opened opened = open_verified(path_);
  if (opened.handle.IsOpen() || errno != -ERROR_FILE_INVALID) {
    return opened;
  }
  const std::optional<std::wstring> new_path = FindMovedDirectory(path_, status_);
  return new_path ? open_verified(*new_path) : Opened();
}

FileStatus DirectoryLocation::GetOriginalStatus() const {
  const HeldLock lock = LockShared();
  return status_;
}

bool DirectoryLocation::RecordMove(const Descriptor& handle, const std::wstring& path,
                                   const std::wstring& new_path,
                                   const std::function<bool()>& move) {
  const HeldLock lock = LockExclusive();
  if (!move()) {
    return false;
  }
  for (DirectoryLocation* location : GetLocations()) {
    if (!IsAtOrBelow(location->path_, path)) {
      continue;
    }
    // On FAT, a rename changes the ID.
    if (location->path_.size() == path.size()) {
      location->status_ = ReadHandleStatus(handle).value_or(location->status_);
    }
    location->path_ = new_path.empty() ? L"" : new_path + location->path_.substr(path.size());
  }
  return true;
}

std::wstring AppendName(const std::wstring& path, std::wstring_view name) {
  return std::wstring(path)
      .append(path.ends_with(L'\\') || name.empty() ? L"" : L"\\")
      .append(name);
}

}  // namespace vantage::transfer
