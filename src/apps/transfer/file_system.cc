#include "transfer/file_system.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/capability.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/text.h"
#include "base/units.h"
#include "io/mount_table.h"
#include "transfer/activity.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

// The kernel gives up on a confined ".." if any rename happened meanwhile.
constexpr int kImmediateOpenAttemptCount = 64;
// An open also fails while the holder of a lease is asked to release it, by default for up to 45 s.
constexpr Duration kOpenRetryDelay = 10ms;
constexpr int kMaxOpenAttemptCount = 50s / kOpenRetryDelay;

Descriptor OpenConfined(int directory, const std::string& path, int flags,
                        Confinement confinement) {
  constexpr std::array<uint64_t, 3> kResolveFlags = {0, RESOLVE_BENEATH | RESOLVE_NO_MAGICLINKS,
                                                     RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  // O_NONBLOCK keeps the open of a FIFO from blocking.
  const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC | O_NOCTTY | O_NONBLOCK),
                     .mode = (flags & O_CREAT) != 0 ? 0600U : 0U,
                     .resolve = kResolveFlags[static_cast<size_t>(confinement)]};
  for (int attempt_count = 1;; ++attempt_count) {
    const auto descriptor = static_cast<int>(
        syscall(SYS_openat2, directory, path.empty() ? "." : path.c_str(), &how, sizeof(how)));
    if (descriptor >= 0 || errno != EAGAIN || attempt_count == kMaxOpenAttemptCount) {
      return Descriptor(descriptor);
    }
    if (attempt_count >= kImmediateOpenAttemptCount) {
      std::this_thread::sleep_for(kOpenRetryDelay);
    }
  }
}

tl::unexpected<Error> MakeOpenError(const Directory& directory, const std::string& path) {
  const int error_number = errno;
  if (error_number == EXDEV) {
    return MakeError(ErrorCode::kDenied, "path {} leaves {}", QuoteText(path),
                     QuoteText(directory.GetDisplayPath()));
  }
  return MakeSystemError("cannot open " + QuoteText(directory.GetDisplayPath(path)), error_number);
}

Result<> VisitParents(const Directory& directory,
                      const std::function<Result<>(const Directory& ancestor)>& visit) {
  Directory ancestor;
  for (const Directory* child = &directory;; child = &ancestor) {
    // Resolving "." requires the permission to search the ancestor.
    Descriptor descriptor(openat(child->Get(), "../.", O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!descriptor.IsOpen()) {
      return errno == EACCES ? Result<>() : MakeFileError("open", child->GetDisplayPath(".."));
    }
    std::string display_path = child->GetDisplayPath("..");
    ASSIGN_OR_RETURN(const struct stat child_status, InspectFile(child->Get(), display_path));
    ASSIGN_OR_RETURN(const struct stat status, InspectFile(descriptor.Get(), display_path));
    if (IsSameInode(status, child_status)) {
      return {};
    }
    ancestor = Directory(std::move(descriptor), std::move(display_path),
                         Confinement::kBeneathWithoutSymlinks);
    RETURN_IF_ERROR(visit(ancestor));
  }
}

bool IsAttributeUnsupported(int error_number) {
  return error_number == EPERM || error_number == EOPNOTSUPP || error_number == ENOSYS;
}

// Any chmod() clears the bit, unless this process is in the file's group or has CAP_FSETID.
bool WouldClearSetgid(const struct stat& status) {
  if ((status.st_mode & S_ISGID) == 0 || status.st_gid == getegid() ||
      group_member(status.st_gid) != 0) {
    return false;
  }
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  syscall(SYS_capget, &header, capabilities.data());
  return (capabilities[CAP_TO_INDEX(CAP_FSETID)].effective & CAP_TO_MASK(CAP_FSETID)) == 0;
}

// For ext2 to ext4 on which a file has been synced. False if it has no journal, uses fast commits,
// which e2fsck 1.47 replays incompletely, or is missing from sysfs.
bool HasFullJournal(const Directory& directory) {
  struct stat status;
  if (fstat(directory.Get(), &status) != 0) {
    return false;
  }
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), error);
  std::string journal_thread_id;
  std::ifstream("/sys/fs/ext4" / device.filename() / "journal_task") >> journal_thread_id;
  // The file starts with "fc stats:" and the count.
  std::string word;
  uint64_t fast_commit_count = 0;
  std::ifstream("/proc/fs/ext4" / device.filename() / "fc_info") >> word >> word >>
      fast_commit_count;
  return !journal_thread_id.empty() && journal_thread_id != "<none>" && fast_commit_count == 0;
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
    ReportActivity();
    return file;
  }
  return MakeOpenError(*this, path);
}

