#include "office_load/office_link.h"

#include <unistd.h>

#include <array>

#include "emulator/ip_packet.h"

namespace vantage::testbed {

OfficeLink::OfficeLink(const Simulator& addresses, PacketExchange& exchange,
                       TimingHistogram& timing_error)
    : addresses_(addresses),
      exchange_(exchange),
      timing_error_(timing_error),
      shard_index_(exchange.GetShardIndex(exchange.GetOffice())),
      namespace_(GetNodeAddress(exchange.GetOffice())),
      model_(addresses.GetScenario(), exchange.MarkNodes(shard_index_)) {}

void OfficeLink::ForwardPackets(Duration now) {
  const NodeIndex office = exchange_.GetOffice();
  const int tun = namespace_.GetTunDescriptor();
  std::array<uint8_t, kEmulatedMtu> buffer{};
  for (ssize_t size = 0; (size = read(tun, buffer.data(), buffer.size())) > 0;) {
    const ByteView ip_packet = ByteView(buffer).first(static_cast<size_t>(size));
    const auto destination = FindDestinationNode(ip_packet, addresses_.GetScenario().nodes.size());
    if (const ByteView payload = GetUdpPayload(ip_packet); destination && !payload.empty()) {
      NetworkPacket packet = addresses_.MakePacket(office, *destination, CopyBytes(payload));
      packet.size = static_cast<uint32_t>(size);
      model_.Send(std::move(packet), now);
    }
  }
  for (NetworkPacket& packet : exchange_.TakePackets(shard_index_)) {
    model_.Receive(std::move(packet));
  }
  while (std::optional<NetworkPacket> packet = model_.Poll(now)) {
    if (packet->destination != office) {
      exchange_.PostPacket(*std::move(packet));
      continue;
    }
    timing_error_.AddSample(now - packet->time);
    const Bytes ip_packet =
        BuildUdpPacket(packet->source, office, addresses_.GetAddress(office).port, packet->data);
    CheckSystemCall(write(tun, ip_packet.data(), ip_packet.size()), "write to wan0");
  }
}

}  // namespace vantage::testbed
