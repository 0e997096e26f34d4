#include "io/durable_file.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <ratio>
#include <string>
#include <system_error>

#include "io/descriptor.h"
#include "io/file_primitives.h"

namespace vantage {
namespace {

constexpr mode_t kPublicFileMode = 0644;
constexpr mode_t kPublicDirectoryMode = 0755;
// Marks a replaced file without a trailer, whose content release 0.2.0 must still read.
constexpr mode_t kReplacedModeBit = S_ISVTX;

// Like the next function, returns false and sets errno on failure.
bool AdoptDirectoryOwner(int descriptor, const std::filesystem::path& path) {
  struct stat directory = {};
  return geteuid() != 0 ||
         (stat((path.parent_path() / ".").c_str(), &directory) == 0 &&
          (directory.st_uid == 0 || fchown(descriptor, directory.st_uid, directory.st_gid) == 0 ||
           errno == EPERM));
}

// NFS and many FUSE file systems lack RENAME_NOREPLACE. There an empty file claims `path` first.
bool RenameFile(const std::string& source, const std::filesystem::path& path,
                ExistingFile existing_file) {
  if (existing_file == ExistingFile::kRefuse) {
    if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) {
      return true;
    }
    if (errno != EINVAL || !StdioFile(std::fopen(path.c_str(), "wxe"), std::fclose)) {
      return false;
    }
  }
  return std::rename(source.c_str(), path.c_str()) == 0;
}

}  // namespace

StdioFile OpenForReading(const std::filesystem::path& path) {
  return {std::fopen(path.c_str(), "re"), std::fclose};
}

Result<> WriteAndRename(const std::filesystem::path& path, const ContentFactory& create_content,
                        const WriteOptions& options) {
  std::string temporary_path = path.string() + ".XXXXXX";
  // mkostemp() creates the file with mode 0600.
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return MakeFileError("create", path);
  }
  const StdioFile file(fdopen(descriptor, "w"), std::fclose);
  const Bytes content = create_content(temporary_path);
  if (!file ||
      (options.owner == FileOwner::kDirectoryOwner && !AdoptDirectoryOwner(descriptor, path)) ||
      (options.is_public && fchmod(descriptor, kPublicFileMode) != 0) ||
      (!content.empty() && std::fwrite(content.data(), content.size(), 1, file.get()) != 1) ||
      std::fflush(file.get()) != 0 || fsync(descriptor) != 0 ||
      !RenameFile(temporary_path, path, options.existing_file)) {
    tl::unexpected<Error> error = MakeFileError("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return {};
}

Result<> CreateSingleDirectory(const std::filesystem::path& directory, bool is_public) {
  const bool is_created = mkdir(directory.c_str(), S_IRWXU) == 0;
  if (is_created ? is_public && chmod(directory.c_str(), kPublicDirectoryMode) != 0
                 : errno != EEXIST) {
    return MakeFileError("create the directory", directory);
  }
  return {};
}

Result<> AdoptParentOwner(const std::filesystem::path& directory) {
  // The parent's owner can replace the directory with a symlink.
  const Descriptor descriptor(
      open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!AdoptDirectoryOwner(descriptor.Get(), directory)) {
    return MakeFileError("change the owner of", directory);
  }
  return {};
}

Result<> GrantDirectoryToDaemon(const std::filesystem::path& directory) {
  const passwd* user = getpwnam("vantage");
  const Descriptor descriptor(
      open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (user != nullptr && fchown(descriptor.Get(), user->pw_uid, user->pw_gid) != 0) {
    return MakeFileError("change the owner of", directory);
  }
  return {};
}

Result<> ReplaceEmptyDirectory(const std::filesystem::path& source,
                               const std::filesystem::path& target) {
  if (std::rename(source.c_str(), target.c_str()) != 0) {
    return MakeFileError("replace", target);
  }
  return {};
}

Result<> SyncDirectory(const std::filesystem::path& directory) {
  const StdioFile file = OpenForReading(directory);
  if (!file || fsync(fileno(file.get())) != 0) {
    return MakeFileError("sync", directory);
  }
  return {};
}

Result<Descriptor> LockDirectory(const std::filesystem::path& directory) {
  Descriptor lock(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.IsOpen() || flock(lock.Get(), LOCK_EX) != 0) {
    return MakeFileError("lock", directory);
  }
  return lock;
}

Result<uint64_t> AppendToFile(const std::filesystem::path& path, ByteView content) {
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  Descriptor file(open(path.c_str(), kFlags));
  if (!file.IsOpen() && errno == ENOENT) {
    file = Descriptor(open(path.c_str(), kFlags | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR | S_IRGRP));
    if (file.IsOpen() && !AdoptDirectoryOwner(file.Get(), path)) {
      return MakeFileError("change the owner of", path);
    }
  }
  const off_t old_size = file.IsOpen() ? lseek(file.Get(), 0, SEEK_END) : -1;
  if (old_size < 0) {
    return MakeFileError("open", path);
  }
  for (ByteView remainder = content; !remainder.empty();) {
    const ssize_t size = write(file.Get(), remainder.data(), remainder.size());
    if (size < 0) {
      tl::unexpected<Error> error = MakeFileError("write", path);
      std::ignore = ftruncate(file.Get(), old_size);
      return error;
    }
    remainder = remainder.subspan(size);
  }
  return old_size + content.size();
}

uint64_t GetBirthTime(const std::filesystem::path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return 0;
  }
  return (static_cast<uint64_t>(status.stx_btime.tv_sec) * std::nano::den) +
         status.stx_btime.tv_nsec;
}

uint64_t GetInodeStamp(const std::filesystem::path& path) { return GetBirthTime(path); }

std::optional<int64_t> GetModificationTime(const std::filesystem::path& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) {
    return std::nullopt;
  }
  return (status.st_mtim.tv_sec * std::nano::den) + status.st_mtim.tv_nsec;
}

