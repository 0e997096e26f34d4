#include "directory/ledger_client.h"

#include <fmt/format.h>

#include <utility>

namespace vantage {
namespace {

// An office saves its ledger in the background, and is polled until it has.
constexpr Duration kPollInterval = 20ms;
// Bounds the signatures that one response makes this office verify.
constexpr size_t kMaxMergedEntryCount = 512;
// A request lists the fingerprints of this many use indexes, which covers the joins in progress.
constexpr uint32_t kRecentUseCount = 48;
// An office that sends no packet for this long after a call is unresponsive. Covers a
// retransmission at a round trip of 250 ms.
constexpr Duration kSilenceTimeout = 750ms;

}  // namespace

struct LedgerClient::Job {
  LedgerRequest request;
  Predicate is_sufficient;
  // Empty once it has run.
  Callback callback;
  Instant deadline;
  std::set<NodeId> pending_offices;
  Outcome outcome;
  // A failed call is repeated once, because the first after a restart of the office can fail.
  std::set<NodeId> retried_offices;
  // Requests to these list the fingerprints of all uses.
  std::set<NodeId> diverged_offices;
  // These have the entry, but have answered that it is not on disk.
  std::set<NodeId> saving_offices;
};

Result<> LedgerClient::Outcome::CheckMajority(const std::set<NodeId>& voters) const {
  if (2 * voters.size() > offices.size()) {
    return {};
  }
  std::set<std::string> reasons;
  for (const auto& [office, certificate] : offices) {
    if (!stored.contains(office)) {
      reasons.insert(certificate.name + " is unreachable or cannot write its state_dir");
    } else if (!synchronized.contains(office)) {
      reasons.insert(fmt::format("{} has a clock that differs by more than {} minutes",
                                 certificate.name, kMaxClockOffset.count()));
    } else if (!voters.contains(office)) {
      reasons.insert(certificate.name + " has not caught up since it started");
    }
  }
  return MakeError(ErrorCode::kUnreachable,
                   "only {} of {} offices can record the request, and it needs more than half: {}",
                   voters.size(), offices.size(), fmt::join(reasons, "; "));
}

LedgerClient::LedgerClient(const ControlContext& context, Directory& directory, Rpc& rpc)
    : context_(context),
      directory_(directory),
      rpc_(rpc),
      timer_(context.runtime, [this] { RunDeferredCalls(); }),
      wait_timer_(context.runtime, [this] {
        for (const auto& job : std::exchange(waiting_jobs_, {})) {
          TryFinishJob(job);
        }
      }) {}

void LedgerClient::SendRequest(LedgerRequest request, Predicate is_sufficient, Callback callback) {
  const auto job = std::make_shared<Job>(Job{std::move(request), std::move(is_sufficient),
                                             std::move(callback), context_.GetNow() + kTimeout});
  AddNewOffices(job);
}

void LedgerClient::AddNewOffices(const std::shared_ptr<Job>& job) {
  OfficeSet offices = directory_.GetReplica().ListMeshOffices();
  // Even at a revoked or expired office, a job needs one call in order to end.
  offices.try_emplace(context_.self, directory_.GetOwnRecord().Get()->GetCertificate());
  for (const auto& office : offices) {
    if (job->outcome.offices.insert(office).second) {
      job->pending_offices.insert(office.first);
      deferred_calls_.emplace_back(job, office.first);
      timer_.ArmAfter(Duration::zero());
    }
  }
}

LedgerRequest LedgerClient::BuildRequest(const Job& job, NodeId office) const {
  const EnrolmentLedger& ledger = directory_.GetReplica().GetLedger().Get();
  LedgerRequest request = job.request;
  const uint64_t id = request.invitation_id;
  if (!job.diverged_offices.contains(office)) {
    request.min_use_index = static_cast<uint16_t>(
        std::max(ledger.GetNextUseIndex(id), kRecentUseCount) - kRecentUseCount);
  }
  request.use_fingerprints = ledger.ListUseFingerprints(id, request.min_use_index);
  request.earlier_use_digest = ledger.GetUseDigest(id, request.min_use_index);
  request.office_digest = ComputeOfficeDigest(job.outcome.offices);
  return request;
}

void LedgerClient::CallOffice(const std::shared_ptr<Job>& job, NodeId office) {
  if (office == context_.self) {
    const Result<LedgerResponse> response = directory_.Respond(BuildRequest(*job, office));
    HandleResponse(job, office, response ? std::optional(*response) : std::nullopt);
    return;
  }
  Instant& call_time = call_times_.try_emplace(office, context_.GetNow()).first->second;
  if (const std::optional<LinkMetrics> link = context_.FindLink(office);
      link && link->last_receive_time >= call_time) {
    call_time = context_.GetNow();
  }
  CallDirectory<LedgerResponse>(rpc_, office, BuildRequest(*job, office),
                                job->deadline - context_.GetNow(),
                                [this, job, office](const std::optional<LedgerResponse>& response) {
                                  HandleResponse(job, office, response);
                                });
}

void LedgerClient::HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                                  const std::optional<LedgerResponse>& response) {
  const size_t name_count = job->request.further_names.size();
  const bool is_valid =
      response && response->further_name_count == name_count &&
      response->entries.size() <=
          kMaxMergedEntryCount + (name_count * LedgerReplica::kMaxReportedCertificateCount);
  if (is_valid) {
    LedgerReplica& ledger = directory_.GetReplica().GetLedger();
    for (const Bytes& entry : response->entries) {
      std::ignore = ledger.AddEntry(entry);
    }
    if (!response->is_saved) {
      job->saving_offices.insert(office);
    }
    if (response->has_more_uses) {
      job->diverged_offices.insert(office);
    }
  }
  job->pending_offices.erase(office);
  // An office finishes its save without being polled.
  const bool needs_answer = job->callback || !job->saving_offices.contains(office);
  if (is_valid && response->is_saved && !response->has_more_uses) {
    RecordVote(office, *response, job->outcome);
  } else if (needs_answer && context_.GetNow() + kPollInterval < job->deadline &&
             (is_valid || job->retried_offices.insert(office).second)) {
    job->pending_offices.insert(office);
    deferred_calls_.emplace_back(job, office);
    timer_.ArmNoLaterThan(context_.GetNow() + kPollInterval);
  }
  TryFinishJob(job);
}

