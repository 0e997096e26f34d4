#include "directory/offline_revocations.h"

#include <algorithm>
#include <utility>

#include "membership/stored_items.h"

namespace vantage {

void OfflineRevocations::Load(StateStore& state_store) {
  const auto add_items = [this](const StoredItems& items) -> Result<> {
    for (const Bytes& encoded : items.revocations) {
      const Result<Revocation> revocation =
          Revocation::Verify(encoded, members_.GetCaKey(), members_.GetCache());
      if (!revocation) {
        return tl::unexpected(revocation.error());
      }
      revocations_.emplace(GetNodeId(revocation->name), *revocation);
    }
    return {};
  };
  const auto parse = [&](ByteView saved) { return StoredItems::Decode(saved).and_then(add_items); };
  is_unreadable_ = state_store.Load(kStateName, parse) == LoadOutcome::kUnreadable;
}

void OfflineRevocations::Clear() {
  revocations_.clear();
  is_unreadable_ = false;
}

void OfflineRevocations::Publish(const std::function<bool(NodeId)>& is_excluded) {
  // The MemberStore's callbacks may use this object.
  for (const auto& [member, revocation] : std::exchange(revocations_, {})) {
    if (!is_excluded(member)) {
      std::ignore = members_.AddRevocation(revocation.Encode());
    }
  }
}

bool OfflineRevocations::IsUnresolved(NodeId member) const {
  const auto [begin, end] = revocations_.equal_range(member);
  return is_unreadable_ || std::any_of(begin, end, [&](const auto& entry) {
           const MemberRecordPtr record = members_.FindRecord(member);
           return !members_.GetRevocations().GetEntries().contains(entry.second.GetFingerprint()) &&
                  (!record || record->GetCertificate().issued_at <= entry.second.issued_until);
         });
}

}  // namespace vantage
