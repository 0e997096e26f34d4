#include "wire/circuit_packet.h"

#include <algorithm>
#include <cmath>

#include "base/datagram_sink.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

// An interactive header ends with the high bits of its delay's code.
constexpr int kShortDelayBits = 24 - GetPacketNumberBits(Priority::kInteractive);
constexpr int kShortDelayShift = 8 - kShortDelayBits;
constexpr size_t kInteractiveHeaderSize = 8;

// A hop's last field has its datagram size, and above that the assumed share of its loss rate.
constexpr int kDatagramSizeBits = 11;
constexpr uint16_t kDatagramSizeMask = (1 << kDatagramSizeBits) - 1;
constexpr int kMaxPriorShare = 0xffff >> kDatagramSizeBits;
static_assert(kMaxDatagramSize <= kDatagramSizeMask);

constexpr uint8_t kPriorityMask = 0x03;
constexpr uint8_t kSetupFlag = 0x04;
constexpr uint8_t kResponseFlag = 0x08;
constexpr uint8_t kHopsFlag = 0x10;
constexpr uint8_t kRejectionFlag = 0x20;
constexpr uint8_t kExtensionsFlag = 0x40;
// The flags of a paced packet without optional parts. The other bits start its packet number.
constexpr uint8_t kCompactFlag = 0x80;
constexpr uint8_t kCompactBulkFlag = 0x40;
constexpr uint8_t kCompactRelayedFlag = 0x20;
constexpr uint32_t kPacedNumberMask = (uint32_t{1} << GetPacketNumberBits(Priority::kBulk)) - 1;
constexpr Duration kRttUnit = 100us;
constexpr Duration kMaxUnusableDuration = 24h * 365;

void WriteNodeId(NodeId id, ByteWriter& writer) { writer.WriteU64(static_cast<uint64_t>(id)); }
NodeId ReadNodeId(ByteReader& reader) { return NodeId{reader.ReadU64()}; }

void WriteSetup(const CircuitSetup& setup, ByteWriter& writer) {
  WriteNodeId(setup.opener, writer);
  writer.WriteU8(static_cast<uint8_t>(setup.relays.size()));
  for (const NodeId relay : setup.relays) {
    WriteNodeId(relay, writer);
  }
  WriteNodeId(setup.responder, writer);
  writer.WriteVarint(setup.circuit_number);
  writer.WriteBlob(setup.initiation);
  if (setup.IsEarly()) {
    writer.WriteU64(setup.key_hint);
  } else {
    writer.WriteBytes(setup.token);
  }
}

CircuitSetup ReadSetup(ByteReader& reader) {
  CircuitSetup setup;
  setup.opener = ReadNodeId(reader);
  setup.relays.resize(reader.ReadBoundedU8(kMaxRelayCount));
  for (NodeId& relay : setup.relays) {
    relay = ReadNodeId(reader);
  }
  setup.responder = ReadNodeId(reader);
  setup.circuit_number = static_cast<uint32_t>(reader.ReadVarint());
  setup.initiation = reader.ReadBlob();
  if (setup.IsEarly()) {
    setup.key_hint = reader.ReadU64();
  } else {
    setup.token = reader.ReadArray<sizeof(SessionToken)>();
  }
  return setup;
}

void WriteCompactFields(const CircuitHeader& header, ByteWriter& writer) {
  const bool is_relayed = header.weight != 0 || header.queue_delay != 0;
  const uint32_t flags = kCompactFlag |
                         (header.priority == Priority::kBulk ? kCompactBulkFlag : 0) |
                         (is_relayed ? kCompactRelayedFlag : 0);
  writer.WriteU24((flags << 16) | (header.packet_number & kPacedNumberMask));
  if (is_relayed) {
    writer.WriteU8(header.weight);
    writer.WriteU8(header.queue_delay);
  }
}

void ReadCompactFields(uint8_t flags, ByteReader& reader, CircuitHeader& header) {
  header.priority = (flags & kCompactBulkFlag) != 0 ? Priority::kBulk : Priority::kLargeMessage;
  header.packet_number = ((uint32_t{flags} << 16) | reader.ReadU16()) & kPacedNumberMask;
  if ((flags & kCompactRelayedFlag) != 0) {
    header.weight = reader.ReadU8();
    header.queue_delay = reader.ReadU8();
  }
}

}  // namespace

