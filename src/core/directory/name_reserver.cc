#include "directory/name_reserver.h"

#include <utility>

namespace vantage {
namespace {

constexpr Duration kPollInterval = 50ms;
// An office that is down must not delay a command that only checks for long.
constexpr Duration kCallTimeout = 1500ms;
constexpr Duration kReservationTimeout = MemberLog::kSubmitTimeout + kCallTimeout;

}  // namespace

NameReserver::NameReserver(const ControlContext& context, Directory& directory, Rpc& rpc)
    : context_(context), directory_(directory), rpc_(rpc), poll_timer_(context.runtime, [this] {
        for (const auto& job : std::exchange(waiting_jobs_, {})) {
          AskOffice(job);
        }
      }) {}

void NameReserver::Reserve(ReservationRequest request, Callback callback) {
  const Instant deadline = context_.GetNow() + (request.is_check ? 0s : kReservationTimeout);
  AskOffice(std::make_shared<Job>(Job{std::move(request), std::move(callback), deadline}));
}

void NameReserver::AskOffice(const std::shared_ptr<Job>& job) {
  std::vector<NodeId> offices = directory_.GetRendezvousOffices();
  if (context_.is_office || offices.empty()) {
    const std::set<NodeId>& others = directory_.GetReplica().GetOffices();
    offices.assign(others.begin(), others.end());
    offices.insert(offices.begin(), context_.self);
  }
  const NodeId office = offices[job->failure_count % offices.size()];
  if (office == context_.self) {
    const Result<ReservationResponse> response = Respond(job->request);
    HandleResponse(job, office, response ? std::optional(*response) : std::nullopt);
    return;
  }
  CallDirectory<ReservationResponse>(
      rpc_, office, job->request, kCallTimeout,
      std::bind_front(&NameReserver::HandleResponse, this, job, office));
}

void NameReserver::HandleResponse(const std::shared_ptr<Job>& job, NodeId office,
                                  const std::optional<ReservationResponse>& response) {
  if (response && (job->request.is_check || response->is_reserved ||
                   response->other_issued_at > job->request.revoked_until)) {
    job->callback(std::pair(context_.GetName(office), *response));
  } else if (context_.GetNow() >= job->deadline) {
    job->callback(MakeError(ErrorCode::kUnreachable,
                            "the offices have not committed the name; most of the voting offices "
                            "must be up and ready"));
  } else {
    job->failure_count += response ? 0 : 1;
    waiting_jobs_.push_back(job);
    poll_timer_.ArmNoLaterThan(context_.GetNow() + kPollInterval);
  }
}

Result<ReservationResponse> NameReserver::Respond(const ReservationRequest& request) {
  const MemberStore& members = context_.members;
  MemberLog& log = directory_.GetLog();
  const Result<Certificate> issued = Certificate::Decode(request.certificate);
  if (!issued || issued->intermediate || issued->invitation_use ||
      !issued->VerifyChain(members.GetCaKey(), members.GetCache())) {
    return MakeError(ErrorCode::kInvalidArgument, "the certificate is not from the root");
  }
  if (!context_.is_office || !directory_.IsReady() || !log.CheckWritable()) {
    return MakeError(ErrorCode::kUnreachable, "this node cannot submit to the membership log");
  }
  ReservationResponse response;
  WallTime replaced_until = request.revoked_until;
  for (const Certificate& other : log.GetRegistry().ListCertificates(issued->name)) {
    if (other.key == issued->key) {
      continue;
    }
    const bool is_holder =
        !members.GetRevocations().IsRevoked(other) &&
        (other.is_renewable || other.CheckExpiry(context_.runtime.GetWallTime()));
    WallTime& latest = is_holder ? response.other_issued_at : replaced_until;
    latest = std::max(latest, other.issued_at);
  }
  response.is_reserved = std::ranges::count(log.GetState().registry.ListCertificates(issued->name),
                                            issued->key, &Certificate::key) > 0;
  if (!request.is_check && !response.is_reserved &&
      response.other_issued_at <= request.revoked_until &&
      submitted_keys_.insert(issued->key).second) {
    log.Submit(ClaimName{*issued, replaced_until + 1s},
               [this, key = issued->key](const Result<>&) { submitted_keys_.erase(key); });
  }
  return response;
}

}  // namespace vantage
