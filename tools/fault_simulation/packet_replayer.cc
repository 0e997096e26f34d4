#include "fault_simulation/packet_replayer.h"

namespace vantage::testbed {
namespace {

constexpr size_t kMaxCapturedCount = 20'000;
constexpr Duration kMeanDelay = 6s;
constexpr double kSpoofProbability = 0.25;

}  // namespace

LinkTable& GetLinkTable(const Node& node) {
  return static_cast<LinkTable&>(const_cast<Neighbors&>(node.GetNeighbors()));
}

PacketReplayer::PacketReplayer(Simulator& simulator, const Options& options, uint64_t seed)
    : simulator_(simulator), options_(options), random_(seed) {
  simulator.SetPacketFilter([this](const NetworkPacket& packet) { return FilterPacket(packet); });
}

bool PacketReplayer::FilterPacket(const NetworkPacket& packet) {
  if (captured_.size() < kMaxCapturedCount &&
      random_.DrawFraction() < options_.capture_probability) {
    captured_.push_back(packet);
  }
  if (random_.DrawFraction() < options_.delay_probability) {
    simulator_.InjectPacket(simulator_.GetNow() + random_.DrawInterval(kMeanDelay, 1), packet);
    return false;
  }
  return true;
}

void PacketReplayer::ReplayPackets(double probability, Duration duration) {
  const size_t node_count = simulator_.GetScenario().nodes.size();
  for (size_t index = 0; index < captured_.size(); ++index) {
    if (random_.DrawFraction() >= probability) {
      continue;
    }
    const NetworkPacket& packet = captured_[index];
    const bool is_spoofed = random_.DrawFraction() < kSpoofProbability;
    const NodeIndex source = is_spoofed ? random_() % node_count : packet.source;
    const double fraction = static_cast<double>(index) / static_cast<double>(captured_.size());
    const Duration time = simulator_.GetNow() + Scale(duration, fraction);
    simulator_.InjectPacket(
        time, is_spoofed ? simulator_.MakePacket(source, packet.destination, packet.data) : packet);
    simulator_.Schedule(time, [this, index, source] { ReplayAsMember(captured_[index], source); });
  }
}

void PacketReplayer::ReplayAsMember(const NetworkPacket& packet, NodeIndex source) {
  ByteReader reader(packet.data);
  const LinkHeader link_header = ReadLinkHeader(reader);
  const Node* node = simulator_.WakeNode(source);
  if (!IsLinkPacket(packet.data) || link_header.payload_kind != PayloadKind::kCircuit ||
      node == nullptr || source == packet.destination) {
    return;
  }
  ByteView body = reader.PeekRemaining().first(packet.data.size() - Link::kOverhead);
  if (DelayReport report; link_header.has_report) {
    body = body.first(ParseTrailingDelayReport(body, report).value());
  }
  ByteReader body_reader(body);
  CircuitHeader header = ReadCircuitHeader(body_reader);
  // Only packets that carry a setup can create state.
  if (!header.setup) {
    return;
  }
  if (source != packet.source) {
    header.circuit_id = static_cast<CircuitId>(random_());
    header.setup->relays = {simulator_.GetId(source)};
  }
  Bytes payload;
  ByteWriter writer(payload);
  WriteCircuitHeader(header, writer);
  writer.WriteBytes(body_reader.PeekRemaining());
  if (payload.size() + Link::kOverhead <= kBaseDatagramSize) {
    GetLinkTable(*node)
        .AcquireNeighbor(simulator_.GetId(packet.destination))
        ->SendPayload(PayloadKind::kCircuit, payload);
    replayed_setup_count_ += header.setup->IsEarly() ? 1 : 0;
  }
}

}  // namespace vantage::testbed
