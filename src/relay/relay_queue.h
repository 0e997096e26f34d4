#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "base/datagram_sink.h"
#include "base/ring_queue.h"
#include "congestion/token_bucket.h"
#include "link/link.h"
#include "relay/owner_priority.h"
#include "relay/relay_quota.h"

namespace vantage {

class RelayQueue;

// What all relay queues of a node share: packet buffers, the rate cap and the quota.
class RelayResources {
 public:
  struct Packet {
    Instant enqueue_time;
    // Accumulated before this node. Bulk lane only.
    std::optional<Duration> queue_delay;
    PayloadKind kind = PayloadKind::kCircuit;
    ReportUrgency urgency = ReportUrgency::kPrompt;
    size_t size = 0;
    std::array<uint8_t, kMaxDatagramSize> bytes;
  };
  using WaitHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  RelayResources(Runtime& runtime, NodeCounters& counters, const RelayQuota& quota);

  void SetMaxRates(const SpareRates& max_rates) { max_rates_ = max_rates; }

 private:
  friend class RelayQueue;

  // Returns null if the node's buffers are used up. Bulk leaves a reserve for the other lanes.
  std::unique_ptr<Packet> AllocatePacket(Lane lane);
  void ReleasePacket(std::unique_ptr<Packet> packet);
  // Returns false, and activates `queue` later, if the rate cap holds it back.
  bool CheckRateCap(RelayQueue& queue);
  void ChargeRateCaps(size_t size);
  void ActivateWaitingQueues();

  Runtime& runtime_;
  NodeCounters& counters_;
  const RelayQuota& quota_;
  size_t allocated_count_ = 0;
  std::vector<std::unique_ptr<Packet>> free_packets_;

  SpareRates max_rates_;
  // Each is charged for the packets of all lanes.
  TokenBucket bulk_budget_;
  TokenBucket interactive_budget_;
  boost::intrusive::list<WaitHook, boost::intrusive::constant_time_size<false>> waiting_queues_;
  Timer release_timer_;
};

// The packets of one lane of one direction of a relayed circuit. A relay never waits for a missing
// packet, so a loss delays no other stream.
class RelayQueue final : public PacketSource, public RelayResources::WaitHook {
 public:
  // `weight_factor` is the part of a circuit's declared weight that this relay grants.
  RelayQueue(RelayResources& resources, EgressPort& port, Lane lane, double weight_factor)
      : PacketSource(port, lane), resources_(resources), weight_factor_(weight_factor) {}
  ~RelayQueue() override;

  // Appends an empty packet for the caller to fill. Returns null, and counts a drop, if the queue
  // is full.
  RelayResources::Packet* AppendPacket();
  // `declared_code` is the encoded weight in a bulk header.
  void SetWeight(uint8_t declared_code);
  // How long the oldest packet has waited.
  Duration GetWaitTime() const;
  // How long the queue has not been empty.
  Duration GetBacklogTime() const;

  bool HasPacket() override;
  void WritePacket(OutgoingPayload& payload) override;
  double GetWeight() const override { return weight_ * weight_factor_; }

 private:
  void PopPacket();

  RelayResources& resources_;
  RingQueue<std::unique_ptr<RelayResources::Packet>> packets_;
  Instant backlog_start_;
  double weight_factor_;
  uint8_t weight_code_ = 0;
  double weight_ = 1;
};

}  // namespace vantage
