#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "membership/invitation.h"
#include "membership/revocation.h"

namespace vantage {

// The index of an alternative is the first byte of its encoding: append only.
using LedgerEntry = std::variant<Certificate, Invitation>;

Bytes EncodeLedgerEntry(const LedgerEntry& entry);
// Verifies no signature.
Result<LedgerEntry> DecodeLedgerEntry(ByteView encoded);

// What the offices know about enrolment: the invitations, and the latest certificate of every
// machine that has joined or run. A certificate both reserves its name and records the use of a
// token, so it is never removed. The content does not depend on the order of insertion, so replicas
// converge. Performs no I/O.
class EnrolmentLedger {
 public:
  static constexpr size_t kMaxSize = 262'144;
  // An expired invitation stays this long, so that its holder is told that it expired.
  static constexpr std::chrono::days kRetentionPeriod{30};

  // Stores a verified entry. A cancelled invitation replaces the original, and a renewed
  // certificate its predecessor. Returns false if nothing changes. Fails if the ledger is full.
  Result<bool> Insert(const LedgerEntry& entry, WallTime now);
  void RemoveExpiredInvitations(WallTime now);

  std::optional<Invitation> FindInvitation(uint64_t id) const;
  std::vector<Invitation> ListInvitations() const;
  std::vector<Certificate> ListCertificates(std::string_view name) const;
  // Lists the certificates of an invitation whose use index is at least `min_index`, in that order.
  std::vector<Certificate> ListUses(uint64_t invitation_id, uint16_t min_index = 0) const;
  // One more than the highest use index, so it is right even if earlier uses are missing.
  uint32_t GetUseCount(uint64_t invitation_id) const;
  // Counts the unrevoked homes whose latest certificate the intermediate of `office` signed.
  size_t CountDependentHomes(std::string_view office, const RevocationSet& revocations) const;

  // The encoded entries, by their ComputeFingerprint().
  const std::map<uint64_t, Bytes>& GetEntries() const { return entries_; }
  // The XOR of all fingerprints.
  uint64_t GetDigest() const { return digest_; }

 private:
  // Each returns the fingerprint of the entry that its argument is a version of.
  std::optional<uint64_t> FindVersion(const Certificate& certificate) const;
  std::optional<uint64_t> FindVersion(const Invitation& invitation) const;
  LedgerEntry GetEntry(uint64_t fingerprint) const;
  void RemoveEntry(uint64_t fingerprint);
  // Adds `entry` to the indexes and the digest, or removes it.
  void IndexEntry(uint64_t fingerprint, const LedgerEntry& entry, bool is_present);

  // Each index holds pairs of a key and a fingerprint.
  template <typename Key>
  using Index = std::set<std::pair<Key, uint64_t>>;

  std::map<uint64_t, Bytes> entries_;
  Index<uint64_t> invitations_;
  Index<NodeId> names_;
  Index<InvitationUse> uses_;
  uint64_t digest_ = 0;
};

}  // namespace vantage
