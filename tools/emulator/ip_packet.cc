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
constexpr size_t kDestinationOffset = 16;
constexpr size_t kUdpChecksumOffset = 6;
constexpr size_t kUdpHeaderSize = 8;

bool IsIpv4(ByteView packet) { return packet.size() >= kMinHeaderSize && packet[0] >> 4 == 4; }

size_t GetHeaderSize(ByteView packet) { return size_t{4} * (packet[0] & 0x0fU); }

bool HasUdpHeader(ByteView packet) {
  return packet[kProtocolOffset] == IPPROTO_UDP &&
         (ByteReader(packet.subspan(kFragmentFieldOffset)).ReadU16() & kFragmentOffsetMask) == 0;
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
