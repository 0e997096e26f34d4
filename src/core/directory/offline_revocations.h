#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/state_store.h"
#include "membership/member_store.h"

namespace vantage {

// The revocations that the CA had signed with `--out` when it issued this office. It could not know
// whether they were published, so the office does not distribute them, and does not rely on the
// members that they name until it has caught up from another.
class OfflineRevocations {
 public:
  static constexpr std::string_view kStateName = "offline_revocations";

  explicit OfflineRevocations(MemberStore& members) : members_(members) {}

  void Load(StateStore& state_store);
  void Clear();
  // Adds each revocation to the MemberStore, except those of members for which `is_excluded` holds.
  void Publish(const std::function<bool(NodeId)>& is_excluded);
  // True if a revocation that the MemberStore lacks may cover the certificate of `member`.
  bool IsUnresolved(NodeId member) const;

 private:
  MemberStore& members_;
  std::multimap<NodeId, Revocation> revocations_;
  bool is_unreadable_ = false;
};

}  // namespace vantage
