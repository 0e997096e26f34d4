#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "network/scenario.h"

namespace vantage::testbed {

// Returns the node's IPv4 address in host byte order. Node 0 is 10.0.0.1.
constexpr uint32_t GetNodeAddress(NodeIndex node) { return 0x0a000001 + node; }

// Returns the node that `packet` is addressed to; empty if it is not IPv4 or no node has the
// address.
std::optional<NodeIndex> FindDestinationNode(ByteView packet, size_t node_count);

// Returns the payload of an IPv4 UDP packet; empty for any other packet.
ByteView GetUdpPayload(ByteView packet);

// Returns an IPv4 UDP packet, without a UDP checksum, between `port` of two nodes.
Bytes BuildUdpPacket(NodeIndex source, NodeIndex destination, uint16_t port, ByteView payload);

// Marks an IPv4 UDP packet as having no checksum. Leaves other packets unchanged.
void ClearUdpChecksum(MutableByteView packet);

// Flips bit (`bit_index` modulo the bit count) of an IPv4 packet's payload. For UDP that is the
// datagram's payload, and the checksum is cleared so that the application sees the damage.
void CorruptPayload(MutableByteView packet, uint32_t bit_index);

}  // namespace vantage::testbed
