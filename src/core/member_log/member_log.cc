#include "member_log/member_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxRequestCount = 8192;
// A batch is sent again after this time, and then at a growing interval.
constexpr Duration kMinRetryInterval = 2s;
constexpr Duration kMaxRetryInterval = 30s;
// Requests expire together, because each expiry sends a new batch.
constexpr Duration kExpiryPeriod = 1s;
// A second coordinator would slow down one that is merely slow, so this is generous.
constexpr Duration kProgressTimeout = 4500ms;
constexpr Duration kAvoidanceTime = 10s;
// Operations that follow each other share an entry even if the voters are near, because each entry
// costs three calls to every other voter, which writes its whole file.
constexpr Duration kMinOperationInterval = 200ms;
// Recorded facts wait for more. Every office records a new member, so the others let a voter go
// first, and then have nothing left to submit.
constexpr Duration kVoterOutboxDelay = 500ms;
constexpr Duration kOtherOutboxDelay = 15s;
constexpr Duration kVoterCheckInterval = 2s;
// The coordinator may have a link and still be unable to commit, as with an unreadable log.
constexpr Duration kVoterChangeTimeout = 6s;

}  // namespace

MemberLog::MemberLog(Runtime& runtime, const Identity& identity, const MemberStore& members,
                     StateStore& state_store, LogTransport& transport)
    : context_{runtime, identity, members, state_store, transport},
      log_(context_, [this](const LogState::Outcomes& outcomes) { HandleCommit(outcomes); }),
      peers_(context_, log_),
      coordinator_(context_, log_, peers_),
      batch_timer_(runtime, [this] { CreateBatch(); }),
      retry_timer_(runtime, [this] { RetryBatch(); }),
      expiry_timer_(runtime, [this] { CompleteRequests(); }),
      voter_timer_(runtime, [this] { CheckVoters(); }),
      change_timer_(runtime, [this] {
        for (const std::function<void()>& callback : change_callbacks_) {
          callback();
        }
      }) {}

void MemberLog::Activate() {
  if (CheckWritable() && !std::exchange(is_active_, true)) {
    ScheduleBatch();
    voter_change_deadline_ = context_.GetNow() + kVoterChangeTimeout;
    voter_timer_.ArmCoarselyAfter(kVoterCheckInterval);
  }
}

void MemberLog::Deactivate() {
  is_active_ = false;
  batch_timer_.Cancel();
  DiscardBatch();
}

void MemberLog::ForceCurrent() {
  if (CheckWritable()) {
    waives_imports_ = true;
    log_.Force();
    Activate();
    DiscardBatch();
  }
}

std::vector<Voter> MemberLog::GetVoters() const {
  std::vector<Voter> voters = GetState().voters;
  std::erase_if(voters, [this](const Voter& voter) {
    return !voter.IsValid(context_.members.GetRevocations(), context_.runtime.GetWallTime());
  });
  return voters;
}

Result<> MemberLog::CheckOverride() const {
  return HasLostMajority() && !log_.IsVoter() ? tl::unexpected(DescribeMissingQuorum())
                                              : Result<>();
}

bool MemberLog::RemoveVoter(NodeId office) {
  coordinator_.ExcludeVoter(office);
  const bool is_pending = is_active_ && log_.GetElectorate().valid_voters.contains(office) &&
                          coordinator_.NeedsVoterChange();
  needs_voter_change_ |= is_pending;
  ScheduleBatch();
  return is_pending;
}

bool MemberLog::IsCurrent() const {
  return is_active_ && log_.IsConfirmed() && GetState().importing_founders.empty();
}

Result<> MemberLog::CheckCurrent() const {
  return IsCurrent() ? Result<>() : tl::unexpected(DescribeMissingQuorum());
}

Result<> MemberLog::CheckQuorum() const {
  const size_t up_count = std::ranges::count_if(
      GetVoters(), [this](const Voter& voter) { return peers_.IsUp(voter.GetId()); });
  return IsCurrent() && up_count > GetState().voters.size() / 2
             ? Result<>()
             : tl::unexpected(DescribeMissingQuorum());
}

void MemberLog::ProbeMissingVoters() {
  if (!IsCurrent() || CheckQuorum()) {
    return;
  }
  for (const Voter& voter : GetVoters()) {
    if (!peers_.IsUp(voter.GetId())) {
      peers_.SendHead(voter.GetId());
    }
  }
}

