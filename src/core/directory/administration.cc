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

// True if `office` signed `addition`, and no office that still signs has an equivalent one.
bool DependsOnOffice(const Revocation& addition, const std::string& office,
                     const RevocationSet& revocations) {
  const auto is_signed_by_office = [&](const Revocation& entry) {
    return entry.intermediate && entry.intermediate->name == office;
  };
  return is_signed_by_office(addition) &&
         std::ranges::all_of(
             revocations.ListEquivalentChanges(addition), [&](const Revocation* entry) {
               return is_signed_by_office(*entry) || revocations.IsRetired(entry->intermediate);
             });
}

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
  // The offices that this node or a responder knows, and those that answered with an intact log.
  std::map<std::string, Certificate> offices;
  std::set<std::string> intact_offices;
  // An office with an intact log has said that the name may predate it.
  bool predates_log = false;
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
  MemberListResponse response{.is_incomplete = !directory_.IsLogCurrent()};
  const Registry& registry = directory_.GetLog().GetRegistry();
  for (const auto& [id, record] : context_.members.GetRecords()) {
    const uint32_t age = GetContactAge(id);
    if (age != ListedMember::kNoContact ||
        (request.include_all &&
         !registry.IsRevokedWithOffice(record->GetCertificate(), context_.members))) {
      response.members.push_back({record->GetName(), record->IsOffice(), record->software_version,
                                  record->GetCertificate().expires_at, age});
    }
  }
  if (!request.include_all) {
    return response;
  }
  // Few records survive a restart, and a member that has not run has none.
  std::map<std::string, ListedMember> unrecorded;
  for (const Certificate& certificate : registry.ListCertificates()) {
    if (!context_.members.FindRecord(certificate.GetId()) &&
        context_.members.CheckCertificate(certificate, context_.runtime.GetWallTime()) &&
        !registry.IsRevokedWithOffice(certificate, context_.members)) {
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
  const auto job = std::make_shared<ListJob>(
      ListJob{.callback = std::move(callback),
              .pending_count = offices.size() + 1,
              .is_complete = context_.is_office && directory_.IsLogCurrent()});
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

// The first office of a log's history is the one that founded it. An office of release 0.1.0 is the
// only one to know its homes until it has imported them.
bool Administration::MayPredateLog(const Certificate& certificate) const {
  const MemberLog& log = directory_.GetLog();
  const std::vector<Voter>& offices = log.GetState().offices;
  if (log.GetState().founder_count == 0 &&
      Contains(log.GetState().importing_founders, certificate.name)) {
    return true;
  }
  return certificate.role == Role::kOffice && log.GetRegistry().IsUnused(certificate) &&
         !context_.members.GetRevocations().IsRevoked(certificate) &&
         std::ranges::all_of(offices, [&](const Voter& office) {
           return certificate.issued_at < office.issued_at;
         });
}

// Returns true while the log is removing the voter that `encoded` revokes.
bool Administration::PrepareRevocation(ByteView encoded) const {
  MemberLog& log = directory_.GetLog();
  const Result<Revocation> revocation =
      Revocation::Verify(encoded, context_.members.GetCaKey(), context_.members.GetCache());
  return revocation && !revocation->intermediate && !revocation->is_retirement &&
         std::ranges::any_of(log.GetVoters(),
                             [&](const Voter& voter) {
                               return voter.name == revocation->name &&
                                      voter.issued_at <= revocation->issued_until;
                             }) &&
         log.RemoveVoter(GetNodeId(revocation->name));
}

NameResponse Administration::Respond(const NameRequest& request) const {
  const MemberLog& log = directory_.GetLog();
  const RevocationSet& revocations = context_.members.GetRevocations();
  std::vector<Certificate> certificates = log.GetRegistry().ListCertificates(request.name);
  // A genesis with other founders lacks what those know.
  const bool is_only_founder = log.GetState().founder_count == 1 && directory_.IsReady();
  NameResponse response{
      .has_intact_log = !log.HasLostDisk() && (log.GetHead().index > 0 || is_only_founder),
      .may_predate_log =
          std::ranges::any_of(certificates, std::bind_front(&Administration::MayPredateLog, this)),
      .group_change_count = static_cast<uint32_t>(log.GetRegistry().GetGroupChanges().size()),
      .is_spreading_changes = directory_.IsSpreadingChanges()};
  if (const MemberRecordPtr record = context_.members.FindRecord(request.name)) {
    certificates.push_back(record->GetCertificate());
  }
  for (const Certificate& certificate : certificates) {
    response.has_unrevoked_certificate |= !revocations.IsRevoked(certificate);
    response.latest_issued_at = std::max(response.latest_issued_at, certificate.issued_at);
  }
  for (const Certificate& certificate : certificates) {
    const auto& use = certificate.invitation_use;
    const std::optional<Invitation> invitation =
        use ? log.GetRegistry().FindInvitation(use->invitation_id) : std::nullopt;
    if (invitation && certificate.issued_at == response.latest_issued_at &&
        !invitation->is_cancelled &&
        context_.runtime.GetWallTime() < invitation->terms.expires_at &&
        log.GetRegistry().GetUseCount(invitation->id) < invitation->terms.max_use_count) {
      response.open_invitation_id = invitation->id;
    }
  }
  response.is_issued_by_ca = std::ranges::all_of(certificates, [&](const Certificate& certificate) {
    return revocations.IsRevoked(certificate) ||
           std::ranges::any_of(certificates, [&](const Certificate& original) {
             return !original.intermediate && original.IsSameEnrolment(certificate);
           });
  });
  if (std::ranges::count(certificates, Role::kOffice, &Certificate::role) > 0) {
    response.dependent_home_count = static_cast<uint32_t>(log.GetRegistry().CountDependentHomes(
        request.name, context_.members, context_.runtime.GetWallTime()));
    response.dependent_addition_count = static_cast<uint32_t>(std::ranges::count_if(
        log.GetRegistry().ListGroupAdditions(revocations), [&](const Revocation* addition) {
          return DependsOnOffice(*addition, request.name, revocations);
        }));
    const SignedPolicy* policy = log.GetRegistry().FindPolicy();
    response.has_dependent_policy =
        policy != nullptr && policy->signer.name == request.name &&
        !revocations.IsDistrusted(policy->signer, policy->former_signer);
  }
  response.is_voter = request.revocation.empty()
                          ? std::ranges::count(log.GetVoters(), request.name, &Voter::name) > 0
                          : PrepareRevocation(request.revocation);
  for (const auto& [id, office] : directory_.GetReplica().ListMeshOffices()) {
    response.offices.push_back(office.Encode());
  }
  return response;
}

void Administration::InspectName(const NameRequest& request, Duration timeout,
                                 std::function<void(const NameReport&)> callback) {
  const auto job = std::make_shared<NameJob>(
      NameJob{.request = request,
              .timeout = timeout,
              .callback = std::move(callback),
              .report = {.has_other_signer =
                             directory_.GetReplica().HasOtherSigner(GetNodeId(request.name))},
              .pending_count = 1});
  MergeNameResponse(job, directory_.GetOwnRecord().Get()->GetName(), Respond(request));
  FinishNameQuery(*job);
}

void Administration::QueryOffice(const std::shared_ptr<NameJob>& job, const Certificate& office) {
  job->offices.emplace(office.name, office);
  job->report.offices.insert(office.name);
  if (office.GetId() == context_.self) {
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
  if (response.has_intact_log) {
    job->intact_offices.insert(responder);
    job->predates_log |= response.may_predate_log;
  }
  report.is_office |= response.may_predate_log;
  report.has_unrevoked_certificate |= response.has_unrevoked_certificate;
  report.is_issued_by_ca &= response.is_issued_by_ca || !response.has_unrevoked_certificate;
  report.open_invitation_id = std::max(report.open_invitation_id, response.open_invitation_id);
  report.latest_issued_at = std::max(report.latest_issued_at, response.latest_issued_at);
  report.dependent_home_count =
      std::max<size_t>(report.dependent_home_count, response.dependent_home_count);
  report.dependent_addition_count =
      std::max<size_t>(report.dependent_addition_count, response.dependent_addition_count);
  report.group_change_count =
      std::max<size_t>(report.group_change_count, response.group_change_count);
  report.is_spreading_changes |= response.is_spreading_changes;
  report.is_voter |= response.is_voter;
  report.has_dependent_policy |= response.has_dependent_policy;
  const MemberStore& members = context_.members;
  for (const Bytes& encoded :
       std::span(response.offices).first(std::min(response.offices.size(), kMaxOfficeCount))) {
    const Result<Certificate> office = Certificate::Decode(encoded);
    if (office && office->role == Role::kOffice && !job->offices.contains(office->name) &&
        members.CheckCertificate(
            *office, office->is_renewable ? WallTime() : context_.runtime.GetWallTime()) &&
        office->VerifyChain(members.GetCaKey(), members.GetCache())) {
      QueryOffice(job, *office);
    }
  }
}

// Every office gets each committed join, and half of them include one that was not cut off. Only
// its signer is sure to know a renewal.
void Administration::FinishNameQuery(NameJob& job) const {
  NameReport& report = job.report;
  if (--job.pending_count > 0) {
    return;
  }
  const std::string& name = job.request.name;
  report.has_answer = !job.intact_offices.empty();
  report.is_retired = context_.members.GetRevocations().IsRetired(
      FormerSigner{GetNodeId(name), report.latest_issued_at});
  report.is_home_count_complete =
      report.has_answer && !job.predates_log && 2 * job.intact_offices.size() >= job.offices.size();
  if (const auto office = job.offices.find(name); office != job.offices.end()) {
    report.is_office = true;
    const MemberRecordPtr record = context_.members.FindRecord(name);
    // An intermediate has the `issued_at` of its office.
    const bool may_sign = (!record || record->HasFeature(Feature::kSignsCertificates)) &&
                          !context_.members.GetRevocations().IsRetired(
                              FormerSigner{GetNodeId(name), office->second.issued_at});
    report.is_home_count_complete &= !may_sign || job.intact_offices.contains(name);
  }
  job.callback(report);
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
  // old log may list offices that are gone.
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
  if (!is_awaiting_disk && directory_.IsReady()) {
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
