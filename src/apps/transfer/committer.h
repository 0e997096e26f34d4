#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transfer/commit_plan.h"
#include "transfer/transaction_directory.h"

namespace vantage::transfer {

// The steps by which one attempt changes the directories of a CommitPlan. Call them in this order.
// TransactionDirectory::CollectStages() ends the attempt after any step.
//
// Every rename of an entry of the destination passes through the name of its directory's lock. A
// revoked committer therefore cannot change anything, however long it has been suspended.
class Committer {
 public:
  // `staged_files` has the stamps of the files that `plan` creates.
  Committer(const Destination& destination, const Manifest& manifest,
            TransactionDirectory& transaction, const CommitPlan& plan,
            const SnapshotTable& staged_files);

  // Assembles the new entries in a hidden stage in each directory, and syncs their content.
  Result<> BuildStages();
  // Calls `wait` for a lock that is taken, if it holds none itself. Otherwise fails with
  // kOverloaded, because that wait could be a deadlock.
  Result<> LockDirectories(
      const std::function<Result<>(const Directory& directory, const std::string& path)>& wait);
  // Visits those below the home. Each handle has this commit's lock, and the later steps fail
  // unless they find its mount at that path.
  Result<> VisitLockedDirectories(const DirectoryVisitor& visit);
  bool HoldsLock(const std::string& path) const;
  // Keeps the locks from being revoked.
  void ReportProgress() const;
  // Durably marks the directories.
  Result<> ActivateMarkers();
  // Fails with kConflict unless each displaced entry is `expected`. Syncs the changes.
  Result<> ApplyChanges(const SnapshotTable& expected);
  // After an error of ApplyChanges(), restores the old entries.
  Result<> RevertChanges();
  Result<> DeactivateMarkers();

 private:
  struct Stage {
    std::string container_name;
    std::string name;
    bool is_locked = false;
    // FileHandle::GetMountTableId() of its directory in VisitLockedDirectories().
    std::optional<uint64_t> mount_id;
    // By the index of the change: the names of its new entry in the stage, and of its old one once
    // that is there.
    std::vector<std::string> new_names;
    std::map<size_t, std::string> old_names;
    // The changes before this index are complete.
    size_t applied_count = 0;

    std::string GetPath(std::string_view entry_name = {}) const {
      return JoinPath(JoinPath(container_name, name), entry_name);
    }
  };
  enum class SyncStep : uint8_t { kContent, kMarkers, kChanges };
  using StageVisitor =
      std::function<Result<>(const Directory& directory, const std::string& path, Stage& stage)>;

  Result<> VisitStages(const StageVisitor& visit);
  Result<> BuildStage(const std::string& path, Stage& stage);
  Result<> BuildEntry(const Directory& parent, const std::string& name, const Entry& entry,
                      bool copies_files);
  Result<> BuildChildren(const Directory& directory, const Entry& entry, bool copies_files);
  Result<> RenameStages(std::string_view suffix);
  Result<> MarkStages(std::string_view suffix);
  Result<> SyncStages(SyncStep step);
  Result<> ApplyChange(const Directory& directory, const std::string& path, Stage& stage,
                       const SnapshotTable& expected);
  Result<> RevertChange(const Directory& directory, const std::string& path, Stage& stage,
                        size_t index);
  // Returns a better error than `error`, by which the creation of `entry` in `parent` failed.
  Error ExplainCreationError(const Directory& parent, const Entry& entry, Error error) const;
  bool UsesVolumeSync(const Directory& directory) const;

  const Destination& destination_;
  FileSystem& file_system_;
  const Manifest& manifest_;
  TransactionDirectory& transaction_;
  const CommitPlan& plan_;
  std::map<std::string, Stage> stages_;
  const SnapshotTable& staged_files_;
  const std::string inheritance_ = transaction_.GetDirectory().DescribeInheritance();
  // The new entries by path, except the staged files that were moved.
  SnapshotTable created_;
};

// Gives the files in `plan` and all directories below the root the attributes of `manifest`.
Result<> ApplyAttributes(const Destination& destination, const Manifest& manifest,
                         const CommitPlan& plan);
// The same for the root. Then makes the whole destination durable.
Result<> FinishRoot(const Destination& destination, const Manifest& manifest);

}  // namespace vantage::transfer