Error MemberLog::DescribeMissingQuorum() const {
  const std::string& name = context_.identity.certificate.name;
  const auto describe = [&](std::string_view cause) {
    return Error{ErrorCode::kUnreachable, fmt::format("office {} {}", name, cause)};
  };
  if (!CheckWritable()) {
    return describe("cannot read its invitations; run \"vantage doctor\" there");
  }
  if (!is_active_ || !GetState().HasLog()) {
    return describe(
        "has not caught up since it started; start the other offices, or run "
        "\"vantage force-ready\" there");
  }
  std::vector<std::string> voters;
  std::vector<std::string> missing;
  for (const Voter& voter : GetVoters()) {
    voters.push_back(voter.name);
    if (!peers_.IsUp(voter.GetId())) {
      missing.push_back(voter.name);
    }
  }
  if (HasLostMajority()) {
    return describe(fmt::format(
        "has no quorum, because {} revoked or expired; make any office reachable that was added "
        "meanwhile or, if there is none, start the rest and run \"vantage force-ready\" at {}",
        voters.empty() ? "every voting office is" : "most voting offices are",
        voters.empty() ? "one" : fmt::to_string(fmt::join(voters, " or "))));
  }
  if (log_.IsConfirmed() && !GetState().importing_founders.empty()) {
    return describe(fmt::format(
        "waits for the members that the offices knew before the upgrade; start more of {}, "
        "or run \"vantage force-ready\" there",
        fmt::join(GetState().importing_founders, ", ")));
  }
  const std::string remedy =
      missing.empty()
          ? "some cannot write to their disks, or have lost them; run \"vantage doctor\" at each, "
            "and after a repair \"vantage force-ready\" at one of them"
          : fmt::format(
                "no answer from {}; start those that are down, revoke those that are gone or, if "
                "most voters are up, run \"vantage force-ready\" at one of them",
                fmt::join(missing, ", "));
  return describe(
      fmt::format("has no quorum of the voting offices ({}): {}", fmt::join(voters, ", "), remedy));
}

Result<> MemberLog::Record(const Fact& fact) {
  Result<> result = log_.Record(fact);
  ScheduleBatch();
  return result;
}

void MemberLog::Submit(std::optional<Operation> operation, Callback callback,
                       Precondition precondition) {
  Request request{
      std::move(operation), std::move(callback),
      RoundUpToPeriod(context_.GetNow() + kSubmitTimeout - kExpiryPeriod, kExpiryPeriod),
      std::move(precondition)};
  if (!CheckWritable()) {
    FinishRequest(request, tl::unexpected(DescribeMissingQuorum()));
  } else if (requests_.size() >= kMaxRequestCount) {
    FinishRequest(request, MakeError(ErrorCode::kOverloaded,
                                     "too many membership changes in progress: max_count={}",
                                     kMaxRequestCount));
  } else {
    expiry_timer_.ArmNoLaterThan(request.deadline);
    requests_.push_back(std::move(request));
    // A batch without requests may be in a long backoff.
    if (batched_count_ == 0 && retry_interval_ > kMinRetryInterval) {
      DiscardBatch();
    }
    ScheduleBatch();
  }
}

void MemberLog::RecheckPreconditions() {
  // Only its submitter can check a batch, and repeats it if it is still valid.
  coordinator_.RemoveRemoteSettingChanges();
  const size_t previous_count = requests_.size();
  for (Request& request : std::exchange(requests_, {})) {
    if (!request.precondition || request.precondition()) {
      requests_.push_back(std::move(request));
    } else {
      FinishRequest(request,
                    MakeError(ErrorCode::kDenied, "a revocation has cancelled the change"));
    }
  }
  // The precondition of an expired request is gone.
  if (requests_.size() < previous_count || has_expired_request_) {
    DiscardBatch();
  }
}

void MemberLog::FinishRequest(Request& request, Result<> result) {
  completions_.emplace_back(std::move(request.callback), std::move(result));
  expiry_timer_.ArmAfter(Duration::zero());
}

// An expired operation is not sent again, so it cannot take effect much later. Its batch stays
// while the log advances: replacing it at each expiry would lose every outcome that takes longer
// than that.
void MemberLog::CompleteRequests() {
  while (!requests_.empty() && context_.GetNow() >= requests_.front().deadline) {
    FinishRequest(requests_.front(), tl::unexpected(DescribeMissingQuorum()));
    requests_.pop_front();
    if (batched_count_ > 0) {
      has_expired_request_ = true;
      if (AvoidStalledCoordinator() || --batched_count_ == 0) {
        DiscardBatch();
      }
    }
  }
  expiry_timer_.ArmAt(requests_.empty() ? kDistantFuture : requests_.front().deadline);
  for (auto& [callback, result] : std::exchange(completions_, {})) {
    callback(std::move(result));
  }
}

