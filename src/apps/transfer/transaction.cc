#include "transfer/transaction.h"

#include <algorithm>

#include "base/text.h"
#include "file_system/activity.h"
#include "transfer/committer.h"
#include "transfer/file_operations.h"
#include "transfer/history.h"
#include "transfer/result_macros.h"
#include "transfer/staging_area.h"

namespace vantage::transfer {
namespace {

constexpr const char* kObservedName = "observed";
constexpr Duration kTurnPollInterval = 50ms;
constexpr Duration kMaxLockPollInterval = 20ms;
// After this many collisions with other commits, the caller repeats the transfer.
constexpr int kMaxCommitAttemptCount = 20;

class FileTransaction final : public Transaction {
 public:
  explicit FileTransaction(Destination destination)
      : destination_(std::move(destination)),
        options_(destination_.options),
        file_system_(options_.file_system),
        id_(GenerateTransactionId(file_system_, file_system_.GetTime())) {}

  ~FileTransaction() override {
    if (!options_.retention) {
      Abort();
    }
  }

  // An upload is registered at once, and observes then.
  Result<> Begin() {
    if (options_.retention) {
      return {};
    }
    ASSIGN_OR_RETURN(const bool has_predecessor, HasPredecessor());
    RETURN_IF_ERROR(Observe());
    had_predecessor_ = has_predecessor;
    report_time_ = file_system_.GetTime();
    return {};
  }

  Result<> Resume(const std::string& id) {
    id_ = id;
    ASSIGN_OR_RETURN(directory_, FindUpload(destination_, id));
    if (!directory_) {
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "the upload to {} cannot continue, because its record or its directory was "
                       "moved or deleted; check the destination before repeating it",
                       QuoteText(GetDisplayPath()));
    }
    const TransactionRecord& record = directory_->GetRecord();
    if (record.state == TransactionState::kCommitted) {
      // The attempt that wrote the record may have failed to sync its name.
      return directory_->GetDirectory().Sync().map([&] { result_ = record.summary; });
    }
    destination_.name = record.name;
    ASSIGN_OR_RETURN(destination_.home, options_.base->OpenDirectory(destination_.GetHomePath()));
    RETURN_IF_ERROR(directory_->IsInHistory() ? directory_->MoveToHome(destination_.home)
                                              : Result<>());
    // Without its observation, it can only create entries.
    ASSIGN_OR_RETURN(const Bytes content,
                     directory_->LoadFile(directory_->GetDirectory(), kObservedName));
    RETURN_IF_ERROR(content.empty() ? Result<>() : destination_.observed.Decode(content));
    is_observed_ = true;
    staging_.emplace(destination_, *directory_);
    return directory_->HasExclusiveLock()
               ? Result<>()
               : RetryWithSpace([&] { return directory_->WriteRecord(record); });
  }

  Result<> Register(const std::function<Result<>(const std::string& reason)>& on_wait) override {
    // Until now, later transactions have not waited for this one.
    has_lost_turn_ = file_system_.GetTime() - report_time_ > kProgressInterval && is_observed_;
    Result<> result = CreateDirectory().and_then([&] { return WaitForTurn(on_wait); });
    if (!result) {
      Abort();
    }
    return result;
  }

  void DiscardObservation() override {
    destination_.observed = SnapshotTable();
    is_observed_ = true;
  }
  const std::string& GetId() const override { return id_; }
  const std::string& GetTargetPath() const override { return destination_.target_path; }
  const std::optional<Summary>& GetResult() const override { return result_; }

