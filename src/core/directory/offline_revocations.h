#pragma once

#include <map>
#include <string_view>

#include "base/state_store.h"
#include "directory/replica.h"
#include "membership/member_store.h"

namespace vantage {

// The revocations that the CA had signed with --out when it issued this office. Only the mesh knows
// which of them were published, so they are not distributed.
class OfflineRevocations {
 public:
  static constexpr std::string_view kStateName = "offline_revocations";

  explicit OfflineRevocations(MemberStore& members) : members_(members) {}

  void Load(StateStore& state_store);
  // Call once the MemberStore is known to hold those that were published.
  void Clear();
  // Adds them to the MemberStore, except those that name one of `excluded_offices`.
  void PublishExcept(const OfficeSet& excluded_offices);

  // Unresolved means absent from the MemberStore. An unreadable file may name any member.
  bool HasUnresolved() const;
  // True if this node holds one of them, or cannot tell.
  bool HasResolved() const;
  bool IsUnresolved(NodeId member) const;
  // True if the revocation of `member` is unresolved, and another office of `ledger` has been
  // revoked or reissued since it was signed. That office may have been the only one to store it.
  bool MayBeLost(NodeId member, const EnrolmentLedger& ledger) const;

 private:
  MemberStore& members_;
  std::map<NodeId, Revocation> revocations_;
  bool is_unreadable_ = false;
};

}  // namespace vantage
