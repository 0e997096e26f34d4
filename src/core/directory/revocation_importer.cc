#include "directory/revocation_importer.h"

#include <utility>

namespace vantage {

Result<bool> RevocationImporter::AddRevocation(ByteView encoded, RevocationSet::Source source,
                                               RemovalMap& refused_removals) {
  MemberStore& members = context_.members;
  Result<bool> is_new = members.AddRevocation(encoded, source);
  if (is_new || is_new.error().code != ErrorCode::kDenied) {
    return is_new;
  }
  const Result<Revocation> entry =
      Revocation::Verify(encoded, members.GetCaKey(), members.GetCache());
  if (!entry || !entry->intermediate || !entry->group_change || entry->group_change->is_addition) {
    return is_new;
  }
  if (replica_.PredatesLog(*entry->intermediate) ||
      (catch_up_.MayReplaceMesh() && !replica_.GetLog().GetState().HasLog())) {
    return members.AddRevocation(encoded, RevocationSet::Source::kOfficeOrDisk);
  }
  refused_removals.emplace(entry->GetFingerprint(), CopyBytes(encoded));
  return is_new;
}

uint64_t RevocationImporter::GetUnconfirmedDigest() const {
  const RevocationSet& revocations = context_.members.GetRevocations();
  uint64_t digest = revocations.GetDigest();
  for (const auto& [fingerprint, encoded] : unconfirmed_removals_) {
    digest ^= revocations.GetEntries().contains(fingerprint) ? 0 : fingerprint;
  }
  return digest;
}

void RevocationImporter::ConfirmRemovals() {
  for (const auto& [fingerprint, encoded] : std::exchange(unconfirmed_removals_, {})) {
    std::ignore = context_.members.AddRevocation(encoded, RevocationSet::Source::kOfficeOrDisk);
  }
}

}  // namespace vantage
