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
#include "membership/extensions.h"
#include "membership/name.h"
#include "membership/verification_cache.h"
#include "wire/byte_io.h"

namespace vantage {

// A certificate is in every packet of a cold first flight. The limit leaves room for the extensions
// of either the certificate or its intermediate.
inline constexpr size_t kMaxCertificateSize = 416 + kMaxExtensionsSize;
// Limits a name plus its groups, with one more byte per group. Any intermediate can then renew the
// certificate within kMaxCertificateSize.
inline constexpr size_t kMaxCertifiedNamesSize = 135;
inline constexpr std::chrono::days kDefaultCertificateLifetime{365};
// How long after its expiry a certificate is still renewed, as for a laptop that was off.
inline constexpr std::chrono::days kRenewalGracePeriod{180};

// Returns RFC 3339 in UTC, such as "2030-01-31T12:00:00Z".
std::string FormatWallTime(WallTime time);

// The root's statement that the office `name` may sign certificates and revocations with `key`.
struct IntermediateCertificate {
  std::string name;
  VerifyingKey key;
  WallTime issued_at;
  WallTime expires_at;
  Extensions unknown_extensions;
  Signature signature{};

  // Invalidates `reader` on malformed input. Verifies no signature.
  static IntermediateCertificate Read(ByteReader& reader);
  void Write(ByteWriter& writer) const;
  bool IsSignedBy(const VerifyingKey& ca_key, VerificationCache& cache) const;

  bool operator==(const IntermediateCertificate&) const = default;
};

// True if `signature` is by an `intermediate` that `ca_key` signed or, without one, by `ca_key`.
bool VerifyIssuerSignature(const std::optional<IntermediateCertificate>& intermediate,
                           const VerifyingKey& ca_key, std::string_view label, ByteView message,
                           const Signature& signature, VerificationCache& cache);

// A key that signs certificates and revocations: the root if `intermediate` is empty.
struct Issuer {
  SigningKey key;
  std::optional<IntermediateCertificate> intermediate;
};

// Identifies the use of a token with which a member enrolled.
struct InvitationUse {
  uint64_t invitation_id = 0;
  // The number of earlier uses.
  uint16_t index = 0;

  auto operator<=>(const InvitationUse&) const = default;
};

// An office that signed an earlier certificate of a member, or a change that another has adopted.
struct FormerSigner {
  // As many as fit into a certificate's extensions.
  static constexpr size_t kMaxCount = 3;

  NodeId office{};
  // Of the office's intermediate.
  WallTime issued_at;

  static FormerSigner FromIntermediate(const IntermediateCertificate& intermediate) {
    return {GetNodeId(intermediate.name), intermediate.issued_at};
  }
  static FormerSigner Read(ByteReader& reader);
  void Write(ByteWriter& writer) const;

  bool operator==(const FormerSigner&) const = default;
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
  // If false, `expires_at` is final, and it also ends live links and sessions.
  bool is_renewable = true;
  std::optional<InvitationUse> invitation_use;
  // The revocation of any of them revokes this certificate, as that of its intermediate does.
  std::vector<FormerSigner> former_signers;
  Extensions unknown_extensions;

  // True if `other` differs at most by what a renewal changes.
  bool IsSameEnrolment(const CertificateClaims& other) const;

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
  // True if the intermediate of `office` signed this certificate, or is a former signer.
  bool DependsOnOffice(std::string_view office) const;
  // Fails with kDenied unless the signatures lead to `ca_key`.
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const;
  // Fails with kDenied if this certificate or its intermediate has expired.
  Result<> CheckExpiry(WallTime now) const;

  bool operator==(const Certificate&) const = default;
};

// Normalizes and validates `claims`, and signs them. An intermediate signs homes and its own
// office only, and `expires_at` is limited to its own.
Result<Certificate> IssueCertificate(const Issuer& issuer, CertificateClaims claims);

// Normalizes the fields of `intermediate` and replaces its signature.
Result<IntermediateCertificate> IssueIntermediate(const SigningKey& root_key,
                                                  IntermediateCertificate intermediate);

}  // namespace vantage
