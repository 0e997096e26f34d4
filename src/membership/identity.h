#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/random.h"
#include "crypto/keys.h"
#include "membership/certificate.h"

namespace vantage {

// What a member keeps across restarts.
struct Identity {
  SigningKey signing_key;
  Certificate certificate;
  VerifyingKey ca_key;
  // Present on an office that enrols members and renews certificates.
  std::optional<Issuer> issuer;

  // Checks that the keys match the certificates and that those lead to `ca_key`. Ignores expiry,
  // so that an expired member can still ask for renewal.
  Result<> Validate() const;
};

// Generates a key, which replaces `claims.key`, and issues its certificate.
Result<Identity> GenerateIdentity(const Issuer& issuer, const VerifyingKey& ca_key,
                                  CertificateClaims claims, RandomSource& random);

inline constexpr size_t kMaxCredentialSize = kMaxCertificateSize + 5 + kSignatureSize;
// Limits the use of a stolen setup key, and is the tolerance for wrong clocks.
inline constexpr std::chrono::days kCredentialLifetime{3};

// A member's statement that `setup_key` is the Noise static key of its process. It is the payload
// of Noise message 1, which carries the setup key itself.
struct Credential {
  Certificate certificate;
  WallTime expires_at;
  Signature signature{};

  static Credential Create(const Identity& identity, const DhPublicKey& setup_key,
                           WallTime expires_at);
  // Verifies no signature: use MemberStore::AuthenticateCredential().
  static Result<Credential> Decode(ByteView encoded);
  // Returns at most kMaxCredentialSize bytes.
  Bytes Encode() const;

  // Checks the certificate chain and the binding to `setup_key`, but not expiry or revocation.
  Result<> VerifySignatures(const VerifyingKey& ca_key, const DhPublicKey& setup_key,
                            VerificationCache& cache) const;
};

}  // namespace vantage
