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

void OfflineRevocations::PublishExcept(const OfficeSet& excluded_offices) {
  // The MemberStore's callbacks may use this object.
  for (const auto& [member, revocation] : std::exchange(revocations_, {})) {
    if (!excluded_offices.contains(member)) {
      std::ignore = members_.AddRevocation(revocation.Encode());
    }
  }
}

bool OfflineRevocations::IsUnresolved(NodeId member) const {
  const auto found = revocations_.find(member);
  return is_unreadable_ ||
         (found != revocations_.end() &&
          !members_.GetRevocations().GetEntries().contains(found->second.GetFingerprint()));
}

bool OfflineRevocations::MayBeLost(NodeId member, const EnrolmentLedger& ledger) const {
  const auto found = revocations_.find(member);
  if (found == revocations_.end() || !IsUnresolved(member)) {
    return false;
  }
  const auto is_later_removal = [&](const auto& entry) {
    const Revocation& other = entry.second;
    return !other.is_retirement && other.name != found->second.name &&
           std::ranges::any_of(ledger.ListCertificates(other.name), [&](const Certificate& office) {
             return office.role == Role::kOffice &&
                    std::max(other.issued_until, office.issued_at) >= found->second.issued_until;
           });
  };
  return std::ranges::any_of(revocations_, is_later_removal) ||
         std::ranges::any_of(members_.GetRevocations().GetEntries(), is_later_removal);
}

bool OfflineRevocations::HasResolved() const {
  return is_unreadable_ || std::ranges::any_of(revocations_, [this](const auto& entry) {
           return !IsUnresolved(entry.first);
         });
}

bool OfflineRevocations::HasUnresolved() const {
  return is_unreadable_ || std::ranges::any_of(revocations_, [this](const auto& entry) {
           return IsUnresolved(entry.first);
         });
}

}  // namespace vantage
