#include "transport/large_message_window.h"

#include <algorithm>
#include <ranges>

namespace vantage {
namespace {

// Above 1, so that a relay's next hop has a backlog and can raise its rate.
constexpr double kPacingGain = 1.1;
constexpr double kMaxBurstSize = 64 * 1024;
// Keeps acknowledgments coming whatever a relay reports.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.5);
// A longer wait shows that the relays give the circuit less than they have reported.
constexpr Duration kMaxQueueDelay = 60ms;
constexpr double kMinWindow = 16 * 1024;
// Applies until a probe has returned the hops.
constexpr double kUnmeasuredWindow = 320 * 1024;
constexpr Duration kBacklogHorizon = 100ms;

}  // namespace

Instant LargeMessageWindow::GetReleaseTime(Instant now, const RouteMetrics& hops,
                                           size_t bytes_in_flight) {
  rate_ = Bandwidth::Unlimited();
  // The first hop has its link's pacer.
  for (const HopMetrics& hop : hops | std::views::drop(1)) {
    rate_ = std::min(rate_, std::max(hop.allowed_rate * kPacingGain, kMinRate));
  }
  budget_.Refill(now, rate_, kMaxBurstSize);
  const double window = hops.empty() ? std::min(window_, kUnmeasuredWindow) : window_;
  return static_cast<double>(bytes_in_flight) < window ? budget_.GetReleaseTime() : kDistantFuture;
}

double LargeMessageWindow::GetMaxBacklog() const { return rate_.GetBytesIn(kBacklogHorizon); }

void LargeMessageWindow::HandleAck(size_t acked_bytes, size_t bytes_in_flight,
                                   Duration queue_delay) {
  const auto acked_size = static_cast<double>(acked_bytes);
  if (queue_delay <= kMaxQueueDelay) {
    window_ += acked_size;
    return;
  }
  // Falls by at most half per round trip.
  const double excess_fraction = 1 - (ToSeconds(kMaxQueueDelay) / ToSeconds(queue_delay));
  const double flight_size = static_cast<double>(bytes_in_flight) + acked_size;
  window_ =
      std::max(kMinWindow, std::min(window_, flight_size) - (acked_size * excess_fraction / 2));
}

}  // namespace vantage
