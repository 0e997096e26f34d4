#include "enrolment/takeover_adopter.h"

#include <algorithm>
#include <utility>

#include "enrolment/signer_check.h"

namespace vantage {
namespace {

// Of one check. Each revocation is flooded.
constexpr size_t kMaxAdoptionCount = 16;

}  // namespace

TakeoverAdopter::TakeoverAdopter(Runtime& runtime, const Identity& identity, MemberStore& members,
                                 Directory& directory)
    : identity_(identity),
      members_(members),
      directory_(directory),
      timer_(runtime, members, [this] { AdoptTakeovers(); }) {}

std::optional<Revocation> TakeoverAdopter::FindMissingTakeover(
    const std::vector<Certificate>& certificates) const {
  const RevocationSet& revocations = members_.GetRevocations();
  const Registry& registry = directory_.GetLog().GetRegistry();
  for (const Certificate& earlier : certificates) {
    const Revocation* existing = revocations.FindRevocation(earlier);
    if (existing != nullptr && !revocations.IsRetired(existing->intermediate)) {
      continue;
    }
    // The set finds the entry with the latest `issued_until`.
    const WallTime issued_until =
        existing != nullptr ? existing->issued_until + 1s : earlier.issued_at;
    // A thief could have signed a successor that depends on a stolen office.
    const auto is_successor = [&](const Certificate& other) {
      return other.key != earlier.key && other.invitation_use && other.issued_at > issued_until &&
             !revocations.HasStolenSigner(other);
    };
    if (std::ranges::any_of(certificates, is_successor) &&
        registry.IsRevokedWithOffice(earlier, members_)) {
      return Revocation{earlier.name, issued_until};
    }
  }
  return std::nullopt;
}

void TakeoverAdopter::AdoptTakeovers() {
  if (!directory_.IsReady() || !CheckSigner(identity_, members_.GetRevocations())) {
    return;
  }
  std::vector<Revocation> takeovers;
  for (const auto& certificates : directory_.GetLog().GetRegistry().ListContestedCertificates()) {
    if (std::optional<Revocation> takeover = FindMissingTakeover(certificates)) {
      takeovers.push_back(std::move(*takeover));
    }
  }
  missing_check_count_ = takeovers.empty() ? 0 : missing_check_count_ + 1;
  // Each signer's revocation would be an entry of its own, so it waits one check for each signer
  // with a lesser ID.
  const Replica& replica = directory_.GetReplica();
  const size_t rank = std::ranges::count_if(replica.ListLinkedOffices(), [&](NodeId office) {
    return office < identity_.certificate.GetId() && replica.IsSigner(office);
  });
  if (missing_check_count_ <= rank) {
    return;
  }
  size_t adoption_count = 0;
  for (const Revocation& takeover : takeovers) {
    if (adoption_count == kMaxAdoptionCount) {
      timer_.ArmSoon();
      return;
    }
    const Revocation adoption = Revocation::Sign(identity_.issuer.value(), takeover).value();
    if (!directory_.AddRevocation(adoption.Encode())) {
      return;
    }
    ++adoption_count;
  }
}

}  // namespace vantage
