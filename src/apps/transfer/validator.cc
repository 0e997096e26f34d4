#include "transfer/validator.h"

#include <algorithm>

#include "base/text.h"
#include "transfer/field_codec.h"
#include "transfer/result_macros.h"
#include "transfer/staging_area.h"

namespace vantage::transfer {
namespace {

constexpr Duration kMaxLockPollInterval = 20ms;
constexpr const char* kConditionName = "condition";

Bytes EncodeCondition(const TransactionOptions& options) {
  return EncodeFields(options.precondition, options.expected_version,
                      options.deletes_extra_entries);
}

Result<bool> LeadsTo(const Directory& parent, const std::string& path, const Directory& expected) {
  ASSIGN_OR_RETURN(const auto found, AllowMissing(parent.OpenDirectory(path)));
  ASSIGN_OR_RETURN(const auto status, AllowMissing(expected.GetStatus()));
  if (!found || !status) {
    return false;
  }
  return (*found)->GetStatus().map([&](const auto& other) { return other.IsSameInode(*status); });
}

// An interrupted commit may change only the directories that it has marked, and only while all of
// its markers stand. Otherwise a second application could undo another commit.
bool IsWithinMarkers(const TransactionRecord& record, const CommitPlan& plan) {
  return std::ranges::includes(plan.marked_directories, record.marked_directories) &&
         std::ranges::all_of(plan.changes, [&](const auto& item) {
           return record.marked_directories.contains(item.first);
         });
}

bool MayComplete(const TransactionRecord& record, const CommitPlan& plan, bool is_conditional) {
  // Equal content can be another's, and only one of two conditional commits may succeed.
  return plan.changes.empty() ? !is_conditional || record.marked_directories.empty()
                              : IsWithinMarkers(record, plan);
}

}  // namespace

Result<> SaveCondition(const Destination& destination, TransactionDirectory& transaction) {
  return destination.IsConditional()
             ? transaction.SaveFile(transaction.GetDirectory(), kConditionName,
                                    EncodeCondition(destination.options))
             : Result<>();
}

void SleepRandomly(FileSystem& file_system, int attempt_count) {
  file_system.Sleep(Duration(file_system.DrawRandom() % kMaxLockPollInterval.count()) *
                    attempt_count);
}

Result<CommitPlan> Validator::Validate(const Manifest& manifest, RehashScope rehash_scope) const {
  PlanOptions plan_options{.owner_id = options_.file_system.GetUserId(),
                           .precondition = options_.precondition,
                           .rehash_scope = rehash_scope,
                           .check_lock = [this](const auto& directory, const auto& path) {
                             return CheckLock(directory, path, committer_ == nullptr);
                           }};
  const bool is_recovering = transaction_ != nullptr && transaction_->IsApplying();
  const auto compute_plan = [&]() -> Result<CommitPlan> {
    if (transaction_ != nullptr) {
      RETURN_IF_ERROR(CheckIdentity().and_then([this] { return CheckAncestorLocks(); }));
      ASSIGN_OR_RETURN(const FileStatus status, transaction_->GetDirectory().GetStatus());
      RETURN_IF_ERROR(transaction_->ReadConfirmedFiles(destination_.observed));
      plan_options.transaction_id = transaction_->GetId();
      plan_options.home_path = transaction_->GetRecord().home_path;
      plan_options.owner_id = status.owner_id;
      plan_options.precondition = is_recovering ? Precondition::kUnchanged : options_.precondition;
      plan_options.accepts_missing_entries = is_recovering;
    }
    return ComputePlan(destination_, manifest, plan_options);
  };
  Result<CommitPlan> plan = compute_plan();
  if (is_recovering &&
      (plan ? !MayComplete(transaction_->GetRecord(), *plan, destination_.IsConditional())
            : plan.error().code == ErrorCode::kConflict)) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "the commit to {} was interrupted, and another transfer or program may have "
                     "written there since; check the destination before repeating it",
                     QuoteText(destination_.GetDisplayPath()));
  }
  const Result<> status = plan && !is_recovering ? CheckWholeDestination() : Result<>();
  if (status) {
    return plan;
  }
  ASSIGN_OR_RETURN(std::optional<CommitPlan> repetition,
                   status.error().code == ErrorCode::kConflict
                       ? PlanRepetition(manifest, plan_options)
                       : std::nullopt);
  return repetition ? Result<CommitPlan>(std::move(*repetition)) : tl::unexpected(status.error());
}

Result<> Validator::VisitInterruptedCommits(
    const std::function<Result<>(const TransactionDirectory&)>& visit) const {
  const auto test = [&](TransactionDirectory& other, Overlap overlap) -> Result<> {
    if (overlap != Overlap::kEqual || !other.IsApplying() ||
        other.GetRecord().member != options_.member ||
        other.LoadFile(other.GetDirectory(), kConditionName) != EncodeCondition(options_)) {
      return {};
    }
    ASSIGN_OR_RETURN(const bool has_ended, other.Lock());
    return has_ended ? visit(other) : Result<>();
  };
  return transaction_ != nullptr
             ? VisitNearbyTransactions(destination_, transaction_->GetId(), test)
             : Result<>();
}

