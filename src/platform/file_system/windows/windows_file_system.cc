#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <mutex>
#include <ranges>
#include <thread>

#include "base/text.h"
#include "file_system/file_errors.h"
#include "file_system/native_file_system.h"
#include "file_system/windows/directory_location.h"
#include "file_system/windows/handle_operations.h"
#include "file_system/windows/windows_file.h"
#include "file_system/windows_names.h"
#include "io/system.h"

namespace vantage::transfer {
namespace {

using Opened = DirectoryLocation::Opened;

bool HasDrive(std::string_view path) { return path.size() >= 2 && path[1] == ':'; }

// The last name of a user's path can be that of a remote directory.
bool IsUnambiguous(std::string_view path) {
  return std::ranges::all_of(std::views::split(path.substr(HasDrive(path) ? 2 : 0), '/'),
                             [](const auto& part) {
                               const std::string_view name(part.begin(), part.end());
                               return name == "." || name == ".." || CheckWindowsName(name);
                             });
}

// Opens a path that the local user typed, as any other program would. "C:" is the drive's root.
Opened OpenUserPath(const std::string& path, ACCESS_MASK access) {
  std::wstring full_path(UNICODE_STRING_MAX_CHARS + 1, L'\0');
  full_path.resize(
      GetFullPathNameW(ToUtf16(path.size() == 2 && HasDrive(path) ? path + "/" : path).c_str(),
                       full_path.size(), full_path.data(), nullptr));
  // A device or a stream.
  if (full_path.starts_with(LR"(\\.\)") || full_path.find(L':', 2) != std::wstring::npos) {
    errno = ENOENT;
    return {};
  }
  Descriptor handle = OpenPath(full_path.starts_with(LR"(\\)") ? LR"(\\?\UNC)" + full_path.substr(1)
                                                               : LR"(\\?\)" + full_path,
                               access | FILE_READ_ATTRIBUTES);
  const std::optional<std::wstring> final_path = ReadFinalPath(handle);
  return final_path ? Opened{std::move(handle), *final_path} : Opened();
}

// A name that is not literal names nothing.
Opened OpenEntry(const Opened& parent, std::string_view name, ACCESS_MASK access, ULONG options = 0,
                 ULONG disposition = FILE_OPEN) {
  if (!IsLiteralWindowsName(name)) {
    errno = ENOENT;
    return {};
  }
  const std::wstring wide_name = ToUtf16(name);
  Descriptor handle = OpenChild(parent.handle, wide_name, access, options, disposition);
  return {std::move(handle), AppendName(parent.path, wide_name)};
}

bool VerifyDirectory(const std::optional<FileStatus>& status) {
  if (status && status->type != FileType::kDirectory) {
    errno = ENOTDIR;
  }
  return status && status->type == FileType::kDirectory;
}

bool RenameHandle(const Descriptor& handle, const Descriptor& parent, const std::wstring& name,
                  bool replaces) {
  const size_t name_size = name.size() * sizeof(wchar_t);
  std::vector<FILE_RENAME_INFORMATION> request(2 + (name_size / sizeof(FILE_RENAME_INFORMATION)));
  request[0] = {.ReplaceIfExists = replaces,
                .RootDirectory = ToHandle(parent),
                .FileNameLength = static_cast<ULONG>(name_size)};
  std::memcpy(reinterpret_cast<char*>(request.data()) + offsetof(FILE_RENAME_INFORMATION, FileName),
              name.data(), name_size);
  IO_STATUS_BLOCK outcome;
  return CheckNtCall(NtSetInformationFile(ToHandle(handle), &outcome, request.data(),
                                          request.size() * sizeof(request[0]),
                                          FileRenameInformation));
}

// The attribute "read-only" also forbids the deletion.
bool DeleteHandle(const Descriptor& handle) {
  FILE_DISPOSITION_INFO deletion{TRUE};
  FILE_BASIC_INFO attributes{.FileAttributes = FILE_ATTRIBUTE_NORMAL};
  const auto mark_deleted = [&] {
    return CheckWin32Call(SetFileInformationByHandle(ToHandle(handle), FileDispositionInfo,
                                                     &deletion, sizeof(deletion)));
  };
  return mark_deleted() ||
         (errno == EACCES &&
          SetFileInformationByHandle(ToHandle(OpenChild(handle, L"", FILE_WRITE_ATTRIBUTES)),
                                     FileBasicInfo, &attributes, sizeof(attributes)) != FALSE &&
          mark_deleted());
}

// Runs `move` on `entry`. With an empty `new_path`, it removes it.
bool MoveEntry(const Opened& entry, const std::wstring& new_path,
               const std::function<bool()>& move) {
  const std::optional<FileStatus> status = ReadHandleStatus(entry.handle);
  return status && RepeatWhileInUse([&] {
           return status->type == FileType::kDirectory
                      ? DirectoryLocation::RecordMove(entry.handle, entry.path, new_path, move)
                      : move();
         });
}

// Every kind of confinement refuses links and "..".
class WindowsDirectory final : public Directory {
 public:
  static Result<DirectoryPointer> Adopt(const Opened& opened, std::string display_path,
                                        Confinement confinement) {
    const std::optional<FileStatus> status = ReadHandleStatus(opened.handle);
    const int error_number = VerifyDirectory(status) ? 0 : errno;
    const auto directory = std::make_shared<WindowsDirectory>(
        opened.path, status.value_or(FileStatus()), std::move(display_path), confinement);
    errno = error_number;
    return CheckCall(error_number == 0, "open", *directory).map([&] {
      return DirectoryPointer(directory);
    });
  }

