#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "network/exchange.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// One direction of a request.
struct MessageTrace {
  Duration write_time = kNever;  // When the application started writing it.
  Duration first_send = kNever;
  Duration last_send = kNever;  // Retransmissions excluded.
  Duration max_queue_delay{};   // In the network's FIFOs, on any one hop.
  uint16_t packet_count = 0;
  uint16_t lost_count = 0;
  uint16_t retransmission_count = 0;
};

struct RequestTrace {
  MessageTrace request;
  MessageTrace response;
};

enum class ByteCategory : uint8_t {
  kBulkPayload,
  kInteractivePayload,
  kRetransmission,
  kHeader,          // All else in a packet that has payload.
  kRepair,          // Interactive-priority packets without payload.
  kCircuitControl,  // Other circuit packets without payload: acknowledgments, copies and probes.
  kLinkControl,
  kCrossTraffic,
};
using ByteCounts = std::array<uint64_t, static_cast<size_t>(ByteCategory::kCrossTraffic) + 1>;

// IP bytes between the warm-up and the end of the scenario.
struct NodeByteCounts {
  ByteCounts sent{};
  ByteCounts delivered{};
  uint64_t dropped = 0;  // Of those sent.
};

// Attributes packets to the workload. The sender reports the stream data that it writes into a
// packet; relays leave the ciphertext alone, so that identifies the packet on later hops.
class PacketTracer final : public PacketObserver {
 public:
  // `counts_bytes` costs a table entry per bulk packet. A shard sees only a part of each packet's
  // way, so on one the tracer does nothing.
  PacketTracer(Simulator& simulator, size_t request_count, bool counts_bytes);

  // The data goes into the next packet that is written.
  void AddStreamData(const Exchange& exchange, bool is_request, size_t size,
                     bool is_retransmission);
  void RecordWrite(const Exchange& exchange, bool is_request);

  void HandleWritten(const NetworkPacket& packet) override;
  void HandleSent(const NetworkPacket& packet) override;
  void HandleDropped(const NetworkPacket& packet, DropReason reason) override;
  void HandleDelivered(const NetworkPacket& packet) override;

  const std::vector<RequestTrace>& GetRequests() const { return requests_; }
  // Empty unless `counts_bytes`.
  const std::vector<NodeByteCounts>& GetByteCounts() const { return byte_counts_; }

 private:
  struct Contents {
    boost::container::small_vector<MessageTrace*, 1> messages;
    std::array<uint16_t, 3> payload_bytes{};  // By ByteCategory.
  };
  struct PacketView {
    const Contents* contents = nullptr;
    ByteCategory category = ByteCategory::kLinkControl;  // Of the bytes outside `contents`.
  };
  using ContentsTable = boost::unordered_flat_map<uint64_t, Contents>;

  MessageTrace& GetMessage(const Exchange& exchange, bool is_request);
  PacketView Inspect(const NetworkPacket& packet) const;
  bool IsCounting() const;
  static void CountBytes(const NetworkPacket& packet, PacketView view, ByteCounts& counts);

  const Simulator& simulator_;
  std::vector<RequestTrace> requests_;
  std::vector<NodeByteCounts> byte_counts_;
  Contents pending_;
  // Until the table has a bulk-priority packet, that priority needs no lookup.
  bool has_bulk_messages_ = false;
  // By the first bytes of the ciphertext. The older table is discarded every few seconds.
  std::array<ContentsTable, 2> tables_;
  Duration rotation_time_{};
};

}  // namespace vantage::testbed
