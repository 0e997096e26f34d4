#pragma once

// File access without an operating system's types. Errors name the path, and Error::file_error
// says why a call failed. Exhausted descriptors or memory are kOverloaded, and a path that leaves
// its confinement is kDenied. Calls are thread-safe.

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace vantage::transfer {

enum class FileType : uint8_t { kFile, kDirectory, kSymlink, kSpecial };

struct FileTime {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  auto operator<=>(const FileTime&) const = default;
};

struct FileStatus {
  FileType type = FileType::kFile;
  // POSIX permission bits, with the setuid, setgid and sticky bits.
  uint16_t mode = 0;
  uint64_t size = 0;
  FileTime modification_time;
  FileTime change_time;
  // Zero if the file system does not report it.
  FileTime birth_time;
  uint64_t device = 0;
  uint64_t inode = 0;
  // Differs for a bind mount of one device. Valid for one boot.
  uint64_t mount_id = 0;
  uint32_t link_count = 1;
  uint32_t owner_id = 0;

  bool IsSameInode(const FileStatus& other) const {
    return device == other.device && inode == other.inode;
  }
  bool operator==(const FileStatus&) const = default;
};

// What the file system of a handle guarantees.
struct VolumeTraits {
  // ext2 to ext4, XFS, Btrfs or F2FS. The change time follows the local clock and the first write
  // to each clean mapped page, EvictCache() reaches the disk, and kVolume syncs are complete.
  bool is_native = false;
  // A network or FUSE file system. It may not share locks and cached data with other mounts, and
  // its inode numbers can change.
  bool is_remote = false;
  // If false, FileStatus::mode is a constant for each type.
  bool has_modes = true;
  // An open handle can keep a deleted file's name in its directory, as it can if `is_remote`.
  bool defers_deletion = false;
  // Like a native file system, it is known to store the mode that has been set.
  bool has_exact_modes = false;

  bool StoresModes() const { return is_native || has_exact_modes; }
};

enum class SyncScope : uint8_t {
  // The content and attributes of a file, or the names in a directory.
  kSelf,
  // Also earlier renames of the directories above it.
  kPath,
  // Everything on the file system. Requires VolumeTraits::is_native.
  kVolume,
};

// An open file or directory.
class FileHandle {
 public:
  // `display_path` names it in errors.
  explicit FileHandle(std::string display_path) : display_path_(std::move(display_path)) {}
  FileHandle(const FileHandle&) = delete;
  FileHandle& operator=(const FileHandle&) = delete;
  virtual ~FileHandle() = default;

  // Appends `path` unless it is empty.
  std::string GetDisplayPath(std::string_view path = {}) const;

  virtual Result<FileStatus> GetStatus() const = 0;
  // As MountListing::mount_id. Unlike FileStatus::mount_id, it is unique only while this is open.
  virtual Result<uint64_t> GetMountTableId() const { return 0; }
  virtual VolumeTraits GetVolumeTraits() const = 0;
  // Returns the current absolute path, without symlinks.
  virtual Result<std::string> ResolvePath() const = 0;
  // Sets the bits of `mask` to those of `mode`, and the modification time. Has no effect where the
  // file system lacks the attribute or another user owns the file. A directory whose owner has full
  // access keeps its mode if a change would clear its setgid bit.
  virtual Result<> SetAttributes(uint16_t mask, uint16_t mode,
                                 std::optional<FileTime> time = std::nullopt) const = 0;
  virtual Result<> Sync(SyncScope scope = SyncScope::kSelf) const = 0;

 private:
  const std::string display_path_;
};

enum class WriterPresence : uint8_t { kAbsent, kPresent, kUnknown };

class File : public FileHandle {
 public:
  using FileHandle::FileHandle;

  // Returns the number of bytes read, which is less than the size of `buffer` only at the end.
  virtual Result<size_t> Read(uint64_t offset, MutableByteView buffer) const = 0;
  virtual Result<> Write(uint64_t offset, ByteView bytes) const = 0;
  // Makes this file share the blocks of `source` until either is written. Returns false if the file
  // system cannot.
  virtual bool CloneFrom(const File& /*source*/) const { return false; }
  virtual Result<> Truncate(uint64_t size) const = 0;
  // Does not wait. A later Sync() reports any error.
  virtual void StartWriteback() const = 0;
  // Waits for running writes and writes dirty pages back, so that the next write of any kind sets
  // the change time. With `evicts_cache`, later reads show what the disk holds: after a write
  // error the kernel keeps the unwritten pages readable. Does not flush the disk's own cache.
  virtual Result<> FlushWrites(bool evicts_cache) const = 0;
  // Whether any process has the file open or mapped for writing. Requires a read-only handle.
  virtual WriterPresence DetectWriters() const = 0;
};
using FilePointer = std::shared_ptr<const File>;

enum class OpenMode : uint8_t {
  kRead,
  // As kRead, even if the mode denies that to this user as the file's owner.
  kReadOwn,
  kReadWrite,
  // For reading and writing, with mode 0600. Fails with kExists.
  kCreate,
};

enum class RenameMode : uint8_t {
  kReplace,
  // Fails with kExists. Where the file system lacks this mode, the test precedes the rename.
  kNoReplace,
  // As kNoReplace, for a source name that no other program writes. Where the file system lacks that
  // mode, a hard link refuses to replace, so a crash can leave a file under both names.
  kPublish,
  // Swaps two entries atomically. Fails with kUnsupported.
  kExchange,
};

struct DirectoryEntry {
  std::string name;
  bool is_directory = false;
};

class Directory;
using DirectoryPointer = std::shared_ptr<const Directory>;

// A `path` is relative, has "/" between its names, and is this directory if it is empty. A `name`
// is a path whose last component is never followed.
class Directory : public FileHandle {
 public:
  using FileHandle::FileHandle;

  // Paths from the result stay beneath it, and follow no symlink.
  virtual Result<DirectoryPointer> OpenDirectory(const std::string& path) const = 0;
  // Ignores the confinement. The parent of the topmost directory is that directory.
  virtual Result<DirectoryPointer> OpenParent() const = 0;
  // Does not block on a special file. The caller checks the type.
  virtual Result<FilePointer> OpenFile(const std::string& path, OpenMode mode) const = 0;

  // Sorted by the bytes of the names.
  virtual Result<std::vector<DirectoryEntry>> ListChildren() const = 0;
  // Only the names that start with ".". Like ListChildren(), it can miss an entry that is renamed
  // during the call.
  virtual Result<std::vector<DirectoryEntry>> ListHiddenChildren() const;
  virtual Result<FileStatus> GetChildStatus(const std::string& name) const = 0;
  virtual Result<std::string> ReadSymlink(const std::string& name) const = 0;
  // Without `mode`, the user's default applies. Fails with kExists.
  virtual Result<> CreateDirectory(const std::string& name, std::optional<uint16_t> mode) const = 0;
  virtual Result<> CreateSymlink(const std::string& name, const std::string& target,
                                 FileTime time) const = 0;
  // Resolves both names in this one call.
  virtual Result<> Rename(const std::string& name, const Directory& new_parent,
                          const std::string& new_name, RenameMode mode) const = 0;
  // Removes an empty directory if `is_directory`, and otherwise any other entry.
  virtual Result<> Remove(const std::string& name, bool is_directory) const = 0;

  // Equal for two directories if a file that is created in one and moved to the other has the
  // group and ACL that it would have got there.
  virtual std::string DescribeInheritance() const = 0;
  // Fails if the file system reports no size.
  virtual Result<uint64_t> GetAvailableSize() const = 0;
  // Returns nothing if the file system reports no limit.
  virtual std::optional<uint64_t> GetAvailableInodeCount() const { return std::nullopt; }
  // True if it is known that the mount or its file system is read-only.
  virtual bool IsReadOnly() const { return false; }
  // Fails if it is known that this process cannot open entries here or, with `includes_writing`,
  // create them.
  virtual Result<> CheckAccess(bool /*includes_writing*/) const { return {}; }
  // Blocks while the file system is frozen, without keeping this process from exiting. With
  // `writes_block`, it also syncs one block of an unnamed file, where that is possible.
  virtual Result<> ProbeWrites(bool /*writes_block*/) const { return {}; }
  // An extended attribute in the namespace "user.". Windows and some file systems store none. A
  // missing one reads as empty. A write is not synced, and removes the attribute if it fails.
  virtual Bytes ReadAttribute(const std::string& /*name*/) const { return {}; }
  virtual void WriteAttribute(const std::string& /*name*/, ByteView /*value*/) const {}
  // Takes an advisory lock until this handle closes. Returns false if another handle has it.
  virtual Result<bool> TryLock() const = 0;
};

// How far path resolution may go from a root.
enum class Confinement : uint8_t {
  // For the paths that the local user typed.
  kNone,
  // Symlinks and ".." work while they stay beneath the directory.
  kBeneath,
  kBeneathWithoutSymlinks,
};

// The file system, with the clock of its timestamps and the identity of its user.
class FileSystem {
 public:
  using Time = std::chrono::sys_time<std::chrono::nanoseconds>;

  FileSystem() = default;
  FileSystem(const FileSystem&) = delete;
  FileSystem& operator=(const FileSystem&) = delete;
  virtual ~FileSystem() = default;

  // The directory need not be readable.
  virtual Result<DirectoryPointer> OpenRoot(const std::string& path, std::string display_path,
                                            Confinement confinement) = 0;
  // Fails if this platform would misread `name`, or cannot store an entry of that type.
  virtual Result<> CheckEntry(std::string_view /*name*/, FileType /*type*/) const { return {}; }
  // For a long-running process: where it can, ListHiddenChildren() then reads a large directory
  // only once, and follows its changes.
  virtual void IndexLargeDirectories() {}
  virtual uint32_t GetUserId() const = 0;
  // Cached state is valid for one boot. Empty if it is unknown.
  virtual std::string GetBootId() const = 0;
  virtual Time GetTime() = 0;
  // Comparable for one GetBootId(). It counts suspend, and setting the clock does not change it.
  virtual std::chrono::nanoseconds GetUptime();
  virtual void Sleep(std::chrono::nanoseconds duration) = 0;
  // For unique and unpredictable names.
  virtual uint64_t DrawRandom() = 0;
};

template <typename T>
bool HasFileError(const Result<T>& result, FileError file_error) {
  return !result && result.error().file_error == file_error;
}

// Turns kNotFound into an empty value.
template <typename T>
Result<std::optional<T>> AllowMissing(Result<T> result) {
  if (HasFileError(result, FileError::kNotFound)) {
    return std::nullopt;
  }
  return std::move(result).map([](T value) { return std::optional(std::move(value)); });
}

}  // namespace vantage::transfer