// An office of release 0.2.0 may have stored a join without a majority, so it is always awaited.
Instant LedgerClient::GetWaitDeadline(const Job& job) const {
  if (job.pending_offices.contains(context_.self)) {
    return kDistantFuture;
  }
  Instant deadline = kDistantPast;
  for (const NodeId office : job.pending_offices) {
    const std::optional<LinkMetrics> link = context_.FindLink(office);
    if (!link || job.saving_offices.contains(office)) {
      continue;
    }
    const auto call_time = call_times_.find(office);
    const MemberRecordPtr record = context_.members.FindRecord(office);
    if (call_time == call_times_.end() || (record && record->IsRelease020())) {
      return kDistantFuture;
    }
    deadline =
        std::max(deadline, std::max(call_time->second, link->last_receive_time) + kSilenceTimeout);
  }
  return deadline;
}

bool LedgerClient::IsFinished(const Job& job) const {
  return job.pending_offices.empty() ||
         (GetWaitDeadline(job) <= context_.GetNow() && job.is_sufficient(job.outcome));
}

void LedgerClient::TryFinishJob(const std::shared_ptr<Job>& job) {
  if (!job->callback) {
    return;
  }
  // The responses may have named further offices.
  if (IsFinished(*job)) {
    AddNewOffices(job);
  }
  if (IsFinished(*job)) {
    std::exchange(job->callback, {})(job->outcome);
  } else if (const Instant deadline = GetWaitDeadline(*job);
             deadline > context_.GetNow() && deadline != kDistantFuture) {
    if (!Contains(waiting_jobs_, job)) {
      waiting_jobs_.push_back(job);
    }
    wait_timer_.ArmNoLaterThan(deadline);
  }
}

void LedgerClient::RecordVote(NodeId office, const LedgerResponse& response,
                              Outcome& outcome) const {
  outcome.stored.insert(office);
  if (response.has_pending_claim && office != context_.self) {
    outcome.claimants.insert(office);
  }
  if (response.wall_time != WallTime() &&
      std::chrono::abs(response.wall_time - context_.runtime.GetWallTime()) > kMaxClockOffset) {
    return;
  }
  outcome.synchronized.insert(office);
  outcome.wall_time = std::max(outcome.wall_time, response.wall_time);
  if (response.is_current) {
    outcome.current.insert(office);
  }
}

void LedgerClient::RunDeferredCalls() {
  for (const auto& [job, office] : std::exchange(deferred_calls_, {})) {
    CallOffice(job, office);
  }
}

}  // namespace vantage