  WindowsDirectory(std::wstring path, const FileStatus& status, std::string display_path,
                   Confinement confinement)
      : Directory(std::move(display_path)),
        location_(std::move(path), status),
        is_confined_(confinement != Confinement::kNone) {}

  Result<FileStatus> GetStatus() const override {
    const std::optional<FileStatus> status = ReadHandleStatus(location_.Open().handle);
    return CheckOwnCall(status.has_value(), "inspect").map([&] {
      FileStatus removed = location_.GetOriginalStatus();
      removed.link_count = 0;
      return status.value_or(removed);
    });
  }

  VolumeTraits GetVolumeTraits() const override {
    std::call_once(traits_flag_, [this] { traits_ = ReadVolumeTraits(location_.Open().handle); });
    return traits_;
  }

  Result<std::string> ResolvePath() const override {
    const Opened self = location_.Open();
    return CheckCall(self.handle.IsOpen(), "resolve", *this).map([&] {
      return FormatFinalPath(self.path);
    });
  }

  Result<> SetAttributes(uint16_t /*mask*/, uint16_t /*mode*/,
                         std::optional<FileTime> time) const override {
    const bool is_set =
        !time || SetModificationTime(location_.Open().handle, /*is_writable=*/false, *time);
    return CheckOwnCall(is_set, "set the time of");
  }

  // The log of NTFS is in order, so a flush covers earlier renames.
  Result<> Sync(SyncScope /*scope*/) const override {
    const bool is_synced = FlushHandle(location_.Open().handle, /*is_writable=*/false);
    return CheckOwnCall(is_synced, "sync");
  }

  Result<DirectoryPointer> OpenDirectory(const std::string& path) const override {
    return Adopt(OpenPath(path, 0), GetDisplayPath(path), Confinement::kBeneathWithoutSymlinks);
  }

  Result<DirectoryPointer> OpenParent() const override {
    return ResolvePath().and_then([&](const std::string& path) {
      return Adopt(OpenUserPath(path + "/..", 0), GetDisplayPath(".."),
                   Confinement::kBeneathWithoutSymlinks);
    });
  }

  Result<FilePointer> OpenFile(const std::string& path, OpenMode mode) const override {
    const bool is_writable = mode == OpenMode::kReadWrite || mode == OpenMode::kCreate;
    const ACCESS_MASK access = FILE_GENERIC_READ | (is_writable ? FILE_GENERIC_WRITE : 0);
    return (mode == OpenMode::kCreate ? CheckNewName(path) : Result<>()).and_then([&] {
      Opened file = mode == OpenMode::kCreate
                        ? OpenLastName(path, access, FILE_NON_DIRECTORY_FILE, FILE_CREATE)
                        : OpenPath(path, access);
      return CheckCall(file.handle.IsOpen(), "open", *this, path).map([&] {
        return AdoptFileHandle(std::move(file.handle), GetDisplayPath(path), is_writable);
      });
    });
  }