  Result<Summary> Plan(const Manifest& manifest,
                       const Manifest::Visitor& visit_missing_file) override {
    manifest_ = &manifest;
    const ActivityObserver observer([this] { ReportProgress(); });
    RETURN_IF_ERROR(is_observed_ ? Result<>() : Observe());
    if (directory_) {
      RETURN_IF_ERROR(CheckIdentity());
      RETURN_IF_ERROR(staging_->RecoverTransactions());
    }
    ASSIGN_OR_RETURN(plan_, Validate(RehashScope::kAll));
    RETURN_IF_ERROR(directory_ ? RetryWithSpace([this] { return SaveObservation(); }) : Result<>());
    RETURN_IF_ERROR(VisitNewEntries(destination_, manifest, *plan_, [&](const Entry& entry) {
      if (entry.type != EntryType::kFile) {
        return Result<>();
      }
      return (staging_ ? staging_->IsStaged(entry) : false).and_then([&](bool is_staged) {
        return is_staged ? Result<>() : visit_missing_file(entry);
      });
    }));
    return plan_->summary;
  }

  Result<FilePointer> OpenStagedFile(const Entry& entry) override {
    return ExplainLoss(RetryWithSpace([&] { return staging_->OpenFile(entry); }));
  }

  Result<> FinishStagedFile(const Entry& entry, const File& file) override {
    ReportProgress();
    return ExplainLoss(staging_->FinishFile(entry, file));
  }

  void ReportProgress() override {
    if (!directory_ ||
        std::chrono::abs(file_system_.GetTime() - report_time_) < kProgressInterval) {
      return;
    }
    has_lost_turn_ |= file_system_.GetTime() - report_time_ > kProgressTimeout;
    // The calls below report activity themselves.
    report_time_ = file_system_.GetTime();
    directory_->ReportProgress();
    if (committer_ != nullptr) {
      committer_->ReportProgress();
    }
    report_time_ = file_system_.GetTime();
  }

  bool FreeSpace() override {
    std::set<std::string> needed_names;
    uint64_t needed_size = 0;
    const auto add_file = [&](const Entry& entry) {
      const std::string name =
          GetStagedName(directory_->GetRecord(), destination_.ToPath(entry.path));
      const auto status = directory_->GetDirectory().GetChildStatus(name);
      needed_size += entry.size - std::min(entry.size, status ? status->size : 0);
      needed_names.insert(entry.type == EntryType::kFile ? name : "");
      return Result<>();
    };
    if (plan_ && directory_ && VisitNewEntries(destination_, *manifest_, *plan_, add_file) &&
        staging_->DeleteUnneededFiles(needed_names).value_or(false)) {
      return true;
    }
    if (!plan_ && TrimPartialData(destination_, id_)) {
      return true;
    }
    return options_.retention && destination_.home &&
           EvictOldestCommit(file_system_, *options_.base, *destination_.home, needed_size)
               .value_or(false);
  }

  Result<std::optional<Summary>> Commit() override {
    const ActivityObserver observer([this] { ReportProgress(); });
    for (int attempt_count = 1;; ++attempt_count) {
      const Result<bool> is_committed = RetryWithSpace([this] { return TryCommit(); });
      if (is_committed) {
        return *is_committed ? result_ : std::nullopt;
      }
      if (is_committed.error().code != ErrorCode::kOverloaded || !directory_ || IsRecovering() ||
          attempt_count == kMaxCommitAttemptCount) {
        return tl::unexpected(is_committed.error());
      }
      SleepRandomly(kMaxLockPollInterval * attempt_count);
    }
  }

  // Errors only leave more to the next transfer.
  void Abort() override {
    if (!directory_ || result_) {
      return;
    }
    TransactionRecord record = directory_->GetRecord();
    const Directory* share = options_.retention ? options_.base.get() : nullptr;
    const bool is_clean = directory_->CollectStages(*destination_.home, IsRecovering()) == false;
    if (IsRecovering()) {
      static_cast<void>(is_clean && !directory_->IsInHistory() ? directory_->Retire(share)
                                                               : Result<>());
    } else if (!is_clean || staging_->HasFiles() != false || directory_->Remove() != true) {
      // Nothing can resume a download, so the next transfer takes or deletes its files.
      static_cast<void>(std::exchange(record.is_upload, false) ? directory_->WriteRecord(record)
                                                               : Result<>());
    }
    staging_.reset();
    directory_.reset();
  }

