#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/node_id.h"
#include "base/units.h"
#include "crypto/keys.h"
#include "membership/name.h"
#include "membership/verification_cache.h"
#include "wire/byte_io.h"

namespace vantage {

// A credential (certificate and one signature) is in every packet of a cold first flight.
inline constexpr size_t kMaxCredentialSize = 480;
inline constexpr size_t kMaxCertificateSize = kMaxCredentialSize - kSignatureSize;
// Limits a name plus its groups, with one more byte per group. Any intermediate can then renew the
// certificate within kMaxCertificateSize.
inline constexpr size_t kMaxCertifiedNamesSize = 135;
inline constexpr std::chrono::days kDefaultCertificateLifetime{365};

// Returns RFC 3339 in UTC, such as "2030-01-31T12:00:00Z".
std::string FormatWallTime(WallTime time);

// The root's statement that the office `name` may sign certificates and revocations with `key`.
struct IntermediateCertificate {
  std::string name;
  VerifyingKey key;
  WallTime issued_at;
  WallTime expires_at;
  Signature signature{};

  // Invalidates `reader` on malformed input. Verifies no signature.
  static IntermediateCertificate Read(ByteReader& reader);
  void Write(ByteWriter& writer) const;
  bool IsSignedBy(const VerifyingKey& ca_key, VerificationCache& cache) const;

  bool operator==(const IntermediateCertificate&) const = default;
};

// Returns the key of `intermediate`, or `ca_key` if there is none, or null if `ca_key` did not sign
// `intermediate`.
const VerifyingKey* FindIssuerKey(const std::optional<IntermediateCertificate>& intermediate,
                                  const VerifyingKey& ca_key, VerificationCache& cache);

// A key that signs certificates and revocations: the root if `intermediate` is empty.
struct Issuer {
  SigningKey key;
  std::optional<IntermediateCertificate> intermediate;
};

// The statement that a certificate makes.
struct CertificateClaims {
  std::string name;
  Role role = Role::kHome;
  std::vector<std::string> groups;
  VerifyingKey key;
  // The time of enrolment. It is compared with revocations and never with a clock. A renewal keeps
  // it, so a renewal that races a revocation is revoked too.
  WallTime issued_at;
  WallTime expires_at;

  bool operator==(const CertificateClaims&) const = default;
};

// Names are normalized and `groups` is sorted.
struct Certificate : CertificateClaims {
  // Empty if the root signed.
  std::optional<IntermediateCertificate> intermediate;
  Signature signature{};

  // Invalidates `reader` on malformed input. Verifies no signature.
  static Certificate Read(ByteReader& reader);
  static Result<Certificate> Decode(ByteView encoded);
  void Write(ByteWriter& writer) const;
  Bytes Encode() const;

  NodeId GetId() const { return GetNodeId(name); }
  // Fails with kDenied unless the signatures lead to `ca_key`.
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const;
  // Fails with kDenied if this certificate or its intermediate has expired.
  Result<> CheckExpiry(WallTime now) const;

  bool operator==(const Certificate&) const = default;
};

// Normalizes and validates `claims`, and signs them. An intermediate signs homes and its own
// office only, and `expires_at` is limited to its own.
Result<Certificate> IssueCertificate(const Issuer& issuer, CertificateClaims claims);

Result<IntermediateCertificate> IssueIntermediate(const SigningKey& root_key, std::string_view name,
                                                  const VerifyingKey& key, WallTime issued_at,
                                                  WallTime expires_at);

}  // namespace vantage
