#include "wire/control_message.h"

#include "wire/field_codec.h"

namespace vantage {
namespace {

constexpr Bandwidth kRateStep = Bandwidth::FromBytesPerSecond(1000);
constexpr Duration kRttStep = 100us;

}  // namespace

template <>
struct FieldList<StatusMessage> {
  static void Visit(auto& codec, auto& status) {
    codec(status.requests_reply, status.health, status.revocation_digest, status.public_digest,
          status.full_digest, status.member_count, status.held_fingerprint, status.observed_address,
          status.wall_time, status.log_digest);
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
struct PackedElement<ReportedLink> {
  static constexpr uint16_t kOfficeFlag = 0x8000;
  static constexpr uint16_t kRttMask = kOfficeFlag - 1;
  static constexpr float kLossStep = 1.0F / 255;

  static void Write(const ReportedLink& link, ByteWriter& writer) {
    writer.WriteU64(static_cast<uint64_t>(link.peer));
    writer.WriteUnsigned(
        (link.is_office ? kOfficeFlag : 0) | CountSteps(link.rtt, kRttStep, kRttMask), 2);
    writer.WriteUnsigned(CountSteps(link.loss, kLossStep, 255), 1);
  }

  static ReportedLink Read(ByteReader& reader) {
    const NodeId peer{reader.ReadU64()};
    const uint16_t flag_and_rtt = reader.ReadU16();
    return {.peer = peer,
            .rtt = (flag_and_rtt & kRttMask) * kRttStep,
            .loss = static_cast<float>(reader.ReadU8()) * kLossStep,
            .is_office = (flag_and_rtt & kOfficeFlag) != 0};
  }
};

template <>
struct FieldList<LinkReport> {
  static void Visit(auto& codec, auto& report) {
    codec(report.has_links, report.load.uplink, report.load.downlink, report.links);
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

template <>
struct FieldList<AttestationRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.requester, request.incarnation); }
};

template <>
struct FieldList<Attestation> {
  static void Visit(auto& codec, auto& attestation) {
    codec(attestation.requester, attestation.office, attestation.status, attestation.signature);
  }
};

template <>
struct FieldList<TrainRequest> {
  static void Visit(auto& codec, auto& request) { codec(request.packet_count); }
};

template <>
struct FieldList<TrainPacket> {
  static void Visit(auto& codec, auto& packet) { codec(packet.padding); }
};

template <>
struct FieldList<Heartbeat> {
  static void Visit(auto& codec, auto& heartbeat) { codec(heartbeat.is_last); }
};

template <>
struct FieldList<HeartbeatRequest> {
  static void Visit(auto& /*codec*/, auto& /*request*/) {}
};

template <>
struct FieldList<StateNotice> {
  static void Visit(auto& codec, auto& notice) {
    codec(notice.member);
    codec.Enumerate(notice.state, ServingState::kUnreachable);
    codec(notice.requests_acknowledgment);
  }
};

template <>
struct FieldList<StateAcknowledgment> {
  static void Visit(auto& codec, auto& acknowledgment) { codec(acknowledgment.member); }
};

template <>
struct FieldList<HealthReport> {
  static void Visit(auto& codec, auto& report) {
    codec.Quantize(report.uplink_rate, kRateStep, 3);
    codec.Quantize(report.downlink_rate, kRateStep, 3);
    codec.Quantize(report.send_rate, kRateStep, 3);
    codec.Quantize(report.receive_rate, kRateStep, 3);
    codec.Quantize(report.rtt, Duration(100us), 3);
    codec.Quantize(report.loss, 1.0 / 1024, 2);
    codec(report.nat_kind, report.policy_version, report.problem);
  }
};

template <>
struct FieldList<ListedHealth> {
  static void Visit(auto& codec, auto& entry) {
    codec(entry.member, entry.report, entry.age_seconds, entry.is_relayed);
  }
};

template <>
struct FieldList<HealthList> {
  static void Visit(auto& codec, auto& list) { codec(list.members); }
};

Bytes EncodeHealthMessage(const HealthMessage& message) { return EncodeFields(message); }

std::optional<HealthMessage> DecodeHealthMessage(ByteView encoded) {
  return DecodeFields<HealthMessage>(encoded);
}

template <>
struct PackedElement<Duration> {
  static void Write(Duration rtt, ByteWriter& writer) {
    writer.WriteUnsigned(CountSteps(rtt, kRttStep, GetMaxUnsigned(2)), 2);
  }
  static Duration Read(ByteReader& reader) { return reader.ReadU16() * kRttStep; }
};

template <>
struct FieldList<MapRow> {
  static void Visit(auto& codec, auto& row) {
    codec(row.member);
    codec.Quantize(row.capacity, kRateStep, 3);
    codec(row.rtts);
  }
};

template <>
struct FieldList<MapQuery> {
  static void Visit(auto& codec, auto& query) {
    codec(query.offices, query.row, query.is_behind_nat);
  }
};

template <>
struct FieldList<MapPage> {
  static void Visit(auto& codec, auto& page) { codec(page.offices, page.rows); }
};

Bytes EncodeControlMessage(const ControlMessage& message) { return EncodeFields(message); }

std::optional<ControlMessage> DecodeControlMessage(ByteView encoded) {
  return DecodeFields<ControlMessage>(encoded);
}

}  // namespace vantage