void MemberLog::DiscardBatch() {
  coordinator_.RemoveBatch(context_.identity.certificate.name);
  batch_.reset();
  batched_count_ = 0;
  has_expired_request_ = false;
  retry_interval_ = {};
  retry_timer_.Cancel();
  ScheduleBatch();
}

bool MemberLog::NeedsBatch() const {
  return !requests_.empty() || !log_.IsConfirmed() || log_.OwesImport() ||
         (waives_imports_ && !GetState().importing_founders.empty()) || needs_voter_change_;
}

void MemberLog::ScheduleBatch() {
  if (!is_active_ || batch_ || !GetState().HasLog()) {
    return;
  }
  if (NeedsBatch()) {
    batch_timer_.ArmAt(std::max(context_.GetNow(), next_batch_time_));
  } else if (log_.MayHaveOutbox()) {
    batch_timer_.ArmNoLaterThan(context_.GetNow() +
                                context_.runtime.GetRandom().DrawInterval(
                                    log_.IsVoter() ? kVoterOutboxDelay : kOtherOutboxDelay));
  }
}

// An operation follows every fact that was recorded before it.
void MemberLog::CreateBatch() {
  Batch batch{.office = context_.identity.certificate};
  const std::vector<Fact> outbox = log_.ListOutbox();
  if (outbox.empty() && !NeedsBatch()) {
    return;
  }
  batch.nonce = context_.runtime.GetRandom()();
  batch.incarnation = log_.AcquireIncarnation(batch.nonce);
  // Once a change has not fitted, no later one does.
  size_t byte_count = 0;
  const auto add_change = [&]<typename Change>(std::vector<Change>& changes, const Change& change) {
    byte_count += EncodeLogMessage(change).size();
    const bool fits = batch.GetSize() < Batch::kMaxSize && byte_count <= Batch::kMaxByteCount;
    if (fits) {
      changes.push_back(change);
    }
    return fits;
  };
  const bool has_all_facts =
      std::ranges::all_of(outbox, [&](const Fact& fact) { return add_change(batch.facts, fact); });
  for (const std::string& founder : GetState().importing_founders) {
    if (waives_imports_ || (founder == batch.office.name && log_.OwesImport())) {
      add_change(batch.operations, Operation(FinishImport{founder, log_.IsImportUnshared()}));
    }
  }
  for (const Request& request : requests_) {
    if (!has_all_facts ||
        (request.operation && !add_change(batch.operations, *request.operation))) {
      break;
    }
    ++batched_count_;
    if (request.operation) {
      next_batch_time_ =
          GetState().voters.size() > 1 ? context_.GetNow() + kMinOperationInterval : kDistantPast;
    }
  }
  batch_ = std::move(batch);
  progress_deadline_ =
      std::max(progress_deadline_, requests_.empty() ? context_.GetNow() + kProgressTimeout
                                                     : requests_.front().deadline);
  retry_interval_ = kMinRetryInterval;
  SendBatch();
}

// All offices prefer the same voter, which then has no competitor.
NodeId MemberLog::SelectCoordinator() const {
  for (const Voter& voter : GetVoters()) {
    const NodeId id = voter.GetId();
    const auto avoided = avoided_voters_.find(id);
    if (id == context_.GetSelf() || (peers_.IsUp(id) && (avoided == avoided_voters_.end() ||
                                                         context_.GetNow() >= avoided->second))) {
      return id;
    }
  }
  return context_.GetSelf();
}

bool MemberLog::AvoidStalledCoordinator() {
  const bool is_stalled = context_.GetNow() >= std::min(answer_deadline_, progress_deadline_);
  if (is_stalled) {
    avoided_voters_[batch_coordinator_] = context_.GetNow() + kAvoidanceTime;
  }
  return is_stalled;
}

void MemberLog::RetryBatch() {
  if (AvoidStalledCoordinator()) {
    retry_interval_ = std::min(Scale(retry_interval_, 1.5), kMaxRetryInterval);
  } else if (has_expired_request_) {
    retry_timer_.ArmAfter(retry_interval_);
    return;
  }
  SendBatch();
}

void MemberLog::SendBatch() {
  if (has_expired_request_) {
    DiscardBatch();
    return;
  }
  retry_timer_.ArmAfter(retry_interval_);
  batch_coordinator_ = SelectCoordinator();
  answer_deadline_ = kDistantFuture;
  if (batch_coordinator_ == context_.GetSelf()) {
    coordinator_.AddBatch(*batch_, GetHead());
    return;
  }
  answer_deadline_ = context_.GetNow() + kMinRetryInterval;
  peers_.Call(batch_coordinator_, {.body = *batch_},
              [this, voter = batch_coordinator_,
               nonce = batch_->nonce](const Result<LogResponse>& response) {
                if (!batch_ || batch_->nonce != nonce || batch_coordinator_ != voter) {
                  return;
                }
                answer_deadline_ = response ? kDistantFuture : kDistantPast;
                if (!response && AvoidStalledCoordinator()) {
                  SendBatch();
                }
              });
}

