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

struct Administration::RevocationJob {
  std::function<void(Result<RevocationReport>)> callback;
  Bytes revocation;
  RevocationReport report;
  size_t office_count = 0;

  void RecordResult(std::string office, bool is_stored) {
    (is_stored ? report.stored : report.not_stored).push_back(std::move(office));
    if (report.stored.size() + report.not_stored.size() == office_count) {
      std::ranges::sort(report.stored);
      std::ranges::sort(report.not_stored);
      callback(std::move(report));
    }
  }
};

Administration::Administration(const ControlContext& context, Directory& directory, Rpc& rpc)
    : context_(context), directory_(directory), rpc_(rpc) {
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
  MemberListResponse response;
  for (const auto& [id, record] : context_.members.GetRecords()) {
    const uint32_t age = GetContactAge(id);
    if (request.include_all || age != ListedMember::kNoContact) {
      response.members.push_back({record->GetName(), record->IsOffice(), record->software_version,
                                  record->GetCertificate().expires_at, age});
    }
  }
  return response;
}

void Administration::ListMembers(std::function<void(Result<MemberList>)> callback) {
  const std::set<NodeId>& known_offices = directory_.GetReplica().GetOffices();
  std::vector<NodeId> offices(known_offices.begin(), known_offices.end());
  std::ranges::stable_partition(
      offices, [this](NodeId office) { return context_.FindLink(office).has_value(); });
  const auto job = std::make_shared<ListJob>(ListJob{.callback = std::move(callback),
                                                     .pending_count = offices.size() + 1,
                                                     .is_complete = context_.is_office});
  job->Merge(Respond({.include_all = true}));
  for (size_t index = 0; index < offices.size(); ++index) {
    const bool include_all = !context_.is_office && index < kFullListOfficeCount;
    CallDirectory<MemberListResponse>(
        rpc_, offices[index], MemberListRequest{include_all}, kListTimeout,
        [job, include_all](const std::optional<MemberListResponse>& response) {
          if (response) {
            job->Merge(*response);
            job->is_complete |= include_all;
          }
          job->FinishPart();
        });
  }
  job->FinishPart();
}

void Administration::Revoke(ByteView revocation,
                            std::function<void(Result<RevocationReport>)> callback) {
  const Result<> added = directory_.AddRevocation(revocation);
  if (!added) {
    callback(tl::unexpected(added.error()));
    return;
  }
  const std::set<NodeId> offices = directory_.GetReplica().GetOffices();
  const bool is_saved = directory_.GetReplica().SaveRevocations().has_value();
  if (offices.empty() && !context_.is_office) {
    callback(MakeError(ErrorCode::kUnreachable, "this node knows no office; check the seeds"));
    return;
  }
  const auto job = std::make_shared<RevocationJob>(
      RevocationJob{.callback = std::move(callback),
                    .revocation = CopyBytes(revocation),
                    .office_count = offices.size() + (context_.is_office ? 1 : 0)});
  for (const NodeId office : offices) {
    StoreRevocation(job, office, 1);
  }
  if (context_.is_office) {
    job->RecordResult(context_.GetName(context_.self), is_saved);
  }
}

void Administration::StoreRevocation(const std::shared_ptr<RevocationJob>& job, NodeId office,
                                     size_t attempt_count) {
  CallDirectory<DirectoryItems>(
      rpc_, office, DirectoryItems{.revocations = {job->revocation}}, kStoreTimeout,
      [this, job, office, attempt_count](const std::optional<DirectoryItems>& response) {
        if (response || attempt_count == kMaxStoreAttemptCount) {
          job->RecordResult(context_.GetName(office), response.has_value());
        } else {
          StoreRevocation(job, office, attempt_count + 1);
        }
      });
}

}  // namespace vantage
