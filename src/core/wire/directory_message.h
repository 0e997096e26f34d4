#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/units.h"
#include "wire/replica_health.h"

namespace vantage {

// The requests and responses of the "_directory" service: one of each per stream. Records and
// revocations are "items", identified by their fingerprints. With N buckets, an item is in bucket
// fingerprint % N.

// Each scope includes the revocations.
enum class DirectoryScope : uint8_t {
  kRevocations,
  // The records of offices and of members that offer a service.
  kPublicRecords,
  kAllRecords,
};

// Encoded items. As a request, the receiver stores them, revocations durably, and
// responds with the records that it holds in a newer version.
struct DirectoryItems {
  std::vector<Bytes> revocations;
  std::vector<Bytes> records;

  size_t GetCount() const { return revocations.size() + records.size(); }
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

// Asks an office to commit a certificate from the root, so that no token can take its name. The
// requester repeats it until the response shows the outcome.
struct ReservationRequest {
  Bytes certificate;
  // The responder only looks for another holder.
  bool is_check = false;
  // A holder that the CA has revoked, and so was issued until then, does not prevent it.
  WallTime revoked_until;

  bool operator==(const ReservationRequest&) const = default;
};

struct ReservationResponse {
  // The latest `issued_at` of a holder of the name with another key.
  WallTime other_issued_at;
  // The certificate is committed.
  bool is_reserved = false;

  bool operator==(const ReservationResponse&) const = default;
};

// Asks an office what a revocation of `name` must cover, and what it would take with it.
struct NameRequest {
  std::string name;
  // If not empty, the root's revocation of that office, which follows once the log has removed it
  // from its voters.
  Bytes revocation;

  bool operator==(const NameRequest&) const = default;
};

struct NameResponse {
  // The responder holds the membership log, and has not lost part of it.
  bool has_intact_log = false;
  bool has_unrevoked_certificate = false;
  // Of all certificates of the name.
  WallTime latest_issued_at;
  // The homes whose certificate the name's intermediate signed.
  uint32_t dependent_home_count = 0;
  // Encoded certificates of the mesh's offices.
  std::vector<Bytes> offices;
  // Each unrevoked certificate of the name is from the root, or renews one that is.
  bool is_issued_by_ca = false;
  // The name is that of an office that may have run before the responder's log began.
  bool may_predate_log = false;
  // The token that the name's latest holder joined with, if it has uses left. Otherwise 0.
  uint64_t open_invitation_id = 0;
  // The additions to groups, and the policy, that rest on the signature of the name's intermediate.
  uint32_t dependent_addition_count = 0;
  bool has_dependent_policy = false;
  // The name is a voter of the log. After a `revocation`: one that the log is about to remove.
  bool is_voter = false;
  // Of the responder's log.
  uint32_t group_change_count = 0;
  // Members may still be fetching the responder's latest changes of groups.
  bool is_spreading_changes = false;

  bool operator==(const NameResponse&) const = default;
};

// The request of the "_confirm" service: asks an office whether its record has changed.
struct RecordQuery {
  // Of the requester's copy of that record.
  uint64_t held_fingerprint = 0;
  // The responder reports what the other offices have answered, and asks them again.
  bool includes_other_offices = false;

  bool operator==(const RecordQuery&) const = default;
};

// The record with `fingerprint` has every change that `office` made over `age_ms` ago.
struct ConfirmedRecord {
  NodeId office{};
  uint64_t fingerprint = 0;
  uint32_t age_ms = 0;

  bool operator==(const ConfirmedRecord&) const = default;
};

struct RecordConfirmations {
  // That of the responder, unless the requester holds it.
  Bytes record;
  std::vector<ConfirmedRecord> confirmed_records;
  // Those that do not answer the responder's queries.
  std::vector<NodeId> silent_offices;

  bool operator==(const RecordConfirmations&) const = default;
};

// The index of an alternative is its type on the wire: append only.
using DirectoryMessage =
    std::variant<DirectoryItems, BucketDigests, DifferenceRequest, DifferenceResponse,
                 MemberListRequest, MemberListResponse, ReservationRequest, ReservationResponse,
                 NameRequest, NameResponse, RecordQuery, RecordConfirmations>;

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
