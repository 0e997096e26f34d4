#include "transport/circuit_rtt.h"

namespace vantage {
namespace {

// A needless interactive retransmission costs less than a late one.
constexpr Duration kInteractiveReorderWindow = 2ms;
constexpr Duration kBulkReorderWindow = 12ms;
constexpr Duration kFlightSilenceMargin = 30ms;
constexpr Duration kRttOutlierMargin = 100ms;
// A relay drops a packet that has waited longer.
constexpr Duration kMaxBulkQueueDelay = 1s;
constexpr Duration kMinRttPeriod = 10s;

}  // namespace

void CircuitRtt::AddSample(Instant now, Priority priority, Instant send_time, Duration rtt,
                           Duration queue_delay) {
  // Packets that waited in a paused node would inflate every timeout for long afterwards. A flight
  // therefore yields at most one outlier, clamped; a real increase still doubles the bound per
  // flight.
  if (send_time < last_outlier_time_) {
    return;
  }
  if (const Duration limit = (2 * GetTiming(now, priority).rtt_upper_bound) + kRttOutlierMargin;
      rtt > limit) {
    last_outlier_time_ = now;
    rtt = limit;
  }
  if (IsPaced(priority)) {
    (priority == Priority::kBulk ? bulk_rtt_ : large_message_rtt_).AddSample(rtt);
    network_rtt_ = rtt - queue_delay;
    network_rtt_time_ = now;
    return;
  }
  rtt_.AddSample(rtt);
  large_message_rtt_.SetInitialRtt(rtt_.GetSmoothed());
  bulk_rtt_.SetInitialRtt(rtt_.GetSmoothed());
  if (now - min_rtt_period_start_ > kMinRttPeriod) {
    min_rtts_ = {Duration::max(), min_rtts_[0]};
    min_rtt_period_start_ = now;
  }
  min_rtts_[0] = std::min(min_rtts_[0], rtt_.GetLatest());
}

SentPackets::Timing CircuitRtt::GetTiming(Instant now, Priority priority) const {
  if (IsPaced(priority)) {
    const RttEstimator& rtt = priority == Priority::kBulk ? bulk_rtt_ : large_message_rtt_;
    const Duration limit = rtt_.GetUpperBound() + kMaxBulkQueueDelay;
    return {std::min(limit, std::max(rtt.GetLatest(), rtt.GetSmoothed())),
            std::min(limit, rtt.GetUpperBound()) + kBulkReorderWindow, kBulkReorderWindow,
            kBulkAckDelay};
  }
  // Bulk is sampled far more often, so it is the first to show a queue in the network.
  const Duration network_rtt = now - network_rtt_time_ < 200ms ? network_rtt_ : Duration();
  // A standby has few samples, so one outlier would otherwise delay its timeouts for a minute.
  const Duration limit = (2 * rtt_.GetLatest()) + kRttOutlierMargin;
  return {std::max({rtt_.GetLatest(), std::min(limit, rtt_.GetSmoothed()), network_rtt}),
          std::max(std::min(limit, rtt_.GetUpperBound()), Scale(network_rtt, 1.1)),
          kInteractiveReorderWindow,
          priority == Priority::kUrgent ? kUrgentAckDelay + 1ms : kInteractiveAckDelay,
          priority == Priority::kUrgent ? 0ms : kFlightSilenceMargin};
}

Duration CircuitRtt::GetMaxBulkAge(Duration alternative_rtt) const {
  return rtt_.GetUpperBound() + (2 * alternative_rtt) + kRttOutlierMargin;
}

}  // namespace vantage
