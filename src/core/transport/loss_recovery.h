#pragma once

#include <array>

#include "transport/bulk_ack_policy.h"
#include "transport/circuit_health.h"
#include "transport/circuit_rtt.h"
#include "transport/sent_packets.h"

namespace vantage {

// What a circuit has in flight at all priorities, and when those packets, or the circuit, time out.
class LossRecovery {
 public:
  // What the timeouts depend on outside the circuit.
  struct Margins {
    // As in SessionLimits.
    Duration retransmission{};
    Duration health{};
    // The queue that the next hop announces at its downlink.
    Duration peer_queue_delay{};
    // As in CircuitRtt::GetMaxBulkAge().
    Duration alternative_bulk_rtt = 1h;
    Duration alternative_large_message_rtt = 1h;
    // Of the interactive circuit, if this is another one.
    Duration alternative_interactive_rtt = 1h;
    // Bounds the wait for an acknowledgment, whatever the measured round trips are.
    Duration max_health_timeout = 1h;
  };

  // `probe_size` is that of a padded probe.
  explicit LossRecovery(size_t probe_size) : health_(probe_size) {}

  SentPackets& GetSent(Priority priority) { return sent_[GetIndex(priority)]; }
  const SentPackets& GetSent(Priority priority) const { return sent_[GetIndex(priority)]; }
  CircuitHealth& GetHealth() { return health_; }
  const CircuitHealth& GetHealth() const { return health_; }
  const CircuitRtt& GetRtt() const { return rtt_; }
  void SetInitialRtt(Duration rtt) { rtt_.SetInitialRtt(rtt); }
  // Call for each bulk packet of `size` bytes.
  ReportUrgency SelectBulkUrgency(Instant now, size_t size, bool has_long_tick) {
    return bulk_ack_policy_.SelectUrgency(now, size, has_long_tick);
  }

  // As SentPackets::HandleAck(), and measures the round trip.
  std::optional<SentPackets::AckResult> HandleAck(Instant now, Instant receive_time,
                                                  const AckFrame& ack, StreamMultiplexer& streams);
  // Returns false, changing nothing, if the acknowledgment is too old to show that the route works.
  bool ConfirmHealth(Instant now, const SentPackets::AckResult& result, const Margins& margins);
  SentPackets::LossResult DetectLosses(Instant now, Priority priority, const Margins& margins,
                                       StreamMultiplexer& streams);
  void DeclareAllLost(StreamMultiplexer& streams);

  Instant GetHealthDeadline(Instant now, const Margins& margins) const {
    return health_.GetDeadline(
        std::min(GetHealthTimeout(now, margins), margins.max_health_timeout));
  }
  // Returns `retry_time` of the retry budget, or an earlier time if failure detection needs that.
  Instant LimitRetryTime(Instant now, Instant retry_time, const Margins& margins) const;
  // The earlier of GetHealthDeadline() and when DetectLosses() is next due for any priority.
  Instant GetNextDeadline(Instant now, const Margins& margins) const;

  // The send time of the newest large packet that has been acknowledged.
  Instant GetLargeDeliveryTime() const { return large_delivery_time_; }
  // Packets that were lost although later ones arrived.
  int64_t GetLostCount() const { return lost_count_; }

 private:
  SentPackets::Timing GetTiming(Instant now, Priority priority, const Margins& margins) const;
  Duration GetHealthTimeout(Instant now, const Margins& margins) const;

  std::array<SentPackets, kPriorityCount> sent_{SentPackets(false), SentPackets(false),
                                                SentPackets(true), SentPackets(true)};
  CircuitRtt rtt_;
  CircuitHealth health_;
  BulkAckPolicy bulk_ack_policy_;
  Instant large_delivery_time_ = kDistantPast;
  int64_t lost_count_ = 0;
};

}  // namespace vantage
