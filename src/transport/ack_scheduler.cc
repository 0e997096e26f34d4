#include "transport/ack_scheduler.h"

#include <algorithm>

#include "transport/circuit_rtt.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr size_t kMaxAckSize = 110;
// Repair packets end a flight, so its acknowledgment waits only for the rest of their batch.
constexpr Duration kRepairAckDelay = 1ms;
constexpr size_t kBulkPacketsPerAck = 6;
// Keeps the losses of one interval within the ranges of one frame.
constexpr size_t kMaxBulkPacketsPerAck = 120;

}  // namespace

Instant AckScheduler::AddPacket(Instant now, const CircuitHeader& header, uint64_t number,
                                const PacketFrames& frames, const IncomingPayload& payload,
                                Duration rtt) {
  const Lane lane = header.lane;
  ReceivedPackets& received = received_[GetIndex(lane)];
  uint8_t queue_delay = header.queue_delay;
  if (IsPaced(lane) && payload.queue_delay > Duration::zero()) {
    queue_delay = EncodeDelay(DecodeDelay(queue_delay) + payload.queue_delay);
  }
  // The acknowledgment of a reply often leaves before its last repair packets arrive.
  const bool is_redundant =
      lane == Lane::kInteractive && frames.repair &&
      received.HasAll(frames.repair->first_packet_number, frames.repair->source_count);
  received.AddPacket(number, payload.receive_time, frames.IsAckEliciting() && !is_redundant,
                     queue_delay);
  if (!frames.IsAckEliciting() || received.GetUnacknowledgedCount() == 0) {
    return kDistantFuture;
  }
  Instant deadline = now;
  if (IsPaced(lane)) {
    deadline += GetBulkDelay(now, lane, payload.urgency, rtt);
  } else if (lane == Lane::kInteractive) {
    deadline += frames.repair ? kRepairAckDelay : kInteractiveAckDelay;
  } else if (!frames.stream_frames.empty()) {
    deadline += kUrgentAckDelay;
  }
  deadline_ = std::min(deadline_, deadline);
  return deadline;
}

Duration AckScheduler::GetBulkDelay(Instant now, Lane lane, ReportUrgency urgency,
                                    Duration rtt) const {
  const size_t count = GetReceived(lane).GetUnacknowledgedCount();
  const Duration min_interval = std::clamp<Duration>(rtt / 8, 2ms, kBulkAckDelay / 2);
  if (count >= kMaxBulkPacketsPerAck ||
      (count >= kBulkPacketsPerAck && now - last_ack_time_ >= min_interval)) {
    return {};
  }
  return urgency == ReportUrgency::kLazy ? kLazyBulkAckDelay : kBulkAckDelay;
}

void AckScheduler::WriteAcks(Instant now, ByteWriter& writer) {
  for (const Lane lane : kLanes) {
    if (ReceivedPackets& received = received_[GetIndex(lane)];
        received.GetUnacknowledgedCount() > 0) {
      WriteAckFrame(received.TakeAck(now, lane), kMaxAckSize, writer);
      last_ack_time_ = now;
    }
  }
  deadline_ = kDistantFuture;
  is_critical_ = false;
}

}  // namespace vantage
