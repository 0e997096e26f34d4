#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>

#include "base/counters.h"
#include "link/link.h"
#include "relay/owner_priority.h"
#include "relay/packet_pool.h"
#include "relay/rate_cap.h"
#include "relay/relay_quota.h"

namespace vantage {

class RelayQueue;

// What all relay queues of a node share: packet buffers, the rate cap and the quota.
class RelayResources {
 public:
  using WaitHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  RelayResources(Runtime& runtime, NodeCounters& counters, const RelayQuota& quota);

  // If `reserves_bulk`, requests that fill the cap leave the paced priorities a part of it.
  void SetMaxRates(const SpareRates& max_rates, bool reserves_bulk);
  Bandwidth GetMaxPacedRate() const { return bulk_cap_.GetRate(); }
  PacketPool& GetPool() { return pool_; }
  // See LinkContext::try_charge_resend.
  bool TryChargeResend(size_t ip_size);

 private:
  friend class RelayQueue;

  // Returns false, and activates `queue` later, if the rate cap holds it back.
  bool CheckRateCap(RelayQueue& queue);
  void ActivateWaitingQueues();
  void ChargePacket(Priority priority, size_t ip_size);

  Runtime& runtime_;
  NodeCounters& counters_;
  const RelayQuota& quota_;
  PacketPool pool_;
  // Each is charged for the packets of all priorities.
  RateCap bulk_cap_;
  RateCap interactive_cap_;
  // Charged only for the paced priorities.
  RateCap reserved_bulk_cap_;
  bool reserves_bulk_ = false;
  boost::intrusive::list<WaitHook, boost::intrusive::constant_time_size<false>> waiting_queues_;
  Timer release_timer_;
};

// The packets of one priority of one direction of a relayed circuit. A relay never waits for a
// missing packet, so a loss delays no other stream.
class RelayQueue final : public PacketSource, public RelayResources::WaitHook {
 public:
  // `weight_factor` is the part of a circuit's declared weight that this relay grants.
  RelayQueue(RelayResources& resources, EgressPort& port, Priority priority, double weight_factor)
      : PacketSource(port, priority), resources_(resources), weight_factor_(weight_factor) {}
  ~RelayQueue() override;

  // Appends an empty packet for the caller to fill. Returns null, and counts a drop, if the queue
  // is full.
  RelayedPacket* AppendPacket();
  // `declared_code` is the encoded weight in a bulk header.
  void SetWeight(uint8_t declared_code);
  // Limits this queue alone, beside the node's rate cap.
  void SetMaxRate(Bandwidth max_rate);
  // How long the oldest packet has waited.
  Duration GetWaitTime() const;
  // How long the queue has not been empty.
  Duration GetBacklogTime() const;

  bool HasPacket() override;
  void WritePacket(OutgoingPayload& payload) override;
  double GetWeight() const override { return weight_; }
  double GetWeightFactor() const override { return weight_factor_; }
  double GetBacklogBytes() const override {
    return static_cast<double>(packets_.size()) * kFullPacketSize;
  }

 private:
  friend class RelayResources;

  bool IsOldestPacketExpired() const;
  void PopPacket();

  RelayResources& resources_;
  RelayedPacketList packets_;
  // Null without SetMaxRate(), as for nearly all queues.
  std::unique_ptr<RateCap> own_cap_;
  Instant backlog_start_;
  Duration reported_wait_{};
  double weight_factor_;
  uint8_t weight_code_ = 0;
  double weight_ = 1;
};

}  // namespace vantage
