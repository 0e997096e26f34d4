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
    codec(response.is_ready, response.items, response.is_truncated, response.missing_fingerprints);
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
  static void Visit(auto& codec, auto& response) { codec(response.members); }
};

Bytes EncodeDirectoryMessage(const DirectoryMessage& message) { return EncodeFields(message); }

std::optional<DirectoryMessage> DecodeDirectoryMessage(ByteView encoded) {
  return DecodeFields<DirectoryMessage>(encoded);
}

}  // namespace vantage
