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

inline constexpr size_t kMaxCredentialSize = kMaxCertificateSize + kSignatureSize;

// The Noise static keys of one handshake.
struct HandshakeKeys {
  DhPublicKey initiator;
  DhPublicKey responder;
};

// A member's statement that it initiates a handshake with these keys. It is the payload of Noise
// message 1. It expires with the responder's setup key, whatever the clocks say, which limits the
// use of a stolen setup key.
struct Credential {
  Certificate certificate;
  Signature signature{};

  static Credential Create(const Identity& identity, const HandshakeKeys& keys);
  // Verifies no signature: use MemberStore::AuthenticateCredential().
  static Result<Credential> Decode(ByteView encoded);
  // Returns at most kMaxCredentialSize bytes.
  Bytes Encode() const;

  // Checks the certificate chain and the binding to `keys`, but not expiry or revocation.
  Result<> VerifySignatures(const VerifyingKey& ca_key, const HandshakeKeys& keys,
                            VerificationCache& cache) const;
};

}  // namespace vantage
