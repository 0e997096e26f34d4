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

void CorruptPayload(MutableByteView packet, uint32_t bit_index) {
  if (!IsIpv4(packet)) {
    return;
  }
  const size_t header_size = size_t{4} * (packet[0] & 0x0fU);
  const bool is_udp = HasUdpHeader(packet);
  const size_t payload_offset = header_size + (is_udp ? kUdpHeaderSize : 0);
  if (payload_offset >= packet.size()) {
    return;
  }
  if (is_udp) {
    std::ranges::fill(packet.subspan(header_size + kUdpChecksumOffset, 2), 0);
  }
  const MutableByteView payload = packet.subspan(payload_offset);
  payload[(bit_index / 8) % payload.size()] ^= static_cast<uint8_t>(1U << (bit_index % 8));
}

}  // namespace vantage::testbed
