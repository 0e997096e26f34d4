#pragma once

#include <map>

#include "directory/catch_up_monitor.h"

namespace vantage {

// Adds the revocations that a peer sends in a synchronization, and decides on the removals from
// groups whose signer is revoked. A thief may have signed those after the revocation, so one from a
// home counts only in these cases:
//
// - The digest that an office has attested includes it.
// - This office has replaced the mesh of that signer. Only the homes then hold its removals.
class RevocationImporter {
 public:
  RevocationImporter(const ControlContext& context, const Replica& replica,
                     const CatchUpMonitor& catch_up)
      : context_(context), replica_(replica), catch_up_(catch_up) {}

  using RemovalMap = std::map<uint64_t, Bytes>;

  // Fails as MemberStore::AddRevocation() does. Adds a refused removal to `refused_removals`, by
  // its fingerprint.
  Result<bool> AddRevocation(ByteView encoded, RevocationSet::Source source,
                             RemovalMap& refused_removals);
  // Replaces the removals that await an office's attestation.
  void SetUnconfirmedRemovals(RemovalMap removals) { unconfirmed_removals_ = std::move(removals); }
  // The digest of this node's revocations after ConfirmRemovals().
  uint64_t GetUnconfirmedDigest() const;
  // Call once an office has attested GetUnconfirmedDigest().
  void ConfirmRemovals();

 private:
  const ControlContext& context_;
  const Replica& replica_;
  const CatchUpMonitor& catch_up_;
  RemovalMap unconfirmed_removals_;
};

}  // namespace vantage
