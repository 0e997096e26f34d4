#include "io/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string>
#include <system_error>

namespace vantage {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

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
Result<> CreateDurableDirectory(const std::filesystem::path& directory) {
  if (IsExistingPath(directory)) {
    return {};
  }
  return CreateDurableDirectory(directory.parent_path()).and_then([&]() -> Result<> {
    if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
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

Result<> WriteAndRename(const std::filesystem::path& path, ByteView content,
                        ExistingFile existing_file, FileOwner owner) {
  std::string temporary_path = path.string() + ".XXXXXX";
  // mkostemp() creates the file with mode 0600.
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return MakeFileError("create", path);
  }
  const File file(fdopen(descriptor, "w"), std::fclose);
  if (!file || (owner == FileOwner::kDirectoryOwner && !AdoptDirectoryOwner(descriptor, path)) ||
      (!content.empty() && std::fwrite(content.data(), content.size(), 1, file.get()) != 1) ||
      std::fflush(file.get()) != 0 || fsync(descriptor) != 0 ||
      !RenameFile(temporary_path, path, existing_file)) {
    tl::unexpected<Error> error = MakeFileError("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return {};
}

}  // namespace

Result<> WriteDurableFile(const std::filesystem::path& path, ByteView content,
                          ExistingFile existing_file, FileOwner owner) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(path, error).parent_path();
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", path.string(), error.message());
  }
  return CreateDurableDirectory(directory)
      .and_then([&] { return WriteAndRename(path, content, existing_file, owner); })
      .and_then([&] { return SyncDirectory(directory); });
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
