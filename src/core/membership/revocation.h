#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/units.h"
#include "membership/certificate.h"
#include "membership/verification_cache.h"

namespace vantage {

inline constexpr size_t kMaxRevocationSize = 305 + (2 * kMaxExtensionsSize);

// Overrides a certificate for one group.
struct GroupChange {
  std::string group;
  // Of the changes of one name and group, the highest applies. A removal wins a tie.
  uint32_t version = 0;
  bool is_addition = false;

  bool operator==(const GroupChange&) const = default;
};

// Revokes the certificates of `name` whose `issued_at` is not after `issued_until`. If the root
// signed, it also revokes that name's intermediates, and with them everything that they signed.
struct Revocation {
  std::string name;
  WallTime issued_until;
  // A retirement revokes nothing. It stops the intermediates that the same revocation would revoke
  // from signing, and makes their homes renew elsewhere. Only the root's has an effect.
  bool is_retirement = false;
  Extensions unknown_extensions;
  // Empty if the root signed.
  std::optional<IntermediateCertificate> intermediate;
  Signature signature{};
  // If set, nothing is revoked: this changes the groups of the same certificates. It shares the
  // revocations' set, so every node must have it before it admits a member.
  std::optional<GroupChange> group_change;
  // The root's statement that a retired office was not stolen. See RevocationSet::IsAdoptable().
  bool keeps_changes = false;
  // The root's statement that this also ends what other offices have adopted, at any time, from the
  // revoked intermediates whose `issued_at` is not earlier.
  std::optional<WallTime> ends_adoptions_since;
  // Set for an addition to a group that `intermediate` has adopted from a retired office.
  std::optional<FormerSigner> former_signer;
  // The root's statement that the office was stolen, even if it is retired. See HasStolenSigner().
  bool declares_theft = false;

  // Normalizes the fields of `revocation`, and replaces its intermediate and signature.
  static Result<Revocation> Sign(const Issuer& issuer, Revocation revocation);
  static Result<Revocation> Sign(const Issuer& issuer, std::string_view name,
                                 WallTime issued_until) {
    return Sign(issuer, {std::string(name), issued_until});
  }
  // Verifies no signature.
  static Result<Revocation> Decode(ByteView encoded);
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
// revocations and the additions to groups that this intermediate signed and, with
// `ends_adoptions_since`, their adoptions. Its removals from groups stay, so that revoking an
// office gives nobody access.
class RevocationSet {
 public:
  // Bounds the root's revocations, and separately those of all intermediates.
  static constexpr size_t kMaxSize = 32768;

  static constexpr size_t kMaxGroupChangeCount = 16384;

  // Whoever stole a revoked intermediate can still sign removals, so one is taken only from this
  // node's disk or on an office's authority.
  enum class Source : uint8_t { kAnyMember, kOfficeOrDisk };

  // Returns false if `revocation` is already present. Fails if its signer is revoked, except as
  // above, or if the set is full.
  Result<bool> Insert(Revocation revocation, Source source = Source::kAnyMember);

  // The sorted groups of `certificate` after every change.
  std::vector<std::string> GetGroups(const CertificateClaims& certificate) const;
  // Keyed by the group: the change that applies to the certificate of `name` from `issued_at`.
  std::map<std::string, const Revocation*> FindGroupChanges(const std::string& name,
                                                            WallTime issued_at) const;
  // The changes, including `change`, that have its effect on all of its certificates, and that no
  // contrary one outranks. Each of them would apply without the others.
  std::vector<const Revocation*> ListEquivalentChanges(const Revocation& change) const;

