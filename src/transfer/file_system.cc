#include "transfer/file_system.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <memory>

#include "base/text.h"

namespace vantage::transfer {
namespace {

// The kernel gives up on a confined ".." if any rename happened meanwhile.
constexpr int kMaxOpenAttemptCount = 64;

Descriptor OpenConfined(int directory, const std::string& path, int flags,
                        Confinement confinement) {
  constexpr std::array<uint64_t, 3> kResolveFlags = {0, RESOLVE_BENEATH | RESOLVE_NO_MAGICLINKS,
                                                     RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  // O_NONBLOCK keeps the open of a FIFO from blocking. Regular files ignore it.
  const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC | O_NOCTTY | O_NONBLOCK),
                     .mode = (flags & O_CREAT) != 0 ? 0600U : 0U,
                     .resolve = kResolveFlags[static_cast<size_t>(confinement)]};
  int descriptor = -1;
  int attempt_count = 0;
  do {
    descriptor = static_cast<int>(
        syscall(SYS_openat2, directory, path.empty() ? "." : path.c_str(), &how, sizeof(how)));
  } while (descriptor < 0 && errno == EAGAIN && ++attempt_count < kMaxOpenAttemptCount);
  return Descriptor(descriptor);
}

}  // namespace

Result<Directory> Directory::OpenRoot(const std::string& path, std::string display_path,
                                      Confinement confinement) {
  // O_PATH, because the directory need not be readable.
  Descriptor descriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.IsOpen()) {
    return MakeFileError("open", display_path);
  }
  return Directory(std::move(descriptor), std::move(display_path), confinement);
}

Result<Descriptor> Directory::OpenFile(const std::string& path, int flags) const {
  Descriptor file = OpenConfined(Get(), path, flags, confinement_);
  if (file.IsOpen()) {
    return file;
  }
  if (errno == EXDEV) {
    return MakeError(ErrorCode::kDenied, "path {} leaves {}", QuoteText(path),
                     QuoteText(display_path_));
  }
  return MakeFileError("open", GetDisplayPath(path));
}

Result<Directory> Directory::OpenDirectory(const std::string& path) const {
  return OpenFile(path, O_RDONLY | O_DIRECTORY).map([&](Descriptor descriptor) {
    return Directory(std::move(descriptor), GetDisplayPath(path),
                     Confinement::kBeneathWithoutSymlinks);
  });
}

Result<Directory> Directory::CreateDirectories(const std::string& path) const {
  Result<Directory> directory = OpenDirectory(path);
  const std::string parent_path = GetParentPath(path);
  if (directory || directory.error().code == ErrorCode::kDenied || parent_path == path) {
    return directory;
  }
  return CreateDirectories(parent_path).and_then([&](const Directory& parent) -> Result<Directory> {
    const std::string name = GetFileName(path);
    if (!name.empty() && mkdirat(parent.Get(), name.c_str(), 0777) != 0 && errno != EEXIST) {
      return MakeFileError("create", GetDisplayPath(path));
    }
    return SyncFile(parent.Get(), parent.GetDisplayPath()).and_then([&] {
      return OpenDirectory(path);
    });
  });
}

Result<const Directory*> ParentCache::OpenParent(std::string_view path) {
  std::string parent_path = GetParentPath(path);
  if (parent_path.empty()) {
    return &root_;
  }
  if (parent_path == parent_path_) {
    return &parent_;
  }
  return root_.OpenDirectory(parent_path).map([&](Directory parent) -> const Directory* {
    parent_ = std::move(parent);
    parent_path_ = std::move(parent_path);
    return &parent_;
  });
}

std::string GetParentPath(std::string_view path) {
  const size_t separator = path.rfind('/');
  return std::string(
      path.substr(0, separator == std::string_view::npos ? 0 : std::max<size_t>(separator, 1)));
}

std::string GetFileName(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

tl::unexpected<Error> MakeFileError(std::string_view operation, std::string_view display_path) {
  const int error_number = errno;
  return MakeSystemError(fmt::format("cannot {} {}", operation, QuoteText(display_path)),
                         error_number);
}

FileTime ToFileTime(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

std::array<timespec, 2> GetFileTimes(const Entry& entry) {
  return {timespec{.tv_nsec = UTIME_OMIT},
          timespec{entry.modification_time.seconds, entry.modification_time.nanoseconds}};
}

Result<> ApplyAttributes(int descriptor, const Entry& entry, std::string_view display_path) {
  if (fchmod(descriptor, entry.mode) != 0 ||
      futimens(descriptor, GetFileTimes(entry).data()) != 0) {
    return MakeFileError("set the mode and time of", display_path);
  }
  return {};
}

Result<> SyncFile(int descriptor, std::string_view display_path) {
  return fsync(descriptor) == 0 ? Result<>() : MakeFileError("sync", display_path);
}

Result<> ReadChunks(const Descriptor& file, uint64_t size, std::string_view display_path,
                    const std::function<Result<>(ByteView chunk)>& consume) {
  Bytes buffer(std::min<uint64_t>(size, kMaxChunkSize));
  while (size != 0) {
    const ssize_t chunk_size =
        read(file.Get(), buffer.data(), std::min<uint64_t>(size, buffer.size()));
    if (chunk_size <= 0) {
      return chunk_size == 0 ? MakeChangedFileError(display_path)
                             : MakeFileError("read", display_path);
    }
    if (Result<> status = consume(ByteView(buffer).first(chunk_size)); !status) {
      return status;
    }
    size -= chunk_size;
  }
  return {};
}

tl::unexpected<Error> MakeChangedFileError(std::string_view display_path) {
  return MakeError(ErrorCode::kIo, "{} changed during the transfer", QuoteText(display_path));
}

}  // namespace vantage::transfer
