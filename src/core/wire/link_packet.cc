#include "wire/link_packet.h"

#include <algorithm>

#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr uint32_t kMagic = 0x565447;  // "VTG"
constexpr uint8_t kLinkPacketFlag = 0x80;
constexpr uint8_t kCompetingFlag = 0x40;
constexpr uint8_t kReportFlag = 0x20;
constexpr uint8_t kLargeMessageDemand = 253;
constexpr uint8_t kPreemptingDemand = 254;
constexpr uint8_t kLargeBacklogDemand = 255;
constexpr int kUrgencyShift = 3;
constexpr int64_t kTimestampModulus = int64_t{1} << kTimestampBits;

uint8_t EncodeDemand(const LinkHeader& header) {
  if (!header.is_large_message) {
    return std::min<uint8_t>(header.demand, kLargeMessageDemand - 1);
  }
  if (header.is_preempting) {
    return kPreemptingDemand;
  }
  return header.has_large_backlog ? kLargeBacklogDemand : kLargeMessageDemand;
}

// The bit above the sequence number. A full header has one more, which is reserved: sent as zero
// and ignored on receipt.
uint32_t GetBatchedFlag(const LinkHeader& header) {
  return uint32_t{1} << header.GetSequenceBits();
}

ReportUrgency DecodeUrgency(uint8_t flags) {
  return static_cast<ReportUrgency>((flags >> kUrgencyShift) & 3);
}

}  // namespace

void WriteSetupHeader(SetupType type, ByteWriter& writer) {
  writer.WriteU8(static_cast<uint8_t>(type));
  writer.WriteU24(kMagic);
  writer.WriteU8(kProtocolVersion);
}

std::optional<SetupDatagram> ParseSetupDatagram(ByteView datagram) {
  ByteReader reader(datagram);
  const auto type = static_cast<SetupType>(reader.ReadU8());
  const uint32_t magic = reader.ReadU24();
  const uint8_t version = reader.ReadU8();
  if (!reader.IsValid() || magic != kMagic) {
    return std::nullopt;
  }
  return SetupDatagram{type, version, reader.ReadRemaining()};
}

void WriteHello(const Hello& hello, ByteWriter& writer) {
  WriteSetupHeader(SetupType::kHello, writer);
  writer.WriteU32(hello.link_id);
  writer.WriteU64(hello.key_hint);
  writer.WriteBytes(hello.noise_message);
}

std::optional<Hello> ParseHello(ByteView body) {
  ByteReader reader(body);
  const Hello hello{reader.ReadU32(), reader.ReadU64(), reader.ReadRemaining()};
  return reader.IsValid() ? std::optional(hello) : std::nullopt;
}

void WriteExtendedHeader(PayloadKind kind, ByteWriter& writer) {
  writer.WriteU8(static_cast<uint8_t>(kind));
  writer.WriteBlob(ByteView());
}

std::optional<ExtendedPayload> ParseExtendedPayload(ByteView encoded) {
  ByteReader reader(encoded);
  const ExtendedPayload extended{PayloadKind{reader.ReadU8()}, reader.ReadBlob(),
                                 reader.ReadRemaining()};
  return reader.IsValid() ? std::optional(extended) : std::nullopt;
}

void WriteReservation(const Reservation& reservation, ByteWriter& writer) {
  WriteExtendedHeader(PayloadKind::kReservation, writer);
  writer.WriteU16(reservation.byte_count);
  writer.WriteU16(static_cast<uint16_t>(reservation.delay / Reservation::kDelayUnit));
}

std::optional<Reservation> ParseReservation(ByteView encoded) {
  ByteReader reader(encoded);
  const Reservation reservation{reader.ReadU16(), reader.ReadU16() * Reservation::kDelayUnit};
  return reader.IsValid() ? std::optional(reservation) : std::nullopt;
}

uint32_t ToTimestamp(Instant time) {
  return static_cast<uint32_t>((time.time_since_epoch() / kTimestampTick) &
                               (kTimestampModulus - 1));
}

Duration ExpandTimestampDifference(uint32_t ticks, Duration reference) {
  const int64_t lowest = (reference / kTimestampTick) - (kTimestampModulus / 2);
  return (lowest + ((ticks - lowest) & (kTimestampModulus - 1))) * kTimestampTick;
}

bool IsBulkData(ByteView datagram) {
  return IsBulkPacket(datagram) && DecodeUrgency(datagram[0]) != ReportUrgency::kNone;
}

