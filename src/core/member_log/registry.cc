#include "member_log/registry.h"

#include <algorithm>
#include <boost/range/iterator_range.hpp>
#include <tuple>

namespace vantage {
namespace {

// Of two versions of a fact, the one with the higher rank is kept.
auto GetRank(const CertificateFact& fact) {
  return std::tuple(!fact.is_unused, fact.certificate.expires_at, fact.certificate.signature);
}

auto GetRank(const InvitationFact& fact) {
  return std::tuple(fact.invitation.is_cancelled, fact.invitation.signature);
}

std::pair<WallTime, uint64_t> GetExpiryKey(const InvitationFact& fact) {
  return {fact.invitation.terms.expires_at, fact.invitation.id};
}

Registry::GroupChangeMap::key_type GetKey(const GroupFact& fact) {
  const Revocation& change = fact.change;
  return {change.name, change.group_change->group, change.group_change->version,
          change.GetFingerprint()};
}

// An empty `member` selects all changes.
auto SelectChanges(const Registry::GroupChangeMap& changes, const std::string& member) {
  return boost::make_iterator_range(
      changes.lower_bound({member, "", 0, 0}),
      member.empty() ? changes.end() : changes.lower_bound({member + '\0', "", 0, 0}));
}

bool IsShortened(const Certificate& certificate) {
  return certificate.intermediate && certificate.expires_at == certificate.intermediate->expires_at;
}

// Several offices may answer one request and a reply may be lost, so only a home's record shows
// which certificate it holds. A saved record may predate `certificate`, if that renews the
// record's.
bool MayBeInUse(const Certificate& certificate, const MemberStore& members) {
  // The expiries of the answers to one request differ by less, and those of a renewal by more.
  constexpr std::chrono::days kMaxAnswerSpread{1};
  const MemberRecordPtr record = members.FindRecord(certificate.name);
  if (!record || record->GetCertificate().key != certificate.key) {
    return true;
  }
  const RevocationSet& revocations = members.GetRevocations();
  const Certificate& held = record->GetCertificate();
  const bool has_moved =
      held.intermediate && revocations.HasRetiredSigner(certificate) &&
      !revocations.HasRetiredSigner(held) &&
      (IsShortened(held) || certificate.expires_at < held.expires_at + kMaxAnswerSpread);
  return held.IsSameEnrolment(certificate) && !has_moved &&
         (held.intermediate == certificate.intermediate ||
          held.expires_at < certificate.expires_at);
}

}  // namespace

Result<> VerifyFact(const Fact& fact, const MemberStore& members) {
  if (const auto* group = std::get_if<GroupFact>(&fact)) {
    return Revocation::Verify(group->change.Encode(), members.GetCaKey(), members.GetCache())
        .map([](const Revocation&) {});
  }
  if (const auto* policy = std::get_if<PolicyFact>(&fact)) {
    return policy->policy->VerifyChain(members.GetCaKey(), members.GetCache());
  }
  const auto* certified = std::get_if<CertificateFact>(&fact);
  return certified != nullptr
             ? certified->certificate.VerifyChain(members.GetCaKey(), members.GetCache())
             : std::get<InvitationFact>(fact).invitation.VerifyChain(members.GetCaKey(),
                                                                     members.GetCache());
}

Result<> Registry::Insert(const Fact& fact) {
  if (IsNew(fact)) {
    std::visit([this](const auto& value) { InsertFact(value); }, fact);
  } else if (const auto* certified = std::get_if<CertificateFact>(&fact);
             certified != nullptr && FindVersion(certified->certificate) == nullptr) {
    return MakeError(ErrorCode::kOverloaded, "too many certificates: max_count={}",
                     kMaxCertificateCount);
  }
  return {};
}

bool Registry::IsNew(const Fact& fact) const {
  return std::visit([this](const auto& value) { return IsNewFact(value); }, fact);
}

bool Registry::IsNewFact(const CertificateFact& fact) const {
  const CertificateFact* held = FindVersion(fact.certificate);
  return held != nullptr
             ? GetRank(fact) > GetRank(*held) || fact.stored_expiry > held->stored_expiry
             : certificate_count_ < kMaxCertificateCount;
}

bool Registry::IsNewFact(const InvitationFact& fact) const {
  const auto held = invitations_.find(fact.invitation.id);
  if (held == invitations_.end()) {
    return invitations_.size() < kMaxInvitationCount ||
           GetExpiryKey(fact) > *invitation_expiries_.begin();
  }
  return GetRank(fact) > GetRank(held->second) || fact.min_use_count > held->second.min_use_count;
}

bool Registry::IsNewFact(const GroupFact& fact) const {
  return group_changes_.size() < RevocationSet::kMaxGroupChangeCount && !HasGroupChange(fact);
}

bool Registry::IsNewFact(const PolicyFact& fact) const {
  return !policy_ || fact.policy->GetRank() > policy_->GetRank();
}

void Registry::InsertFact(const GroupFact& fact) { group_changes_.emplace(GetKey(fact), fact); }

const Revocation* Registry::FindGroupChange(const std::string& member,
                                            const std::string& group) const {
  const auto end = group_changes_.upper_bound({member, group, UINT32_MAX, UINT64_MAX});
  return end != group_changes_.lower_bound({member, group, 0, 0}) ? &std::prev(end)->second.change
                                                                  : nullptr;
}

uint32_t Registry::GetGroupVersion(const std::string& member, const std::string& group) const {
  const Revocation* change = FindGroupChange(member, group);
  return change != nullptr ? change->group_change->version : 0;
}

bool Registry::HasGroupChange(const GroupFact& fact) const {
  return group_changes_.contains(GetKey(fact));
}

size_t Registry::CountGroupChanges(const std::string& member) const {
  return std::ranges::distance(SelectChanges(group_changes_, member));
}

std::vector<const Revocation*> Registry::ListGroupAdditions(const RevocationSet& revocations,
                                                            const std::string& member) const {
  // Keyed by the member and the group.
  std::map<std::pair<std::string_view, std::string_view>, const Revocation*> latest_changes;
  for (const auto& [key, fact] : SelectChanges(group_changes_, member)) {
    const GroupChange& change = *fact.change.group_change;
    if (change.is_addition &&
        revocations.IsDistrusted(fact.change.intermediate, fact.change.former_signer)) {
      continue;
    }
    // The versions ascend, and a removal wins a tie.
    const Revocation*& latest = latest_changes[{fact.change.name, change.group}];
    if (latest == nullptr || !change.is_addition ||
        change.version > latest->group_change->version) {
      latest = &fact.change;
    }
  }
  std::vector<const Revocation*> additions;
  for (const auto& [setting, entry] : latest_changes) {
    // A log that was restored from a backup may lack a later change.
    const auto applied = revocations.FindGroupChanges(entry->name, entry->issued_until);
    const auto later = applied.find(entry->group_change->group);
    if (entry->group_change->is_addition &&
        (later == applied.end() || *later->second == *entry ||
         later->second->group_change->version < entry->group_change->version) &&
        !revocations.IsRevoked(
            Certificate{{.name = entry->name, .issued_at = entry->issued_until}})) {
      additions.push_back(entry);
    }
  }
  return additions;
}

void Registry::InsertFact(const CertificateFact& fact) {
  const Certificate& certificate = fact.certificate;
  const NodeId member = certificate.GetId();
  const CertificateFact* previous = FindVersion(certificate);
  CertificateFact merged =
      previous != nullptr && GetRank(*previous) > GetRank(fact) ? *previous : fact;
  if (previous != nullptr) {
    merged.stored_expiry = std::max(previous->stored_expiry, fact.stored_expiry);
  }
  CertificateList& list = certificates_[member];
  certificate_count_ -=
      std::erase_if(list, [&](const auto& held) { return held.get() == previous; });
  list.push_back(std::make_shared<const CertificateFact>(std::move(merged)));
  ++certificate_count_;
  if (certificate.role == Role::kOffice) {
    offices_.insert(member);
  }
  if (certificate.invitation_use) {
    users_[certificate.invitation_use->invitation_id].emplace(member, certificate.key);
  }
}

void Registry::InsertFact(const InvitationFact& fact) {
  InvitationFact& held = invitations_.try_emplace(fact.invitation.id, fact).first->second;
  invitation_expiries_.erase(GetExpiryKey(held));
  held.min_use_count = std::max(held.min_use_count, fact.min_use_count);
  if (GetRank(fact) > GetRank(held)) {
    held.invitation = fact.invitation;
  }
  invitation_expiries_.insert(GetExpiryKey(held));
  if (invitations_.size() > kMaxInvitationCount) {
    invitations_.erase(invitation_expiries_.extract(invitation_expiries_.begin()).value().second);
  }
}

std::vector<Fact> Registry::ListFacts(const Registry& other) const {
  std::vector<Fact> facts;
  for (const auto& [id, fact] : invitations_) {
    if (other.IsNewFact(fact)) {
      facts.emplace_back(fact);
    }
  }
  for (const auto& [member, list] : certificates_) {
    for (const auto& fact : list) {
      if (other.IsNewFact(*fact)) {
        facts.emplace_back(*fact);
      }
    }
  }
  for (const auto& [key, fact] : group_changes_) {
    if (other.group_changes_.size() < RevocationSet::kMaxGroupChangeCount &&
        !other.group_changes_.contains(key)) {
      facts.emplace_back(fact);
    }
  }
  if (policy_ && other.IsNewFact(PolicyFact{policy_})) {
    facts.emplace_back(PolicyFact{policy_});
  }
  return facts;
}

Result<> Registry::CheckInvitationCapacity(WallTime now) const {
  if (invitations_.size() >= kMaxInvitationCount && invitation_expiries_.begin()->first > now) {
    return MakeError(ErrorCode::kOverloaded, "too many unexpired invitations: max_count={}",
                     kMaxInvitationCount);
  }
  return {};
}

std::optional<Invitation> Registry::FindInvitation(uint64_t id) const {
  const auto found = invitations_.find(id);
  return found != invitations_.end() ? std::optional(found->second.invitation) : std::nullopt;
}

std::vector<Invitation> Registry::ListInvitations() const {
  std::vector<Invitation> invitations;
  invitations.reserve(invitations_.size());
  for (const auto& [id, fact] : invitations_) {
    invitations.push_back(fact.invitation);
  }
  return invitations;
}

std::vector<Certificate> Registry::ListCertificates() const {
  std::vector<Certificate> certificates;
  for (const auto& [member, list] : certificates_) {
    for (const auto& fact : list) {
      certificates.push_back(fact->certificate);
    }
  }
  return certificates;
}

std::vector<Certificate> Registry::ListCertificates(NodeId member) const {
  std::vector<Certificate> certificates;
  for (const auto& fact : GetCertificates(member)) {
    certificates.push_back(fact->certificate);
  }
  return certificates;
}

std::vector<Certificate> Registry::ListUses(uint64_t invitation_id) const {
  std::vector<Certificate> uses;
  for (const auto& [member, key] : GetUsers(invitation_id)) {
    for (const auto& fact : GetCertificates(member)) {
      if (const Certificate& use = fact->certificate;
          use.key == key && use.invitation_use &&
          use.invitation_use->invitation_id == invitation_id) {
        uses.push_back(use);
      }
    }
  }
  std::ranges::stable_sort(uses, {}, &Certificate::invitation_use);
  return uses;
}

std::vector<Certificate> Registry::ListOffices(bool includes_unused) const {
  std::vector<Certificate> offices;
  for (const NodeId office : offices_) {
    for (const auto& fact : GetCertificates(office)) {
      if (fact->certificate.role == Role::kOffice && (includes_unused || !fact->is_unused)) {
        offices.push_back(fact->certificate);
      }
    }
  }
  return offices;
}

bool Registry::IsUnused(const Certificate& certificate) const {
  const CertificateFact* held = FindVersion(certificate);
  return held != nullptr && held->is_unused;
}

CertificateFact Registry::CreateStoredFact(const Certificate& certificate) const {
  const bool has_alternative =
      certificate.role == Role::kHome &&
      std::ranges::any_of(GetCertificates(certificate.GetId()), [&](const auto& fact) {
        return fact->certificate.IsSameEnrolment(certificate) &&
               fact->certificate.intermediate != certificate.intermediate;
      });
  return {.certificate = certificate,
          .stored_expiry = has_alternative ? certificate.expires_at : WallTime()};
}

// A home holds the last certificate that it has stored, unless it was restored from a backup.
bool Registry::IsRevokedWithOffice(const Certificate& certificate,
                                   const MemberStore& members) const {
  const RevocationSet& revocations = members.GetRevocations();
  const CertificateFact* revoked = nullptr;
  WallTime valid_expiry;
  for (const auto& fact : GetCertificates(certificate.GetId())) {
    const Certificate& other = fact->certificate;
    if (fact->stored_expiry == WallTime() || !other.IsSameEnrolment(certificate)) {
      continue;
    }
    if (!revocations.IsRevoked(other)) {
      // One that ends with its intermediate may be the last, whatever its expiry.
      valid_expiry =
          std::max(valid_expiry, IsShortened(other) ? WallTime::max() : fact->stored_expiry);
    } else if (revocations.HasStolenSigner(other) &&
               (revoked == nullptr || revoked->stored_expiry < fact->stored_expiry)) {
      revoked = fact.get();
    }
  }
  if (revoked == nullptr || revoked->stored_expiry <= valid_expiry) {
    return false;
  }
  // A saved record may predate the renewal. That of a later process shows a restored home.
  const WallTime renewal_time =
      std::min(revoked->stored_expiry - kDefaultCertificateLifetime,
               revocations.FindRevocation(revoked->certificate)->issued_until);
  const MemberRecordPtr record = members.FindRecord(certificate.name);
  return !record || !record->GetCertificate().IsSameEnrolment(certificate) ||
         record->EstimateStartTime() <= renewal_time + 1s;
}

std::vector<std::vector<Certificate>> Registry::ListContestedCertificates() const {
  std::vector<std::vector<Certificate>> lists;
  for (const auto& [member, list] : certificates_) {
    const VerifyingKey& key = list.front()->certificate.key;
    if (std::ranges::any_of(list, [&](const auto& fact) { return fact->certificate.key != key; })) {
      lists.push_back(ListCertificates(member));
    }
  }
  return lists;
}

uint64_t Registry::GetNameDigest(std::string_view name) const {
  uint64_t digest = 0;
  for (const auto& fact : GetCertificates(GetNodeId(name))) {
    digest ^= ComputeFingerprint(fact->certificate.signature);
  }
  return digest | 1;
}

uint32_t Registry::GetUseCount(uint64_t invitation_id) const {
  const auto found = invitations_.find(invitation_id);
  return std::max<uint32_t>(GetUsers(invitation_id).size(),
                            found != invitations_.end() ? found->second.min_use_count : 0);
}

bool Registry::HasUser(uint64_t invitation_id, const Certificate& certificate) const {
  return GetUsers(invitation_id).contains({certificate.GetId(), certificate.key});
}

bool Registry::HasRevokedUser(uint64_t invitation_id, const RevocationSet& revocations) const {
  return revocations.GetSize() > 0 &&
         std::ranges::any_of(GetUsers(invitation_id), [&](const Machine& machine) {
           return std::ranges::all_of(GetCertificates(machine.first), [&](const auto& fact) {
             const Certificate& use = fact->certificate;
             return use.key != machine.second || !use.invitation_use ||
                    use.invitation_use->invitation_id != invitation_id ||
                    revocations.IsRevoked(use);
           });
         });
}

size_t Registry::CountDependentHomes(std::string_view office, const MemberStore& members,
                                     WallTime now) const {
  // A renewal replaces a record's certificate here, even if the home never stores it.
  std::vector<Certificate> certificates = ListCertificates();
  for (const auto& [id, record] : members.GetRecords()) {
    certificates.push_back(record->GetCertificate());
  }
  std::set<std::string> homes;
  for (const Certificate& certificate : certificates) {
    if (certificate.role == Role::kHome && certificate.DependsOnOffice(office) &&
        now - kRenewalGracePeriod < certificate.expires_at &&
        !members.GetRevocations().IsRevoked(certificate) && MayBeInUse(certificate, members)) {
      homes.insert(certificate.name);
    }
  }
  return homes.size();
}

const Registry::CertificateList& Registry::GetCertificates(NodeId member) const {
  static const CertificateList kEmpty;
  const auto found = certificates_.find(member);
  return found != certificates_.end() ? found->second : kEmpty;
}

const std::set<Registry::Machine>& Registry::GetUsers(uint64_t invitation_id) const {
  static const std::set<Machine> kEmpty;
  const auto found = users_.find(invitation_id);
  return found != users_.end() ? found->second : kEmpty;
}

const CertificateFact* Registry::FindVersion(const Certificate& certificate) const {
  for (const auto& fact : GetCertificates(certificate.GetId())) {
    if (fact->certificate.IsSameEnrolment(certificate) &&
        fact->certificate.intermediate == certificate.intermediate) {
      return fact.get();
    }
  }
  return nullptr;
}

}  // namespace vantage
