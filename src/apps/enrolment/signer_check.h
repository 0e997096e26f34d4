#pragma once

#include "membership/identity.h"
#include "membership/revocation.h"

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

}  // namespace vantage
