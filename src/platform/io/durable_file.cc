#include "io/durable_file.h"

#include <fcntl.h>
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

namespace vantage {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

using ContentFactory = std::function<Bytes(const std::filesystem::path&)>;

constexpr mode_t kPublicFileMode = 0644;
constexpr mode_t kPublicDirectoryMode = 0755;

struct WriteOptions {
  ExistingFile existing_file = ExistingFile::kRefuse;
  FileOwner owner = FileOwner::kCurrentUser;
  bool is_public = false;
};

// Reports the current errno.
tl::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  return MakeError(ErrorCode::kIo, "cannot {} {}: {}", operation, path.string(), reason);
}

Result<> SyncDirectory(const std::filesystem::path& directory) {
  const File file(std::fopen(directory.c_str(), "re"), std::fclose);
  if (!file || fsync(fileno(file.get())) != 0) {
    return MakeFileError("sync", directory);
  }
  return {};
}

// `directory` is absolute.
Result<> CreateDurableDirectory(const std::filesystem::path& directory, bool is_public) {
  if (IsExistingPath(directory)) {
    return {};
  }
  return CreateDurableDirectory(directory.parent_path(), is_public).and_then([&]() -> Result<> {
    const bool is_created = mkdir(directory.c_str(), S_IRWXU) == 0;
    if (is_created ? is_public && chmod(directory.c_str(), kPublicDirectoryMode) != 0
                   : errno != EEXIST) {
      return MakeFileError("create the directory", directory);
    }
    return SyncDirectory(directory.parent_path());
  });
}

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
    if (errno != EINVAL || !File(std::fopen(path.c_str(), "wxe"), std::fclose)) {
      return false;
    }
  }
  return std::rename(source.c_str(), path.c_str()) == 0;
}

Result<> WriteAndRename(const std::filesystem::path& path, const ContentFactory& create_content,
                        const WriteOptions& options) {
  std::string temporary_path = path.string() + ".XXXXXX";
  // mkostemp() creates the file with mode 0600.
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return MakeFileError("create", path);
  }
  const File file(fdopen(descriptor, "w"), std::fclose);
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

Result<std::filesystem::path> ResolvePath(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", path.string(), error.message());
  }
  return absolute_path;
}

Result<> WriteFile(const std::filesystem::path& path, const ContentFactory& create_content,
                   const WriteOptions& options) {
  return ResolvePath(path).and_then([&](const std::filesystem::path& absolute_path) {
    const std::filesystem::path directory = absolute_path.parent_path();
    return CreateDurableDirectory(directory, options.is_public)
        .and_then([&] { return WriteAndRename(path, create_content, options); })
        .and_then([&] { return SyncDirectory(directory); });
  });
}

}  // namespace

Result<> WriteDurableFile(const std::filesystem::path& path, ByteView content,
                          ExistingFile existing_file, FileOwner owner) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); }, {existing_file, owner});
}

Result<> WriteDurableFile(const std::filesystem::path& path, const ContentFactory& create_content,
                          ExistingFile existing_file, FileOwner owner) {
  return WriteFile(path, create_content, {existing_file, owner});
}

Result<> CreatePublicFile(const std::filesystem::path& path, ByteView content) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); }, {.is_public = true});
}

Result<> ReplacePublicFile(const std::filesystem::path& path, ByteView content) {
  return WriteFile(path, [&](const auto&) { return CopyBytes(content); },
                   {.existing_file = ExistingFile::kReplace, .is_public = true});
}

Result<> CreatePrivateDirectory(const std::filesystem::path& path, FileOwner owner) {
  return ResolvePath(path).and_then([&](const std::filesystem::path& directory) {
    return CreateDurableDirectory(directory, false).and_then([&]() -> Result<> {
      // The parent's owner can replace the directory with a symlink.
      const Descriptor descriptor(
          open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (owner == FileOwner::kDirectoryOwner &&
          !AdoptDirectoryOwner(descriptor.Get(), directory)) {
        return MakeFileError("change the owner of", directory);
      }
      return {};
    });
  });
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

Result<Bytes> ReadBoundedFile(const std::filesystem::path& path, size_t max_size) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  struct stat status = {};
  if (!file || fstat(fileno(file.get()), &status) != 0) {
    return MakeFileError("read", path);
  }
  const auto size = static_cast<size_t>(status.st_size);
  if (size > max_size) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is too large: size={}, max_size={}",
                     path.string(), size, max_size);
  }
  Bytes content(size);
  if (size > 0) {
    content.resize(std::fread(content.data(), 1, size, file.get()));
  }
  if (std::ferror(file.get()) != 0) {
    return MakeFileError("read", path);
  }
  return content;
}

bool IsExistingPath(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

bool IsMissingPath(const std::filesystem::path& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) != 0 && errno == ENOENT;
}

}  // namespace vantage
