#include "file_system/posix_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/capability.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "base/text.h"
#include "base/units.h"
#include "file_system/activity.h"
#include "file_system/file_errors.h"
#include "file_system/linux/hidden_name_index.h"
#include "file_system/linux/write_probe_process.h"

namespace vantage::transfer {
namespace {

// The kernel gives up on a confined ".." if any rename happened meanwhile.
constexpr int kImmediateOpenAttemptCount = 64;
// An open also fails while the holder of a lease is asked to release it, by default for up to 45 s.
constexpr Duration kOpenRetryDelay = 10ms;
constexpr int kMaxOpenAttemptCount = 50s / kOpenRetryDelay;
// STATX_MNT_ID_UNIQUE. Linux before 6.8 returns an ID that a later mount may reuse.
constexpr unsigned kUniqueMountIdMask = 0x4000;
// That of about 1,000 entries. A smaller directory is listed by one call.
constexpr off_t kMinIndexedDirectorySize = off_t{32} << 10;

// Never destroyed, because threads that are blocked on a disk can outlive main().
std::atomic<HiddenNameIndex*> hidden_name_index = nullptr;

Result<FileStatus> ReadStatus(const FileHandle& handle, int descriptor, const std::string& name) {
  struct statx status{};
  // A network or FUSE file system would otherwise answer from its cache.
  const int result =
      statx(descriptor, name.c_str(), AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC,
            STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID | kUniqueMountIdMask, &status);
  if (result == 0 && (status.stx_mask & (STATX_MNT_ID | kUniqueMountIdMask)) == 0) {
    return MakeError(ErrorCode::kIo, "file transfer needs Linux 5.8 or later, for mount IDs");
  }
  return CheckCall(result == 0, "inspect", handle, name).map([&] {
    FileType type = S_ISREG(status.stx_mode) ? FileType::kFile : FileType::kSpecial;
    type = S_ISDIR(status.stx_mode) ? FileType::kDirectory : type;
    return FileStatus{
        .type = S_ISLNK(status.stx_mode) ? FileType::kSymlink : type,
        .mode = static_cast<uint16_t>(status.stx_mode & ALLPERMS),
        .size = status.stx_size,
        .modification_time = {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec},
        .change_time = {status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec},
        .birth_time = (status.stx_mask & STATX_BTIME) != 0
                          ? FileTime{status.stx_btime.tv_sec, status.stx_btime.tv_nsec}
                          : FileTime(),
        .device = makedev(status.stx_dev_major, status.stx_dev_minor),
        .inode = status.stx_ino,
        .mount_id = status.stx_mnt_id,
        .link_count = status.stx_nlink,
        .owner_id = status.stx_uid};
  });
}

// Sets the access time too, because libfuse 2 ignores a call that omits it.
std::array<timespec, 2> ToTimes(FileTime time) {
  return {timespec{.tv_nsec = UTIME_NOW}, timespec{time.seconds, time.nanoseconds}};
}

bool IsAttributeUnsupported() { return errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS; }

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

// True if the sync of a file is known to include earlier renames above it: on XFS, and on ext3 and
// ext4 with a journal but without fast commits, which e2fsck 1.47 replays incompletely.
bool HasOrderedJournal(int descriptor) {
  struct statfs file_system;
  struct stat status;
  if (fstatfs(descriptor, &file_system) != 0 || fstat(descriptor, &status) != 0) {
    return false;
  }
  if (file_system.f_type != EXT4_SUPER_MAGIC) {
    return file_system.f_type == XFS_SUPER_MAGIC;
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

// 9p reports the type of its server's file system, but has no block device and no Btrfs ioctl.
VolumeTraits ReadVolumeTraits(int descriptor) {
  constexpr std::array<uint32_t, 3> kNativeTypes = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                                    F2FS_SUPER_MAGIC};
  constexpr std::array<uint32_t, 6> kRemoteTypes = {FUSE_SUPER_MAGIC, NFS_SUPER_MAGIC,
                                                    CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                                    CEPH_SUPER_MAGIC, V9FS_MAGIC};
  struct statfs file_system;
  struct stat status;
  if (fstatfs(descriptor, &file_system) != 0 || fstat(descriptor, &status) != 0) {
    return {.is_remote = true};
  }
  const auto type = static_cast<uint32_t>(file_system.f_type);
  constexpr uint32_t kZfsType = 0x2fc12fc1;
  btrfs_ioctl_fs_info_args information{};
  return {
      .is_native = type == BTRFS_SUPER_MAGIC
                       ? ioctl(descriptor, BTRFS_IOC_FS_INFO, &information) == 0
                       : std::ranges::count(kNativeTypes, type) != 0 && major(status.st_dev) != 0,
      .is_remote = std::ranges::count(kRemoteTypes, type) != 0,
      .has_exact_modes = type == TMPFS_MAGIC || type == OVERLAYFS_SUPER_MAGIC || type == kZfsType};
}

template <typename Interface>
class PosixHandle : public Interface {
 public:
  PosixHandle(Descriptor descriptor, std::string display_path)
      : Interface(std::move(display_path)), descriptor_(std::move(descriptor)) {}

  int GetDescriptor() const { return descriptor_.Get(); }

  Result<FileStatus> GetStatus() const override { return ReadStatus(*this, GetDescriptor(), ""); }

  Result<uint64_t> GetMountTableId() const override {
    struct statx status{};
    const int result =
        statx(GetDescriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
    return CheckCall(result == 0, "inspect", *this).map([&] {
      return uint64_t{status.stx_mnt_id};
    });
  }

  VolumeTraits GetVolumeTraits() const override {
    std::call_once(traits_flag_, [this] { traits_ = ReadVolumeTraits(GetDescriptor()); });
    return traits_;
  }

  Result<std::string> ResolvePath() const override {
    std::error_code error;
    std::string path =
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", GetDescriptor()), error);
    errno = error.value();
    return CheckCall(!error, "resolve", *this).map([&] { return std::move(path); });
  }

  // Makes no call for an attribute that has its value, which preserves the change time.
  Result<> SetAttributes(uint16_t mask, uint16_t mode,
                         std::optional<FileTime> time) const override {
    struct stat status;
    if (fstat(GetDescriptor(), &status) != 0) {
      return MakeFileError("inspect", *this);
    }
    const FileTime old_time{status.st_mtim.tv_sec, static_cast<uint32_t>(status.st_mtim.tv_nsec)};
    if (time && *time != old_time && futimens(GetDescriptor(), ToTimes(*time).data()) != 0 &&
        !IsAttributeUnsupported()) {
      return MakeFileError("set the time of", *this);
    }
    const mode_t toggled_bits = (status.st_mode ^ mode) & mask;
    if (toggled_bits == 0 || (S_ISDIR(status.st_mode) && (status.st_mode & S_IRWXU) == S_IRWXU &&
                              WouldClearSetgid(status))) {
      return {};
    }
    return CheckCall(fchmod(GetDescriptor(), (status.st_mode & ALLPERMS) ^ toggled_bits) == 0 ||
                         IsAttributeUnsupported(),
                     "set the mode of", *this);
  }

  Result<> Sync(SyncScope scope) const override {
    bool is_synced = scope == SyncScope::kVolume || fsync(GetDescriptor()) == 0;
    // syncfs() does not reach the disk of a file server.
    if (is_synced && (scope == SyncScope::kVolume ||
                      (scope == SyncScope::kPath && !GetVolumeTraits().is_remote &&
                       !HasOrderedJournal(GetDescriptor())))) {
      is_synced = syncfs(GetDescriptor()) == 0;
    }
    return CheckCall(is_synced, "sync", *this);
  }

 private:
  const Descriptor descriptor_;
  mutable std::once_flag traits_flag_;
  mutable VolumeTraits traits_;
};

class PosixFile final : public PosixHandle<File> {
 public:
  using PosixHandle::PosixHandle;

  Result<size_t> Read(uint64_t offset, MutableByteView buffer) const override {
    size_t total_size = 0;
    for (ssize_t size = 1; size > 0 && total_size < buffer.size(); total_size += size) {
      size = pread(GetDescriptor(), &buffer[total_size], buffer.size() - total_size,
                   static_cast<off_t>(offset + total_size));
      if (size < 0) {
        return MakeFileError("read", *this);
      }
    }
    ReportActivity();
    return total_size;
  }

  Result<> Write(uint64_t offset, ByteView bytes) const override {
    while (!bytes.empty()) {
      const ssize_t size =
          pwrite(GetDescriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (size < 0) {
        return MakeFileError("write", *this);
      }
      offset += size;
      bytes = bytes.subspan(size);
    }
    ReportActivity();
    return {};
  }

  Result<> Truncate(uint64_t size) const override {
    return CheckCall(ftruncate(GetDescriptor(), static_cast<off_t>(size)) == 0, "truncate", *this);
  }

  void StartWriteback() const override {
    sync_file_range(GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  // SEEK_DATA takes the inode's lock, so it waits for a running write(). Writeback write-protects
  // each dirty mapped page, so the next store to it faults.
  Result<> FlushWrites(bool evicts_cache) const override {
    lseek(GetDescriptor(), 0, SEEK_DATA);
    if (sync_file_range(GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
      return MakeFileError("sync", *this);
    }
    errno = evicts_cache ? posix_fadvise(GetDescriptor(), 0, 0, POSIX_FADV_DONTNEED) : 0;
    return CheckCall(errno == 0, "evict the cached pages of", *this);
  }

  bool CloneFrom(const File& source) const override {
    return ioctl(GetDescriptor(), FICLONE,
                 dynamic_cast<const PosixFile&>(source).GetDescriptor()) == 0;
  }

  // The kernel grants a read lease only without writers, and only to the file's owner or to root. A
  // writer that arrives during the lease raises a signal. SIGURG, unlike SIGIO, is ignored.
  WriterPresence DetectWriters() const override {
    if (fcntl(GetDescriptor(), F_SETSIG, SIGURG) == 0 &&
        fcntl(GetDescriptor(), F_SETLEASE, F_RDLCK) == 0 &&
        fcntl(GetDescriptor(), F_SETLEASE, F_UNLCK) == 0) {
      return WriterPresence::kAbsent;
    }
    return errno == EAGAIN ? WriterPresence::kPresent : WriterPresence::kUnknown;
  }
};

DirectoryPointer AdoptDirectory(Descriptor descriptor, std::string display_path,
                                Confinement confinement);

class PosixDirectory final : public PosixHandle<Directory> {
 public:
  PosixDirectory(Descriptor descriptor, std::string display_path, Confinement confinement)
      : PosixHandle(std::move(descriptor), std::move(display_path)), confinement_(confinement) {}

  Result<DirectoryPointer> OpenDirectory(const std::string& path) const override {
    return Open(path, O_RDONLY | O_DIRECTORY).map([&](Descriptor descriptor) {
      return AdoptDirectory(std::move(descriptor), GetDisplayPath(path),
                            Confinement::kBeneathWithoutSymlinks);
    });
  }

  // A parent that this user may only search can still lead to its children and its own parent.
  Result<DirectoryPointer> OpenParent() const override {
    Descriptor parent(openat(GetDescriptor(), "..", O_RDONLY | O_CLOEXEC));
    if (!parent.IsOpen() && errno == EACCES) {
      parent = Descriptor(openat(GetDescriptor(), "../.", O_PATH | O_CLOEXEC));
    }
    return CheckCall(parent.IsOpen(), "open", *this, "..").map([&] {
      return AdoptDirectory(std::move(parent), GetDisplayPath(".."),
                            Confinement::kBeneathWithoutSymlinks);
    });
  }

  Result<FilePointer> OpenFile(const std::string& path, OpenMode mode) const override {
    constexpr std::array kFlags = {O_RDONLY, O_RDONLY, O_RDWR, O_RDWR | O_CREAT | O_EXCL};
    Result<Descriptor> file = Open(path, kFlags[static_cast<size_t>(mode)]);
    if (mode == OpenMode::kReadOwn && HasFileError(file, FileError::kNoPermission)) {
      const auto set_mode = [&](mode_t bits) {
        return fchmodat(GetDescriptor(), path.c_str(), bits, AT_SYMLINK_NOFOLLOW) == 0;
      };
      if (const Result<FileStatus> status = GetChildStatus(path);
          status && status->type == FileType::kFile && (status->mode & S_IRUSR) == 0 &&
          set_mode(status->mode | S_IRUSR)) {
        file = Open(path, O_RDONLY);
        if (!set_mode(status->mode)) {
          return MakeFileError("set the mode of", *this, path);
        }
      }
    }
    return std::move(file).map([&](Descriptor descriptor) -> FilePointer {
      return std::make_shared<PosixFile>(std::move(descriptor), GetDisplayPath(path));
    });
  }

  Result<std::vector<DirectoryEntry>> ListChildren() const override {
    return ReadEntries(OpenForListing(), "");
  }

  Result<std::vector<DirectoryEntry>> ListHiddenChildren() const override {
    Descriptor descriptor = OpenForListing();
    const auto read_entries = [&] { return ReadEntries(std::move(descriptor), "."); };
    HiddenNameIndex* const index = hidden_name_index;
    return index != nullptr && descriptor.IsOpen() && IsIndexed()
               ? index->ListNames(descriptor.Get(), read_entries)
               : read_entries();
  }

  // Elsewhere, inotify can miss a change.
  bool IsIndexed() const {
    struct stat status;
    struct statfs file_system;
    return fstat(GetDescriptor(), &status) == 0 && status.st_size >= kMinIndexedDirectorySize &&
           (GetVolumeTraits().is_native ||
            (fstatfs(GetDescriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC));
  }

  Descriptor OpenForListing() const {
    Descriptor descriptor(openat(GetDescriptor(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    // Another user's directory may be readable but not searchable.
    if (!descriptor.IsOpen()) {
      descriptor = Descriptor(open(fmt::format("/proc/self/fd/{}", GetDescriptor()).c_str(),
                                   O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    }
    return descriptor;
  }

  Result<std::vector<DirectoryEntry>> ReadEntries(Descriptor descriptor,
                                                  std::string_view prefix) const {
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(
        descriptor.IsOpen() ? fdopendir(descriptor.Get()) : nullptr, closedir);
    if (!stream) {
      return MakeFileError("list", *this);
    }
    descriptor.Release();
    std::vector<DirectoryEntry> children;
    for (errno = 0; const dirent* child = readdir(stream.get()); errno = 0) {
      if (const std::string_view name = child->d_name;
          name.starts_with(prefix) && name != "." && name != "..") {
        children.push_back(
            {child->d_name,
             child->d_type == DT_UNKNOWN
                 ? GetChildStatus(child->d_name).value_or(FileStatus{}).type == FileType::kDirectory
                 : child->d_type == DT_DIR});
      }
      ReportActivity();
    }
    return CheckCall(errno == 0, "list", *this).map([&] {
      std::ranges::sort(children, {}, &DirectoryEntry::name);
      return std::move(children);
    });
  }

  Result<FileStatus> GetChildStatus(const std::string& name) const override {
    return ReadStatus(*this, GetDescriptor(), name);
  }

  Result<std::string> ReadSymlink(const std::string& name) const override {
    std::string target(PATH_MAX, '\0');
    const ssize_t size = readlinkat(GetDescriptor(), name.c_str(), target.data(), target.size());
    return CheckCall(size >= 0, "read symlink", *this, name).map([&] {
      return target.substr(0, size);
    });
  }

  // A later chmod() would clear an inherited setgid bit if this user is not in the directory's
  // group, so the thread gets a umask of its own. A default ACL can still narrow the mode.
  Result<> CreateDirectory(const std::string& name, std::optional<uint16_t> mode) const override {
    thread_local const bool kHasOwnUmask = unshare(CLONE_FS) == 0;
    const bool clears_umask = mode && kHasOwnUmask;
    const mode_t previous_umask = clears_umask ? umask(0) : 0;
    const bool is_created = mkdirat(GetDescriptor(), name.c_str(), mode.value_or(0777)) == 0;
    if (clears_umask) {
      umask(previous_umask);
    }
    return CheckCall(is_created, "create", *this, name);
  }

  Result<> CreateSymlink(const std::string& name, const std::string& target,
                         FileTime time) const override {
    const auto create = [&](const std::string& text) {
      return symlinkat(text.c_str(), GetDescriptor(), name.c_str()) == 0;
    };
    const auto set_time = [&] {
      return utimensat(GetDescriptor(), name.c_str(), ToTimes(time).data(), AT_SYMLINK_NOFOLLOW) ==
             0;
    };
    // SFTP would set the time of the target instead, which a symlink to itself exposes.
    bool supports_time = true;
    if (GetVolumeTraits().is_remote && create(name)) {
      supports_time = set_time();
      unlinkat(GetDescriptor(), name.c_str(), 0);
    }
    return CheckCall(create(target) && (!supports_time || set_time()), "create symlink", *this,
                     name);
  }

  Result<> Rename(const std::string& name, const Directory& new_parent, const std::string& new_name,
                  RenameMode mode) const override {
    constexpr std::array<unsigned, 4> kFlags = {0, RENAME_NOREPLACE, RENAME_NOREPLACE,
                                                RENAME_EXCHANGE};
    const int new_descriptor = static_cast<const PosixDirectory&>(new_parent).GetDescriptor();
    const auto rename = [&](unsigned flags) {
      return renameat2(GetDescriptor(), name.c_str(), new_descriptor, new_name.c_str(), flags) == 0;
    };
    const unsigned flags = kFlags[static_cast<size_t>(mode)];
    bool is_renamed = rename(flags);
    // The kernel reports a target that it knows of before it asks the file system about the flag.
    if (!is_renamed && errno == EINVAL && flags == RENAME_NOREPLACE) {
      if (mode == RenameMode::kPublish &&
          linkat(GetDescriptor(), name.c_str(), new_descriptor, new_name.c_str(), 0) == 0) {
        // The caller must learn that the target exists, even if the source remains.
        unlinkat(GetDescriptor(), name.c_str(), 0);
        return {};
      }
      // A directory has no hard links, and its rename replaces nothing but an empty directory.
      is_renamed = errno != EEXIST && rename(0);
    } else if (!is_renamed && errno == EINVAL && mode == RenameMode::kExchange) {
      errno = EOPNOTSUPP;
    }
    return CheckCall(is_renamed, "rename", *this, name);
  }

  Result<> Remove(const std::string& name, bool is_directory) const override {
    return CheckCall(unlinkat(GetDescriptor(), name.c_str(), is_directory ? AT_REMOVEDIR : 0) == 0,
                     "delete", *this, name);
  }

  std::string DescribeInheritance() const override {
    struct stat status{};
    fstat(GetDescriptor(), &status);
    std::array<char, 4096> acl{};
    const ssize_t size =
        fgetxattr(GetDescriptor(), "system.posix_acl_default", acl.data(), acl.size());
    return fmt::format("{} {}", (status.st_mode & S_ISGID) != 0 ? status.st_gid : getegid(),
                       std::string_view(acl.data(), std::max<ssize_t>(size, 0)));
  }

  Bytes ReadAttribute(const std::string& name) const override {
    Bytes value(4096);
    value.resize(std::max<ssize_t>(
        fgetxattr(GetDescriptor(), ("user." + name).c_str(), value.data(), value.size()), 0));
    return value;
  }

  void WriteAttribute(const std::string& name, ByteView value) const override {
    const std::string full_name = "user." + name;
    if (fsetxattr(GetDescriptor(), full_name.c_str(), value.data(), value.size(), 0) != 0) {
      fremovexattr(GetDescriptor(), full_name.c_str());
    }
  }

  std::optional<uint64_t> GetAvailableInodeCount() const override {
    struct statfs status{};
    return fstatfs(GetDescriptor(), &status) == 0 && status.f_files != 0
               ? std::optional<uint64_t>(status.f_ffree)
               : std::nullopt;
  }

  Result<uint64_t> GetAvailableSize() const override {
    struct statfs status{};
    return CheckCall(fstatfs(GetDescriptor(), &status) == 0, "inspect", *this)
        .and_then([&]() -> Result<uint64_t> {
          if (status.f_blocks == 0) {
            return MakeError(ErrorCode::kIo, "the file system reports no size");
          }
          return static_cast<uint64_t>(status.f_bavail * status.f_bsize);
        });
  }

  bool IsReadOnly() const override {
    struct statvfs status{};
    return fstatvfs(GetDescriptor(), &status) == 0 && (status.f_flag & ST_RDONLY) != 0;
  }

  Result<> CheckAccess(bool includes_writing) const override {
    return CheckCall(
        faccessat(GetDescriptor(), ".", includes_writing ? W_OK | X_OK : X_OK, AT_EACCESS) == 0,
        includes_writing ? "write to" : "open", *this);
  }

  Result<> ProbeWrites(bool writes_block) const override {
    errno = RunWriteProbe(GetDescriptor(), writes_block);
    return CheckCall(errno != ENOSPC && errno != EDQUOT && errno != EIO, "write to", *this);
  }

  Result<bool> TryLock() const override {
    if (flock(GetDescriptor(), LOCK_EX | LOCK_NB) == 0) {
      return true;
    }
    return errno == EWOULDBLOCK ? Result<bool>(false) : MakeFileError("lock", *this);
  }

 private:
  Result<Descriptor> Open(const std::string& path, int flags) const {
    constexpr std::array<uint64_t, 3> kResolveFlags = {0, RESOLVE_BENEATH | RESOLVE_NO_MAGICLINKS,
                                                       RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
    // A retained entry's path is that of its destination followed by its own.
    if (const size_t separator = path.rfind('/', PATH_MAX - 1);
        path.size() >= PATH_MAX && separator != std::string::npos && separator != 0 &&
        confinement_ == Confinement::kBeneathWithoutSymlinks) {
      const std::string prefix = path.substr(0, separator);
      return Open(prefix, O_RDONLY | O_DIRECTORY).and_then([&](Descriptor parent) {
        return PosixDirectory(std::move(parent), GetDisplayPath(prefix), confinement_)
            .Open(path.substr(separator + 1), flags);
      });
    }
    // O_NONBLOCK keeps the open of a FIFO from blocking.
    const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC | O_NOCTTY | O_NONBLOCK),
                       .mode = (flags & O_CREAT) != 0 ? 0600U : 0U,
                       .resolve = kResolveFlags[static_cast<size_t>(confinement_)]};
    for (int attempt_count = 1;; ++attempt_count) {
      Descriptor descriptor(static_cast<int>(syscall(
          SYS_openat2, GetDescriptor(), path.empty() ? "." : path.c_str(), &how, sizeof(how))));
      if (descriptor.IsOpen()) {
        ReportActivity();
        return descriptor;
      }
      if (errno == EXDEV) {
        return MakeError(ErrorCode::kDenied,
                         "path {} leaves {}, or has a symlink whose target is absolute",
                         QuoteText(path), QuoteText(GetDisplayPath()));
      }
      if (errno != EAGAIN || attempt_count == kMaxOpenAttemptCount) {
        return MakeFileError("open", *this, path);
      }
      if (attempt_count >= kImmediateOpenAttemptCount) {
        std::this_thread::sleep_for(kOpenRetryDelay);
      }
    }
  }

  const Confinement confinement_;
};

DirectoryPointer AdoptDirectory(Descriptor descriptor, std::string display_path,
                                Confinement confinement) {
  return std::make_shared<PosixDirectory>(std::move(descriptor), std::move(display_path),
                                          confinement);
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<DirectoryPointer> OpenRoot(const std::string& path, std::string display_path,
                                    Confinement confinement) override {
    Descriptor descriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!descriptor.IsOpen()) {
      return MakeFileError("open", PosixDirectory({}, std::move(display_path), confinement));
    }
    return AdoptDirectory(std::move(descriptor), std::move(display_path), confinement);
  }

  uint32_t GetUserId() const override { return geteuid(); }

  std::string GetBootId() const override {
    static const std::string kBootId = [] {
      std::string boot_id;
      std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
      return boot_id;
    }();
    return kBootId;
  }

  // A time namespace shifts the clock, but has the boot ID of its host.
  std::chrono::nanoseconds GetUptime() override {
    static const std::chrono::nanoseconds kOffset = [] {
      std::ifstream file("/proc/self/timens_offsets");
      int64_t seconds = 0;
      int64_t nanoseconds = 0;
      for (std::string clock; file >> clock >> seconds >> nanoseconds;) {
        if (clock == "boottime") {
          return std::chrono::seconds(seconds) + std::chrono::nanoseconds(nanoseconds);
        }
      }
      return std::chrono::nanoseconds(0);
    }();
    return FileSystem::GetUptime() - kOffset;
  }

  Time GetTime() override { return std::chrono::system_clock::now(); }
  void IndexLargeDirectories() override {
    static HiddenNameIndex* const kIndex = new HiddenNameIndex();
    hidden_name_index = kIndex;
  }

  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }

  uint64_t DrawRandom() override {
    thread_local std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }
};

}  // namespace

FileSystem& GetNativeFileSystem() {
  static PosixFileSystem file_system;
  return file_system;
}

FilePointer AdoptFile(Descriptor descriptor, std::string display_path) {
  return std::make_shared<PosixFile>(std::move(descriptor), std::move(display_path));
}

Result<FilePointer> CreateMemoryFile() {
  Descriptor descriptor(memfd_create("vantage", MFD_CLOEXEC));
  if (!descriptor.IsOpen()) {
    return MakeSystemError("cannot create a file in memory", errno);
  }
  return AdoptFile(std::move(descriptor), "memory");
}

int GetFileDescriptor(const File& file) {
  return dynamic_cast<const PosixFile&>(file).GetDescriptor();
}

Result<PathComponent> OpenPathComponent(const Directory& parent, const std::string& name,
                                        const std::string& display_path) {
  const int parent_descriptor = static_cast<const PosixDirectory&>(parent).GetDescriptor();
  // O_PATH, because the directory need not be readable. O_DIRECTORY triggers an automount.
  constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  Descriptor descriptor(openat(parent_descriptor, name.c_str(), kFlags | O_DIRECTORY));
  if (!descriptor.IsOpen() && errno == ENOTDIR) {
    descriptor = Descriptor(openat(parent_descriptor, name.c_str(), kFlags));
  }
  if (!descriptor.IsOpen()) {
    return MakeSystemError("cannot open " + QuoteText(display_path), errno);
  }
  const DirectoryPointer handle =
      AdoptDirectory(std::move(descriptor), display_path, Confinement::kBeneath);
  return handle->GetStatus().and_then([&](const FileStatus& status) -> Result<PathComponent> {
    if (status.type == FileType::kSymlink) {
      return handle->ReadSymlink("").map(
          [&](std::string target) { return PathComponent{nullptr, status, std::move(target)}; });
    }
    if (status.type != FileType::kDirectory) {
      return MakeSystemError("cannot open " + QuoteText(display_path), ENOTDIR);
    }
    return PathComponent{handle, status};
  });
}

}  // namespace vantage::transfer
