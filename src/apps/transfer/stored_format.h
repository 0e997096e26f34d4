#pragma once

// The files that a transaction stores. docs/internals/transfer-storage.md specifies them.

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "file_system/file_system.h"
#include "transfer/database.h"
#include "transfer/manifest.h"

namespace vantage::transfer {

// The first items of a list of any length.
struct TruncatedList {
  static constexpr size_t kMaxItemCount = 100;

  void AddItem(std::string item);

  uint64_t total_count = 0;
  std::vector<std::string> items;

  bool operator==(const TruncatedList&) const = default;
};

struct Summary {
  uint64_t unchanged_file_count = 0;
  // The entries that the source lacks. Those of directories end with "/".
  TruncatedList extra_paths;
  // One message for each entry that was not transferred.
  TruncatedList failures;
  // Entries that an earlier, unfinished commit changed. They leave the tree incomplete.
  TruncatedList unfinished_paths;

  static Result<Summary> Decode(ByteView payload);
  Bytes Encode() const;

  bool operator==(const Summary&) const = default;
};

enum class TransactionState : uint8_t {
  kOpen,
  // Some or all of the changes may have been applied.
  kApplying,
  kCommitted,
};

// A reading of FileSystem::GetUptime(). Two are comparable if they have one `boot_key`.
struct UptimeReading {
  uint64_t boot_key = 0;
  uint64_t milliseconds = 0;

  bool operator==(const UptimeReading&) const = default;
};

// A transaction's "home" is the root of its tree, or the parent of its lone file. Paths are
// relative to it.
struct TransactionRecord {
  TransactionState state = TransactionState::kOpen;
  // It can be resumed, and what it displaces is retained.
  bool is_upload = false;
  // For an upload, the path of the home in the share.
  std::string home_path;
  // The name of a lone file, or empty for a tree.
  std::string name;
  std::string member;
  // Equal for the processes that see each other's locks of the transaction.
  std::string lock_scope;
  // When it began to apply its changes.
  FileSystem::Time time;
  Version version{};
  // The directories in which it may have a stage, and those that it has marked as incomplete.
  std::set<std::string> staged_directories;
  std::set<std::string> marked_directories;
  Summary summary;
  // Release 0.3.0 wrote none of the remaining fields, which are then empty or zero.
  UptimeReading write_uptime;
  // For an upload: its share, and that share's retention at its start.
  std::string share_name;
  int64_t retention_ns = 0;
  // If it was written in a history: how many names of `home_path` lead to that history's parent.
  std::optional<uint16_t> history_depth;
  // No directory that it has displaced has a reserved name in it, so a search can skip them.
  bool displaces_no_transaction = false;
  // The instant of `time`.
  UptimeReading uptime;

  static Result<TransactionRecord> Decode(ByteView content);
  Bytes Encode() const;

  bool operator==(const TransactionRecord&) const = default;
};

// What one entry of a destination was like.
struct Snapshot {
  FileType type = FileType::kFile;
  // These four are the stamp. A directory has none, although an observation notes its change time.
  // `inode` is zero where inode numbers can change.
  uint64_t size = 0;
  FileTime modification_time;
  FileTime change_time;
  uint64_t inode = 0;
  // Of a file's content or a symlink's target, once that has been read.
  std::optional<Sha256Digest> digest;
  // A file's permission bits, if they are known.
  std::optional<uint16_t> mode;

  static Snapshot FromStatus(const FileStatus& status, VolumeTraits traits);
  bool HasEqualStamp(const Snapshot& other) const;

  bool operator==(const Snapshot&) const = default;
};

// Snapshots by path, in constant memory.
class SnapshotTable {
 public:
  using Visitor = std::function<Result<>(const std::string& path, const Snapshot& snapshot)>;

  SnapshotTable();

  Result<> PutSnapshot(std::string_view path, const std::optional<Snapshot>& snapshot);
  Result<std::optional<Snapshot>> FindSnapshot(std::string_view path) const;
  // `visit` must not change this table.
  Result<> VisitSnapshots(const Visitor& visit) const;

  // Adds the snapshots of a result of Encode().
  Result<> Decode(ByteView content);
  Result<Bytes> Encode() const;

 private:
  mutable Database database_;
};

// The names that a stage changes, in the order of its entries' indexes.
Result<std::vector<std::string>> DecodeNames(ByteView content);
Bytes EncodeNames(const std::vector<std::string>& names);

// Returns the paths that the change log of release 0.2.1 lists as changed.
std::vector<std::string> DecodeOldChangeLog(ByteView content);

}  // namespace vantage::transfer
