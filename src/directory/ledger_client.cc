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
      timer_(context.runtime, [this] { RunDeferredCalls(); }) {}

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
  const auto is_finished = [&] {
    const bool is_awaiting_neighbor =
        std::ranges::any_of(job->pending_offices, [&](NodeId pending) {
          return pending == context_.self ||
                 (context_.FindLink(pending) && !job->saving_offices.contains(pending));
        });
    return job->callback && !is_awaiting_neighbor &&
           (job->pending_offices.empty() || job->is_sufficient(job->outcome));
  };
  // The responses may have named further offices.
  if (is_finished()) {
    AddNewOffices(job);
  }
  if (is_finished()) {
    std::exchange(job->callback, {})(job->outcome);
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
