#include "transfer/transaction.h"

#include <algorithm>

#include "base/text.h"
#include "file_system/activity.h"
#include "transfer/committer.h"
#include "transfer/file_operations.h"
#include "transfer/history.h"
#include "transfer/predecessor.h"
#include "transfer/record_age.h"
#include "transfer/result_macros.h"
#include "transfer/staging_area.h"
#include "transfer/validator.h"

namespace vantage::transfer {
namespace {

constexpr Duration kTurnPollInterval = 50ms;
// A margin for clock drift hides the changes of an equally long time after a command's start.
constexpr Duration kMaxDriftMargin = 20ms;
// After this many collisions with other commits, the caller repeats the transfer.
constexpr int kMaxCommitAttemptCount = 20;

// Returns a bound of the bytes by which directories grow when the changed entries pass through
// their stages into kDisplacedName. The blocks of an indexed directory are at least half full.
uint64_t ComputeEntrySpace(const CommitPlan& plan) {
  // The headers of both directory entries, and the name in the stage.
  constexpr uint64_t kEntryOverhead = 64;
  uint64_t size = 0;
  for (const auto& [path, changes] : plan.changes) {
    for (const Change& change : changes) {
      size += change.kind == ChangeKind::kCreate ? 0 : 2 * (change.name.size() + kEntryOverhead);
    }
  }
  return size;
}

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
  Result<> Begin() { return options_.retention ? Result<>() : Observe(); }

  Result<> Resume(const std::string& id) {
    id_ = id;
    is_resumed_ = true;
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
    ASSIGN_OR_RETURN(destination_.home, options_.base->OpenDirectory(destination_.GetHomePath()));
    // One that has displaced entries returns only with its locks, since a commit may delete its
    // home.
    RETURN_IF_ERROR(IsRecovering() ? Result<>() : directory_->MoveToHome(destination_.home));
    // Without its observation, it can only create entries.
    ASSIGN_OR_RETURN(const Bytes content,
                     directory_->LoadFile(directory_->GetDirectory(), kObservedName));
    RETURN_IF_ERROR(content.empty() ? Result<>() : destination_.observed.Decode(content));
    is_observed_ = true;
    StartStaging();
    return directory_->HasExclusiveLock()
               ? Result<>()
               : RetryWithSpace([&] { return directory_->WriteRecord(record); });
  }

  Result<> Register(uint16_t tree_mode,
                    const std::function<Result<>(const std::string& reason)>& on_wait) override {
    Result<> result = WaitForTurn(tree_mode, on_wait);
    if (!result) {
      predecessors_.CloseInboxes();
      Abort();
    }
    return result;
  }

  void ReportCommandAge(Duration age) override {
    // A later report only serves to reveal a delay of the first one. The margin keeps a fast clock
    // of the command from moving the start while that hashes its source or waits.
    const FileSystem::Time time = file_system_.GetTime();
    const Duration uptime = file_system_.GetUptime();
    first_age_uptime_ = first_age_uptime_.value_or(uptime);
    const Duration margin =
        std::clamp<Duration>((uptime - *first_age_uptime_) / 1000, 0s, kMaxDriftMargin);
    start_ = {std::min(start_.time, time - age + margin),
              std::min(start_.uptime, uptime - age + margin)};
  }
  void ObserveOpenFiles(const std::function<bool()>& may_continue) override {
    const ActivityObserver observer([this] { ReportProgress(); });
    destination_.ObserveContent([](uint64_t, bool has_writer) { return has_writer; }, may_continue);
  }
  const std::string& GetId() const override { return id_; }
  const std::string& GetTargetPath() const override { return destination_.target_path; }
  bool IsRecovering() const override { return directory_ && directory_->IsApplying(); }
  const std::optional<Summary>& GetResult() const override { return result_; }

