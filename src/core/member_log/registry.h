#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "membership/invitation.h"
#include "membership/member_store.h"
#include "membership/signed_policy.h"

namespace vantage {

// A certificate exists. It reserves its name, and counts as a use of its token.
struct CertificateFact {
  Certificate certificate;
  // True if the root issued it, and no node is known to have run with it.
  bool is_unused = false;
  // Of the latest certificate of this enrolment and signer that its home is known to have stored,
  // or the epoch. Several offices answer a renewal, and the home stores one answer.
  WallTime stored_expiry;

  bool operator==(const CertificateFact&) const = default;
};

// An invitation exists, or is cancelled.
struct InvitationFact {
  Invitation invitation;
  // Exceeds the number of its known certificates if a released ledger had lost some.
  uint32_t min_use_count = 0;

  bool operator==(const InvitationFact&) const = default;
};

// A change of a member's groups has been committed.
struct GroupFact {
  // Has a `group_change`.
  Revocation change;

  bool operator==(const GroupFact&) const = default;
};

// A policy has been committed. It replaces each one with a lesser rank.
struct PolicyFact {
  // Is not null. Copies of a registry share it.
  std::shared_ptr<const SignedPolicy> policy = std::make_shared<SignedPolicy>();

  bool operator==(const PolicyFact& other) const { return *policy == *other.policy; }
};

// A statement that no later one contradicts, so it needs no position in the log. The index of an
// alternative is stored: append only.
using Fact = std::variant<CertificateFact, InvitationFact, GroupFact, PolicyFact>;

// Fails with kDenied unless the signatures of `fact` lead to the CA of `members`.
Result<> VerifyFact(const Fact& fact, const MemberStore& members);

// The invitations, the changes of groups, the latest policy, and each signer's latest certificate
// for every enrolment. Within its limits, the content does not depend on the order of insertion, so
// any two registries can be merged.
class Registry {
 public:
  static constexpr size_t kMaxCertificateCount = 65'536;
  // Beyond this, the invitation that expires first is removed. No clock removes one.
  static constexpr size_t kMaxInvitationCount = 16'384;

  // Stores a verified fact. A cancellation replaces its invitation, and a renewal by the same
  // signer its certificate. Fails with kOverloaded if there is no room for a certificate.
  Result<> Insert(const Fact& fact);
  // True if Insert() would change the content.
  bool IsNew(const Fact& fact) const;
  // Lists the facts that are new to `other`. Invitations come first.
  std::vector<Fact> ListFacts(const Registry& other) const;
  std::vector<Fact> ListFacts() const { return ListFacts(Registry()); }
  size_t GetSize() const {
    return certificate_count_ + invitations_.size() + group_changes_.size();
  }
  // Fails with kOverloaded if a further invitation would displace one that is valid at `now`.
  Result<> CheckInvitationCapacity(WallTime now) const;

  std::optional<Invitation> FindInvitation(uint64_t id) const;
  std::vector<Invitation> ListInvitations() const;
  // Each of these lists includes the unused certificates.
  std::vector<Certificate> ListCertificates() const;
  std::vector<Certificate> ListCertificates(NodeId member) const;
  std::vector<Certificate> ListCertificates(std::string_view name) const {
    return ListCertificates(GetNodeId(name));
  }
  std::vector<Certificate> ListUses(uint64_t invitation_id) const;
  // Includes the revoked and the expired ones.
  std::vector<Certificate> ListOffices(bool includes_unused = false) const;
  bool IsUnused(const Certificate& certificate) const;
  // The fact that a node runs with `certificate`. It has a `stored_expiry` only if this registry
  // has another signer's certificate of that home, so most homes cost no further fact.
  CertificateFact CreateStoredFact(const Certificate& certificate) const;
  // True if the holder of `certificate` is revoked with a stolen office, even if
  // `certificate` is one that it has replaced or never stored, and is therefore valid.
  bool IsRevokedWithOffice(const Certificate& certificate, const MemberStore& members) const;
  // The certificates of the names that several keys have held, as one list for each name.
  std::vector<std::vector<Certificate>> ListContestedCertificates() const;
  // Changes with the certificates of `name`. Is not 0.
  uint64_t GetNameDigest(std::string_view name) const;

  // A change of `member` and `group` with the highest version, or null.
  const Revocation* FindGroupChange(const std::string& member, const std::string& group) const;
  // The version of FindGroupChange(), or 0.
  uint32_t GetGroupVersion(const std::string& member, const std::string& group) const;
  // Keyed by the member, the group, the version and the fingerprint.
  using GroupChangeMap =
      std::map<std::tuple<std::string, std::string, uint32_t, uint64_t>, GroupFact>;
  const GroupChangeMap& GetGroupChanges() const { return group_changes_; }
  bool HasGroupChange(const GroupFact& fact) const;
  size_t CountGroupChanges(const std::string& member) const;
  // The additions that apply to an unrevoked member, or would if they were adopted. An empty
  // `member` selects all members.
  std::vector<const Revocation*> ListGroupAdditions(const RevocationSet& revocations,
                                                    const std::string& member = {}) const;

  // Returns null without a policy.
  const SignedPolicy* FindPolicy() const { return policy_.get(); }

  // Counts the machines that have enrolled with the invitation.
  uint32_t GetUseCount(uint64_t invitation_id) const;
  // True if the name and key of `certificate` have enrolled with the invitation.
  bool HasUser(uint64_t invitation_id, const Certificate& certificate) const;
  // True if every certificate of some enrolment with the invitation is revoked.
  bool HasRevokedUser(uint64_t invitation_id, const RevocationSet& revocations) const;
  // Counts the unrevoked homes that may hold a certificate that depends on `office`, and that is
  // valid or renewable at `now`.
  size_t CountDependentHomes(std::string_view office, const MemberStore& members,
                             WallTime now) const;

 private:
  // Copies of a registry share these.
  using CertificateList = std::vector<std::shared_ptr<const CertificateFact>>;
  using Machine = std::pair<NodeId, VerifyingKey>;

  const CertificateList& GetCertificates(NodeId member) const;
  const std::set<Machine>& GetUsers(uint64_t invitation_id) const;
  const CertificateFact* FindVersion(const Certificate& certificate) const;
  bool IsNewFact(const CertificateFact& fact) const;
  bool IsNewFact(const InvitationFact& fact) const;
  bool IsNewFact(const GroupFact& fact) const;
  bool IsNewFact(const PolicyFact& fact) const;
  void InsertFact(const PolicyFact& fact) { policy_ = fact.policy; }
  void InsertFact(const GroupFact& fact);
  void InsertFact(const CertificateFact& fact);
  void InsertFact(const InvitationFact& fact);

  std::map<NodeId, CertificateList> certificates_;
  size_t certificate_count_ = 0;
  std::set<NodeId> offices_;
  std::map<uint64_t, InvitationFact> invitations_;
  std::set<std::pair<WallTime, uint64_t>> invitation_expiries_;
  // Keyed by the invitation.
  std::map<uint64_t, std::set<Machine>> users_;
  GroupChangeMap group_changes_;
  std::shared_ptr<const SignedPolicy> policy_;
};

}  // namespace vantage
