#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "wire/replica_health.h"

namespace vantage {

// The requests and responses of the "_directory" service: one of each per stream. Records,
// revocations and ledger entries are "items", identified by their fingerprints. With N buckets, an
// item is in bucket fingerprint % N.

// Each scope includes the revocations.
enum class DirectoryScope : uint8_t {
  kRevocations,
  // The records of offices and of members that offer a service.
  kPublicRecords,
  kAllRecords,
  // The entries of the offices' EnrolmentLedger.
  kLedger,
};

// Encoded items. As a request, the receiver stores them, revocations durably, and
// responds with the records that it holds in a newer version.
struct DirectoryItems {
  std::vector<Bytes> revocations;
  std::vector<Bytes> records;
  std::vector<Bytes> ledger_entries;

  size_t GetCount() const { return revocations.size() + records.size() + ledger_entries.size(); }
  bool operator==(const DirectoryItems&) const = default;
};

// The responder answers with its own digests, for the same number of buckets.
struct BucketDigests {
  DirectoryScope scope = DirectoryScope::kRevocations;
  std::vector<uint64_t> digests;

  bool operator==(const BucketDigests&) const = default;
};

struct DifferenceRequest {
  DirectoryScope scope = DirectoryScope::kRevocations;
  // One element per bucket: nonzero to compare it.
  Bytes bucket_mask;
  // The requester's items in those buckets.
  std::vector<uint64_t> fingerprints;

  bool operator==(const DifferenceRequest&) const = default;
};

struct DifferenceResponse {
  ReplicaHealth health;
  // The items that the requester lacks, or some of them if `is_truncated`.
  DirectoryItems items;
  bool is_truncated = false;
  // The requester's items that the responder lacks.
  std::vector<uint64_t> missing_fingerprints;

  bool operator==(const DifferenceResponse&) const = default;
};

struct MemberListRequest {
  // False limits the response to the members that the responder has heard from.
  bool include_all = false;

  bool operator==(const MemberListRequest&) const = default;
};

struct ListedMember {
  static constexpr uint32_t kNoContact = UINT32_MAX;

  std::string name;
  bool is_office = false;
  std::string software_version;
  WallTime certificate_expiry;
  uint32_t contact_age_seconds = kNoContact;

  bool operator==(const ListedMember&) const = default;
};

struct MemberListResponse {
  std::vector<ListedMember> members;
  // The responder has not caught up, so it may not know every member.
  bool is_incomplete = false;

  bool operator==(const MemberListResponse&) const = default;
};

// From one office to another: store `entry`, unless it is empty, and return the invitation, its
// uses from `min_use_index` on, and the certificates of `name`.
struct LedgerRequest {
  Bytes entry;
  uint64_t invitation_id = 0;
  uint16_t min_use_index = 0;
  std::string name;
  // The requester's uses from `min_use_index` on, which the response omits.
  std::vector<uint64_t> use_fingerprints;
  // The XOR of the fingerprints of the requester's earlier uses.
  uint64_t earlier_use_digest = 0;
  // The XOR of the IDs of the requester's offices. If the responder's differs, it adds the
  // certificates of its own.
  uint64_t office_digest = 0;
  // As `entry` and `name`, for other joins with the same invitation.
  std::vector<Bytes> further_entries;
  std::vector<std::string> further_names;

  bool operator==(const LedgerRequest&) const = default;
};

struct LedgerResponse {
  // False while the request's entry is not on disk yet: the requester asks again.
  bool is_saved = false;
  // False if the responder may have forgotten entries that it once stored.
  bool is_current = false;
  std::vector<Bytes> entries;
  // The responder may hold uses that neither side has listed: the requester asks again for all.
  bool has_more_uses = false;
  // The responder has signed a certificate of the invitation or the name that it may withdraw.
  bool has_pending_claim = false;
  // Zero from release 0.2.0.
  WallTime wall_time;
  // The size of the request's `further_names`. Zero from release 0.2.0, which ignores them.
  uint32_t further_name_count = 0;

  bool operator==(const LedgerResponse&) const = default;
};

// Asks an office what a revocation of `name` must cover, and what it would take with it.
struct NameRequest {
  std::string name;
  // Empty, or an encoded certificate of `name` from the root.
  Bytes certificate;
  // The responder stores `certificate`, so that no token can take the name.
  bool reserves_name = false;
  // A holder that the CA has revoked, and so was issued until then, does not prevent that.
  WallTime revoked_until;

  bool operator==(const NameRequest&) const = default;
};

struct NameResponse {
  bool has_intact_ledger = false;
  bool has_unrevoked_certificate = false;
  // Of all certificates of the name.
  WallTime latest_issued_at;
  // The homes whose certificate the name's intermediate signed.
  uint32_t dependent_home_count = 0;
  // Encoded certificates of the mesh's offices.
  std::vector<Bytes> offices;
  // Each unrevoked certificate of the name is from the root, or renews one that is.
  bool is_issued_by_ca = false;
  // The latest `issued_at` of a holder of the name whose key is not that of the request's
  // certificate.
  WallTime other_issued_at;
  // The request's certificate is on the responder's disk.
  bool is_reserved = false;
  // The request has a certificate, and the responder may vote and knows no claim to the name.
  bool is_current = false;

  bool operator==(const NameResponse&) const = default;
};

// The index of an alternative is its type on the wire: append only.
using DirectoryMessage = std::variant<DirectoryItems, BucketDigests, DifferenceRequest,
                                      DifferenceResponse, MemberListRequest, MemberListResponse,
                                      LedgerRequest, LedgerResponse, NameRequest, NameResponse>;

Bytes EncodeDirectoryMessage(const DirectoryMessage& message);
// Returns std::nullopt for a malformed message or one of another version.
std::optional<DirectoryMessage> DecodeDirectoryMessage(ByteView encoded);

// Returns std::nullopt also for a message of another type.
template <typename T>
std::optional<T> DecodeDirectoryMessageAs(ByteView encoded) {
  std::optional<DirectoryMessage> message = DecodeDirectoryMessage(encoded);
  if (!message || !std::holds_alternative<T>(*message)) {
    return std::nullopt;
  }
  return std::get<T>(std::move(*message));
}

}  // namespace vantage
