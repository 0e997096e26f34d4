#include "enrolment/group_editor.h"

#include <algorithm>
#include <utility>

#include "enrolment/signer_check.h"

namespace vantage {
namespace {

constexpr size_t kMaxAdoptionCount = Batch::kMaxSize;
// Above this number of stored changes, a repetition stores no further one.
constexpr size_t kMaxChangeCountForRepetition = RevocationSet::kMaxGroupChangeCount / 2;

// True if `certificate` is valid, or may be renewed.
bool IsMember(const Certificate& certificate, const RevocationSet& revocations, WallTime now) {
  return !revocations.IsRevoked(certificate) &&
         certificate.CheckExpiry(certificate.is_renewable ? now - kRenewalGracePeriod : now);
}

// A machine whose join has timed out may join again with another token, and never gets the first
// certificate.
bool HasOtherEnrolment(const Certificate& certificate, const MemberStore& members) {
  const MemberRecordPtr record = members.FindRecord(certificate.name);
  return record && record->GetCertificate().key == certificate.key &&
         record->GetCertificate().issued_at >= certificate.issued_at &&
         !record->GetCertificate().IsSameEnrolment(certificate);
}

// `error` is the log's refusal of a command that was decided at `version`, and `latest` is the
// log's latest change of that member and group, or null. Changes of other groups are no conflict,
// nor is a concurrent command with the same effect, nor an adoption.
bool MustDecideAgain(const Error& error, const Revocation* latest, uint32_t version,
                     bool is_addition) {
  return error.code == ErrorCode::kInvalidArgument ||
         (error.code == ErrorCode::kDenied && latest != nullptr &&
          (latest->group_change->is_addition == is_addition ||
           (latest->former_signer && latest->group_change->version > version)));
}

}  // namespace

GroupEditor::GroupEditor(Runtime& runtime, const Identity& identity, MemberStore& members,
                         Directory& directory)
    : runtime_(runtime),
      identity_(identity),
      members_(members),
      directory_(directory),
      log_(directory.GetLog()),
      adoption_timer_(runtime, members, [this] { AdoptRetiredAdditions(); }) {}

void GroupEditor::ChangeMembership(std::string member, std::string group, bool is_addition,
                                   ClientCheck has_client, Callback callback) {
  auto decide = [this, member = std::move(member), group = std::move(group), is_addition,
                 has_client, callback = std::move(callback)](const Result<>& signer) {
    const Result<ChangeGroup> operation =
        signer.and_then([&] { return CreateChange(member, group, is_addition); });
    const Result<Revocation> change =
        operation.map([](const ChangeGroup& value) { return value.fact.change; });
    if (signer && !change && !is_addition && directory_.GetMinChangeVersion() > 0) {
      CommitUnknownRemoval(member, group, change.error(), callback);
      return;
    }
    if (!change && change.error().code != ErrorCode::kInvalidArgument) {
      callback(change);
      return;
    }
    // An answer that rests on the present groups must not be overtaken by an earlier command.
    const Registry& registry = log_.GetRegistry();
    const uint32_t version = registry.GetGroupVersion(member, group);
    // A full log refuses an addition. A removal only needs room in the revocation set.
    const bool is_new = change && (is_addition ? !registry.HasGroupChange(operation->fact)
                                               : registry.IsNew(operation->fact));
    log_.Submit(
        is_new ? Operation(*operation) : ConfirmSetting{{member, group}, version},
        [=, this](const Result<>& committed) {
          if (!committed &&
              MustDecideAgain(committed.error(), log_.GetRegistry().FindGroupChange(member, group),
                              version, is_addition)) {
            ChangeMembership(member, group, is_addition, has_client, callback);
            return;
          }
          callback(committed ? change : tl::unexpected(committed.error()));
        });
  };
  AwaitCommandBarrier(log_, identity_, members_.GetRevocations(), std::move(has_client),
                      std::move(decide));
}

// A repaired log may lack the member or its addition. The command still fails, because the names
// may be misspelt.
void GroupEditor::CommitUnknownRemoval(const std::string& member, const std::string& group,
                                       Error error, const Callback& callback) {
  const Result<Revocation> removal = SignSuccessor({.name = member,
                                                    .issued_until = GetLatestLostIssueTime(),
                                                    .group_change = {{group, 0, false}}});
  if (!removal) {
    callback(removal);
    return;
  }
  error.message += "; the removal is stored anyway, because this office was restored or replaced";
  if (log_.GetRegistry().GetGroupVersion(member, group) >= directory_.GetMinChangeVersion()) {
    callback(tl::unexpected(error));
    return;
  }
  log_.Submit(ChangeGroup{{*removal}, log_.GetHead().index},
              [error, callback](const Result<>& committed) {
                callback(tl::unexpected(committed ? error : committed.error()));
              });
}

Result<ChangeGroup> GroupEditor::CreateChange(const std::string& member, const std::string& group,
                                              bool is_addition) const {
  const RevocationSet& revocations = members_.GetRevocations();
  std::vector<Certificate> holders = log_.GetRegistry().ListCertificates(member);
  std::erase_if(holders, [&](const Certificate& holder) {
    return !IsMember(holder, revocations, runtime_.GetWallTime());
  });
  if (holders.empty()) {
    return MakeError(ErrorCode::kUnknownNode,
                     "{} is not a member, or was issued outside the mesh and has not run", member);
  }
  const Certificate& latest = *std::ranges::max_element(holders, {}, &Certificate::issued_at);
  const auto changes = revocations.FindGroupChanges(member, latest.issued_at);
  const auto previous = changes.find(group);
  if (previous != changes.end()) {
    const Revocation& entry = *previous->second;
    if (entry.group_change->is_addition == is_addition &&
        entry.group_change->version >= std::max(log_.GetRegistry().GetGroupVersion(member, group),
                                                directory_.GetMinChangeVersion()) &&
        !NeedsOwnSignature(entry)) {
      return ChangeGroup{{entry}, log_.GetHead().index};
    }
  } else if (!is_addition && std::ranges::none_of(holders, [&](const Certificate& holder) {
               // The addition of a revoked office is only in the log until it is adopted.
               const Revocation* logged = log_.GetRegistry().FindGroupChange(member, group);
               return Contains(revocations.GetGroups(holder), group) ||
                      (logged != nullptr && logged->group_change->is_addition &&
                       holder.issued_at <= logged->issued_until);
             })) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not in the group {}", member, group);
  }
  const Result<uint32_t> max_change_count = is_addition ? GetMaxChangeCount(latest, group) : 0;
  if (!max_change_count) {
    return tl::unexpected(max_change_count.error());
  }
  const uint32_t version = previous != changes.end() ? previous->second->group_change->version : 0;
  // A removal also covers the certificates that a repaired log has lost.
  return SignSuccessor({.name = member,
                        .issued_until = is_addition
                                            ? latest.issued_at
                                            : std::max(latest.issued_at, GetLatestLostIssueTime()),
                        .group_change = {{group, version, is_addition}}})
      .map([&](Revocation change) {
        return ChangeGroup{{std::move(change)}, log_.GetHead().index, *max_change_count};
      });
}