  Result<std::vector<DirectoryEntry>> ListChildren() const override {
    std::vector<DirectoryEntry> children;
    const bool is_listed = ListHandle(location_.Open(FILE_LIST_DIRECTORY).handle, children);
    return CheckOwnCall(is_listed, "list").map([&] {
      std::ranges::sort(children, {}, &DirectoryEntry::name);
      return std::move(children);
    });
  }

  Result<FileStatus> GetChildStatus(const std::string& name) const override {
    const std::string_view last_name = GetLastName(name);
    const bool is_entry = !last_name.empty() && last_name != "." && last_name != "..";
    const auto status =
        ReadHandleStatus((is_entry ? OpenLastName(name, 0) : OpenPath(name, 0)).handle);
    return CheckCall(status.has_value(), "inspect", *this, name).map([&] { return *status; });
  }

  Result<std::string> ReadSymlink(const std::string& name) const override {
    errno = EOPNOTSUPP;
    return MakeFileError("read symlink", *this, name);
  }

  Result<> CreateDirectory(const std::string& name,
                           std::optional<uint16_t> /*mode*/) const override {
    return CheckNewName(name).and_then([&] {
      const bool is_created =
          OpenLastName(name, 0, FILE_DIRECTORY_FILE, FILE_CREATE).handle.IsOpen();
      return CheckCall(is_created, "create", *this, name);
    });
  }

  Result<> CreateSymlink(const std::string& name, const std::string& /*target*/,
                         FileTime /*time*/) const override {
    errno = EOPNOTSUPP;
    return MakeFileError("create symlink", *this, name);
  }

  Result<> Rename(const std::string& name, const Directory& new_parent, const std::string& new_name,
                  RenameMode mode) const override {
    if (mode == RenameMode::kExchange) {
      errno = EOPNOTSUPP;
      return MakeFileError("exchange", *this, name);
    }
    const auto& target = static_cast<const WindowsDirectory&>(new_parent);
    const auto rename = [&] {
      const Opened entry = OpenForMove(name);
      const Opened parent = entry.handle.IsOpen() ? target.OpenParentOf(new_name) : Opened();
      const std::wstring last_name = ToUtf16(GetLastName(new_name));
      return parent.handle.IsOpen() && MoveEntry(entry, AppendName(parent.path, last_name), [&] {
               return RenameHandle(entry.handle, parent.handle, last_name,
                                   mode == RenameMode::kReplace);
             });
    };
    return target.CheckNewName(new_name).and_then(
        [&] { return CheckCall(rename(), "rename", *this, name); });
  }

  Result<> Remove(const std::string& name, bool is_directory) const override {
    const auto remove = [&] {
      const Opened entry = OpenForMove(name);
      const std::optional<FileStatus> status = ReadHandleStatus(entry.handle);
      if (status && is_directory != (status->type == FileType::kDirectory)) {
        errno = is_directory ? ENOTDIR : EISDIR;
        return false;
      }
      return status && MoveEntry(entry, L"", [&] { return DeleteHandle(entry.handle); });
    };
    return CheckCall(remove(), "delete", *this, name);
  }

  std::string DescribeInheritance() const override {
    return DescribeInheritedAccess(location_.Open(READ_CONTROL).handle);
  }

  Result<uint64_t> GetAvailableSize() const override {
    const Opened self = location_.Open();
    ULARGE_INTEGER size{};
    const bool is_known =
        self.handle.IsOpen() &&
        CheckWin32Call(GetDiskFreeSpaceExW((self.path + L'\\').c_str(), &size, nullptr, nullptr));
    return CheckCall(is_known, "inspect", *this).map([&] { return size.QuadPart; });
  }

  // The lock is an event that is named after the directory, and ends with its last handle.
  Result<bool> TryLock() const override {
    return GetStatus().and_then([&](const FileStatus& status) -> Result<bool> {
      const std::scoped_lock guard(mutex_);
      if (lock_.IsOpen()) {
        return true;
      }
      const std::wstring name =
          ToUtf16(fmt::format(R"(Global\vantage-lock-{:x}-{:x})", status.device, status.inode));
      Descriptor event = AdoptHandle(CreateEventW(nullptr, FALSE, FALSE, name.c_str()));
      if (event.IsOpen() ? GetLastError() == ERROR_ALREADY_EXISTS : errno == EACCES) {
        return false;
      }
      lock_ = std::move(event);
      return lock_.IsOpen() ? Result<bool>(true) : MakeFileError("lock", *this);
    });
  }