Result<Descriptor> Directory::OpenOwnFile(const std::string& path) const {
  Result<Descriptor> file = OpenFile(path, O_RDONLY);
  if (file) {
    return file;
  }
  ASSIGN_OR_RETURN(const Directory parent, OpenDirectory(GetParentPath(path)));
  const std::string name = GetFileName(path);
  const auto set_mode = [&](mode_t mode) {
    return fchmodat(parent.Get(), name.c_str(), mode & ALLPERMS, AT_SYMLINK_NOFOLLOW) == 0;
  };
  const Result<struct stat> status = parent.InspectChild(name);
  if (status && S_ISREG(status->st_mode) && (status->st_mode & S_IRUSR) == 0 &&
      set_mode(status->st_mode | S_IRUSR)) {
    file = parent.OpenFile(name, O_RDONLY);
    if (!set_mode(status->st_mode)) {
      return MakeFileError("set the mode of", GetDisplayPath(path));
    }
  }
  return file;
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
    return parent.Sync().and_then([&] { return OpenDirectory(path); });
  });
}

Result<struct stat> Directory::InspectChild(const std::string& name) const {
  struct stat status;
  if (fstatat(Get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return MakeFileError("inspect", GetDisplayPath(name));
  }
  return status;
}

Result<std::optional<Directory>> Directory::FindDirectory(const std::string& path) const {
  Descriptor descriptor = OpenConfined(Get(), path, O_RDONLY | O_DIRECTORY, confinement_);
  if (descriptor.IsOpen()) {
    return Directory(std::move(descriptor), GetDisplayPath(path),
                     Confinement::kBeneathWithoutSymlinks);
  }
  if (errno == ENOENT || errno == ENOTDIR || errno == ELOOP) {
    return std::nullopt;
  }
  return MakeOpenError(*this, path);
}

Result<std::optional<struct stat>> Directory::FindChild(const std::string& name) const {
  struct stat status;
  if (fstatat(Get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return status;
  }
  if (errno == ENOENT || errno == ENOTDIR) {
    return std::nullopt;
  }
  return MakeFileError("inspect", GetDisplayPath(name));
}

// A later chmod() would clear an inherited setgid bit if this user is not in the directory's group.
Result<bool> Directory::CreateDirectory(const std::string& name, mode_t mode) const {
  thread_local const bool kHasOwnUmask = unshare(CLONE_FS) == 0;
  const mode_t previous_umask = kHasOwnUmask ? umask(0) : 0;
  const bool is_new = mkdirat(Get(), name.c_str(), mode) == 0;
  if (kHasOwnUmask) {
    umask(previous_umask);
  }
  if (!is_new && errno != EEXIST) {
    return MakeFileError("create", GetDisplayPath(name));
  }
  return is_new;
}

Result<> Directory::Sync() const { return SyncFile(Get(), display_path_); }

std::vector<std::filesystem::path> Directory::ListAliases() const {
  return ListPathAliases(fmt::format("/proc/self/fd/{}", Get()));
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

bool IsDiskFull(const Error& error) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int error_number) {
    return error.message.ends_with(std::generic_category().message(error_number));
  });
}