// The condition held when that commit took effect, and its markers show that no other has followed.
Result<std::optional<CommitPlan>> Validator::PlanRepetition(const Manifest& manifest,
                                                            PlanOptions plan_options) const {
  plan_options.precondition = Precondition::kUnchanged;
  plan_options.accepts_missing_entries = true;
  ASSIGN_OR_RETURN(const Version version, manifest.ComputeVersion());
  std::optional<CommitPlan> result;
  RETURN_IF_ERROR(VisitInterruptedCommits([&](const TransactionDirectory& other) -> Result<> {
    if (result || other.GetRecord().version != version) {
      return {};
    }
    ASSIGN_OR_RETURN(const Bytes content, other.LoadFile(other.GetDirectory(), kObservedName));
    destination_.observed = SnapshotTable();
    RETURN_IF_ERROR(content.empty() ? Result<>() : destination_.observed.Decode(content));
    plan_options.transaction_id = other.GetId();
    Result<CommitPlan> plan = ComputePlan(destination_, manifest, plan_options);
    if (!plan) {
      return plan.error().code == ErrorCode::kConflict ? Result<>() : tl::unexpected(plan.error());
    }
    if (!plan->marked_directories.empty() && IsWithinMarkers(other.GetRecord(), *plan)) {
      plan->marked_directories.clear();
      result = std::move(*plan);
    }
    return {};
  }));
  return result;
}

Result<> Validator::CheckBeforeManifest() const {
  bool may_repeat = false;
  RETURN_IF_ERROR(VisitInterruptedCommits([&](const TransactionDirectory&) {
    may_repeat = true;
    return Result<>();
  }));
  return may_repeat ? Result<>() : CheckWholeDestination();
}

Result<> Validator::CheckIdentity() const {
  ASSIGN_OR_RETURN(const bool has_home,
                   LeadsTo(*options_.base, destination_.GetHomePath(), *destination_.home));
  ASSIGN_OR_RETURN(
      const bool has_directory,
      LeadsTo(*transaction_->GetParent(), transaction_->GetName(), transaction_->GetDirectory()));
  if (has_home && has_directory) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "{} or its partial data was moved or deleted during the transfer",
                   QuoteText(destination_.GetDisplayPath()));
}

Result<> Validator::CheckWholeDestination() const {
  const std::string quoted_path = QuoteText(destination_.GetDisplayPath());
  if (options_.precondition == Precondition::kAbsent) {
    ASSIGN_OR_RETURN(const bool exists, destination_.Exists());
    return exists ? MakeError(ErrorCode::kConflict, "{} exists", quoted_path) : Result<>();
  }
  if (options_.precondition != Precondition::kVersion) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto version,
                   destination_.ComputeVersion([this](const auto& directory, const auto& path) {
                     return CheckLock(directory, path, committer_ == nullptr);
                   }));
  // The actual version would tell a member that may only write about the content.
  return version == options_.expected_version
             ? Result<>()
             : MakeError(ErrorCode::kConflict, "{} does not have expected_version={}", quoted_path,
                         EncodeHex(options_.expected_version));
}

Result<> Validator::CheckLock(const Directory& directory, const std::string& path, bool may_wait,
                              const std::string& child_name) const {
  FileSystem& file_system = options_.file_system;
  ASSIGN_OR_RETURN(const std::string lock_name, GetLockName(file_system, directory));
  while (transaction_ != nullptr) {
    ASSIGN_OR_RETURN(const std::optional<Marker> lock, ReadMarker(directory, lock_name));
    if (!lock) {
      break;
    }
    if (lock->GetOwner() == transaction_->GetId()) {
      return child_name.empty() && committer_ != nullptr && committer_->HoldsLock(path)
                 ? Result<>()
                 : MakeError(ErrorCode::kIo, "a mount makes {} appear twice in the destination",
                             QuoteText(directory.GetDisplayPath()));
    }
    ASSIGN_OR_RETURN(const auto names,
                     child_name.empty() ? std::nullopt : ReadMarkedPaths(directory, *lock));
    if (names && std::ranges::count(*names, child_name) == 0) {
      break;
    }
    ASSIGN_OR_RETURN(const bool is_stalled, IsLockStalled(file_system, directory, *lock));
    if (is_stalled) {
      RETURN_IF_ERROR(RevokeMarker(file_system, directory, lock_name));
    } else if (!may_wait) {
      return MakeBusyError(directory.GetDisplayPath());
    } else {
      SleepRandomly(file_system);
    }
  }
  return {};
}

// A commit above the home may be deleting it, or may still revert its creation.
Result<> Validator::CheckAncestorLocks() const {
  ASSIGN_OR_RETURN(std::string path, destination_.home->ResolvePath());
  ASSIGN_OR_RETURN(const auto ancestors, ListEnclosingDirectories(destination_));
  for (size_t index = 1; index < ancestors.size(); ++index, path = GetParentPath(path)) {
    const Result<> result =
        CheckLock(*ancestors[index], "", committer_ == nullptr, GetFileName(path));
    RETURN_IF_ERROR(HasFileError(result, FileError::kNoPermission) ? Result<>() : result);
  }
  return CheckIdentity();
}

}  // namespace vantage::transfer