 private:
  std::string GetDisplayPath() const { return options_.base->GetDisplayPath(GetTargetPath()); }
  bool IsRecovering() const {
    return directory_ && directory_->GetRecord().state == TransactionState::kApplying;
  }
  void SleepRandomly(Duration max_duration) {
    file_system_.Sleep(Duration(file_system_.DrawRandom() % max_duration.count()));
  }

  template <typename Call>
  std::invoke_result_t<Call> RetryWithSpace(const Call& call) {
    auto result = call();
    while (HasFileError(result, FileError::kNoSpace) &&
           (FreeSpace() || !std::exchange(is_disk_full_, true))) {
      if (is_disk_full_ && directory_) {
        directory_->AllowUnsavedFiles();
      }
      result = call();
    }
    return result;
  }

  // Returns the reason for an error if that is the loss of this transaction's directory.
  template <typename T>
  Result<T> ExplainLoss(Result<T> result) const {
    RETURN_IF_ERROR(result ? Result<>() : CheckIdentity());
    return result;
  }

  Result<> Observe() {
    return destination_.Observe().map([this] { is_observed_ = true; });
  }

  Result<> SaveObservation() {
    if (!options_.retention) {
      return {};
    }
    ASSIGN_OR_RETURN(const Bytes content, destination_.observed.Encode());
    return directory_->SaveFile(directory_->GetDirectory(), kObservedName, content);
  }

  Result<> CreateDirectory() {
    // The observation of a missing parent is empty.
    if (!destination_.home) {
      RETURN_IF_ERROR(CheckWholeDestination());
      ASSIGN_OR_RETURN(destination_.home,
                       CreateDirectories(*options_.base, destination_.GetHomePath()));
    }
    TransactionRecord record{.is_upload = options_.retention.has_value(),
                             .name = destination_.name,
                             .member = options_.member};
    ASSIGN_OR_RETURN(
        record.home_path,
        record.is_upload ? ResolveSharePath(*options_.base, destination_.GetHomePath()) : "");
    ASSIGN_OR_RETURN(directory_, RetryWithSpace([&] {
                       return TransactionDirectory::Create(file_system_, destination_.home, id_,
                                                           record, is_disk_full_);
                     }));
    staging_.emplace(destination_, *directory_);
    return {};
  }

  Result<bool> HasPredecessor() const {
    bool has_predecessor = false;
    const auto test = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
      if (overlap != Overlap::kNone && other.GetId() < id_ && !other.IsStalled(kProgressTimeout)) {
        ASSIGN_OR_RETURN(const bool has_ended, other.Lock());
        has_predecessor |= !has_ended;
      }
      return {};
    };
    return VisitNearbyTransactions(destination_, id_, test).map([&] { return has_predecessor; });
  }

  // The wait only spares ordinary scripts a conflict. No guarantee depends on it.
  Result<> WaitForTurn(const std::function<Result<>(const std::string& reason)>& on_wait) {
    const ActivityObserver observer([this] { ReportProgress(); });
    bool has_waited = had_predecessor_;
    // A transaction below the home is found by the observation.
    for (bool needs_observation = !is_observed_ || has_waited;;) {
      const size_t home_count = destination_.nested_homes.size();
      ASSIGN_OR_RETURN(const bool has_predecessor, HasPredecessor());
      if (has_predecessor) {
        RETURN_IF_ERROR(on_wait(MakeBusyError(GetDisplayPath()).value().message));
        file_system_.Sleep(kTurnPollInterval);
      } else if (needs_observation) {
        SnapshotTable first_observation = std::move(destination_.observed);
        RETURN_IF_ERROR(Observe());
        // It would otherwise replace what a later transaction has committed.
        ReportProgress();
        if (has_waited && has_lost_turn_) {
          destination_.observed = std::move(first_observation);
        }
      }
      needs_observation = has_predecessor;
      has_waited |= has_predecessor;
      if (!has_predecessor && home_count == destination_.nested_homes.size()) {
        break;
      }
    }
    RETURN_IF_ERROR(options_.precondition == Precondition::kAbsent ? CheckWholeDestination()
                                                                   : Result<>());
    return RetryWithSpace([this] { return SaveObservation(); });
  }