// Returns the ChangeGroup::max_change_count for an addition of `holder` to `group`. The revocation
// set lacks the additions that are yet to be published or adopted.
Result<uint32_t> GroupEditor::GetMaxChangeCount(const Certificate& holder,
                                                const std::string& group) const {
  const Registry& registry = log_.GetRegistry();
  std::vector<std::string> groups = members_.GetRevocations().GetGroups(holder);
  for (const Revocation* addition :
       registry.ListGroupAdditions(members_.GetRevocations(), holder.name)) {
    if (holder.issued_at <= addition->issued_until &&
        !Contains(groups, addition->group_change->group)) {
      groups.push_back(addition->group_change->group);
    }
  }
  if (Contains(groups, group)) {
    return 0;
  }
  if (groups.size() >= kMaxGroupCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is in too many groups: max_count={}",
                     holder.name, kMaxGroupCount);
  }
  return static_cast<uint32_t>(registry.CountGroupChanges(holder.name) + kMaxGroupCount -
                               groups.size());
}

// Of the certificates that a repaired log may have lost. The clock may have been ahead at the
// repair.
WallTime GroupEditor::GetLatestLostIssueTime() const {
  return std::min(directory_.GetCatchUpMonitor().GetRepairTime(), runtime_.GetWallTime());
}

// An office that repeats `change` signs it once, so that it outlasts the other signers.
bool GroupEditor::NeedsOwnSignature(const Revocation& change) const {
  return log_.GetRegistry().GetGroupChanges().size() < kMaxChangeCountForRepetition &&
         std::ranges::none_of(
             members_.GetRevocations().ListEquivalentChanges(change),
             [&](const Revocation* entry) {
               return entry->intermediate == identity_.issuer.value().intermediate &&
                      !entry->former_signer &&
                      entry->group_change->version >= directory_.GetMinChangeVersion();
             });
}

// Raises the version above that of `change` and of the log, and any that the log has lost.
Result<Revocation> GroupEditor::SignSuccessor(Revocation change) const {
  uint32_t& version = change.group_change->version;
  version = std::max(version,
                     log_.GetRegistry().GetGroupVersion(change.name, change.group_change->group));
  if (version++ == UINT32_MAX) {
    return MakeError(ErrorCode::kDenied, "this group of {} has no further version; enrol it again",
                     change.name);
  }
  version = std::max(version, directory_.GetMinChangeVersion());
  return Revocation::Sign(identity_.issuer.value(), std::move(change));
}

// The revocation that follows a retirement ends the additions that the office signed. The log
// refuses an adoption that races a removal.
void GroupEditor::AdoptRetiredAdditions() {
  if (adoption_count_ > 0 || !directory_.IsLogCurrent() ||
      !CheckSigner(identity_, members_.GetRevocations())) {
    return;
  }
  const RevocationSet& revocations = members_.GetRevocations();
  for (const Revocation* entry : log_.GetRegistry().ListGroupAdditions(revocations)) {
    if (!revocations.IsAdoptable(entry->intermediate) || adoption_count_ == kMaxAdoptionCount) {
      continue;
    }
    Revocation adoption = *entry;
    adoption.former_signer = FormerSigner::FromIntermediate(entry->intermediate.value());
    if (const Result<Revocation> successor = SignSuccessor(std::move(adoption))) {
      ++adoption_count_;
      log_.Submit(
          ChangeGroup{{*successor}, log_.GetHead().index},
          [this](const Result<>& adopted) {
            if (--adoption_count_ == 0 && adopted) {
              adoption_timer_.ArmSoon();
            }
          },
          [&revocations, signer = entry->intermediate] { return revocations.IsAdoptable(signer); });
    }
  }
}

std::map<std::string, std::set<std::string>> ListGroups(const Registry& registry,
                                                        const MemberStore& members, WallTime now) {
  const RevocationSet& revocations = members.GetRevocations();
  std::map<std::string, std::set<std::string>> groups;
  for (const Certificate& certificate : registry.ListCertificates()) {
    if (IsMember(certificate, revocations, now) && !HasOtherEnrolment(certificate, members) &&
        !registry.IsRevokedWithOffice(certificate, members)) {
      for (const std::string& group : revocations.GetGroups(certificate)) {
        groups[group].insert(certificate.name);
      }
    }
  }
  return groups;
}

}  // namespace vantage
