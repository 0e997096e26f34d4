#include "emulator/ip_packet.h"

#include <netinet/in.h>

#include "wire/byte_io.h"

namespace vantage::testbed {
namespace {

// RFC 791 and RFC 768.
constexpr size_t kMinHeaderSize = 20;
constexpr size_t kFragmentFieldOffset = 6;
constexpr uint16_t kFragmentOffsetMask = 0x1fff;
constexpr size_t kProtocolOffset = 9;
constexpr size_t kHeaderChecksumOffset = 10;
constexpr size_t kDestinationOffset = 16;
constexpr size_t kUdpChecksumOffset = 6;
constexpr size_t kUdpHeaderSize = 8;

bool IsIpv4(ByteView packet) { return packet.size() >= kMinHeaderSize && packet[0] >> 4 == 4; }

size_t GetHeaderSize(ByteView packet) { return size_t{4} * (packet[0] & 0x0fU); }

bool HasUdpHeader(ByteView packet) {
  return packet[kProtocolOffset] == IPPROTO_UDP &&
         (ByteReader(packet.subspan(kFragmentFieldOffset)).ReadU16() & kFragmentOffsetMask) == 0;
}

// RFC 1071. The checksum field of `header` is zero.
void SetHeaderChecksum(MutableByteView header) {
  uint32_t sum = 0;
  for (ByteReader reader(header); !reader.IsEmpty();) {
    sum += reader.ReadU16();
    sum = (sum & 0xffff) + (sum >> 16);
  }
  ByteWriter(header.subspan(kHeaderChecksumOffset)).WriteU16(static_cast<uint16_t>(~sum));
}

}  // namespace

std::optional<NodeIndex> FindDestinationNode(ByteView packet, size_t node_count) {
  if (!IsIpv4(packet)) {
    return std::nullopt;
  }
  const NodeIndex node =
      ByteReader(packet.subspan(kDestinationOffset)).ReadU32() - GetNodeAddress(0);
  return node < node_count ? std::optional(node) : std::nullopt;
}

ByteView GetUdpPayload(ByteView packet) {
  if (!IsIpv4(packet) || !HasUdpHeader(packet)) {
    return {};
  }
  return packet.subspan(std::min(packet.size(), GetHeaderSize(packet) + kUdpHeaderSize));
}

Bytes BuildUdpPacket(NodeIndex source, NodeIndex destination, uint16_t port, ByteView payload) {
  constexpr uint16_t kVersionAndHeaderLength = 0x4500;
  constexpr uint8_t kTimeToLive = 64;
  Bytes packet(kMinHeaderSize + kUdpHeaderSize + payload.size());
  ByteWriter writer{MutableByteView(packet)};
  writer.WriteU16(kVersionAndHeaderLength);
  writer.WriteU16(static_cast<uint16_t>(packet.size()));
  writer.WriteU32(0);  // Identification and fragment offset.
  writer.WriteU8(kTimeToLive);
  writer.WriteU8(IPPROTO_UDP);
  writer.WriteU16(0);
  writer.WriteU32(GetNodeAddress(source));
  writer.WriteU32(GetNodeAddress(destination));
  SetHeaderChecksum(MutableByteView(packet).first(kMinHeaderSize));
  writer.WriteU16(port);
  writer.WriteU16(port);
  writer.WriteU16(static_cast<uint16_t>(kUdpHeaderSize + payload.size()));
  writer.WriteU16(0);
  writer.WriteBytes(payload);
  return packet;
}

void ClearUdpChecksum(MutableByteView packet) {
  if (IsIpv4(packet) && HasUdpHeader(packet) &&
      GetHeaderSize(packet) + kUdpHeaderSize <= packet.size()) {
    std::ranges::fill(packet.subspan(GetHeaderSize(packet) + kUdpChecksumOffset, 2), 0);
  }
}

void CorruptPayload(MutableByteView packet, uint32_t bit_index) {
  if (!IsIpv4(packet)) {
    return;
  }
  const size_t payload_offset = GetHeaderSize(packet) + (HasUdpHeader(packet) ? kUdpHeaderSize : 0);
  if (payload_offset >= packet.size()) {
    return;
  }
  ClearUdpChecksum(packet);
  const MutableByteView payload = packet.subspan(payload_offset);
  payload[(bit_index / 8) % payload.size()] ^= static_cast<uint8_t>(1U << (bit_index % 8));
}

}  // namespace vantage::testbed
