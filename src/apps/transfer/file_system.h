#pragma once

#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "io/descriptor.h"
#include "transfer/messages.h"

namespace vantage::transfer {

// How far path resolution may go from a Directory.
enum class Confinement : uint8_t {
  // For the paths that the local user typed.
  kNone,
  // Symlinks and ".." work while they stay beneath the directory.
  kBeneath,
  kBeneathWithoutSymlinks,
};

// An open directory, from which the kernel resolves paths within a Confinement.
class Directory {
 public:
  Directory() = default;
  // `display_path` names the directory in errors.
  Directory(Descriptor descriptor, std::string display_path, Confinement confinement)
      : descriptor_(std::move(descriptor)),
        display_path_(std::move(display_path)),
        confinement_(confinement) {}

  static Result<Directory> OpenRoot(const std::string& path, std::string display_path,
                                    Confinement confinement);

  // An empty `path` is this directory. New files have mode 0600.
  Result<Descriptor> OpenFile(const std::string& path, int flags) const;
  // Opens a regular file for reading, even if its mode denies that to this user as its owner.
  Result<Descriptor> OpenOwnFile(const std::string& path) const;
  // Paths from the result are confined to it and follow no symlink.
  Result<Directory> OpenDirectory(const std::string& path) const;
  // As OpenDirectory(), but first creates and syncs the directories that are missing.
  Result<Directory> CreateDirectories(const std::string& path) const;
  // Returns the status of the child `name`, without following a symlink.
  Result<struct stat> InspectChild(const std::string& name) const;
  // As OpenDirectory() and InspectChild(), but return nothing if there certainly is no such
  // directory or child. A missing permission or descriptor is an error.
  Result<std::optional<Directory>> FindDirectory(const std::string& path) const;
  Result<std::optional<struct stat>> FindChild(const std::string& name) const;
  // Creates the child `name` with `mode`, whatever the umask. Returns false if it exists.
  Result<bool> CreateDirectory(const std::string& name, mode_t mode) const;
  Result<> Sync() const;
  // See ListPathAliases().
  std::vector<std::filesystem::path> ListAliases() const;

  int Get() const { return descriptor_.Get(); }
  std::string GetDisplayPath(std::string_view path = {}) const {
    return JoinPath(display_path_, path);
  }

 private:
  Descriptor descriptor_;
  std::string display_path_;
  Confinement confinement_ = Confinement::kNone;
};

// Keeps one subdirectory open, since consecutive entries of a tree mostly share their parent.
class ParentCache {
 public:
  explicit ParentCache(const Directory& root) : root_(root) {}

  // Returns the directory that contains `path`. Valid until the next call.
  Result<const Directory*> OpenParent(std::string_view path);

 private:
  const Directory& root_;
  std::string parent_path_;
  Directory parent_;
};

// The parts of `path` before and after its last separator.
std::string GetParentPath(std::string_view path);
std::string GetFileName(std::string_view path);

// Returns `cannot <operation> "<display_path>": <description of errno>`.
tl::unexpected<Error> MakeFileError(std::string_view operation, std::string_view display_path);

// True for the result of MakeFileError() after ENOSPC or EDQUOT.
bool IsDiskFull(const Error& error);

// True after a shortage of descriptors or memory, or while another transfer holds a lock. That is
// no property of an entry, so the attempt ends and is repeated.
template <typename T>
bool IsOverloaded(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kOverloaded;
}

// Calls `visit` for each directory above `directory` in any mount, until it fails. Ends below a
// directory that this user may not search.
Result<> VisitAncestors(const Directory& directory,
                        const std::function<Result<>(const Directory& ancestor)>& visit);

// The metadata that changes when a file is written or replaced. ChunkReader::IsStampReliable() says
// when an equal stamp proves equal content.
struct FileStamp {
  uint64_t device = 0;
  uint64_t inode = 0;
  uint64_t size = 0;
  // Modulo 2^64.
  uint64_t modification_time_ns = 0;
  uint64_t change_time_ns = 0;

  static FileStamp FromStatus(const struct stat& status);
  // In host byte order.
  ByteView GetBytes() const { return {reinterpret_cast<const uint8_t*>(this), sizeof(*this)}; }

  bool operator==(const FileStamp&) const = default;
};

// Cached state is valid for one boot: a power loss can keep a file's stamp and lose its data, and
// device numbers and the monotonic clock change between boots.
const std::string& GetBootId();

Result<struct stat> InspectFile(int descriptor, std::string_view display_path);
bool IsSameInode(const struct stat& left, const struct stat& right);

// True on ext2 to ext4, XFS, Btrfs and F2FS. These have stable inode numbers, a change time that
// follows the local clock and the first write to each clean mapped page, and a working syncfs().
bool IsNativeFileSystem(int descriptor);
// True on network file systems, and on FUSE without a block device. Other mounts or machines can
// change their files without sharing this kernel's cached pages and locks of directories.
bool IsRemoteFileSystem(int descriptor);

enum class WriterPresence : uint8_t { kAbsent, kPresent, kUnknown };

// The kernel grants a read lease only if no process has the file open or mapped for writing, and
// only to the file's owner or to root.
WriterPresence DetectWriters(const Descriptor& file);

FileTime ToFileTime(const timespec& time);
// The argument of futimens(). It sets the access time too, because libfuse 2 ignores a call that
// omits it.
std::array<timespec, 2> GetFileTimes(const Entry& entry);
// These two succeed without effect where the file system has no such attribute or another user owns
// the file. They make no call for an attribute that has its value, which preserves the change time.
Result<> ChangeMode(int descriptor, mode_t changed_bits, mode_t mode,
                    std::string_view display_path);
// Sets the time, and the bits of the mode that GetAppliedModeBits() selects.
Result<> ApplyAttributes(int descriptor, const Entry& entry, std::string_view display_path);
// Of a directory, only the owner's. It keeps full access if a change would clear its setgid bit.
mode_t GetAppliedModeBits(const struct stat& status);
// Sets the permissions of a new directory, which a default ACL may have narrowed, unless that would
// clear its setgid bit.
Result<> SetInitialMode(const Directory& directory, mode_t mode);
// Gives the owner full access to `directory`, until ApplyAttributes().
Result<> MakeWritable(const Directory& directory);

Result<> SyncFile(int descriptor, std::string_view display_path);
Result<> SyncFileSystem(const Directory& directory);
// Makes earlier renames above `directory` durable where a sync of a file does not: on Btrfs, and on
// ext2 to ext4 without a full journal.
Result<> SyncAncestorNames(const Directory& directory);
// True if SyncFileSystem() makes every file durable and reports write errors. Otherwise each file
// and directory needs SyncFile().
bool CanSyncFileSystem(const Directory& directory);

// Writes back and evicts the cached pages of `file`, so that later reads show what the disk holds.
// After a write error the kernel keeps the unwritten pages readable, and reports the error only to
// the descriptors that were open then. Does not flush the disk's own cache.
Result<> EvictCachedPages(const Descriptor& file, std::string_view display_path);

// Fills `buffer` from `offset`. Fails if the file ends before.
Result<> ReadFileRange(const Descriptor& file, uint64_t offset, MutableByteView buffer,
                       std::string_view display_path);
Result<> WriteFileRange(const Descriptor& file, uint64_t offset, ByteView bytes,
                        std::string_view display_path);
Result<> CopyFileContent(const Descriptor& input, const Descriptor& output, uint64_t size,
                         std::string_view display_path);

tl::unexpected<Error> MakeChangedFileError(std::string_view display_path);

}  // namespace vantage::transfer
