#pragma once

#include <algorithm>
#include <array>

#include "link/link.h"
#include "transport/received_packets.h"
#include "wire/circuit_packet.h"

namespace vantage {

// Records the packets that a circuit receives, and decides when they are acknowledged.
class AckScheduler {
 public:
  const ReceivedPackets& GetReceived(Priority priority) const {
    return received_[GetIndex(priority)];
  }
  // `number` must be fresh. Returns when this packet must be acknowledged, or kDistantFuture.
  // That of an urgent request waits `reply_delay` longer for the reply.
  Instant AddPacket(Instant now, const CircuitHeader& header, uint64_t number,
                    const PacketFrames& frames, const IncomingPayload& payload, Duration rtt,
                    const BatchGrid& grid = {}, Duration reply_delay = {});
  // WriteAcks() would acknowledge bulk and nothing else.
  bool HasOnlyBulk() const;
  // When WriteAcks() is due, or kDistantFuture.
  // That of an urgent request waits `reply_delay` longer for the reply.
  Instant GetDeadline() const { return deadline_; }
  void SetLongTick(bool has_long_tick) { has_long_tick_ = has_long_tick; }
  void LimitDeadline(Instant deadline) { deadline_ = std::min(deadline_, deadline); }
  void WriteAcks(Instant now, ByteWriter& writer);

  // The next acknowledgment decides whether the peer gives up the circuit, so it is repeated.
  void MarkCritical() { is_critical_ = true; }
  bool IsCritical() const { return is_critical_; }
  void PrefetchState() const {
    for (const ReceivedPackets& received : received_) {
      received.PrefetchState();
    }
  }

 private:
  Duration GetBulkDelay(Instant now, Priority priority, ReportUrgency urgency, Duration rtt) const;

  std::array<ReceivedPackets, kPriorityCount> received_;
  Instant last_ack_time_ = kDistantPast;
  Instant deadline_ = kDistantFuture;
  bool is_critical_ = false;
  bool has_long_tick_ = false;
};

}  // namespace vantage
