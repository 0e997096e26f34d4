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
// At a node with a long SendTick, whose sources send turns of about six packets.
constexpr size_t kLazyPacketsPerAck = 40;
// Keeps the losses of one interval within the ranges of one frame.
constexpr size_t kMaxBulkPacketsPerAck = 120;

Duration GetMaxBulkDelay(ReportUrgency urgency) {
  return urgency == ReportUrgency::kLazy ? kLazyBulkAckDelay : kBulkAckDelay;
}

}  // namespace

Instant AckScheduler::AddPacket(Instant now, const CircuitHeader& header, uint64_t number,
                                const PacketFrames& frames, const IncomingPayload& payload,
                                Duration rtt, const BatchGrid& grid, Duration reply_delay) {
  const Priority priority = header.priority;
  ReceivedPackets& received = received_[GetIndex(priority)];
  uint8_t queue_delay = header.queue_delay;
  if (IsPaced(priority) && payload.queue_delay > Duration::zero()) {
    queue_delay = EncodeDelay(DecodeDelay(queue_delay) + payload.queue_delay);
  }
  // The acknowledgment of a reply often leaves before its last repair packets arrive.
  const bool is_redundant =
      priority == Priority::kInteractive && frames.repair &&
      received.HasAll(frames.repair->first_packet_number, frames.repair->source_count);
  received.AddPacket(number, payload.receive_time, frames.IsAckEliciting() && !is_redundant,
                     queue_delay);
  if (!frames.IsAckEliciting() || received.GetUnacknowledgedCount() == 0) {
    return kDistantFuture;
  }
  Instant deadline = now;
  if (priority == Priority::kBulk && grid.IsActive() &&
      received.GetUnacknowledgedCount() < kMaxBulkPacketsPerAck) {
    deadline = std::max(
        now, grid.GetFeedbackTime(payload.receive_time + GetMaxBulkDelay(payload.urgency)));
  } else if (IsPaced(priority)) {
    deadline += GetBulkDelay(now, priority, payload.urgency, rtt);
  } else if (priority == Priority::kInteractive) {
    deadline += frames.repair ? kRepairAckDelay : kInteractiveAckDelay;
  } else if (!frames.stream_frames.empty()) {
    deadline += kUrgentAckDelay + reply_delay;
  }
  deadline_ = std::min(deadline_, deadline);
  return deadline;
}

Duration AckScheduler::GetBulkDelay(Instant now, Priority priority, ReportUrgency urgency,
                                    Duration rtt) const {
  const size_t count = GetReceived(priority).GetUnacknowledgedCount();
  const Duration min_interval = std::clamp<Duration>(rtt / 8, 2ms, kBulkAckDelay / 2);
  if (count >= kMaxBulkPacketsPerAck ||
      (count >= (urgency == ReportUrgency::kLazy && has_long_tick_ ? kLazyPacketsPerAck
                                                                   : kBulkPacketsPerAck) &&
       now - last_ack_time_ >= min_interval)) {
    return {};
  }
  return GetMaxBulkDelay(urgency);
}

bool AckScheduler::HasOnlyBulk() const {
  return std::ranges::all_of(kPriorities, [&](Priority priority) {
    return (GetReceived(priority).GetUnacknowledgedCount() > 0) == (priority == Priority::kBulk);
  });
}

void AckScheduler::WriteAcks(Instant now, ByteWriter& writer) {
  for (const Priority priority : kPriorities) {
    if (ReceivedPackets& received = received_[GetIndex(priority)];
        received.GetUnacknowledgedCount() > 0) {
      WriteAckFrame(received.TakeAck(now, priority), kMaxAckSize, writer);
      last_ack_time_ = now;
    }
  }
  deadline_ = kDistantFuture;
  is_critical_ = false;
}

}  // namespace vantage
