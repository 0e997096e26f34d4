#include "wire/control_message.h"

#include "wire/field_codec.h"

namespace vantage {
namespace {

constexpr uint8_t kVersion = 1;
constexpr Bandwidth kRateStep = Bandwidth::FromBytesPerSecond(1000);

}  // namespace

template <>
struct FieldList<StatusMessage> {
  static void Visit(auto& codec, auto& status) {
    codec(status.requests_reply, status.is_ready, status.revocation_digest, status.public_digest,
          status.full_digest, status.member_count, status.held_fingerprint, status.observed_address,
          status.wall_time);
  }
};

template <>
struct FieldList<RecordMessage> {
  static void Visit(auto& codec, auto& message) { codec(message.encoded); }
};

template <>
struct FieldList<RevocationMessage> {
  static void Visit(auto& codec, auto& message) { codec(message.encoded); }
};

template <>
struct FieldList<LookupMessage> {
  static void Visit(auto& codec, auto& message) { codec(message.member); }
};

template <>
struct FieldList<UnknownMemberMessage> {
  static void Visit(auto& codec, auto& message) { codec(message.member, message.is_final); }
};

template <>
struct FieldList<LinkQuery> {
  static void Visit(auto& codec, auto& query) {
    codec.Enumerate(query.scope, LinkQuery::Scope::kAllLinks);
    codec(query.target);
    codec.Quantize(query.reserved_rate, kRateStep, 3);
  }
};

template <>
struct FieldList<AccessLoad> {
  static void Visit(auto& codec, auto& load) {
    codec.Quantize(load.capacity, kRateStep, 3);
    codec.Quantize(load.rate, kRateStep, 3);
    codec.Quantize(load.fair_rate, kRateStep, 3);
  }
};

template <>
struct FieldList<ReportedLink> {
  static void Visit(auto& codec, auto& link) {
    codec(link.peer, link.is_office);
    codec.Quantize(link.rtt, Duration(100us), 2);
    codec.Quantize(link.loss, 1.0F / 255, 1);
  }
};

template <>
struct FieldList<LinkReport> {
  static void Visit(auto& codec, auto& report) {
    codec(report.is_complete, report.is_at_neighbor_limit, report.load.uplink, report.load.downlink,
          report.links);
  }
};

template <>
struct FieldList<IntroductionRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.target); }
};

template <>
struct FieldList<Introduction> {
  static void Visit(auto& codec, auto& message) { codec(message.peer, message.address); }
};

template <>
struct FieldList<StallNotice> {
  static void Visit(auto& codec, auto& notice) { codec(notice.responder, notice.opener); }
};

Bytes EncodeControlMessage(const ControlMessage& message) {
  return EncodeFields(kVersion, message);
}

std::optional<ControlMessage> DecodeControlMessage(ByteView encoded) {
  return DecodeFields<ControlMessage>(kVersion, encoded);
}

}  // namespace vantage
