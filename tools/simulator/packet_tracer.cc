#include "simulator/packet_tracer.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "wire/circuit_packet.h"
#include "wire/link_packet.h"

namespace vantage::testbed {
namespace {

constexpr Duration kRotationInterval = 3s;

struct CircuitPacketId {
  uint64_t ciphertext_prefix = 0;
  Priority priority = Priority::kUrgent;
};

std::optional<CircuitPacketId> IdentifyCircuitPacket(ByteView datagram, bool includes_bulk) {
  if (!IsLinkPacket(datagram)) {
    return std::nullopt;
  }
  ByteReader reader(datagram);
  const PayloadKind kind = ReadLinkHeader(reader).payload_kind;
  if (kind != PayloadKind::kCircuit && (kind != PayloadKind::kCircuitBulk || !includes_bulk)) {
    return std::nullopt;
  }
  const Priority priority = ReadCircuitHeader(reader).priority;
  return CircuitPacketId{.ciphertext_prefix = reader.ReadU64(), .priority = priority};
}

}  // namespace

PacketTracer::PacketTracer(Simulator& simulator, size_t request_count, bool counts_bytes)
    : simulator_(simulator),
      requests_(simulator.IsShard() ? 0 : request_count),
      byte_counts_(counts_bytes ? simulator.GetScenario().nodes.size() : 0) {
  if (!simulator.IsShard()) {
    simulator.AddObserver(*this);
  }
}

MessageTrace& PacketTracer::GetMessage(const Exchange& exchange, bool is_request) {
  RequestTrace& trace = requests_.at(exchange.index);
  return is_request ? trace.request : trace.response;
}

void PacketTracer::RecordWrite(const Exchange& exchange, bool is_request) {
  if (exchange.kind == ExchangeKind::kRequest && !requests_.empty()) {
    Duration& write_time = GetMessage(exchange, is_request).write_time;
    write_time = std::min(write_time, simulator_.GetNow());
  }
}

void PacketTracer::AddStreamData(const Exchange& exchange, bool is_request, size_t size,
                                 bool is_retransmission) {
  const ByteCategory category = exchange.kind == ExchangeKind::kBulk
                                    ? ByteCategory::kBulkPayload
                                    : ByteCategory::kInteractivePayload;
  pending_.payload_bytes.at(
      static_cast<size_t>(is_retransmission ? ByteCategory::kRetransmission : category)) += size;
  if (exchange.kind != ExchangeKind::kRequest || requests_.empty()) {
    return;
  }
  MessageTrace& message = GetMessage(exchange, is_request);
  pending_.messages.push_back(&message);
  if (is_retransmission) {
    ++message.retransmission_count;
    return;
  }
  ++message.packet_count;
  message.last_send = simulator_.GetNow();
  message.first_send = std::min(message.first_send, message.last_send);
}

PacketTracer::PacketView PacketTracer::Inspect(const NetworkPacket& packet) const {
  if (packet.data.empty()) {
    return {.category = ByteCategory::kCrossTraffic};
  }
  const auto id = IdentifyCircuitPacket(packet.data, !byte_counts_.empty() || has_bulk_messages_);
  if (!id) {
    return {};
  }
  for (const ContentsTable& table : tables_) {
    if (const auto found = table.find(id->ciphertext_prefix); found != table.end()) {
      return {.contents = &found->second, .category = ByteCategory::kHeader};
    }
  }
  return {.category =
              IsErasureCoded(id->priority) ? ByteCategory::kRepair : ByteCategory::kCircuitControl};
}

bool PacketTracer::IsCounting() const {
  const Scenario& scenario = simulator_.GetScenario();
  return !byte_counts_.empty() && simulator_.GetNow() >= scenario.warmup &&
         simulator_.GetNow() < scenario.duration;
}

void PacketTracer::CountBytes(const NetworkPacket& packet, PacketView view, ByteCounts& counts) {
  uint64_t remaining = packet.size;
  for (size_t index = 0; view.contents != nullptr && index < view.contents->payload_bytes.size();
       ++index) {
    counts.at(index) += view.contents->payload_bytes.at(index);
    remaining -= view.contents->payload_bytes.at(index);
  }
  counts.at(static_cast<size_t>(view.category)) += remaining;
}

void PacketTracer::HandleWritten(const NetworkPacket& packet) {
  if (simulator_.GetNow() >= rotation_time_) {
    std::swap(tables_[0], tables_[1]);
    tables_[0].clear();
    rotation_time_ = simulator_.GetNow() + kRotationInterval;
  }
  const bool has_payload = pending_.payload_bytes != Contents().payload_bytes;
  if (!pending_.messages.empty() || (has_payload && !byte_counts_.empty())) {
    if (const auto id = IdentifyCircuitPacket(packet.data, true)) {
      has_bulk_messages_ |= IsPaced(id->priority);
      tables_[0][id->ciphertext_prefix] = pending_;
    }
  }
  pending_.messages.clear();
  pending_.payload_bytes = {};
}

void PacketTracer::HandleSent(const NetworkPacket& packet) {
  if (IsCounting()) {
    CountBytes(packet, Inspect(packet), byte_counts_[packet.source].sent);
  }
}

void PacketTracer::HandleDropped(const NetworkPacket& packet, DropReason /*reason*/) {
  if (const Contents* contents = Inspect(packet).contents) {
    for (MessageTrace* message : contents->messages) {
      ++message->lost_count;
    }
  }
  if (IsCounting()) {
    byte_counts_[packet.source].dropped += packet.size;
  }
}

void PacketTracer::HandleDelivered(const NetworkPacket& packet) {
  const PacketView view = Inspect(packet);
  if (view.contents != nullptr) {
    for (MessageTrace* message : view.contents->messages) {
      message->max_queue_delay = std::max(message->max_queue_delay, packet.queue_delay);
      message->lost_count += packet.corruption != 0 ? 1 : 0;
    }
  }
  if (IsCounting()) {
    CountBytes(packet, view, byte_counts_[packet.destination].delivered);
  }
}

}  // namespace vantage::testbed