void MemberLog::HandleCommit(const LogState::Outcomes& outcomes) {
  coordinator_.HandleCommit(outcomes);
  change_timer_.ArmAfter(Duration::zero());
  progress_deadline_ = context_.GetNow() + kProgressTimeout;
  const auto outcome = batch_ ? outcomes.find(batch_->nonce) : outcomes.end();
  if (outcome == outcomes.end() || outcome->second.size() != batch_->operations.size()) {
    // There is a quorum again, or a snapshot has hidden the outcome.
    if (batch_ && (retry_interval_ > kMinRetryInterval || outcomes.empty())) {
      retry_interval_ = kMinRetryInterval;
      avoided_voters_.clear();
      SendBatch();
    }
    ScheduleBatch();
    return;
  }
  // The operations of the requests are the last ones.
  auto result = outcome->second.end() -
                std::count_if(requests_.begin(), requests_.begin() + batched_count_,
                              [](const Request& request) { return request.operation.has_value(); });
  log_.Confirm();
  for (; batched_count_ > 0; --batched_count_) {
    Request& request = requests_.front();
    FinishRequest(request, request.operation ? *result++ : CheckCurrent());
    requests_.pop_front();
  }
  needs_voter_change_ = false;
  waives_imports_ &= !GetState().importing_founders.empty();
  DiscardBatch();
}

void MemberLog::CheckVoters() {
  voter_timer_.ArmCoarselyAfter(kVoterCheckInterval);
  // Every office notes the failures, because it may be the next coordinator.
  const Instant now = context_.GetNow();
  const bool is_needed = coordinator_.NeedsVoterChange() && log_.IsVoter();
  const bool is_overdue = now >= voter_change_deadline_;
  needs_voter_change_ = is_needed && (SelectCoordinator() == context_.GetSelf() || is_overdue);
  if (!is_needed) {
    voter_change_deadline_ = now + kVoterChangeTimeout;
  } else if (is_overdue) {
    // A coordinator that sees other links keeps the voters, so this is rarely repeated.
    voter_change_deadline_ = now + VoterSelector::kReplacementDelay;
  }
  ScheduleBatch();
}

void MemberLog::HandlePeerDigest(NodeId office, uint64_t fingerprint) {
  if (fingerprint != GetHead().GetFingerprint()) {
    peers_.SendHead(office);
  }
}

Result<LogReply> MemberLog::HandleRequest(NodeId office, ByteView encoded) {
  Result<LogRequest> request = DecodeLogMessage<LogRequest>(encoded);
  if (!request) {
    return tl::unexpected(request.error());
  }
  peers_.HandleHead(office, request->head);
  LogResponse response{.head = GetHead(), .trust = log_.GetTrust()};
  Result<> result;
  SaveReceipt receipt;
  if (auto* batch = std::get_if<Batch>(&request->body)) {
    result = AcceptBatch(office, std::move(*batch), request->head);
  } else if (const auto* vote_request = std::get_if<VoteRequest>(&request->body);
             vote_request != nullptr && request->head == GetHead() && log_.IsVoter()) {
    result =
        CheckWritable().and_then([&] { return log_.CastVote(*vote_request); }).map([&](Vote vote) {
          response.vote = std::move(vote);
          receipt = log_.Save();
        });
  } else if (std::holds_alternative<FetchRequest>(request->body) && request->head < GetHead()) {
    log_.DescribeChanges(request->head, response);
  }
  return result.map([&] { return LogReply{EncodeLogMessage(response), receipt}; });
}

Result<> MemberLog::AcceptBatch(NodeId office, Batch batch, const LogHead& head) {
  if (!is_active_) {
    return tl::unexpected(DescribeMissingQuorum());
  }
  if (batch.office.GetId() != office) {
    return MakeError(ErrorCode::kDenied, "the batch of {} came from another office",
                     batch.office.name);
  }
  if (const size_t byte_count = batch.CountBytes(); byte_count > Batch::kMaxByteCount) {
    return MakeError(ErrorCode::kInvalidArgument, "batch_byte_count={}: expected at most {}",
                     byte_count, Batch::kMaxByteCount);
  }
  return VerifyBatch(batch, context_.members).map([&] {
    coordinator_.AddBatch(std::move(batch), head);
  });
}

}  // namespace vantage
