#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "file_system/file_system.h"
#include "transfer/marker.h"
#include "transfer/stored_format.h"

namespace vantage::transfer {

// Holds the transactions that have left their homes, each under its ID.
inline constexpr const char* kHistoryName = ".vantage-partial-history";
// In a transaction's directory: the tree of the displaced entries, by their paths in the share.
inline constexpr const char* kDisplacedName = "old";
// Partial data, and the result of an upload, are kept for at least this long.
inline constexpr Duration kAbandonedAge = 7 * 24h;

// Up to this many stages are synced one by one, which does not wait for other programs' writes.
inline constexpr size_t kMaxSingleSyncCount = 8;

// The name of a stage's entry is the index of its name and one of these suffixes. That of a new
// entry continues with its inode number if an exchange can put the old entry in its position.
inline constexpr std::string_view kNewSuffix = ".new";
inline constexpr std::string_view kOldSuffix = ".old";
// An entry between the two renames that change the case of its name.
inline constexpr std::string_view kMovedSuffix = ".moved";
// A new entry that has been in the destination.
inline constexpr std::string_view kRevertedSuffix = ".reverted";

// IDs sort by `time`.
std::string GenerateTransactionId(FileSystem& file_system, FileSystem::Time time);
bool IsTransactionId(std::string_view text);

using SnapshotFinder = std::function<Result<std::optional<Snapshot>>(const std::string& path)>;
// True if the entry `name`, which was displaced from `path`, and everything in it is as
// `find_expected` says.
Result<bool> IsExpected(const Directory& parent, const std::string& name, const std::string& path,
                        const SnapshotFinder& find_expected);

using NameFilter = std::function<bool(const std::string& name)>;
// Deletes the staged files, or those that `is_needed` rejects. Returns true if there were any.
Result<bool> DeleteStagedFiles(const Directory& directory, const NameFilter& is_needed);

// The directory with a transaction's record, its staged files and the entries that it displaced.
class TransactionDirectory {
 public:
  // The result is locked. See AllowUnsavedFiles() for `is_disk_full`.
  static Result<TransactionDirectory> Create(FileSystem& file_system, DirectoryPointer home,
                                             const std::string& id, TransactionRecord record,
                                             bool is_disk_full);
  // `name` is a reserved name in a home, or an ID in a history. Returns nothing for any other
  // entry, and for another user's transaction.
  static Result<std::optional<TransactionDirectory>> Open(FileSystem& file_system,
                                                          DirectoryPointer parent,
                                                          const std::string& name);
  // Visits those in a home, or with `is_history` those in a history, oldest first. `filter` may
  // erase names before any is opened.
  using ListingFilter = std::function<void(std::vector<DirectoryEntry>& children)>;
  static Result<> VisitAll(FileSystem& file_system, const DirectoryPointer& directory,
                           const std::function<Result<>(TransactionDirectory&)>& visit,
                           bool is_history = false, const ListingFilter& filter = nullptr);

  const std::string& GetId() const { return id_; }
  const Directory& GetDirectory() const { return *directory_; }
  const DirectoryPointer& GetParent() const { return parent_; }
  const std::string& GetName() const { return name_; }
  bool IsInHistory() const { return name_ == id_; }
  // Reflects the disk as of Open() or Lock(). Has default values if the record is damaged.
  const TransactionRecord& GetRecord() const { return record_; }
  bool HasRecord() const { return !record_.lock_scope.empty(); }
  bool IsApplying() const { return record_.state == TransactionState::kApplying; }
  Result<> WriteRecord(TransactionRecord record);
  // Returns the key of the entry at `path` in kDisplacedName and in the expected snapshots.
  std::string GetDisplacedPath(std::string_view path) const;

  // Returns false while the transaction may be running. The lock lasts as long as this object.
  Result<bool> Lock();
  void ReportProgress() const;
  // By the wall clock, so it may only decide whether to wait.
  bool IsStalled(Duration timeout) const;
  // True if `age` has provably passed since the record was written.
  bool IsOlderThan(Duration age) const;
  // Lets later boots count its present age, unless it may be running.
  void SaveAge() const;
  // True if nothing will resume it, so that its partial data may be deleted.
  bool IsAbandoned() const;

  // Tells it, even while it runs, that a later commit has confirmed the files in `snapshots`.
  Result<> AddConfirmedFiles(const std::string& commit_id, const SnapshotTable& snapshots) const;

  // The remaining methods require the lock, unless the owner is stalled: they fence it.