void WriteLinkHeader(const LinkHeader& header, ByteWriter& writer) {
  const ReportUrgency urgency = header.is_reply_fragment ? ReportUrgency::kLazy : header.urgency;
  writer.WriteU8(kLinkPacketFlag | (header.is_competing ? kCompetingFlag : 0) |
                 (header.has_report ? kReportFlag : 0) |
                 (static_cast<uint8_t>(urgency) << kUrgencyShift) |
                 static_cast<uint8_t>(header.payload_kind));
  const uint32_t batched_flag = GetBatchedFlag(header);
  const uint32_t sequence_field =
      (header.sequence & (batched_flag - 1)) | (header.is_batched ? batched_flag : 0);
  if (header.IsCompact()) {
    writer.WriteU16(static_cast<ShortLinkId>(header.link_id));
    writer.WriteU16(static_cast<uint16_t>(sequence_field));
  } else {
    writer.WriteU32(header.link_id);
    writer.WriteU24(sequence_field);
  }
  writer.WriteU24(header.timestamp);
  writer.WriteU8(EncodeDemand(header));
  writer.WriteU8(header.load.Encode());
}

LinkHeader ReadLinkHeader(ByteReader& reader) {
  const uint8_t flags = reader.ReadU8();
  if ((flags & kLinkPacketFlag) == 0) {
    reader.Invalidate();
    return {};
  }
  LinkHeader header;
  header.payload_kind = static_cast<PayloadKind>(flags & 7);
  header.urgency = DecodeUrgency(flags);
  header.has_report = (flags & kReportFlag) != 0;
  header.is_competing = (flags & kCompetingFlag) != 0;
  header.link_id = header.IsCompact() ? reader.ReadU16() : reader.ReadU32();
  const uint32_t sequence_field = header.IsCompact() ? reader.ReadU16() : reader.ReadU24();
  header.is_batched = (sequence_field & GetBatchedFlag(header)) != 0;
  header.sequence = sequence_field & (GetBatchedFlag(header) - 1);
  header.timestamp = reader.ReadU24();
  header.demand = reader.ReadU8();
  header.load = CpuLoad::Decode(reader.ReadU8());
  if ((flags & kFragmentFlagsMask) == kFragmentFlags) {
    header.urgency = ReportUrgency::kPrompt;
    header.is_reply_fragment = true;
  }
  if (header.demand >= kLargeMessageDemand) {
    header.has_large_backlog = header.demand == kLargeBacklogDemand;
    header.is_preempting = header.demand == kPreemptingDemand;
    header.demand = 0;
    header.is_large_message = true;
  }
  return header;
}

void WriteDelayReport(const DelayReport& report, ByteWriter& writer) {
  writer.WriteU24(report.first_sequence);
  writer.WriteU16(EncodeRate(report.rate_limit));
  writer.WriteU16(EncodeRate(report.capacity));
  writer.WriteU24(report.base_delay_ticks);
  for (const uint16_t offset : report.offsets) {
    writer.WriteU16(offset);
  }
  writer.WriteU8(static_cast<uint8_t>(report.offsets.size()));
  if (report.incast_delay > Duration::zero()) {
    writer.WriteU8(std::max<uint8_t>(1, EncodeDelay(report.incast_delay)));
    writer.WriteU8(0);
  }
  if (report.interactive_limit < Bandwidth::Unlimited()) {
    writer.WriteU16(EncodeRate(report.interactive_limit));
    writer.WriteU16(0);
  }
}

std::optional<size_t> ParseTrailingDelayReport(ByteView body, DelayReport& report) {
  // No report has a count of 0, which therefore marks an incast delay. Its code is never 0, which
  // therefore marks an interactive limit.
  if (body.size() >= 4 && body.back() == 0 && body[body.size() - 2] == 0) {
    report.interactive_limit = DecodeRate(ByteReader(body.last(4)).ReadU16());
    if (report.interactive_limit >= Bandwidth::Unlimited()) {
      return std::nullopt;
    }
    body = body.first(body.size() - 4);
  }
  if (body.size() >= 2 && body.back() == 0 && body[body.size() - 2] != 0) {
    report.incast_delay = DecodeDelay(body[body.size() - 2]);
    body = body.first(body.size() - 2);
  }
  if (body.empty() || body.size() < DelayReport::GetEncodedSize(body.back())) {
    return std::nullopt;
  }
  const size_t payload_size = body.size() - DelayReport::GetEncodedSize(body.back());
  ByteReader reader(body.subspan(payload_size));
  report.first_sequence = reader.ReadU24();
  report.rate_limit = DecodeRate(reader.ReadU16());
  report.capacity = DecodeRate(reader.ReadU16());
  report.base_delay_ticks = reader.ReadU24();
  report.offsets.resize(body.back());
  for (uint16_t& offset : report.offsets) {
    offset = reader.ReadU16();
  }
  return payload_size;
}

}  // namespace vantage