Result<> VisitAncestors(const Directory& directory,
                        const std::function<Result<>(const Directory& ancestor)>& visit) {
  RETURN_IF_ERROR(VisitParents(directory, visit));
  const std::vector<std::filesystem::path> aliases = directory.ListAliases();
  if (aliases.size() == 1) {
    return {};
  }
  for (const std::filesystem::path& path : aliases) {
    ASSIGN_OR_RETURN(const Directory alias,
                     Directory::OpenRoot(path, directory.GetDisplayPath(), Confinement::kNone));
    ASSIGN_OR_RETURN(const struct stat status, InspectFile(alias.Get(), alias.GetDisplayPath()));
    // A mount inside a directory can lead to that directory again.
    RETURN_IF_ERROR(VisitParents(alias, [&](const Directory& ancestor) -> Result<> {
      ASSIGN_OR_RETURN(const struct stat ancestor_status, ancestor.InspectChild("."));
      return IsSameInode(status, ancestor_status) ? Result<>() : visit(ancestor);
    }));
  }
  return {};
}

FileStamp FileStamp::FromStatus(const struct stat& status) {
  const auto to_nanoseconds = [](const timespec& time) {
    return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
  };
  return {status.st_dev, status.st_ino, static_cast<uint64_t>(status.st_size),
          to_nanoseconds(status.st_mtim), to_nanoseconds(status.st_ctim)};
}

const std::string& GetBootId() {
  static const std::string kBootId = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    return boot_id;
  }();
  return kBootId;
}

Result<struct stat> InspectFile(int descriptor, std::string_view display_path) {
  struct stat status;
  if (fstat(descriptor, &status) != 0) {
    return MakeFileError("inspect", display_path);
  }
  return status;
}

bool IsSameInode(const struct stat& left, const struct stat& right) {
  return left.st_dev == right.st_dev && left.st_ino == right.st_ino;
}

// 9p reports the type of its server's file system, but has no block device and no Btrfs ioctl.
bool IsNativeFileSystem(int descriptor) {
  struct statfs file_system;
  struct stat status;
  if (fstatfs(descriptor, &file_system) != 0 || fstat(descriptor, &status) != 0) {
    return false;
  }
  switch (static_cast<uint32_t>(file_system.f_type)) {
    case EXT4_SUPER_MAGIC:
    case XFS_SUPER_MAGIC:
    case F2FS_SUPER_MAGIC:
      return major(status.st_dev) != 0;
    case BTRFS_SUPER_MAGIC: {
      btrfs_ioctl_fs_info_args information{};
      return ioctl(descriptor, BTRFS_IOC_FS_INFO, &information) == 0;
    }
    default:
      return false;
  }
}

bool IsRemoteFileSystem(int descriptor) {
  constexpr std::array<uint32_t, 6> kTypes = {FUSE_SUPER_MAGIC, NFS_SUPER_MAGIC,  CIFS_SUPER_MAGIC,
                                              SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC, V9FS_MAGIC};
  struct statfs file_system;
  struct stat status;
  return fstatfs(descriptor, &file_system) == 0 &&
         std::ranges::count(kTypes, static_cast<uint32_t>(file_system.f_type)) != 0 &&
         fstat(descriptor, &status) == 0 && major(status.st_dev) == 0;
}

WriterPresence DetectWriters(const Descriptor& file) {
  // A writer that arrives during the lease raises a signal. SIGURG, unlike SIGIO, is ignored.
  if (fcntl(file.Get(), F_SETSIG, SIGURG) == 0 && fcntl(file.Get(), F_SETLEASE, F_RDLCK) == 0 &&
      fcntl(file.Get(), F_SETLEASE, F_UNLCK) == 0) {
    return WriterPresence::kAbsent;
  }
  return errno == EAGAIN ? WriterPresence::kPresent : WriterPresence::kUnknown;
}

FileTime ToFileTime(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

std::array<timespec, 2> GetFileTimes(const Entry& entry) {
  return {timespec{.tv_nsec = UTIME_NOW},
          timespec{entry.modification_time.seconds, entry.modification_time.nanoseconds}};
}

Result<> ChangeMode(int descriptor, mode_t changed_bits, mode_t mode,
                    std::string_view display_path) {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(descriptor, display_path));
  const mode_t toggled_bits = (status.st_mode ^ mode) & changed_bits;
  if (toggled_bits != 0 && fchmod(descriptor, (status.st_mode & ALLPERMS) ^ toggled_bits) != 0 &&
      !IsAttributeUnsupported(errno)) {
    return MakeFileError("set the mode of", display_path);
  }
  return {};
}