  // False if the owner only looks dead.
  bool HasExclusiveLock() const { return has_exclusive_lock_; }
  // False if its markers are known to cover no partial change.
  bool NeedsMarkers() const { return IsApplying() || !has_exclusive_lock_; }
  // Deleting must work on a full disk, unless the displaced entries are retained. After this call,
  // the files other than an upload's record stay in memory if they do not fit. A crash then leaves
  // the displaced entries to a person.
  void AllowUnsavedFiles() { allows_unsaved_files_ = true; }
  // Fails with FileError::kNoSpace if the disk is too full for CollectStages() to retain entries of
  // the staged directories, so that a commit fails before its first change. Their names need
  // `entry_size` bytes.
  Result<> CheckSpaceToRetain(uint64_t entry_size) const;
  // Writes the file `name` in `parent`, which is this directory or the stage of the one at `path`.
  Result<> SaveFile(const Directory& parent, const std::string& name, Bytes content,
                    const std::string& path = "", bool is_synced = true);
  // Returns no bytes for a missing file.
  Result<Bytes> LoadFile(const Directory& parent, const std::string& name,
                         const std::string& path = "") const;
  // Replaces the observation of those files.
  Result<> ReadConfirmedFiles(SnapshotTable& observed) const;
  // Adds to the snapshots of the entries that may be displaced, and later deleted.
  Result<> AddExpectedEntries(const SnapshotTable& expected);
  // Revokes its locks, and moves the content of its stages here. Their markers stay if
  // `keeps_markers`. Returns true if any did. Displaced entries that match `deletable` are deleted
  // instead.
  Result<bool> CollectStages(const Directory& home, bool keeps_markers,
                             const SnapshotTable* deletable = nullptr) const;
  Result<bool> DeleteStagedFiles(const NameFilter& is_needed = nullptr) const {
    return transfer::DeleteStagedFiles(*directory_, is_needed);
  }
  // Deletes the displaced entries that are as expected. Returns true if no other entry remains. It
  // leaves what the uploads in its displaced directories retain.
  Result<bool> DeleteDisplacedEntries() const;
  // The same for an interrupted commit in its home, and its stages too. Needs no free space.
  Result<> DeleteUncollectedEntries() const;
  // Deletes the directory, unless DeleteDisplacedEntries() returns false.
  Result<bool> Remove();
  // For an interrupted transaction in its home. Deletes its partial data. Unless it has markers,
  // also removes a download, and moves an upload to the history of `share` if that is not null.
  Result<> Retire(const Directory* share);
  // Moves it to the topmost history in `share` that it can reach by a rename.
  Result<> MoveToHistory(const Directory& share);
  Result<> MoveToHome(const DirectoryPointer& home);

 private:
  TransactionDirectory(FileSystem& file_system, DirectoryPointer parent, std::string name,
                       std::string id, DirectoryPointer directory)
      : file_system_(&file_system),
        parent_(std::move(parent)),
        name_(std::move(name)),
        id_(std::move(id)),
        directory_(std::move(directory)) {}

  Result<> ReadRecord();
  Result<SnapshotTable> ReadExpectedEntries() const;
  Result<std::string> GetLockScope() const;
  Result<bool> TryCollectStages(const Directory& home, bool keeps_markers,
                                const SnapshotTable* deletable) const;
  Result<std::vector<Marker>> RevokeMarkers(const Directory& parent) const;
  // `find_expected` is null if this object has built the stage.
  Result<> CollectStage(const Directory& parent, const std::string& path,
                        const DirectoryPointer& stage, const SnapshotTable* deletable,
                        const SnapshotFinder& find_expected) const;
  Result<> CollectNewEntry(const Directory& parent, const std::string& name,
                           const std::string& path) const;
  Result<> CollectOldEntry(const Directory& stage, const std::string& name, const std::string& path,
                           bool is_expected) const;
  Result<> Move(const DirectoryPointer& parent, const std::string& name);

  FileSystem* file_system_;
  DirectoryPointer parent_;
  std::string name_;
  std::string id_;
  DirectoryPointer directory_;
  TransactionRecord record_;
  // Set by MoveToHistory(), for the next write of the record.
  std::optional<uint16_t> history_depth_;
  bool has_exclusive_lock_ = false;
  bool allows_unsaved_files_ = false;
  // The inode numbers in the names of its stages' entries are then those of this disk.
  bool has_built_stages_ = false;
  std::map<std::string, Bytes> unsaved_files_;
};

}  // namespace vantage::transfer