void WriteCircuitHeader(const CircuitHeader& header, ByteWriter& writer) {
  writer.WriteU32(header.circuit_id);
  if (IsPaced(header.priority) && !header.HasOptionalParts() && !header.is_rejection) {
    WriteCompactFields(header, writer);
    return;
  }
  writer.WriteU8(static_cast<uint8_t>(header.priority) | (header.setup ? kSetupFlag : 0) |
                 (header.handshake_response.empty() ? 0 : kResponseFlag) |
                 (header.hops ? kHopsFlag : 0) | (header.is_rejection ? kRejectionFlag : 0) |
                 (header.extensions.empty() ? 0 : kExtensionsFlag));
  writer.WriteU24(header.priority == Priority::kInteractive
                      ? (header.packet_number << kShortDelayBits) |
                            (header.queue_delay >> kShortDelayShift)
                      : header.packet_number);
  if (IsPaced(header.priority)) {
    writer.WriteU8(header.weight);
    writer.WriteU8(header.queue_delay);
  }
  if (header.setup) {
    WriteSetup(*header.setup, writer);
  }
  if (!header.handshake_response.empty()) {
    writer.WriteBlob(header.handshake_response);
  }
  if (header.hops) {
    WriteRouteMetrics(*header.hops, writer);
  }
  if (!header.extensions.empty()) {
    writer.WriteBlob(header.extensions);
  }
}

CircuitHeader ReadCircuitHeader(ByteReader& reader) {
  CircuitHeader header;
  header.circuit_id = reader.ReadU32();
  const uint8_t flags = reader.ReadU8();
  if ((flags & kCompactFlag) != 0) {
    ReadCompactFields(flags, reader, header);
    return header;
  }
  header.priority = static_cast<Priority>(flags & kPriorityMask);
  header.is_rejection = (flags & kRejectionFlag) != 0;
  header.packet_number = reader.ReadU24();
  if (header.priority == Priority::kInteractive) {
    header.queue_delay = static_cast<uint8_t>(header.packet_number << kShortDelayShift);
    header.packet_number >>= kShortDelayBits;
  }
  if (IsPaced(header.priority)) {
    header.packet_number &= kPacedNumberMask;
    header.weight = reader.ReadU8();
    header.queue_delay = reader.ReadU8();
  }
  if ((flags & kSetupFlag) != 0) {
    header.setup = ReadSetup(reader);
  }
  if ((flags & kResponseFlag) != 0) {
    header.handshake_response = reader.ReadBlob();
  }
  if ((flags & kHopsFlag) != 0) {
    header.hops = ReadRouteMetrics(reader);
  }
  if ((flags & kExtensionsFlag) != 0) {
    header.extensions = reader.ReadBlob();
  }
  // Each header has one encoding, which kMaxMinimalSize relies on.
  if (IsPaced(header.priority) && !header.HasOptionalParts() && !header.is_rejection) {
    reader.Invalidate();
  }
  return header;
}

bool HasMinimalInteractiveHeader(ByteView packet) {
  return packet.size() > sizeof(CircuitId) &&
         packet[sizeof(CircuitId)] == static_cast<uint8_t>(Priority::kInteractive);
}

void SetQueueDelay(MutableByteView packet, uint8_t queue_delay) {
  const uint8_t flags = packet[sizeof(CircuitId)];
  if ((flags & kCompactFlag) != 0) {
    if ((flags & kCompactRelayedFlag) != 0) {
      packet[CircuitHeader::kMaxMinimalSize - 1] = queue_delay;
    }
  } else if (static_cast<Priority>(flags & kPriorityMask) == Priority::kInteractive) {
    uint8_t& last_byte = packet[kInteractiveHeaderSize - 1];
    last_byte = static_cast<uint8_t>((last_byte >> kShortDelayBits << kShortDelayBits) |
                                     (queue_delay >> kShortDelayShift));
  } else {
    packet[kInteractiveHeaderSize + 1] = queue_delay;  // After the weight.
  }
}

