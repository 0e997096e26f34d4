#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"
#include "base/units.h"
#include "membership/certificate.h"
#include "membership/verification_cache.h"

namespace vantage {

inline constexpr size_t kMaxRevocationSize = 320;

// Revokes the certificates of `name` whose `issued_at` is not after `issued_until`. If the root
// signed, it also revokes that name's intermediates, and with them everything that they signed.
struct Revocation {
  std::string name;
  WallTime issued_until;
  // Empty if the root signed.
  std::optional<IntermediateCertificate> intermediate;
  Signature signature{};

  static Result<Revocation> Sign(const Issuer& issuer, std::string_view name,
                                 WallTime issued_until);
  // Decodes and checks the signatures. A revocation never expires.
  static Result<Revocation> Verify(ByteView encoded, const VerifyingKey& ca_key,
                                   VerificationCache& cache);
  // Returns at most kMaxRevocationSize bytes.
  Bytes Encode() const;
  // The first 8 bytes of the SHA-256 of Encode().
  uint64_t GetFingerprint() const;

  bool operator==(const Revocation&) const = default;
};

// Verified revocations. The content does not depend on the order of insertion, so replicas
// converge. It only grows, except that the root's revocation of an intermediate removes the
// revocations that this intermediate signed.
class RevocationSet {
 public:
  // Bounds the root's revocations, and separately those of all intermediates.
  static constexpr size_t kMaxSize = 32768;

  // Returns false if `revocation` is already present. Fails if its signer is revoked or the set is
  // full.
  Result<bool> Insert(Revocation revocation);

  bool IsRevoked(const Certificate& certificate) const;
  // Keyed by Revocation::GetFingerprint().
  const std::map<uint64_t, Revocation>& GetEntries() const { return entries_; }
  size_t GetSize() const { return entries_.size(); }
  // The XOR of all fingerprints: 0 for the empty set.
  uint64_t GetDigest() const { return digest_; }

 private:
  // The latest `issued_until` for one name.
  struct Cutoffs {
    WallTime by_any_issuer = WallTime::min();
    WallTime by_root = WallTime::min();
  };

  bool IsRevoked(const std::optional<IntermediateCertificate>& intermediate) const;
  void IndexEntry(uint64_t fingerprint, const Revocation& revocation);
  void RemoveEntriesOfRevokedSigners();

  std::map<uint64_t, Revocation> entries_;
  std::map<std::string, Cutoffs> cutoffs_;
  // The offices whose intermediates signed an entry.
  std::set<std::string> signers_;
  size_t delegated_count_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace vantage
