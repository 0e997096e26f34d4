#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "member_log/registry.h"
#include "membership/identity.h"

namespace vantage {

// Adds an invitation.
struct AddInvitation {
  Invitation invitation;
};

// Adds `certificate` unless another machine holds its name. One with a use of a token also needs
// that token to be open, and spends a use unless its machine has done so. One without is unused.
struct ClaimName {
  Certificate certificate;
  // Holders whose `issued_at` is earlier do not count. Revocations and clocks are outside the log,
  // so the submitter judges them.
  WallTime replaces_before;
  // The Registry::GetNameDigest() from which the submitter decided. A new certificate is refused if
  // that has changed. Zero for a certificate of the root, which does not decide from the log.
  uint64_t name_digest = 0;
};

// States that the facts of `office` from before the genesis are in the log.
struct FinishImport {
  std::string office;
  // They are from release 0.1.0, which stored a join only at its signer, so the log needs the
  // import of every founder.
  bool is_unshared = false;
};

// Adds `fact` unless another change of its member and group has the same or a higher version, or a
// ConfirmSetting has followed the entry `base_index`, from which the submitter decided.
struct ChangeGroup {
  GroupFact fact;
  uint64_t base_index = 0;
  // Unless this is 0, the change fails with kInvalidArgument if its member has this many already.
  // Each adds at most one group, so this bounds the groups that concurrent commands add.
  uint32_t max_change_count = 0;
};

// As ChangeGroup, for the policy.
struct ChangePolicy {
  PolicyFact fact;
  uint64_t base_index = 0;
};

// One group of one member or, if both are empty, the policy.
struct Setting {
  std::string member;
  std::string group;

  uint64_t GetFingerprint() const;
};

// The entry of a command that changes nothing. It is refused unless `setting` still has `version`,
// and keeps each change that was decided before it from taking effect after it.
struct ConfirmSetting {
  Setting setting;
  uint64_t version = 0;
};

// A change that can be refused. Each is idempotent, because it may be applied twice. The index of
// an alternative is stored: append only. An office neither votes for nor applies an entry with an
// operation that it does not know.
using Operation =
    std::variant<AddInvitation, ClaimName, FinishImport, ChangeGroup, ChangePolicy, ConfirmSetting>;

// What one office submits at once. The facts are applied before the operations.
struct Batch {
  static constexpr size_t kMaxSize = 512;
  // Of its encoded facts and operations. The largest one is a policy.
  static constexpr size_t kMaxByteCount = size_t{256} << 10;

  // Random.
  uint64_t nonce = 0;
  Certificate office;
  std::vector<Fact> facts;
  std::vector<Operation> operations;
  // See LogState::incarnations.
  uint64_t incarnation = 0;

  size_t GetSize() const { return facts.size() + operations.size(); }
  size_t CountBytes() const;
};

// One enrolment of an office.
struct Voter {
  std::string name;
  VerifyingKey key;
  WallTime issued_at;
  // The epoch if the certificate is renewable.
  WallTime final_expiry;

  static Voter FromCertificate(const Certificate& certificate);
  NodeId GetId() const { return GetNodeId(name); }
  // False once it is revoked, or has expired for good.
  bool IsValid(const RevocationSet& revocations, WallTime now) const;

  bool operator==(const Voter&) const = default;
};

inline constexpr size_t kMaxVoterCount = 5;

// Identifies a log's content. Every office moves to the greatest head that it meets.
struct LogHead {
  // Grows if an administrator replaces voters that are all revoked.
  uint64_t epoch = 0;
  // The number of entries since the genesis of the epoch.
  uint64_t index = 0;
  // Of the last entry, or of the genesis. All zero without a log.
  Sha256Digest hash{};

  // Is not 0.
  uint64_t GetFingerprint() const;

  auto operator<=>(const LogHead&) const = default;
};

// An office's signature of a head. An office shows it only once that entry is committed.
struct SignedHead {
  LogHead head;
  Certificate office;
  Signature signature{};

  static SignedHead Sign(const Identity& identity, const LogHead& head);
  // Fails with kDenied unless an office of the mesh signed. Ignores revocation and expiry.
  Result<> Verify(const MemberStore& members) const;
};

struct EntryBody {
  LogHead previous;
  WallTime time;
  std::vector<Batch> batches;
  // If not empty, they decide the next entries.
  std::vector<Voter> voters;
};

struct LogEntry {
  // Of all its batches. An entry must fit into a LogTransport's request, or no voter could accept
  // it and every later round would propose it again.
  static constexpr size_t kMaxByteCount = 2 * Batch::kMaxByteCount;

  EntryBody body;
  // The head after this entry, signed by its proposer.
  SignedHead signed_head;

  // Returns the encoded entry.
  static Bytes Sign(const Identity& identity, const EntryBody& body);
  // Decodes an entry and checks all of its signatures.
  static Result<LogEntry> Verify(ByteView encoded, const MemberStore& members);
};

// Fails with kDenied unless every signature in `batch` leads to the mesh's CA.
Result<> VerifyBatch(const Batch& batch, const MemberStore& members);

}  // namespace vantage
