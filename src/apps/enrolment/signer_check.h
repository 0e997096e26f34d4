#pragma once

#include "membership/identity.h"
#include "membership/member_store.h"

namespace vantage {

// Fails with kDenied if `intermediate` is retired or revoked.
inline Result<> CheckIntermediate(const std::optional<IntermediateCertificate>& intermediate,
                                  const RevocationSet& revocations) {
  if (revocations.IsRetired(intermediate) || revocations.IsRevoked(intermediate)) {
    return MakeError(ErrorCode::kDenied, "office {} is retired or revoked; use another",
                     intermediate.value().name);
  }
  return {};
}

// Fails with kDenied unless `identity` is that of an office that may sign.
inline Result<> CheckSigner(const Identity& identity, const RevocationSet& revocations) {
  if (!identity.issuer) {
    return MakeError(ErrorCode::kDenied, "{} holds no intermediate key; use an office that does",
                     identity.certificate.name);
  }
  return CheckIntermediate(identity.issuer->intermediate, revocations);
}

// Fails with kDenied unless `intermediate` is the root's valid statement that the authenticated
// `peer` may sign.
inline Result<> CheckRemoteSigner(NodeId peer, const IntermediateCertificate& intermediate,
                                  const MemberStore& members, WallTime now) {
  if (GetNodeId(intermediate.name) != peer || !members.IsOffice(peer) ||
      intermediate.expires_at <= now ||
      !intermediate.IsSignedBy(members.GetCaKey(), members.GetCache())) {
    return MakeError(ErrorCode::kDenied, "the requester is not a signing office");
  }
  return CheckIntermediate(intermediate, members.GetRevocations());
}

}  // namespace vantage
