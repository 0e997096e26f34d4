#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "membership/invitation.h"
#include "membership/member_store.h"
#include "membership/withdrawal.h"

namespace vantage {

// A certificate that reserves its name and its use of a token, but that no running node is known to
// hold. The plain certificate replaces this entry. Until then an office counts in no quorum. With
// a use of a token it is a claim: its signer has not handed it out, and may withdraw it.
struct NameReservation {
  Certificate certificate;

  Bytes Encode() const { return certificate.Encode(); }
  Result<> VerifyChain(const VerifyingKey& ca_key, VerificationCache& cache) const {
    return certificate.VerifyChain(ca_key, cache);
  }

  bool operator==(const NameReservation&) const = default;
};

// The index of an alternative is the first byte of its encoding: append only.
using LedgerEntry = std::variant<Certificate, Invitation, Withdrawal, NameReservation>;

Bytes EncodeLedgerEntry(const LedgerEntry& entry);
// Verifies no signature.
Result<LedgerEntry> DecodeLedgerEntry(ByteView encoded);
// True for a certificate or an invitation.
bool IsKnownToRelease020(ByteView encoded_entry);
// `entry` is not an invitation.
const Certificate& GetCertificate(const LedgerEntry& entry);

// What the offices know about enrolment: the invitations, and each signer's latest certificate for
// every machine that has joined or run. A certificate both reserves its name and records the use of
// a token, so it is never removed. The content does not depend on the order of insertion, so
// replicas converge. Performs no I/O.
class EnrolmentLedger {
 public:
  static constexpr size_t kMaxSize = 262'144;
  // An expired invitation stays at least this long, so that its holder is told that it expired.
  static constexpr std::chrono::days kRetentionPeriod{30};

  explicit EnrolmentLedger(size_t max_size = kMaxSize) : max_size_(max_size) {}

  // Stores a verified entry. A cancelled invitation replaces the original, a withdrawal its claim,
  // a certificate both of those, and a renewal by the same signer the certificate. Returns false if
  // nothing changes. Fails if the ledger is full.
  Result<bool> Insert(const LedgerEntry& entry, WallTime now);
  // `now` may be wrong, so this does nothing until the ledger is half full.
  void RemoveExpiredInvitations(WallTime now);

  std::optional<Invitation> FindInvitation(uint64_t id) const;
  std::vector<Invitation> ListInvitations() const;
  // Each of these lists includes the reservations, and omits the withdrawn ones.
  std::vector<Certificate> ListCertificates() const;
  std::vector<Certificate> ListCertificates(NodeId member) const;
  std::vector<Certificate> ListCertificates(std::string_view name) const {
    return ListCertificates(GetNodeId(name));
  }
  std::vector<Certificate> ListUses(uint64_t invitation_id) const;
  // Keyed by the office and the fingerprint.
  using OfficeIndex = std::map<std::pair<NodeId, uint64_t>, Certificate>;
  const OfficeIndex& GetOfficeCertificates() const { return office_certificates_; }
  const OfficeIndex& GetReservedOffices() const { return reserved_offices_; }
  // Keyed by the fingerprint.
  const std::map<uint64_t, Certificate>& GetClaims() const { return claims_; }
  bool IsClaim(const Certificate& certificate) const;
  // The reservations that are not claims, keyed by the fingerprint. They are from the root.
  const std::map<uint64_t, Certificate>& GetUnusedCertificates() const {
    return unused_certificates_;
  }
  bool IsUnused(const Certificate& certificate) const;

  // These lists include the withdrawals. The uses are in the order of their index.
  std::vector<uint64_t> ListNameFingerprints(NodeId member) const;
  std::vector<uint64_t> ListUseFingerprints(uint64_t invitation_id, uint16_t min_index = 0) const;
  // The XOR of the fingerprints of the uses whose index is below `end_index`.
  uint64_t GetUseDigest(uint64_t invitation_id, uint16_t end_index) const;
  // One more than the highest use index.
  uint32_t GetNextUseIndex(uint64_t invitation_id) const;
  // Counts the machines with a certificate of the invitation or, if `includes_claims`, a claim.
  // Adds the use indexes without an entry that directly precede a certificate.
  uint32_t GetUseCount(uint64_t invitation_id, bool includes_claims = true) const;
  // True if every certificate of some enrolment with the invitation is revoked.
  bool HasRevokedUser(uint64_t invitation_id, const RevocationSet& revocations) const;
  // Counts the unrevoked homes that may hold a certificate that depends on `office`, and that is
  // valid or renewable at `now`. With `has_older_office`, the revocation of a former signer revokes
  // no home, as in release 0.2.0.
  size_t CountDependentHomes(std::string_view office, const MemberStore& members, WallTime now,
                             bool has_older_office = false) const;

  // The encoded entries, by their ComputeFingerprint().
  const std::map<uint64_t, Bytes>& GetEntries() const { return entries_; }
  // The XOR of all fingerprints.
  uint64_t GetDigest() const { return digest_; }

 private:
  // Each returns the fingerprint of the entry that its argument is a version of.
  std::optional<uint64_t> FindVersion(const Certificate& certificate) const;
  std::optional<uint64_t> FindVersion(const Withdrawal& withdrawal) const {
    return FindVersion(withdrawal.certificate);
  }
  std::optional<uint64_t> FindVersion(const NameReservation& reservation) const {
    return FindVersion(reservation.certificate);
  }
  std::optional<uint64_t> FindVersion(const Invitation& invitation) const;
  LedgerEntry GetEntry(uint64_t fingerprint) const;
  std::vector<Certificate> GetCertificates(const std::vector<uint64_t>& fingerprints) const;
  bool IsRemovable(const Invitation& invitation, WallTime now) const;
  void RemoveEntry(uint64_t fingerprint);
  // Adds `entry` to the indexes and the digest, or removes it.
  void IndexEntry(uint64_t fingerprint, const LedgerEntry& entry, bool is_present);

  struct Machine {
    // Of its name and key.
    Sha256Digest digest{};
    // Decoded, because each step of a join examines every use of its token.
    std::shared_ptr<const Certificate> certificate;
  };

  // Each index holds pairs of a key and a fingerprint.
  template <typename Key>
  using Index = std::set<std::pair<Key, uint64_t>>;

  size_t max_size_;
  std::map<uint64_t, Bytes> entries_;
  Index<uint64_t> invitations_;
  Index<NodeId> names_;
  Index<InvitationUse> uses_;
  // Keyed by the fingerprint of each use that is not withdrawn.
  boost::unordered_flat_map<uint64_t, Machine> machines_;
  OfficeIndex office_certificates_;
  OfficeIndex reserved_offices_;
  std::map<uint64_t, Certificate> claims_;
  std::map<uint64_t, Certificate> unused_certificates_;
  uint64_t digest_ = 0;
};

}  // namespace vantage