void WriteRouteMetrics(const RouteMetrics& hops, ByteWriter& writer) {
  writer.WriteU8(static_cast<uint8_t>(hops.size()));
  for (const HopMetrics& hop : hops) {
    writer.WriteU16(static_cast<uint16_t>(std::clamp<int64_t>(hop.base_rtt / kRttUnit, 0, 0xffff)));
    writer.WriteU8(EncodeDelay(hop.queue_delay));
    writer.WriteU8(EncodeDelay(hop.relay_wait));
    writer.WriteU16(static_cast<uint16_t>(hop.loss.rate * 0xffff));
    writer.WriteU16(static_cast<uint16_t>(hop.loss.continuation * 0xffff));
    writer.WriteU16(EncodeRate(hop.allowed_rate));
    writer.WriteU16(EncodeRate(hop.available_rate));
    const double prior_share =
        hop.loss.rate > 0 ? std::clamp(hop.loss.prior_rate / hop.loss.rate, 0.0, 1.0) : 0;
    writer.WriteU16(
        static_cast<uint16_t>((std::lround(prior_share * kMaxPriorShare) << kDatagramSizeBits) |
                              std::min(hop.max_datagram_size, kDatagramSizeMask)));
  }
}

RouteMetrics ReadRouteMetrics(ByteReader& reader) {
  RouteMetrics hops(reader.ReadBoundedU8(RouteMetrics::static_capacity));
  for (HopMetrics& hop : hops) {
    hop.base_rtt = reader.ReadU16() * kRttUnit;
    hop.queue_delay = DecodeDelay(reader.ReadU8());
    hop.relay_wait = DecodeDelay(reader.ReadU8());
    hop.loss.rate = reader.ReadU16() / 65535.0;
    hop.loss.continuation = reader.ReadU16() / 65535.0;
    hop.allowed_rate = DecodeRate(reader.ReadU16());
    hop.available_rate = DecodeRate(reader.ReadU16());
    const uint16_t field = reader.ReadU16();
    const double prior_share = static_cast<double>(field >> kDatagramSizeBits) / kMaxPriorShare;
    hop.loss.prior_rate = hop.loss.rate * prior_share;
    hop.max_datagram_size = std::min<uint16_t>(field & kDatagramSizeMask, kMaxDatagramSize);
  }
  return hops;
}

void WriteCircuitNotice(const CircuitNotice& notice, ByteWriter& writer) {
  writer.WriteU32(notice.circuit_id);
  writer.WriteU8(static_cast<uint8_t>(notice.reason));
}

std::optional<CircuitNotice> ParseCircuitNotice(ByteView payload) {
  ByteReader reader(payload);
  const CircuitNotice notice{reader.ReadU32(), CircuitNotice::Reason{reader.ReadU8()}};
  return reader.IsValid() ? std::optional(notice) : std::nullopt;
}

void WriteSessionRejection(const SessionRejection& rejection, ByteWriter& writer) {
  writer.WriteU8(static_cast<uint8_t>(rejection.code));
  writer.WriteVarint(
      static_cast<uint64_t>(std::min(rejection.unusable_duration, kMaxUnusableDuration) / 1ms));
  writer.WriteBytes(rejection.setup_key);
  writer.WriteText(rejection.message);
  writer.WriteU16(static_cast<uint16_t>(rejection.retry_delay / 1ms));
}

SessionRejection ReadSessionRejection(ByteReader& reader) {
  SessionRejection rejection;
  rejection.code = ErrorCode{reader.ReadU8()};
  if (rejection.code > kLastErrorCode) {
    rejection.code = ErrorCode::kConnectionRefused;  // A refusal of a later release.
  }
  const uint64_t milliseconds = reader.ReadVarint();
  if (rejection.code < ErrorCode::kOverloaded ||
      milliseconds > static_cast<uint64_t>(kMaxUnusableDuration / 1ms)) {
    reader.Invalidate();
    return {};
  }
  rejection.unusable_duration = static_cast<int64_t>(milliseconds) * 1ms;
  rejection.setup_key = reader.ReadArray<sizeof(rejection.setup_key)>();
  rejection.message = reader.ReadText();
  rejection.retry_delay = reader.ReadU16() * 1ms;
  return rejection;
}

}  // namespace vantage