  bool IsRevoked(const Certificate& certificate) const {
    return FindRevocation(certificate) != nullptr;
  }
  bool IsRevoked(const std::optional<IntermediateCertificate>& intermediate) const {
    return FindRevocation(intermediate, &LatestEntries::by_root) != nullptr;
  }
  bool IsRevoked(const FormerSigner& signer) const {
    return FindRevocation(signer, &LatestEntries::by_root) != nullptr;
  }
  bool IsRetired(const std::optional<IntermediateCertificate>& intermediate) const {
    return FindRevocation(intermediate, &LatestEntries::retirement) != nullptr;
  }
  bool IsRetired(const FormerSigner& signer) const {
    return FindRevocation(signer, &LatestEntries::retirement) != nullptr;
  }
  // True if `intermediate` is retired, and each revocation that covers it has `keeps_changes`. The
  // other offices then sign its additions to groups and its policy again, as the log holds them.
  bool IsAdoptable(const std::optional<IntermediateCertificate>& intermediate) const {
    return IsRetired(intermediate) &&
           FindRevocation(intermediate, &LatestEntries::discarding_changes) == nullptr;
  }
  // True if what `intermediate` has signed is revoked, and is not adopted either, or if it has
  // adopted that from `former_signer`, and a revocation ends this adoption.
  bool IsDistrusted(const std::optional<IntermediateCertificate>& intermediate,
                    const std::optional<FormerSigner>& former_signer) const {
    return (IsRevoked(intermediate) && !IsAdoptable(intermediate)) ||
           IsAdoptionEnded(former_signer);
  }
  bool IsAdoptionEnded(const std::optional<FormerSigner>& former_signer) const;
  // True if the intermediate or a former signer of `certificate` is retired.
  bool HasRetiredSigner(const Certificate& certificate) const;
  // True if one of them is revoked, and either is declared stolen or was not retired before.
  // Release 0.3.0 revoked retired offices without `keeps_changes`.
  bool HasStolenSigner(const Certificate& certificate) const;
  // True if an intermediate of `office` has signed an entry.
  bool IsSigner(const std::string& office) const { return signers_.contains(office); }
  bool HasRevokedName(const std::string& name) const {
    return FindRevocation(name, WallTime(), &LatestEntries::by_any_issuer) != nullptr;
  }
  bool HasRetiredName(const std::string& name) const {
    return FindRevocation(name, WallTime(), &LatestEntries::retirement) != nullptr;
  }
  // Returns an entry that revokes `certificate`, its intermediate or a former signer, or null.
  const Revocation* FindRevocation(const Certificate& certificate) const;
  // Returns the earliest `issued_at` from `now` on that no revocation of `name` covers.
  WallTime GetNextIssueTime(const std::string& name, WallTime now) const;
  // Keyed by Revocation::GetFingerprint().
  const std::map<uint64_t, Revocation>& GetEntries() const { return entries_; }
  size_t GetSize() const { return entries_.size(); }
  // The XOR of all fingerprints: 0 for the empty set.
  uint64_t GetDigest() const { return digest_; }

 private:
  // For one name, the fingerprints of the entries with the latest `issued_until`, or 0.
  struct LatestEntries {
    uint64_t by_any_issuer = 0;
    uint64_t by_root = 0;
    uint64_t retirement = 0;
    // Of the root's revocations without `keeps_changes`.
    uint64_t discarding_changes = 0;
    uint64_t declaring_theft = 0;
  };
  using EntryKind = uint64_t LatestEntries::*;

  const Revocation* FindRevocation(const std::string& name, WallTime issued_at,
                                   EntryKind kind) const;
  const Revocation* FindRevocation(const std::optional<IntermediateCertificate>& intermediate,
                                   EntryKind kind) const;
  const Revocation* FindRevocation(const FormerSigner& signer, EntryKind kind) const;
  void IndexEntry(uint64_t fingerprint, const Revocation& revocation);
  void RemoveEntriesOfRevokedSigners();

  std::map<uint64_t, Revocation> entries_;
  std::map<std::string, LatestEntries> latest_entries_;
  // The keys of `latest_entries_`.
  std::map<NodeId, std::string> names_;
  // The offices whose intermediates signed an entry.
  std::set<std::string> signers_;
  // The fingerprints of the group changes, by their member.
  std::multimap<std::string, uint64_t> group_changes_;
  // The fingerprints of the root's revocations with `ends_adoptions_since`, by their office.
  std::multimap<NodeId, uint64_t> adoption_endings_;
  // The office and the `issued_until` of each of the root's retirements.
  std::set<std::pair<NodeId, WallTime>> retirements_;
  // Without the group changes.
  size_t delegated_count_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace vantage