mode_t GetAppliedModeBits(const struct stat& status) {
  if (!S_ISDIR(status.st_mode)) {
    return ALLPERMS;
  }
  return (status.st_mode & S_IRWXU) == S_IRWXU && WouldClearSetgid(status) ? 0 : S_IRWXU;
}

Result<> ApplyAttributes(int descriptor, const Entry& entry, std::string_view display_path) {
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(descriptor, display_path));
  if (ToFileTime(status.st_mtim) != entry.modification_time &&
      futimens(descriptor, GetFileTimes(entry).data()) != 0 && !IsAttributeUnsupported(errno)) {
    return MakeFileError("set the time of", display_path);
  }
  return ChangeMode(descriptor, GetAppliedModeBits(status), entry.mode, display_path);
}

Result<> SetInitialMode(const Directory& directory, mode_t mode) {
  const std::string display_path = directory.GetDisplayPath();
  ASSIGN_OR_RETURN(const struct stat status, InspectFile(directory.Get(), display_path));
  return ChangeMode(directory.Get(), WouldClearSetgid(status) ? S_IRWXU : ACCESSPERMS, mode,
                    display_path);
}

Result<> MakeWritable(const Directory& directory) {
  return ChangeMode(directory.Get(), S_IRWXU, S_IRWXU, directory.GetDisplayPath());
}

Result<> SyncFile(int descriptor, std::string_view display_path) {
  return fsync(descriptor) == 0 ? Result<>() : MakeFileError("sync", display_path);
}

Result<> SyncFileSystem(const Directory& directory) {
  return syncfs(directory.Get()) == 0 ? Result<>()
                                      : MakeFileError("sync", directory.GetDisplayPath());
}

Result<> SyncAncestorNames(const Directory& directory) {
  struct statfs status;
  const uint32_t type = fstatfs(directory.Get(), &status) == 0 ? status.f_type : 0;
  return type == BTRFS_SUPER_MAGIC || (type == EXT4_SUPER_MAGIC && !HasFullJournal(directory))
             ? SyncFileSystem(directory)
             : Result<>();
}

bool CanSyncFileSystem(const Directory& directory) {
  // syncfs() reports write errors since Linux 5.8.
  utsname system;
  return IsNativeFileSystem(directory.Get()) && uname(&system) == 0 &&
         strverscmp(system.release, "5.8") >= 0;
}

Result<> EvictCachedPages(const Descriptor& file, std::string_view display_path) {
  if (sync_file_range(file.Get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
    return MakeFileError("sync", display_path);
  }
  errno = posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  return errno == 0 ? Result<>() : MakeFileError("evict the cached pages of", display_path);
}

Result<> ReadFileRange(const Descriptor& file, uint64_t offset, MutableByteView buffer,
                       std::string_view display_path) {
  while (!buffer.empty()) {
    const ssize_t size = pread(file.Get(), buffer.data(), buffer.size(), offset);
    if (size <= 0) {
      return size == 0 ? MakeChangedFileError(display_path) : MakeFileError("read", display_path);
    }
    offset += size;
    buffer = buffer.subspan(size);
    ReportActivity();
  }
  return {};
}

Result<> WriteFileRange(const Descriptor& file, uint64_t offset, ByteView bytes,
                        std::string_view display_path) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(file.Get(), bytes.data(), bytes.size(), offset);
    if (size < 0) {
      return MakeFileError("write", display_path);
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<> CopyFileContent(const Descriptor& input, const Descriptor& output, uint64_t size,
                         std::string_view display_path) {
  for (uint64_t offset = 0; offset < size; offset += kMaxChunkSize) {
    Bytes content(std::min<uint64_t>(kMaxChunkSize, size - offset));
    RETURN_IF_ERROR(ReadFileRange(input, offset, content, display_path));
    RETURN_IF_ERROR(WriteFileRange(output, offset, content, display_path));
  }
  return {};
}

tl::unexpected<Error> MakeChangedFileError(std::string_view display_path) {
  return MakeError(ErrorCode::kIo, "{} changed during the transfer", QuoteText(display_path));
}

}  // namespace vantage::transfer
