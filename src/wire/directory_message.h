#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace vantage {

// The requests and responses of the "_directory" service: one of each per stream. Records and
// revocations are "items", identified by their fingerprints. With N buckets, an item is in bucket
// fingerprint % N.

// Each scope includes the preceding ones.
enum class DirectoryScope : uint8_t {
  kRevocations,
  // The records of offices and of members that offer a service.
  kPublicRecords,
  kAllRecords,
};

// Encoded records and revocations. As a request, the receiver stores them, revocations durably, and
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
  bool is_ready = false;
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

  bool operator==(const MemberListResponse&) const = default;
};

// The index of an alternative is its type on the wire and on disk: append only.
using DirectoryMessage = std::variant<DirectoryItems, BucketDigests, DifferenceRequest,
                                      DifferenceResponse, MemberListRequest, MemberListResponse>;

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
