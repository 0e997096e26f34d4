#include "directory/administration.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/text.h"

namespace vantage {
namespace {

// An office that is down delays `vantage members` by this long.
constexpr Duration kListTimeout = 4500ms;
// These offices send every member; the others send only those that they have heard from.
constexpr size_t kFullListOfficeCount = 2;
// Both attempts end within the 10 s in which a revocation must spread.
constexpr Duration kStoreTimeout = 4500ms;
constexpr size_t kMaxStoreAttemptCount = 2;
constexpr Duration kWaitInterval = 100ms;
constexpr size_t kMaxWaitingJobCount = 64;
// Bounds the signatures that one response makes this node verify.
constexpr size_t kMaxOfficeCount = 512;

struct ListJob {
  std::function<void(Result<MemberList>)> callback;
  std::map<std::string, ListedMember> members;
  size_t pending_count = 0;
  bool is_complete = false;

  void Merge(const MemberListResponse& response) {
    for (const ListedMember& member : response.members) {
      if (!IsNormalizedName(member.name)) {
        continue;
      }
      ListedMember& merged = members.try_emplace(member.name, member).first->second;
      if (member.contact_age_seconds < merged.contact_age_seconds) {
        merged = member;
      }
    }
  }

  void FinishPart() {
    if (--pending_count > 0) {
      return;
    }
    MemberList list{.is_complete = is_complete};
    for (auto& [name, member] : members) {
      std::erase_if(member.software_version, std::not_fn(IsPrintableAscii));
      MemberReport& report = list.members.emplace_back(
          MemberReport{name, member.is_office ? Role::kOffice : Role::kHome,
                       member.software_version, member.certificate_expiry});
      if (member.contact_age_seconds != ListedMember::kNoContact) {
        report.last_contact_age = std::chrono::seconds(member.contact_age_seconds);
      }
    }
    callback(std::move(list));
  }
};

}  // namespace

struct Administration::NameJob {
  NameRequest request;
  Duration timeout;
  std::function<void(const NameReport&)> callback;
  NameReport report;
  // The offices that this node or a responder knows, and those that answered with an intact ledger.
  std::map<std::string, Certificate> offices;
  std::set<std::string> intact_offices;
  size_t vote_count = 0;
  size_t pending_count = 0;
};

struct Administration::RevocationJob {
  std::function<void(Result<RevocationReport>)> callback;
  Bytes revocation;
  // The job waits until then for this node to save the revocation and to know every office.
  Instant deadline;
  // Null if this node cannot save the revocation.
  SaveReceipt receipt;
  RevocationReport report;
  OfficeSet called_offices;
  size_t pending_count = 0;
};

Administration::Administration(const ControlContext& context, Directory& directory, Rpc& rpc)
    : context_(context), directory_(directory), rpc_(rpc), wait_timer_(context.runtime, [this] {
        for (const auto& job : std::exchange(waiting_jobs_, {})) {
          AdvanceRevocation(job);
        }
      }) {
  context.members.AddRecordCallback(
      [this](const MemberRecordPtr& previous, const MemberRecordPtr& current) {
        if (!current) {
          contact_times_.erase(previous->GetId());
        }
      });
}

void Administration::RecordContact(NodeId peer) {
  if (context_.members.FindRecord(peer)) {
    contact_times_[peer] = context_.GetNow();
  }
}

uint32_t Administration::GetContactAge(NodeId member) const {
  Instant time = member == context_.self ? context_.GetNow() : kDistantPast;
  if (const auto found = contact_times_.find(member); found != contact_times_.end()) {
    time = found->second;
  }
  if (const std::optional<LinkMetrics> link = context_.FindLink(member)) {
    time = std::max(time, link->last_receive_time);
  }
  return time == kDistantPast ? ListedMember::kNoContact
                              : static_cast<uint32_t>((context_.GetNow() - time) / 1s);
}

MemberListResponse Administration::Respond(const MemberListRequest& request) const {
  MemberListResponse response{.is_incomplete = !directory_.GetCatchUpMonitor().IsLedgerCurrent()};
  for (const auto& [id, record] : context_.members.GetRecords()) {
    const uint32_t age = GetContactAge(id);
    if (request.include_all || age != ListedMember::kNoContact) {
      response.members.push_back({record->GetName(), record->IsOffice(), record->software_version,
                                  record->GetCertificate().expires_at, age});
    }
  }
  if (!request.include_all) {
    return response;
  }
  // Few records survive a restart, and a member that has not run has none.
  std::map<std::string, ListedMember> unrecorded;
  for (const Certificate& certificate :
       directory_.GetReplica().GetLedger().Get().ListCertificates()) {
    if (!context_.members.FindRecord(certificate.GetId()) &&
        context_.members.CheckCertificate(certificate, context_.runtime.GetWallTime())) {
      ListedMember& member = unrecorded[certificate.name];
      member = {certificate.name, certificate.role == Role::kOffice, "",
                std::max(member.certificate_expiry, certificate.expires_at)};
    }
  }
  for (auto& [name, member] : unrecorded) {
    response.members.push_back(std::move(member));
  }
  return response;
}

void Administration::ListMembers(std::function<void(Result<MemberList>)> callback) {
  const std::set<NodeId>& known_offices = directory_.GetReplica().GetOffices();
  std::vector<NodeId> offices(known_offices.begin(), known_offices.end());
  std::ranges::stable_partition(
      offices, [this](NodeId office) { return context_.FindLink(office).has_value(); });
  const auto job = std::make_shared<ListJob>(ListJob{
      .callback = std::move(callback),
      .pending_count = offices.size() + 1,
      .is_complete = context_.is_office && directory_.GetCatchUpMonitor().IsLedgerCurrent()});
  job->Merge(Respond(MemberListRequest{.include_all = true}));
  const bool needs_full_list = !job->is_complete;
  for (size_t index = 0; index < offices.size(); ++index) {
    const bool include_all = needs_full_list && index < kFullListOfficeCount;
    CallDirectory<MemberListResponse>(
        rpc_, offices[index], MemberListRequest{include_all}, kListTimeout,
        [job, include_all](const std::optional<MemberListResponse>& response) {
          if (response) {
            job->Merge(*response);
            job->is_complete |= include_all && !response->is_incomplete;
          }
          job->FinishPart();
        });
  }
  job->FinishPart();
}

// A signer of release 0.2.0 ignores reservations. A plain certificate would count as one that has
// run.
bool Administration::ReserveName(const Certificate& certificate) {
  Replica& replica = directory_.GetReplica();
  return context_.is_office && !certificate.intermediate && !replica.HasSignerOfRelease020() &&
         certificate.VerifyChain(context_.members.GetCaKey(), context_.members.GetCache()) &&
         replica.GetLedger()
             .InsertAndSave(NameReservation{certificate})
             .map(std::bind_front(&Rpc::HoldResponse, &rpc_));
}

NameResponse Administration::Respond(const NameRequest& request) {
  const LedgerReplica& ledger = directory_.GetReplica().GetLedger();
  const RevocationSet& revocations = context_.members.GetRevocations();
  std::vector<Certificate> certificates = ledger.Get().ListCertificates(request.name);
  if (const MemberRecordPtr record = context_.members.FindRecord(request.name)) {
    certificates.push_back(record->GetCertificate());
  }
  // A request with a certificate needs no count of homes.
  NameResponse response{.has_intact_ledger = request.certificate.empty()
                                                 ? directory_.GetCatchUpMonitor().KnowsHomesOf(
                                                       GetNodeId(request.name))
                                                 : ledger.IsIntact()};
  for (const Certificate& certificate : certificates) {
    response.has_unrevoked_certificate |= !revocations.IsRevoked(certificate);
    response.latest_issued_at = std::max(response.latest_issued_at, certificate.issued_at);
  }
  response.is_issued_by_ca = std::ranges::all_of(certificates, [&](const Certificate& certificate) {
    return revocations.IsRevoked(certificate) ||
           std::ranges::any_of(certificates, [&](const Certificate& original) {
             return !original.intermediate && original.IsSameEnrolment(certificate);
           });
  });
  if (std::ranges::count(certificates, Role::kOffice, &Certificate::role) > 0) {
    response.dependent_home_count = static_cast<uint32_t>(ledger.Get().CountDependentHomes(
        request.name, context_.members, context_.runtime.GetWallTime(),
        directory_.GetReplica().HasOfficeOfRelease020()));
  }
  for (const auto& [id, office] : directory_.GetReplica().ListMeshOffices()) {
    response.offices.push_back(office.Encode());
  }
  if (const Result<Certificate> issued = Certificate::Decode(request.certificate)) {
    // A join that has only a claim reads the ledger again, and then finds the reservation.
    for (const Certificate& other : certificates) {
      if (other.key != issued->key && !ledger.Get().IsClaim(other) &&
          !revocations.IsRevoked(other) &&
          (other.is_renewable || other.CheckExpiry(context_.runtime.GetWallTime()))) {
        response.other_issued_at = std::max(response.other_issued_at, other.issued_at);
      }
    }
    response.is_reserved = request.reserves_name &&
                           response.other_issued_at <= request.revoked_until &&
                           ReserveName(*issued);
    // The signer of a claim may already hold its certificate, so the requester must wait for it.
    response.is_current =
        directory_.GetCatchUpMonitor().IsLedgerCurrent() &&
        std::ranges::none_of(certificates,
                             std::bind_front(&EnrolmentLedger::IsClaim, &ledger.Get()));
  }
  return response;
}

void Administration::InspectName(const NameRequest& request, Duration timeout,
                                 std::function<void(const NameReport&)> callback) {
  const std::string& name = request.name;
  const auto job = std::make_shared<NameJob>(NameJob{
      .request = request,
      .timeout = timeout,
      .callback = std::move(callback),
      .report = {.has_other_signer = directory_.GetReplica().HasOtherSigner(GetNodeId(name))},
      .pending_count = 1});
  MergeNameResponse(job, directory_.GetOwnRecord().Get()->GetName(), Respond(NameRequest{name}));
  FinishNameQuery(*job);
}

void Administration::QueryOffice(const std::shared_ptr<NameJob>& job, const Certificate& office) {
  job->offices.emplace(office.name, office);
  job->report.offices.insert(office.name);
  // Only a call can wait for the disk.
  if (office.GetId() == context_.self && job->request.certificate.empty()) {
    return;
  }
  ++job->pending_count;
  CallDirectory<NameResponse>(
      rpc_, office.GetId(), job->request, job->timeout,
      [this, job, name = office.name](const std::optional<NameResponse>& response) {
        if (response) {
          MergeNameResponse(job, name, *response);
        } else {
          job->report.silent_offices.insert(name);
        }
        FinishNameQuery(*job);
      });
}

void Administration::MergeNameResponse(const std::shared_ptr<NameJob>& job,
                                       const std::string& responder, const NameResponse& response) {
  NameReport& report = job->report;
  if (response.has_intact_ledger) {
    job->intact_offices.insert(responder);
  }
  if (response.is_current && response.is_reserved == job->request.reserves_name) {
    ++job->vote_count;
  }
  if (response.is_reserved) {
    report.reserving_offices.insert(responder);
  }
  report.other_issued_at = std::max(report.other_issued_at, response.other_issued_at);
  report.has_unrevoked_certificate |= response.has_unrevoked_certificate;
  report.is_issued_by_ca &= response.is_issued_by_ca || !response.has_unrevoked_certificate;
  report.latest_issued_at = std::max(report.latest_issued_at, response.latest_issued_at);
  report.dependent_home_count =
      std::max<size_t>(report.dependent_home_count, response.dependent_home_count);
  const MemberStore& members = context_.members;
  for (const Bytes& encoded :
       std::span(response.offices).first(std::min(response.offices.size(), kMaxOfficeCount))) {
    const Result<Certificate> office = Certificate::Decode(encoded);
    // A responder lists an expired office only if it may lack a renewal.
    if (office && office->role == Role::kOffice && !job->offices.contains(office->name) &&
        members.CheckCertificate(
            *office, office->is_renewable ? WallTime() : context_.runtime.GetWallTime()) &&
        office->VerifyChain(members.GetCaKey(), members.GetCache())) {
      QueryOffice(job, *office);
    }
  }
}

// A majority stores each join, so half of the offices know all of them. Only its signer is sure to
// know a renewal.
void Administration::FinishNameQuery(NameJob& job) const {
  NameReport& report = job.report;
  report.has_majority = 2 * job.vote_count > job.offices.size();
  if ((--job.pending_count > 0 && !report.has_majority) || !job.callback) {
    return;
  }
  const std::string& name = job.request.name;
  report.has_answer = !job.intact_offices.empty();
  report.is_home_count_complete =
      report.has_answer && 2 * job.intact_offices.size() >= job.offices.size();
  if (const auto office = job.offices.find(name); office != job.offices.end()) {
    report.is_office = true;
    const MemberRecordPtr record = context_.members.FindRecord(name);
    // An intermediate has the `issued_at` of its office.
    const bool may_sign = (!record || record->HasFeature(Feature::kSignsCertificates)) &&
                          !context_.members.GetRevocations().IsRetired(
                              FormerSigner{GetNodeId(name), office->second.issued_at});
    report.is_home_count_complete &= !may_sign || job.intact_offices.contains(name);
  } else if (directory_.GetCatchUpMonitor().ListRevocationSources().contains(GetNodeId(name))) {
    // This office knows that one only from the CA, so it may have run or renewed.
    report.is_office = true;
    report.is_home_count_complete = false;
  }
  std::exchange(job.callback, {})(report);
}

void Administration::Revoke(ByteView revocation,
                            std::function<void(Result<RevocationReport>)> callback) {
  // The only office may revoke itself.
  Result<> membership = directory_.CheckOwnMembership();
  const Result<> added = directory_.AddRevocation(revocation).and_then([&] { return membership; });
  if (!added) {
    callback(tl::unexpected(added.error()));
    return;
  }
  AdvanceRevocation(std::make_shared<RevocationJob>(
      RevocationJob{std::move(callback), CopyBytes(revocation), context_.GetNow() + kStoreTimeout,
                    directory_.GetReplica().SaveRevocations().value_or(nullptr)}));
}

void Administration::AdvanceRevocation(const std::shared_ptr<RevocationJob>& job) {
  // The repair of the only office publishes every revocation before it makes that office ready. Its
  // old ledger may list offices that are gone.
  const bool may_need_repair =
      context_.is_office && !directory_.IsReady() && !directory_.GetCatchUpMonitor().IsStarting();
  for (const auto& office : directory_.GetReplica().ListMeshOffices()) {
    if (office.first != context_.self && (!may_need_repair || context_.FindLink(office.first)) &&
        job->called_offices.insert(office).second) {
      ++job->pending_count;
      StoreRevocation(job, office.first, 1);
    }
  }
  if (job->pending_count > 0) {
    return;
  }
  const bool is_saved = job->receipt && *job->receipt;
  const bool can_wait =
      context_.GetNow() < job->deadline && waiting_jobs_.size() < kMaxWaitingJobCount;
  const bool is_awaiting_disk = context_.is_office && job->receipt && !is_saved && can_wait;
  const bool is_awaiting_repair = may_need_repair && job->called_offices.empty();
  if (!is_awaiting_disk && directory_.IsReady() &&
      !directory_.GetCatchUpMonitor().HasUnknownOffice()) {
    if (context_.is_office) {
      (is_saved ? job->report.stored : job->report.not_stored)
          .push_back(directory_.GetOwnRecord().Get()->GetName());
    }
    std::ranges::sort(job->report.stored);
    std::ranges::sort(job->report.not_stored);
    job->callback(std::move(job->report));
  } else if (can_wait && (is_awaiting_disk || !is_awaiting_repair)) {
    waiting_jobs_.push_back(job);
    wait_timer_.ArmNoLaterThan(context_.GetNow() + kWaitInterval);
  } else {
    job->callback(
        MakeError(ErrorCode::kUnreachable,
                  "this node has not caught up with the mesh, so some offices may lack the "
                  "revocation; run \"vantage doctor\", and repeat the command"));
  }
}

void Administration::StoreRevocation(const std::shared_ptr<RevocationJob>& job, NodeId office,
                                     size_t attempt_count) {
  CallDirectory<DirectoryItems>(
      rpc_, office, DirectoryItems{.revocations = {job->revocation}}, kStoreTimeout,
      [this, job, office, attempt_count](const std::optional<DirectoryItems>& response) {
        if (response || attempt_count == kMaxStoreAttemptCount) {
          (response ? job->report.stored : job->report.not_stored)
              .push_back(job->called_offices.at(office).name);
          --job->pending_count;
          AdvanceRevocation(job);
        } else {
          StoreRevocation(job, office, attempt_count + 1);
        }
      });
}

}  // namespace vantage