  // Fails unless the requested path still leads to the home, with this transaction in it.
  Result<> CheckIdentity() const {
    const auto is_same = [](const Directory& parent, const std::string& path,
                            const Directory& expected) -> Result<bool> {
      ASSIGN_OR_RETURN(const auto found, AllowMissing(parent.OpenDirectory(path)));
      ASSIGN_OR_RETURN(const auto status, AllowMissing(expected.GetStatus()));
      if (!found || !status) {
        return false;
      }
      return (*found)->GetStatus().map(
          [&](const auto& other) { return other.IsSameInode(*status); });
    };
    ASSIGN_OR_RETURN(const bool has_home,
                     is_same(*options_.base, destination_.GetHomePath(), *destination_.home));
    ASSIGN_OR_RETURN(
        const bool has_directory,
        is_same(*directory_->GetParent(), directory_->GetName(), directory_->GetDirectory()));
    if (has_home && has_directory) {
      return {};
    }
    return MakeError(ErrorCode::kConflict,
                     "{} or its partial data was moved or deleted during the transfer",
                     QuoteText(GetDisplayPath()));
  }

  // Returns once `directory` has no other transaction's lock, or, with `name`, none for that child.
  // Waiting with locks of its own could be a deadlock, so it fails with kOverloaded instead.
  Result<> CheckLock(const Directory& directory, const std::string& path, bool may_wait,
                     const std::string& name = "") {
    ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(file_system_, directory));
    while (directory_) {
      ASSIGN_OR_RETURN(const std::optional<Marker> lock, ReadMarker(directory, lock_name));
      if (!lock || (name.empty() && lock->GetOwner() == id_ && committer_ != nullptr &&
                    committer_->HoldsLock(path))) {
        break;
      }
      if (lock->GetOwner() == id_) {
        return MakeError(ErrorCode::kIo, "a mount makes {} appear twice in the destination",
                         QuoteText(directory.GetDisplayPath()));
      }
      ASSIGN_OR_RETURN(const auto names,
                       name.empty() ? std::nullopt : ReadMarkedPaths(directory, *lock));
      if (names && std::ranges::count(*names, name) == 0) {
        break;
      }
      ASSIGN_OR_RETURN(const bool is_stalled, IsLockStalled(file_system_, directory, *lock));
      if (is_stalled) {
        RETURN_IF_ERROR(RevokeMarker(file_system_, directory, lock_name));
      } else if (!may_wait) {
        return MakeBusyError(directory.GetDisplayPath());
      } else {
        SleepRandomly(kMaxLockPollInterval);
      }
    }
    return {};
  }

  Result<> CheckLock(const Directory& directory, const std::string& path) {
    return CheckLock(directory, path, /*may_wait=*/committer_ == nullptr);
  }

  // A commit above the home may be deleting it, or may still revert its creation.
  Result<> CheckAncestorLocks() {
    ASSIGN_OR_RETURN(std::string path, destination_.home->ResolvePath());
    ASSIGN_OR_RETURN(const auto ancestors, ListEnclosingDirectories(destination_));
    for (size_t index = 1; index < ancestors.size(); ++index, path = GetParentPath(path)) {
      const Result<> result =
          CheckLock(*ancestors[index], "", /*may_wait=*/committer_ == nullptr, GetFileName(path));
      RETURN_IF_ERROR(HasFileError(result, FileError::kNoPermission) ? Result<>() : result);
    }
    return CheckIdentity();
  }

  Result<> CheckWholeDestination() {
    if (options_.precondition == Precondition::kAbsent && destination_.home) {
      ASSIGN_OR_RETURN(const auto status,
                       AllowMissing(destination_.home->GetChildStatus(destination_.name)));
      return status ? MakeError(ErrorCode::kConflict, "{} exists", QuoteText(GetDisplayPath()))
                    : Result<>();
    }
    if (options_.precondition != Precondition::kVersion) {
      return {};
    }
    ASSIGN_OR_RETURN(const auto version,
                     destination_.ComputeVersion([this](const auto& directory, const auto& path) {
                       return CheckLock(directory, path);
                     }));
    // The actual version would tell a member that may only write about the content.
    return version == options_.expected_version
               ? Result<>()
               : MakeError(ErrorCode::kConflict, "{} does not have expected_version={}",
                           QuoteText(GetDisplayPath()), EncodeHex(options_.expected_version));
  }

  Result<CommitPlan> Validate(RehashScope rehash_scope) {
    ASSIGN_OR_RETURN(const FileStatus status,
                     directory_ ? directory_->GetDirectory().GetStatus()
                                : FileStatus{.owner_id = file_system_.GetUserId()});
    const PlanOptions options{
        .transaction_id = id_,
        .home_path = directory_ ? directory_->GetRecord().home_path : "",
        .owner_id = status.owner_id,
        .precondition = IsRecovering() ? Precondition::kUnchanged : options_.precondition,
        .accepts_missing_entries = IsRecovering(),
        .rehash_scope = rehash_scope,
        .check_lock = [this](const auto& parent, const auto& path) {
          return CheckLock(parent, path);
        }};
    Result<CommitPlan> plan = (directory_ ? CheckAncestorLocks() : Result<>()).and_then([&] {
      return ComputePlan(destination_, *manifest_, options);
    });
    if (!IsRecovering()) {
      RETURN_IF_ERROR(plan ? CheckWholeDestination() : Result<>());
      return plan;
    }
    // Once another commit has cleared a marker, a second application would undo that commit.
    if (plan ? !plan->changes.empty() &&
                   !std::ranges::includes(plan->marked_directories,
                                          directory_->GetRecord().marked_directories)
             : plan.error().code == ErrorCode::kConflict) {
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "the commit to {} was interrupted, and another transfer or program has "
                       "written there since; check the destination before repeating it",
                       QuoteText(GetDisplayPath()));
    }
    return plan;
  }

  // Returns false if a file is missing.
  Result<bool> TryCommit() {
    RETURN_IF_ERROR(
        directory_->CollectStages(*destination_.home, /*keeps_markers=*/IsRecovering()));
    ASSIGN_OR_RETURN(plan_, Validate(RehashScope::kNone));
    bool is_staged = true;
    RETURN_IF_ERROR(VisitNewEntries(destination_, *manifest_, *plan_, [&](const Entry& entry) {
      return entry.type != EntryType::kFile
                 ? Result<>()
                 : staging_->IsStaged(entry).map([&](bool value) { is_staged &= value; });
    }));
    if (!is_staged) {
      return false;
    }
    Committer committer(destination_, *manifest_, *directory_, *plan_);
    committer_ = &committer;
    Result<CommitPlan> plan = LockAndValidate(committer).and_then([&](CommitPlan validated) {
      return Apply(committer, validated).map([&] { return std::move(validated); });
    });
    committer_ = nullptr;
    if (!plan) {
      static_cast<void>(
          directory_->CollectStages(*destination_.home, /*keeps_markers=*/IsRecovering()));
      // An entry or a lock has vanished. The next validation finds the reason.
      if (HasFileError(plan, FileError::kNotFound)) {
        plan.error().code = ErrorCode::kOverloaded;
      }
      return tl::unexpected(plan.error());
    }
    if (Result<> result = Finish(committer, *plan); !result) {
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "{} has its new content, but that may not be durable: {}",
                       QuoteText(GetDisplayPath()), result.error().message);
    }
    return true;
  }

  Result<CommitPlan> LockAndValidate(Committer& committer) {
    TransactionRecord record = directory_->GetRecord();
    for (const auto& [path, changes] : plan_->changes) {
      record.staged_directories.insert(path);
    }
    RETURN_IF_ERROR(record != directory_->GetRecord() ? directory_->WriteRecord(record)
                                                      : Result<>());
    RETURN_IF_ERROR(committer.BuildStages());
    RETURN_IF_ERROR(committer.LockDirectories([this](const auto& directory, const auto& path) {
      return CheckLock(directory, path, /*may_wait=*/true);
    }));
    ASSIGN_OR_RETURN(CommitPlan plan, Validate(RehashScope::kDisplaced));
    if (plan.changes != plan_->changes || plan.failed_names != plan_->failed_names) {
      return MakeBusyError(GetDisplayPath());
    }
    return plan;
  }

  // After an error, the record is kApplying unless this attempt has changed nothing.
  Result<> Apply(Committer& committer, const CommitPlan& plan) {
    const TransactionRecord old_record = directory_->GetRecord();
    TransactionRecord record = old_record;
    record.state = TransactionState::kApplying;
    record.time = file_system_.GetTime();
    record.marked_directories = record.staged_directories;
    std::erase_if(record.marked_directories, [&](const std::string& path) {
      return !plan.changes.contains(path) && !plan.marked_directories.contains(path);
    });
    ASSIGN_OR_RETURN(record.version, manifest_->ComputeVersion());
    Result<> result = directory_->AddExpectedEntries(plan.displaced)
                          .and_then([this] { return SaveObservation(); })
                          .and_then([&] { return committer.ActivateMarkers(); })
                          .and_then([&] { return directory_->WriteRecord(record); })
                          .and_then([&] { return committer.ApplyChanges(plan.displaced); });
    if (result ||
        (committer.RevertChanges() && directory_->WriteRecord(old_record) &&
         committer.DeactivateMarkers()) ||
        !IsRecovering() || HasFileError(result, FileError::kNotFound)) {
      return result;
    }
    return MakeError(ErrorCode::kOutcomeUnknown, "{} may be incomplete; repeat the transfer: {}",
                     QuoteText(GetDisplayPath()), result.error().message);
  }

  Result<> UpdateMarkers(const CommitPlan& plan) {
    const auto visit = [&](const auto& items, const auto& call) -> Result<> {
      for (const auto& [path, item] : items) {
        const Result<> result = destination_.home->OpenDirectory(path).and_then(
            [&, &item = item](const DirectoryPointer& directory) {
              return call(*directory, item);
            });
        // It may be another user's, or a later commit may have deleted it.
        if (!HasFileError(result, FileError::kNoPermission) &&
            !HasFileError(result, FileError::kNotFound)) {
          RETURN_IF_ERROR(result);
        }
      }
      return {};
    };
    // A tree that nothing has changed is as whole as before.
    if (!plan.changes.empty() || !plan.covered_markers.empty()) {
      RETURN_IF_ERROR(
          visit(plan.failed_names, std::bind_front(MarkFailures, std::ref(file_system_))));
    }
    // Another transaction may have renamed the entries that this one found equal.
    RETURN_IF_ERROR(
        visit(plan.covered_markers, [this](const auto& directory, const Marker& marker) {
          return directory.Sync().and_then(
              [&] { return ClearMarker(file_system_, directory, marker); });
        }));
    return visit(plan.garbage, RemoveTree);
  }

  Result<> Finish(Committer& committer, CommitPlan& plan) {
    RETURN_IF_ERROR(UpdateMarkers(plan));
    RETURN_IF_ERROR(committer.DeactivateMarkers());
    RETURN_IF_ERROR(RetryWithSpace(
        [this] { return directory_->CollectStages(*destination_.home, /*keeps_markers=*/false); }));
    RETURN_IF_ERROR(directory_->DeleteStagedFiles());
    // Their data only takes space.
    static_cast<void>(staging_->RetireTransactions());
    RETURN_IF_ERROR(ApplyAttributes(destination_, *manifest_, plan));
    TransactionRecord record = directory_->GetRecord();
    record.state = TransactionState::kCommitted;
    record.summary = plan.summary;
    RETURN_IF_ERROR(options_.retention ? FinishUpload(record) : FinishDownload(record));
    result_ = record.summary;
    return {};
  }

  // Leaving the home sets its time, so the root's attributes follow.
  Result<> FinishUpload(const TransactionRecord& record) {
    RETURN_IF_ERROR(RetryWithSpace([this] {
      return CreateDirectories(directory_->GetDirectory(), kDisplacedName, /*is_synced=*/false)
          .and_then([this](auto) { return directory_->MoveToHistory(*options_.base); });
    }));
    RETURN_IF_ERROR(FinishRoot(destination_, *manifest_));
    // On a full disk, this commit's data is the oldest that is left.
    static_cast<void>(*options_.retention > 0s && directory_->CanRetain()
                          ? true
                          : directory_->DeleteDisplacedEntries());
    RETURN_IF_ERROR(RetryWithSpace([&] { return directory_->WriteRecord(record); }));
    static_cast<void>(
        RemoveEntry(directory_->GetDirectory(), kObservedName, /*is_directory=*/false));
    static_cast<void>(
        DeleteExpiredCommits(file_system_, directory_->GetParent(), *options_.retention));
    return {};
  }

  Result<> FinishDownload(TransactionRecord& record) {
    // Syncing this file also commits the journal below a FUSE file system that ignores the sync of
    // a directory. A full disk must not prevent the deletion.
    directory_->AllowUnsavedFiles();
    RETURN_IF_ERROR(directory_->WriteRecord(record));
    if (const Result<bool> is_removed = directory_->Remove(); !is_removed || !*is_removed) {
      record.summary.failures.AddItem(fmt::format(
          "displaced entries remain in {}: {}",
          QuoteText(directory_->GetDirectory().GetDisplayPath()),
          is_removed ? "another program has written to them" : is_removed.error().message));
    }
    return FinishRoot(destination_, *manifest_);
  }

  Destination destination_;
  const TransactionOptions& options_;
  FileSystem& file_system_;
  std::string id_;
  bool is_observed_ = false;
  bool is_disk_full_ = false;
  // It has reported no progress for kProgressTimeout, so later transactions may have passed it.
  bool has_lost_turn_ = false;
  // These two are set once it is registered.
  std::optional<TransactionDirectory> directory_;
  std::optional<StagingArea> staging_;
  const Manifest* manifest_ = nullptr;
  std::optional<CommitPlan> plan_;
  // Set while it may hold locks.
  const Committer* committer_ = nullptr;
  FileSystem::Time report_time_ = file_system_.GetTime();
  bool had_predecessor_ = false;
  std::optional<Summary> result_;
};

}  // namespace

Result<std::unique_ptr<Transaction>> Transaction::Begin(TransactionOptions options) {
  ASSIGN_OR_RETURN(Destination destination, Destination::Open(std::move(options)));
  auto transaction = std::make_unique<FileTransaction>(std::move(destination));
  RETURN_IF_ERROR(transaction->Begin());
  return transaction;
}

Result<std::unique_ptr<Transaction>> Transaction::Resume(TransactionOptions options,
                                                         const std::string& id) {
  ASSIGN_OR_RETURN(Destination destination, Destination::Open(std::move(options)));
  auto transaction = std::make_unique<FileTransaction>(std::move(destination));
  RETURN_IF_ERROR(transaction->Resume(id));
  return transaction;
}

}  // namespace vantage::transfer
