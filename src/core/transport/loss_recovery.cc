#include "transport/loss_recovery.h"

#include <algorithm>

#include "base/token_bucket.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr Duration kMinHealthTimeout = 50ms;
// Margins and the retry budget reflect what the peer announced before the failure. Whatever that
// was, two timeouts and a race of new circuits must fit in the 3 s of P2. Only measured round trips
// lead beyond this.
constexpr Duration kMaxExtendedHealthTimeout = 850ms;
constexpr Duration kMinStaleAge = 1s;
// The retransmission margin for a queue of 50 ms, which may grow faster than the margin follows.
constexpr Duration kLongQueueMargin = 150ms;
// As the largest margin for lateness.
constexpr Duration kMaxQueueMargin = 500ms;
// A circuit that the session has left must not hold requests for as long as its queue grows.
constexpr Duration kMaxFormerCircuitAge = 700ms;

}  // namespace

std::optional<SentPackets::AckResult> LossRecovery::HandleAck(Instant now, Instant receive_time,
                                                              const AckFrame& ack,
                                                              StreamMultiplexer& streams) {
  const auto result = GetSent(ack.priority).HandleAck(now, ack, streams);
  if (!result) {
    return std::nullopt;
  }
  if (const std::optional<Instant> send_time = result->highest_send_time) {
    rtt_.AddSample(now, ack.priority, *send_time, receive_time - *send_time - ack.ack_delay,
                   DecodeDelay(ack.queue_delay));
  }
  large_delivery_time_ = std::max(large_delivery_time_, result->newest_large_send_time);
  return result;
}

bool LossRecovery::ConfirmHealth(Instant now, const SentPackets::AckResult& result,
                                 const Margins& margins) {
  // A relay that resumes delivers old acknowledgments.
  if (now - result.newest_acked_send_time >=
      std::max(kMinStaleAge, 2 * GetHealthTimeout(now, margins))) {
    return false;
  }
  health_.HandleAck(
      now, result.max_acked_size,
      std::ranges::any_of(sent_,
                          [](const auto& priority) { return priority.GetBytesInFlight() > 0; }),
      std::ranges::any_of(sent_, &SentPackets::HasDataPacketInFlight));
  return true;
}

SentPackets::LossResult LossRecovery::DetectLosses(Instant now, Priority priority,
                                                   const Margins& margins,
                                                   StreamMultiplexer& streams) {
  const auto result =
      GetSent(priority).DetectLosses(now, GetTiming(now, priority, margins), streams);
  lost_count_ += result.has_timed_out ? 0 : static_cast<int64_t>(result.lost_count);
  return result;
}

void LossRecovery::DeclareAllLost(StreamMultiplexer& streams) {
  for (SentPackets& sent : sent_) {
    sent.DeclareAllLost(streams);
  }
}

Instant LossRecovery::LimitRetryTime(Instant now, Instant retry_time,
                                     const Margins& margins) const {
  if (health_.IsFailing()) {
    return retry_time;
  }
  return std::min(retry_time, health_.GetDeadline(std::max(GetHealthTimeout(now, margins),
                                                           kMaxExtendedHealthTimeout)));
}

Instant LossRecovery::GetNextDeadline(Instant now, const Margins& margins) const {
  Instant deadline = GetHealthDeadline(now, margins);
  for (const Priority priority : kPriorities) {
    if (GetSent(priority).GetBytesInFlight() > 0) {
      const Instant loss_time =
          GetSent(priority).GetLossDeadline(GetTiming(now, priority, margins));
      deadline =
          std::min(deadline, priority == Priority::kBulk ? RoundUpToTick(loss_time) : loss_time);
    }
  }
  return deadline;
}

SentPackets::Timing LossRecovery::GetTiming(Instant now, Priority priority,
                                            const Margins& margins) const {
  SentPackets::Timing timing = rtt_.GetTiming(now, priority);
  if (priority == Priority::kBulk) {
    timing.max_age = rtt_.GetMaxBulkAge(margins.alternative_bulk_rtt);
    timing.max_ack_delay = bulk_ack_policy_.GetMaxAckDelay(now);
  } else if (priority == Priority::kLargeMessage) {
    timing.max_age = rtt_.GetMaxBulkAge(margins.alternative_large_message_rtt);
  } else {
    // An incast's queue grows as fast as time passes, so it has doubled since it was measured.
    timing.rtt_upper_bound += 2 * margins.peer_queue_delay;
    timing.max_age = kMaxFormerCircuitAge + margins.alternative_interactive_rtt;
  }
  Duration margin = margins.retransmission;
  // Urgent packets pass a relay's queue, and their samples keep the estimate below the data's.
  if (const SentPackets& sent = GetSent(priority);
      priority == Priority::kInteractive && now - sent.GetLastAckTime() < kMinStaleAge) {
    const Duration excess = sent.GetLatestRtt() - timing.rtt_upper_bound;
    margin = std::max(margin, std::min(2 * excess, kMaxQueueMargin));
  }
  timing.max_ack_delay += margin;
  timing.restarts_on_ack = margin > kLongQueueMargin;
  return timing;
}

Duration LossRecovery::GetHealthTimeout(Instant now, const Margins& margins) const {
  const bool has_bulk = GetSent(Priority::kBulk).GetBytesInFlight() > 0 ||
                        GetSent(Priority::kLargeMessage).GetBytesInFlight() > 0;
  const Duration ack_delay =
      has_bulk ? bulk_ack_policy_.GetMaxAckDelay(now) + kBulkAckDelay : kInteractiveAckDelay;
  const Duration timeout =
      GetTiming(now, Priority::kInteractive, margins).rtt_upper_bound + ack_delay;
  return std::max(
      {kMinHealthTimeout, timeout, std::min(timeout + margins.health, kMaxExtendedHealthTimeout)});
}

}  // namespace vantage
