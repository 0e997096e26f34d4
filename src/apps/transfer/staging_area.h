#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "transfer/destination.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// How another transaction's destination relates to this one's.
enum class Overlap : uint8_t { kNone, kAbove, kEqual, kBelow };

// Returns the home and its ancestors, for an upload only within its share.
Result<std::vector<DirectoryPointer>> ListEnclosingDirectories(const Destination& destination);

// Visits this user's transactions other than `id` in those directories and in the nested homes.
// It omits the running uploads of TransactionOptions::registry that have Overlap::kNone.
Result<> VisitNearbyTransactions(
    const Destination& destination, const std::string& id,
    const std::function<Result<>(TransactionDirectory& other, Overlap overlap)>& visit);

// Returns the upload `id` to `destination`, locked, if it exists.
Result<std::optional<TransactionDirectory>> FindUpload(const Destination& destination,
                                                       const std::string& id);

// Discards a little partial data of an interrupted transaction to `destination`, which makes room
// for the record of the transaction `id`. Returns false if there is none.
bool TrimPartialData(const Destination& destination, const std::string& id);

// A transaction's staged files, and what it does with those of interrupted transactions.
class StagingArea {
 public:
  StagingArea(const Destination& destination, const TransactionDirectory& transaction)
      : destination_(destination), transaction_(transaction) {}

  // Ends the locks that interrupted transactions and earlier attempts hold, and finds the partial
  // data that OpenFile() can take.
  Result<> RecoverTransactions();
  // Before an upload displaces the directories `paths`, takes out what interrupted commits have
  // displaced there, which the history could not find afterwards.
  Result<> ExtractTransactions(const std::set<std::string>& paths) const;
  // After a commit of `manifest`, removes the interrupted transactions that it has superseded.
  Result<> RetireTransactions(const Manifest& manifest) const;
  // After a commit of `manifest`, keeps the earlier transactions that it has passed from replacing
  // its files. Their validation would not notice those that were equal already.
  Result<> ConfirmFiles(const Manifest& manifest) const;

  bool MayHaveFile(const Entry& entry) const {
    return !donors_.empty() ||
           (had_files_ && transaction_.GetDirectory().GetChildStatus(GetName(entry)));
  }
  // The sync of a whole file system reports the write errors since its handle was opened.
  bool IsPartialDataMonitored() const { return IsSyncDeferred() && !has_taken_file_; }
  Result<FilePointer> OpenFile(const Entry& entry);
  Result<> FinishFile(const Entry& entry, const File& file);
  // Fails if the disk does not take the data of the last finished file. Call it before a sync of
  // the whole file system, which writes metadata in place: if that fails, ext4 becomes read-only.
  Result<> FlushLastFile();
  // True if the file is as FinishFile() left it for an equal entry.
  Result<bool> IsStaged(const Entry& entry);
  Result<bool> HasFiles() const;
  // By their paths in the home. The digest is that of the whole Entry.
  const SnapshotTable& GetFinishedFiles() const { return finished_; }
  // Also deletes partial data of interrupted transactions. Returns true if there was any.
  Result<bool> DeleteUnneededFiles(const std::set<std::string>& needed_names) const;

 private:
  std::string GetName(const Entry& entry) const;
  Result<bool> IsSuperseded(const TransactionDirectory& other, const Manifest& manifest) const;
  // The commit syncs the files of a tree together if it can.
  bool IsSyncDeferred() const {
    return destination_.options.is_tree && transaction_.GetDirectory().GetVolumeTraits().is_native;
  }
  void StartWriteback(uint64_t file_size);
  // Moves or copies the partial data `name` here, if `donor` has it.
  Result<bool> TakeFile(const std::string& donor, const std::string& name) const;
  Result<> ReplaceByCopy(const Directory& source, const std::string& name) const;

  const Destination& destination_;
  const TransactionDirectory& transaction_;
  // The names in the home of the directories that have partial data, newest first.
  std::deque<std::string> donors_;
  // As of RecoverTransactions().
  bool had_files_ = false;
  bool has_taken_file_ = false;
  SnapshotTable finished_;
  // Empty unless its data may be unwritten.
  std::string last_file_name_;
  uint64_t unsynced_size_ = 0;
  std::atomic<bool> is_syncing_ = false;
  std::jthread sync_thread_;
};

}  // namespace vantage::transfer
