#include "wire/directory_message.h"

#include "wire/field_codec.h"

namespace vantage {

template <>
struct FieldList<DirectoryItems> {
  static void Visit(auto& codec, auto& items) { codec(items.revocations, items.records); }
};

template <>
struct FieldList<BucketDigests> {
  static void Visit(auto& codec, auto& message) {
    codec.Enumerate(message.scope, DirectoryScope::kAllRecords);
    codec(message.digests);
  }
};

template <>
struct FieldList<DifferenceRequest> {
  static void Visit(auto& codec, auto& request) {
    codec.Enumerate(request.scope, DirectoryScope::kAllRecords);
    codec(request.bucket_mask, request.fingerprints);
  }
};

template <>
struct FieldList<DifferenceResponse> {
  static void Visit(auto& codec, auto& response) {
    codec(response.health, response.items, response.is_truncated, response.missing_fingerprints);
  }
};

template <>
struct FieldList<MemberListRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.include_all); }
};

template <>
struct FieldList<ListedMember> {
  static void Visit(auto& codec, auto& member) {
    codec(member.name, member.is_office, member.software_version, member.certificate_expiry,
          member.contact_age_seconds);
  }
};

template <>
struct FieldList<MemberListResponse> {
  static void Visit(auto& codec, auto& response) {
    codec(response.members, response.is_incomplete);
  }
};

template <>
struct FieldList<ReservationRequest> {
  static void Visit(auto& codec, auto& request) {
    codec(request.certificate, request.is_check, request.revoked_until);
  }
};

template <>
struct FieldList<ReservationResponse> {
  static void Visit(auto& codec, auto& response) {
    codec(response.other_issued_at, response.is_reserved);
  }
};

template <>
struct FieldList<NameRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.name, request.revocation); }
};

template <>
struct FieldList<NameResponse> {
  static void Visit(auto& codec, auto& response) {
    codec(response.has_intact_log, response.has_unrevoked_certificate, response.latest_issued_at,
          response.dependent_home_count, response.offices, response.is_issued_by_ca,
          response.may_predate_log, response.open_invitation_id, response.dependent_addition_count,
          response.has_dependent_policy, response.is_voter, response.group_change_count,
          response.is_spreading_changes);
  }
};

template <>
struct FieldList<RecordQuery> {
  static void Visit(auto& codec, auto& query) {
    codec(query.held_fingerprint, query.includes_other_offices);
  }
};

template <>
struct FieldList<ConfirmedRecord> {
  static void Visit(auto& codec, auto& record) {
    codec(record.office, record.fingerprint, record.age_ms);
  }
};

template <>
struct FieldList<RecordConfirmations> {
  static void Visit(auto& codec, auto& response) {
    codec(response.record, response.confirmed_records, response.silent_offices);
  }
};

Bytes EncodeDirectoryMessage(const DirectoryMessage& message) { return EncodeFields(message); }

std::optional<DirectoryMessage> DecodeDirectoryMessage(ByteView encoded) {
  return DecodeFields<DirectoryMessage>(encoded);
}

}  // namespace vantage