 private:
  static std::string_view GetLastName(std::string_view path) {
    return path.substr(path.rfind('/') + 1);
  }

  // As in POSIX, a directory that has been removed while open is merely empty.
  Result<> CheckOwnCall(bool has_succeeded, std::string_view operation) const {
    return CheckCall(has_succeeded || errno == ENOENT, operation, *this);
  }

  Result<> CheckNewName(const std::string& path) const {
    return CheckWindowsName(GetLastName(path)).map_error([&](Error error) {
      error.message =
          fmt::format("cannot create {}: {}", QuoteText(GetDisplayPath(path)), error.message);
      return error;
    });
  }

  Opened OpenPath(const std::string& path, ACCESS_MASK access) const {
    if (!is_confined_ && !IsUnambiguous(path)) {
      errno = ENOENT;
      return {};
    }
    if (!is_confined_ && (path.starts_with('/') || HasDrive(path))) {
      return OpenUserPath(path, access);
    }
    Opened current = location_.Open();
    if (!is_confined_ && current.handle.IsOpen()) {
      return OpenUserPath(FormatFinalPath(current.path) + "/" + path, access);
    }
    for (const auto& part : std::views::split(path, '/')) {
      if (const std::string_view name(part.begin(), part.end());
          current.handle.IsOpen() && !name.empty() && name != ".") {
        current = OpenEntry(current, name, 0);
        const std::optional<FileStatus> status = ReadHandleStatus(current.handle);
        if (!status || status->type == FileType::kSpecial) {
          errno = status ? ELOOP : errno;
          return {};
        }
      }
    }
    if (access != 0 && current.handle.IsOpen()) {
      current.handle = OpenContent(current.handle, access);
    }
    return current;
  }

  Opened OpenParentOf(const std::string& path) const {
    Opened parent = OpenPath(path.substr(0, path.rfind('/') + 1), 0);
    return VerifyDirectory(ReadHandleStatus(parent.handle)) ? std::move(parent) : Opened();
  }

  Opened OpenLastName(const std::string& path, ACCESS_MASK access, ULONG options = 0,
                      ULONG disposition = FILE_OPEN) const {
    return OpenEntry(OpenParentOf(path), GetLastName(path), access, options, disposition);
  }

  Opened OpenForMove(const std::string& path) const {
    Opened entry;
    RepeatWhileInUse([&] {
      entry = OpenLastName(path, DELETE);
      return entry.handle.IsOpen() || errno != EBUSY;
    });
    return entry;
  }

  DirectoryLocation location_;
  const bool is_confined_;
  mutable std::once_flag traits_flag_;
  mutable VolumeTraits traits_;
  mutable std::mutex mutex_;
  mutable Descriptor lock_;
};

class WindowsFileSystem final : public FileSystem {
 public:
  Result<DirectoryPointer> OpenRoot(const std::string& path, std::string display_path,
                                    Confinement confinement) override {
    return WindowsDirectory::Adopt(OpenUserPath(path, 0), std::move(display_path), confinement);
  }

  Result<> CheckEntry(std::string_view name, FileType type) const override {
    if (type == FileType::kSymlink) {
      return MakeError(ErrorCode::kIo, "symlinks are not supported on Windows");
    }
    if (IsWindowsShortName(name)) {
      return MakeError(ErrorCode::kIo, "Windows may take that name for the short form of another");
    }
    return CheckWindowsName(name);
  }

  // That of every file.
  uint32_t GetUserId() const override { return 0; }
  // Windows has none, so no state passes from one process to the next.
  std::string GetBootId() const override { return boot_id_; }
  Time GetTime() override { return std::chrono::system_clock::now(); }
  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  uint64_t DrawRandom() override { return std::bit_cast<uint64_t>(SystemRandom().DrawBytes<8>()); }

 private:
  const std::string boot_id_ = std::to_string(WindowsFileSystem::DrawRandom());
};

}  // namespace

FileSystem& GetNativeFileSystem() {
  static WindowsFileSystem file_system;
  return file_system;
}

Result<PathComponent> OpenPathComponent(const Directory& /*parent*/, const std::string& /*name*/,
                                        const std::string& display_path) {
  return MakeError(ErrorCode::kIo, "cannot open {}: a Windows node offers no shares",
                   QuoteText(display_path));
}

}  // namespace vantage::transfer
