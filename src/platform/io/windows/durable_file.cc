#include "io/durable_file.h"

#include <fcntl.h>
#include <io.h>

#include <bit>
#include <cerrno>

#include "io/file_primitives.h"
#include "io/host_info.h"
#include "io/system.h"
#include "io/windows/file_handle.h"
#include "io/windows/security.h"

namespace vantage {
namespace {

SecurityAttributes ChooseSecurity(const std::filesystem::path& path, bool is_public) {
  return is_public ? SecurityAttributes::ForPublicFile(path)
                   : SecurityAttributes::ForPrivateFile(path);
}

Descriptor OpenForWriting(const std::filesystem::path& path, DWORD disposition, bool is_public) {
  return AdoptHandle(CreateFileW(path.c_str(), GENERIC_READ | GENERIC_WRITE, kShareAll,
                                 ChooseSecurity(path, is_public).Get(), disposition,
                                 FILE_FLAG_OPEN_REPARSE_POINT, nullptr));
}

bool RenamePath(const std::filesystem::path& source, const std::filesystem::path& target,
                DWORD flags) {
  return RepeatWhileInUse([&] {
    return CheckWin32Call(
        MoveFileExW(source.c_str(), target.c_str(), MOVEFILE_WRITE_THROUGH | flags));
  });
}

std::optional<BY_HANDLE_FILE_INFORMATION> ReadInformation(const std::filesystem::path& path) {
  const Descriptor file = OpenPath(path, FILE_READ_ATTRIBUTES);
  BY_HANDLE_FILE_INFORMATION information;
  return file.IsOpen() && CheckWin32Call(GetFileInformationByHandle(ToHandle(file), &information))
             ? std::optional(information)
             : std::nullopt;
}

int64_t ToUnixNanoseconds(FILETIME time) {
  return (std::bit_cast<int64_t>(time) - kUnixEpochTicks) * 100;
}

}  // namespace

StdioFile OpenForReading(const std::filesystem::path& path) {
  Descriptor file = OpenPath(path, GENERIC_READ);
  return {file.IsOpen()
              ? _fdopen(_open_osfhandle(reinterpret_cast<intptr_t>(ToHandle(file.Release())),
                                        _O_RDONLY),
                        "rb")
              : nullptr,
          std::fclose};
}

Result<> WriteAndRename(const std::filesystem::path& path, const ContentFactory& create_content,
                        const WriteOptions& options) {
  std::filesystem::path temporary_path = path;
  temporary_path += fmt::format(".{:08x}", std::bit_cast<uint32_t>(SystemRandom().DrawBytes<4>()));
  Descriptor file = OpenForWriting(temporary_path, CREATE_NEW, options.is_public);
  if (!file.IsOpen()) {
    return MakeFileError("create", path);
  }
  const bool is_written = WriteAt(file, 0, create_content(temporary_path)) &&
                          CheckWin32Call(FlushFileBuffers(ToHandle(file)));
  file = Descriptor();
  if (!is_written ||
      !RenamePath(
          temporary_path, path,
          options.existing_file == ExistingFile::kReplace ? MOVEFILE_REPLACE_EXISTING : 0)) {
    tl::unexpected<Error> error = MakeFileError("write", path);
    DeleteFileW(temporary_path.c_str());
    return error;
  }
  return {};
}

Result<> CreateSingleDirectory(const std::filesystem::path& directory, bool is_public) {
  if (!CheckWin32Call(
          CreateDirectoryW(directory.c_str(), ChooseSecurity(directory, is_public).Get())) &&
      errno != EEXIST) {
    return MakeFileError("create the directory", directory);
  }
  return {};
}

// The access list already follows from the location.
Result<> AdoptParentOwner(const std::filesystem::path& /*directory*/) { return {}; }

// The directory gets the access list of the service's configuration file.
Result<> GrantDirectoryToDaemon(const std::filesystem::path& directory) {
  SecurityAttributes security = SecurityAttributes::ForPublicFile(GetInstallation().config_path);
  if (!CheckWin32Call(SetFileSecurityW(directory.c_str(), DACL_SECURITY_INFORMATION,
                                       security.Get()->lpSecurityDescriptor))) {
    return MakeFileError("change the access list of", directory);
  }
  return {};
}

// No rename replaces a directory. A crash between the two steps leaves `source`.
Result<> ReplaceEmptyDirectory(const std::filesystem::path& source,
                               const std::filesystem::path& target) {
  RemoveDirectoryW(target.c_str());
  if (!RenamePath(source, target, 0)) {
    return MakeFileError("replace", target);
  }
  return {};
}

// A flush needs one of the two rights to add an entry.
Result<> SyncDirectory(const std::filesystem::path& directory) {
  Descriptor handle = OpenPath(directory, FILE_ADD_FILE);
  if (!handle.IsOpen()) {
    handle = OpenPath(directory, FILE_ADD_SUBDIRECTORY);
  }
  if (!handle.IsOpen() || !CheckWin32Call(FlushFileBuffers(ToHandle(handle)))) {
    return MakeFileError("sync", directory);
  }
  return {};
}

// Only a file can be locked.
Result<Descriptor> LockDirectory(const std::filesystem::path& directory) {
  Descriptor file = OpenForWriting(directory / ".lock", OPEN_ALWAYS, /*is_public=*/false);
  OVERLAPPED range{};
  if (!file.IsOpen() ||
      !CheckWin32Call(LockFileEx(ToHandle(file), LOCKFILE_EXCLUSIVE_LOCK, 0, 1, 0, &range))) {
    return MakeFileError("lock", directory);
  }
  return file;
}

Result<uint64_t> AppendToFile(const std::filesystem::path& path, ByteView content) {
  const Descriptor file = OpenForWriting(path, OPEN_ALWAYS, /*is_public=*/false);
  LARGE_INTEGER old_size;
  if (!file.IsOpen() || !CheckWin32Call(GetFileSizeEx(ToHandle(file), &old_size))) {
    return MakeFileError("open", path);
  }
  if (!WriteAt(file, old_size.QuadPart, content)) {
    tl::unexpected<Error> error = MakeFileError("write", path);
    SetFileSize(file, old_size.QuadPart);
    return error;
  }
  return old_size.QuadPart + content.size();
}

// A copied file has inherited the access list of its new directory.
Result<> RestrictFileAccess(const std::filesystem::path& path) {
  if (!CheckWin32Call(SetFileSecurityW(
          path.c_str(), DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION,
          SecurityAttributes::ForPrivateFile(path).Get()->lpSecurityDescriptor))) {
    return MakeFileError("restrict the access to", path);
  }
  return {};
}

// The file ID, which NTFS does not reuse. A backup restores the creation time, and a file inherits
// that of the file that it replaces.
uint64_t GetInodeStamp(const std::filesystem::path& path) {
  const auto information = ReadInformation(path);
  return information ? (uint64_t{information->nFileIndexHigh} << 32) | information->nFileIndexLow
                     : 0;
}

uint64_t GetBirthTime(const std::filesystem::path& path) {
  const auto information = ReadInformation(path);
  return information ? ToUnixNanoseconds(information->ftCreationTime) : 0;
}

std::optional<int64_t> GetModificationTime(const std::filesystem::path& path) {
  const auto information = ReadInformation(path);
  return information ? std::optional(ToUnixNanoseconds(information->ftLastWriteTime))
                     : std::nullopt;
}

// Release 0.2.0 never ran here.
Result<> ReplaceAndMarkInode(const std::filesystem::path& /*path*/,
                             const std::function<Result<>()>& replace) {
  return replace();
}

bool IsReplacedInode(const std::filesystem::path& /*path*/) { return false; }

bool IsExistingPath(const std::filesystem::path& path) { return OpenPath(path, 0).IsOpen(); }

bool IsMissingPath(const std::filesystem::path& path) {
  return !OpenPath(path, 0, FILE_FLAG_OPEN_REPARSE_POINT).IsOpen() && errno == ENOENT;
}

}  // namespace vantage