// The backup's restore may delete the generation marker. A file system that lacks the mode bit must
// not fail the write.
Result<> ReplaceAndMarkInode(const std::filesystem::path& path,
                             const std::function<Result<>()>& replace) {
  const StdioFile file = OpenForReading(path);
  return replace().map([&] {
    struct stat status = {};
    if (file && fstat(fileno(file.get()), &status) == 0 && status.st_nlink > 0 &&
        fchmod(fileno(file.get()), (status.st_mode & ALLPERMS) | kReplacedModeBit) == 0) {
      fsync(fileno(file.get()));
    }
  });
}

bool IsReplacedInode(const std::filesystem::path& path) {
  struct stat status = {};
  return stat(path.c_str(), &status) == 0 && (status.st_mode & kReplacedModeBit) != 0;
}

Result<> RestrictFileAccess(const std::filesystem::path& path) {
  struct stat directory_status{};
  struct stat file_status{};
  if (stat(path.parent_path().c_str(), &directory_status) != 0 ||
      stat(path.c_str(), &file_status) != 0) {
    return MakeFileError("read the mode of", path);
  }
  if (file_status.st_uid != directory_status.st_uid) {
    if ((file_status.st_mode & S_IROTH) != 0) {
      return MakeError(ErrorCode::kIo, "{} has a mode with which all users can read it",
                       path.string());
    }
    return {};
  }
  if ((file_status.st_mode & (S_IRWXG | S_IRWXO)) != 0 &&
      chmod(path.c_str(), file_status.st_mode & S_IRWXU) != 0) {
    const int error_number = errno;
    return MakeSystemError(fmt::format("cannot make {} private", path.string()), error_number);
  }
  return {};
}

bool IsExistingPath(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

bool IsMissingPath(const std::filesystem::path& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) != 0 && errno == ENOENT;
}

}  // namespace vantage
