#include "congestion/incast_monitor.h"

#include <utility>

namespace vantage {
namespace {

// Bulk keeps a shorter queue.
constexpr Duration kStandingDelay = 10ms;
// Longer than a window. After such a silence the queue is empty.
constexpr Duration kWindowTimeout = 250ms;
// Several windows, so that a rate is exact to a few percent.
constexpr Duration kMinRateDuration = 60ms;
// Further below the rate of packet trains, a queue is other programs'.
constexpr double kMinBusyLoad = 0.75;

}  // namespace

void IncastMonitor::AddPacket(Sender& sender, size_t size, Duration queue_delay,
                              std::optional<Bandwidth> bottleneck_bandwidth) {
  received_bytes_ += size;
  mean_delay_ += (queue_delay - mean_delay_) / 8;
  if (!is_busy_) {
    return;
  }
  const auto byte_count = static_cast<double>(size);
  period_.link_count +=
      std::exchange(sender.period_number, period_.number) != period_.number ? 1 : 0;
  period_.byte_count += byte_count;
  period_.peak_time +=
      bottleneck_bandwidth.value_or(Bandwidth::Unlimited()).GetTransferTime(byte_count);
}

void IncastMonitor::FinishWindow(Instant now, Duration common_delay) {
  const bool was_busy = is_busy_ && now - window_end_time_ < kWindowTimeout;
  is_busy_ = common_delay > kStandingDelay;
  window_end_time_ = now;
  if (!was_busy || !is_busy_) {
    period_ = {.number = period_.number + 1, .start_time = now};
  }
  const Duration duration = now - period_.start_time;
  const Duration busy_time = Scale(duration, kMinBusyLoad);
  // A link that fills a hop of its own is busy all the time. Links that share one take turns.
  const bool is_incast =
      period_.peak_time > busy_time && period_.peak_time < period_.link_count * busy_time;
  incast_delay_ = is_incast ? common_delay : Duration();
  incast_rate_ = is_incast && duration >= kMinRateDuration
                     ? std::optional(Bandwidth::FromBytes(period_.byte_count, duration))
                     : std::nullopt;
}

Duration IncastMonitor::GetIncastDelay(Instant now) const {
  return now - window_end_time_ < kWindowTimeout ? incast_delay_ : Duration();
}

std::optional<Bandwidth> IncastMonitor::GetIncastRate(Instant now) const {
  return now - window_end_time_ < kWindowTimeout ? incast_rate_ : std::nullopt;
}

}  // namespace vantage
