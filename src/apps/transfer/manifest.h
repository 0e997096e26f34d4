#pragma once

// The upper levels of the Merkle manifest: the entries of a file or tree, and its version.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "config/transfer_arguments.h"
#include "crypto/hash.h"
#include "transfer/database.h"
#include "transfer/path_text.h"

namespace vantage::transfer {

// Names with this prefix belong to transfers. They are never listed, sent or accepted.
inline constexpr std::string_view kReservedPrefix = ".vantage-partial-";
// In the root of a disk. It belongs to the file system, and only root can read it.
inline constexpr std::string_view kRecoveryDirectoryName = "lost+found";
inline constexpr size_t kMaxNameSize = 255;
// Below the root of a tree. The deepest directory may contain other entries.
inline constexpr size_t kMaxDirectoryDepth = 128;

// The digest of the names, types, content and symlink targets of a file or tree. It covers neither
// the root's own name nor any mode, time or owner, which not every file system can store.
using Version = Sha256Digest;

enum class EntryType : uint8_t {
  kFile = 0,
  kDirectory = 1,
  kSymlink = 2,
  // The remaining types are entries of the source that are not transferred, and are no part of the
  // version. Whatever the destination has at or below their paths stays.
  // A device, socket, FIFO or symlink that can leave the tree. No copy has such an entry.
  kUnsupported = 3,
  // For example after a read error, or past a limit.
  kUnavailable = 4,
};

struct Entry {
  // Relative to the root, for which it is empty, with "/" between the names.
  std::string path;
  EntryType type = EntryType::kFile;
  // Permission bits only.
  uint16_t mode = 0;
  // The modification time, as in POSIX.
  int64_t time_s = 0;
  uint32_t time_ns = 0;
  // These two are zero except for a kFile. See content.h.
  uint64_t size = 0;
  Sha256Digest digest{};
  // The target of a kSymlink, or the error message of an entry that is not transferred.
  std::string text;

  bool IsTransferred() const { return type <= EntryType::kSymlink; }

  // The encoding omits `path`.
  static Result<Entry> Decode(std::string path, ByteView payload);
  Bytes Encode() const;

  bool operator==(const Entry&) const = default;
};

// The entries of a file or tree, in constant memory. Threads may read it together. A visitor may
// call any method, and may replace the entry that it was given.
class Manifest {
 public:
  using Visitor = std::function<Result<>(const Entry& entry)>;

  Manifest();

  // Adds `entry`, or replaces the one with its path. Entries may come in any order.
  Result<> PutEntry(const Entry& entry);
  Result<std::optional<Entry>> FindEntry(std::string_view path) const;
  // Visits the children of the directory at `path`, sorted by the bytes of their names.
  Result<> VisitChildren(std::string_view path, const Visitor& visit) const;
  // Visits the root and then every other entry, depth first in the order of VisitChildren().
  Result<> VisitEntries(const Visitor& visit) const;
  // The same for `entry` and everything in it.
  Result<> VisitSubtree(const Entry& entry, const Visitor& visit) const;

  // These two cover every entry that has been put, even a replaced one.
  bool HasFileOrSymlink() const { return has_file_or_symlink_; }
  // Returns the path of the first kUnavailable entry.
  const std::optional<std::string>& GetUnavailablePath() const { return unavailable_path_; }

  // Fails once any call has failed to use its temporary file.
  Result<> GetStatus() const { return database_.GetStatus(); }

  // Requires a root that is transferred.
  Result<Version> ComputeVersion() const;

 private:
  // Returns what `entry` contributes to the digest of its parent, without its name.
  Result<Bytes> EncodeContent(const Entry& entry) const;
  Result<Sha256Digest> ComputeDirectoryDigest(std::string_view path) const;

  mutable Database database_;
  mutable std::optional<Version> version_;
  bool has_file_or_symlink_ = false;
  std::optional<std::string> unavailable_path_;
};

// True if `name` starts with kReservedPrefix on a file system that ignores case.
bool IsReservedName(std::string_view name);
// True for one path component other than ".", ".." and a reserved name.
bool IsValidName(std::string_view name);
// Fails unless a symlink at `path` in a tree stays in that tree, whatever its other symlinks are.
Result<> CheckSymlinkTarget(std::string_view path, std::string_view target);

tl::unexpected<Error> MakeProtocolError(std::string_view problem);

}  // namespace vantage::transfer