  Result<Summary> Plan(const Manifest& manifest,
                       const Manifest::Visitor& visit_missing_file) override {
    manifest_ = &manifest;
    const ActivityObserver observer([this] { ReportProgress(); });
    RETURN_IF_ERROR(is_observed_ ? Result<>() : Observe());
    RETURN_IF_ERROR(directory_ && !is_backdated_ ? ExplainLoss(BackdateObservation()) : Result<>());
    UploadRegistry::Handle turn = WaitForHome();
    RETURN_IF_ERROR(directory_ ? ExplainLoss(staging_->RecoverTransactions()) : Result<>());
    ASSIGN_OR_RETURN(plan_, Validate(RehashScope::kAll));
    turn.reset();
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

  bool IsEmptyNewTree() const override {
    // The placeholder's marker, and this transaction's directory.
    const auto children =
        options_.is_tree ? destination_.home->ListChildren() : std::vector<DirectoryEntry>();
    return children && children->size() == 2 && IsPlaceholder(*children) &&
           staging_->HasFiles() == false;
  }

  bool IsPartialDataMonitored() const override {
    return !is_resumed_ && staging_->IsPartialDataMonitored();
  }

  bool MayHavePartialData(const Entry& entry) const override {
    return staging_->MayHaveFile(entry);
  }

  Result<FilePointer> OpenStagedFile(const Entry& entry) override {
    return ExplainLoss(RetryWithSpace([&] { return staging_->OpenFile(entry); }));
  }

  Result<FilePointer> ReadStagedFile(const std::string& entry_path) const override {
    return directory_->GetDirectory().OpenFile(GetStagedName(destination_.ToPath(entry_path)),
                                               OpenMode::kReadOwn);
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
    // The calls below report activity themselves.
    report_time_ = file_system_.GetTime();
    directory_->ReportProgress();
    if (const auto marker = destination_.home->OpenDirectory(kUncommittedName);
        marker && options_.is_tree) {
      static_cast<void>((*marker)->SetAttributes(0, 0, ToFileTime(report_time_)));
    }
    if (committer_ != nullptr) {
      committer_->ReportProgress();
    }
    report_time_ = file_system_.GetTime();
  }

  bool FreeSpace() override {
    std::set<std::string> needed_names;
    const auto add_file = [&](const Entry& entry) {
      const std::string name = GetStagedName(destination_.ToPath(entry.path));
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
    const Result<DirectoryPointer> home = OpenNearestDirectory(*options_.base, GetTargetPath());
    if (!options_.retention || !home) {
      return false;
    }
    // Finding it lists the whole share.
    return !std::exchange(has_swept_share_, true) &&
           FreeShareSpace(file_system_, *options_.base, *options_.retention, **home,
                          GetTargetPath()) == true;
  }

  Result<std::optional<Summary>> Commit() override {
    const ActivityObserver observer([this] { ReportProgress(); });
    const UploadRegistry::Handle turn = WaitForHome();
    for (int attempt_count = 1;; ++attempt_count) {
      const Result<bool> is_committed =
          RetryWithSpace([&] { return TryCommit(attempt_count == 1); });
      if (is_committed) {
        return *is_committed ? result_ : std::nullopt;
      }
      if (is_committed.error().code != ErrorCode::kOverloaded || !directory_ || IsRecovering() ||
          attempt_count == kMaxCommitAttemptCount) {
        return tl::unexpected(is_committed.error());
      }
      SleepRandomly(file_system_, attempt_count);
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
    registration_.reset();
    staging_.reset();
    directory_.reset();
    static_cast<void>(RemovePlaceholder(file_system_, *destination_.home, id_));
  }

 private:
  std::string GetDisplayPath() const { return destination_.GetDisplayPath(); }
  bool RetainsEntries() const {
    return options_.retention && options_.retention->GetOwnPeriod() > 0s;
  }
  Validator MakeValidator() {
    return {destination_, directory_ ? &*directory_ : nullptr, committer_};
  }
  Result<CommitPlan> Validate(RehashScope scope) {
    return MakeValidator().Validate(*manifest_, scope);
  }

  template <typename Call>
  std::invoke_result_t<Call> RetryWithSpace(const Call& call) {
    auto result = call();
    while (HasFileError(result, FileError::kNoSpace) &&
           (FreeSpace() || (!RetainsEntries() && !std::exchange(is_disk_full_, true)))) {
      if (is_disk_full_ && directory_) {
        directory_->AllowUnsavedFiles();
      }
      result = call();
    }
    return result;
  }

  // Returns the reason for an error if that is the loss of this transaction's directory.
  template <typename T>
  Result<T> ExplainLoss(Result<T> result) {
    RETURN_IF_ERROR(result ? Result<>() : MakeValidator().CheckIdentity());
    return result;
  }

  void StartStaging() {
    staging_.emplace(destination_, *directory_);
    if (options_.registry != nullptr) {
      registration_ = options_.registry->AddUpload(directory_->GetName(), destination_.name);
    }
  }

  UploadRegistry::Handle WaitForHome() {
    return options_.registry != nullptr && directory_
               ? options_.registry->WaitForTurn(
                     destination_.home->GetStatus().value_or(FileStatus{}))
               : nullptr;
  }

  // An upload that has lacked descriptors or memory repeats or resumes its commit.
  ErrorCode ClassifyInterruption(const Error& error) const {
    return options_.retention && error.code == ErrorCode::kOverloaded ? ErrorCode::kOverloaded
                                                                      : ErrorCode::kOutcomeUnknown;
  }

  Result<> Observe() {
    return destination_.Observe().map([this] { is_observed_ = true; });
  }

  // Makes the observation that of the command's start, with the commits of its predecessors.
  Result<> BackdateObservation() {
    if (options_.precondition != Precondition::kUnchanged || IsRecovering()) {
      return {};
    }
    std::vector<Duration> clock_leads;
    if (options_.registry != nullptr) {
      clock_leads =
          options_.registry->GetClockOffsets().ListClockLeads(clock_offset_, start_.uptime);
    }
    clock_leads.insert(clock_leads.begin(), MeasureClockLead());
    RETURN_IF_ERROR(
        predecessors_.BackdateObservation(destination_, *directory_, start_, clock_leads));
    is_backdated_ = true;
    return {};
  }

  void RecordClockOffset() const {
    if (options_.registry != nullptr) {
      options_.registry->GetClockOffsets().RecordOffset(file_system_);
    }
  }

  // A file server's clock sets the change times. One that lags or rounds down only hides changes.
  Duration MeasureClockLead() const {
    const Directory& directory = directory_->GetDirectory();
    if (!directory.GetVolumeTraits().is_remote) {
      return 0s;
    }
    const FileSystem::Time time = file_system_.GetTime();
    static_cast<void>(directory.SetAttributes(0, 0, ToFileTime(time)));
    const FileTime change_time = directory.GetStatus().value_or(FileStatus{}).change_time;
    return std::max(FromFileTime(change_time), time) - time;
  }

  Result<> SaveObservation() {
    if (!options_.retention) {
      return {};
    }
    ASSIGN_OR_RETURN(const Bytes content, destination_.observed.Encode());
    const Sha256Digest digest = ComputeSha256(content);
    RETURN_IF_ERROR(digest == std::exchange(saved_observation_, std::nullopt)
                        ? Result<>()
                        : directory_->SaveFile(directory_->GetDirectory(), kObservedName, content));
    saved_observation_ = digest;
    return {};
  }

  Result<> CreateDirectory() {
    TransactionRecord record{.is_upload = options_.retention.has_value(),
                             .name = destination_.name,
                             .member = options_.member,
                             .staged_directories = {""}};
    if (options_.retention) {
      record.share_name = options_.retention->share_name;
      record.retention_ns = options_.retention->period.count();
    }
    const std::string home_path = destination_.GetHomePath();
    ASSIGN_OR_RETURN(record.home_path,
                     record.is_upload ? ResolveSharePath(*options_.base, home_path) : "");
    ASSIGN_OR_RETURN(directory_, RetryWithSpace([&] {
                       return TransactionDirectory::Create(file_system_, destination_.home, id_,
                                                           record, is_disk_full_);
                     }));
    StartStaging();
    static_cast<void>(directory_->GetDirectory().OpenFile(kChangesName, OpenMode::kCreate));
    // A missing file is an empty observation.
    ASSIGN_OR_RETURN(const Bytes content, SnapshotTable().Encode());
    saved_observation_ = ComputeSha256(content);
    return {};
  }

  Result<bool> HasPredecessor() {
    bool has_predecessor = false;
    const auto test = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
      if (overlap != Overlap::kNone && other.GetId() < id_ && !other.IsStalled(kProgressTimeout)) {
        ASSIGN_OR_RETURN(const bool has_ended, other.Lock());
        if (!has_ended) {
          has_predecessor = true;
          predecessors_.AddPredecessor(destination_, id_, other);
        }
      }
      return {};
    };
    return VisitNearbyTransactions(destination_, id_, test).map([&] { return has_predecessor; });
  }

  // Uses the wait to hash the files that Observe() has skipped, until no predecessor remains.
  Result<> ObserveWhileWaiting(const std::function<Result<>()>& report_wait) {
    Result<bool> is_waiting = true;
    FileSystem::Time poll_time = file_system_.GetTime();
    const auto may_continue = [&] {
      if (is_waiting == true &&
          std::chrono::abs(file_system_.GetTime() - poll_time) >= kTurnPollInterval) {
        is_waiting = report_wait().and_then([this] { return HasPredecessor(); });
        poll_time = file_system_.GetTime();
      }
      return is_waiting == true;
    };
    destination_.ObserveContent([](uint64_t, bool) { return true; }, may_continue);
    return is_waiting.map([](bool) {});
  }

  // A lack of descriptors says nothing about the home.
  Result<bool> HasLostHome() {
    if (!directory_) {
      return true;
    }
    const Result<> status = MakeValidator().CheckIdentity();
    if (!status && status.error().code == ErrorCode::kOverloaded) {
      return tl::unexpected(status.error());
    }
    return !status;
  }

  // The wait only spares ordinary scripts a conflict. No guarantee depends on it.
  Result<> WaitForTurn(uint16_t tree_mode,
                       const std::function<Result<>(const std::string& reason)>& on_wait) {
    const ActivityObserver observer([this] { ReportProgress(); });
    const auto report_wait = [&] {
      return on_wait(MakeBusyError(GetDisplayPath()).value().message);
    };
    // The placeholder that Begin() found may be gone.
    RETURN_IF_ERROR(options_.is_tree ? destination_.FindHome() : Result<>());
    for (bool has_waited = false;;) {
      // An earlier transaction may have created or deleted the home.
      ASSIGN_OR_RETURN(const bool has_lost_home, has_waited ? HasLostHome() : false);
      if (has_lost_home) {
        Abort();
        // What is at the path now has appeared since the command's start.
        destination_.observed = SnapshotTable();
        is_observed_ = true;
        RETURN_IF_ERROR(destination_.FindHome());
      }
      // A new parent would conflict with an earlier transaction, so that waits too.
      RETURN_IF_ERROR(!directory_ && destination_.home ? CreateDirectory() : Result<>());
      // The observation finds the transactions below the home.
      RETURN_IF_ERROR(directory_ && !is_observed_ ? Observe() : Result<>());
      ASSIGN_OR_RETURN(const bool has_predecessor, HasPredecessor());
      if (has_predecessor) {
        RETURN_IF_ERROR(report_wait());
        RETURN_IF_ERROR(has_waited ? Result<>() : ObserveWhileWaiting(report_wait));
        file_system_.Sleep(kTurnPollInterval);
        has_waited = true;
        continue;
      }
      // An inbox may have kept a placeholder.
      if (predecessors_.CloseInboxes()) {
        continue;
      }
      if (!directory_) {
        RETURN_IF_ERROR(MakeValidator().CheckWholeDestination());
        RETURN_IF_ERROR(RetryWithSpace([&] { return destination_.CreateHome(tree_mode); }));
        continue;
      }
      const size_t home_count = destination_.nested_homes.size();
      RETURN_IF_ERROR(has_waited ? destination_.FindNestedHomes() : Result<>());
      if (home_count == destination_.nested_homes.size() &&
          (!has_waited || HasLostHome() == false)) {
        break;
      }
    }
    RETURN_IF_ERROR(options_.precondition == Precondition::kAbsent
                        ? MakeValidator().CheckBeforeManifest()
                        : Result<>());
    return RetryWithSpace([this] { return SaveObservation(); });
  }

  // Returns false if a file is missing.
  Result<bool> TryCommit(bool is_first_attempt) {
    RETURN_IF_ERROR(staging_->FlushLastFile());
    RETURN_IF_ERROR(
        directory_->CollectStages(*destination_.home, /*keeps_markers=*/IsRecovering()));
    // A plan without changes builds no stage, so the validation under the locks suffices.
    if (!is_first_attempt || !plan_->changes.empty()) {
      ASSIGN_OR_RETURN(plan_, Validate(RehashScope::kNone));
    }
    bool is_staged = true;
    RETURN_IF_ERROR(VisitNewEntries(destination_, *manifest_, *plan_, [&](const Entry& entry) {
      return entry.type != EntryType::kFile
                 ? Result<>()
                 : staging_->IsStaged(entry).map([&](bool value) { is_staged &= value; });
    }));
    if (!is_staged) {
      return false;
    }
    Committer committer(destination_, *manifest_, *directory_, *plan_,
                        staging_->GetFinishedFiles());
    committer_ = &committer;
    Result<CommitPlan> plan = LockAndValidate(committer).and_then([&](CommitPlan validated) {
      return Apply(committer, validated).map([&] { return std::move(validated); });
    });
    committer_ = nullptr;
    if (!plan) {
      static_cast<void>(
          directory_->CollectStages(*destination_.home, /*keeps_markers=*/IsRecovering()));
      // The next validation finds why an entry or a lock has vanished.
      if (HasFileError(plan, FileError::kNotFound) ||
          (HasFileError(plan, FileError::kCrossVolume) &&
           std::exchange(destination_.moves_directories, false))) {
        plan.error().code = ErrorCode::kOverloaded;
      }
      return tl::unexpected(plan.error());
    }
    if (Result<> result = Finish(committer, *plan); !result) {
      return MakeError(ClassifyInterruption(result.error()),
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
      return MakeValidator().CheckLock(directory, path, /*may_wait=*/true);
    }));
    ASSIGN_OR_RETURN(CommitPlan plan, Validate(RehashScope::kDisplaced));
    RETURN_IF_ERROR(options_.check_location(GetTargetPath(), [&](const DirectoryVisitor& visit) {
      return visit(*destination_.home, "").and_then([&] {
        return committer.VisitLockedDirectories(visit);
      });
    }));
    if (plan.changes != plan_->changes || plan.failed_names != plan_->failed_names) {
      return MakeBusyError(GetDisplayPath());
    }
    RETURN_IF_ERROR(plan.changes.empty() ? Result<>() : directory_->MoveToHome(destination_.home));
    RETURN_IF_ERROR(staging_->ExtractTransactions(plan.displaced_homes));
    return plan;
  }

  // After an error, the record is kApplying unless this attempt has changed nothing.
  Result<> Apply(Committer& committer, const CommitPlan& plan) {
    const TransactionRecord old_record = directory_->GetRecord();
    TransactionRecord record = old_record;
    record.state = TransactionState::kApplying;
    if (!IsRecovering() || !plan.changes.empty()) {
      record.time = file_system_.GetTime();
      record.uptime = ReadUptime(file_system_);
    }
    record.displaces_no_transaction =
        plan.displaced_homes.empty() && (!IsRecovering() || record.displaces_no_transaction);
    record.marked_directories = record.staged_directories;
    std::erase_if(record.marked_directories, [&](const std::string& path) {
      return !plan.changes.contains(path) && !plan.marked_directories.contains(path);
    });
    ASSIGN_OR_RETURN(record.version, manifest_->ComputeVersion());
    RETURN_IF_ERROR(plan.changes.empty() ? Result<>()
                                         : directory_->AddExpectedEntries(plan.displaced));
    RETURN_IF_ERROR(SaveObservation());
    RETURN_IF_ERROR(SaveCondition(destination_, *directory_));
    RETURN_IF_ERROR(RetainsEntries() ? directory_->CheckSpaceToRetain(ComputeEntrySpace(plan))
                                     : Result<>());
    Result<> result = committer.ActivateMarkers()
                          .and_then([&] { return directory_->WriteRecord(record); })
                          .and_then([&] { return committer.ApplyChanges(plan.displaced); });
    RecordClockOffset();
    if (result ||
        (committer.RevertChanges() && directory_->WriteRecord(old_record) &&
         committer.DeactivateMarkers()) ||
        HasFileError(result, FileError::kNotFound)) {
      return result;
    }
    return MakeError(ClassifyInterruption(result.error()),
                     "{} may be incomplete; repeat the transfer: {}", QuoteText(GetDisplayPath()),
                     result.error().message);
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
    TransactionRecord record = directory_->GetRecord();
    record.marked_directories.clear();
    RETURN_IF_ERROR(destination_.IsConditional() ? directory_->WriteRecord(record) : Result<>());
    RETURN_IF_ERROR(UpdateMarkers(plan));
    RETURN_IF_ERROR(committer.DeactivateMarkers());
    RETURN_IF_ERROR(RetryWithSpace([&] {
      return directory_->CollectStages(*destination_.home, /*keeps_markers=*/false,
                                       RetainsEntries() ? nullptr : &plan.displaced);
    }));
    RETURN_IF_ERROR(directory_->DeleteStagedFiles());
    // No guarantee depends on these two.
    static_cast<void>(staging_->ConfirmFiles(*manifest_));
    static_cast<void>(staging_->RetireTransactions(*manifest_));
    for (const std::string& path : plan.emptied_directories) {
      const Result<> result =
          destination_.home->OpenDirectory(GetParentPath(path)).and_then([&](const auto& parent) {
            return RemoveEntry(*parent, GetFileName(path), /*is_directory=*/true);
          });
      if (!result) {
        plan.summary.failures.AddItem(result.error().message);
      }
    }
    RETURN_IF_ERROR(ApplyAttributes(destination_, *manifest_, plan));
    static_cast<void>(AnnounceCommit(destination_, *directory_, *manifest_, plan, start_));
    record.state = TransactionState::kCommitted;
    record.summary = plan.summary;
    RETURN_IF_ERROR(options_.retention ? FinishUpload(record) : FinishDownload(record));
    result_ = record.summary;
    return {};
  }

  // Leaving the home sets its time, so the root's attributes follow.
  Result<> FinishUpload(const TransactionRecord& record) {
    const auto finish = [&]() -> Result<> {
      RETURN_IF_ERROR(
          CreateDirectories(directory_->GetDirectory(), kDisplacedName, /*is_synced=*/false));
      RETURN_IF_ERROR(directory_->IsInHistory() ? Result<>()
                                                : directory_->MoveToHistory(*options_.base));
      RETURN_IF_ERROR(FinishRoot(destination_, *manifest_));
      return directory_->WriteRecord(record);
    };
    Result<> result = finish();
    if (HasFileError(result, FileError::kNoSpace)) {
      static_cast<void>(
          RemoveEntry(directory_->GetDirectory(), kChangesName, /*is_directory=*/false));
      result = RetryWithSpace(finish);
    }
    if (!RetainsEntries()) {
      static_cast<void>(directory_->DeleteDisplacedEntries());
      result = HasFileError(result, FileError::kNoSpace) ? finish() : result;
    }
    RETURN_IF_ERROR(result);
    static_cast<void>(
        RemoveEntry(directory_->GetDirectory(), kObservedName, /*is_directory=*/false));
    if (directory_->IsInHistory()) {
      static_cast<void>(
          DeleteExpiredCommits(file_system_, directory_->GetParent(), *options_.retention));
    }
    return {};
  }

  Result<> FinishDownload(TransactionRecord& record) {
    // Syncing this file also commits the journal below a FUSE file system that ignores the sync of
    // a directory. A full disk must not prevent the deletion.
    directory_->AllowUnsavedFiles();
    RETURN_IF_ERROR(directory_->GetDirectory().GetVolumeTraits().is_native
                        ? Result<>()
                        : directory_->WriteRecord(record));
    if (const Result<bool> is_removed = directory_->Remove(); !is_removed || !*is_removed) {
      record.summary.failures.AddItem(
          fmt::format("displaced entries remain in {}: {}",
                      QuoteText(directory_->GetDirectory().GetDisplayPath()),
                      is_removed ? "another program has written to them, or a share retains them"
                                 : is_removed.error().message));
    }
    return FinishRoot(destination_, *manifest_);
  }

  Destination destination_;
  const TransactionOptions& options_;
  FileSystem& file_system_;
  std::string id_;
  bool is_resumed_ = false;
  bool is_observed_ = false;
  CommandStart start_{file_system_.GetTime(), file_system_.GetUptime()};
  const Duration clock_offset_ = ReadClockOffset(file_system_);
  // When ReportCommandAge() was first called.
  std::optional<Duration> first_age_uptime_;
  bool is_backdated_ = false;
  PredecessorList predecessors_;
  // The digest of kObservedName in `directory_`, if it is known.
  std::optional<Sha256Digest> saved_observation_;
  bool is_disk_full_ = false;
  bool has_swept_share_ = false;
  // These three are set once it is registered.
  std::optional<TransactionDirectory> directory_;
  std::optional<StagingArea> staging_;
  UploadRegistry::Handle registration_;
  const Manifest* manifest_ = nullptr;
  std::optional<CommitPlan> plan_;
  // Set while it may hold locks.
  const Committer* committer_ = nullptr;
  FileSystem::Time report_time_ = file_system_.GetTime();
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
