#include "congestion/delivery_window.h"

#include <algorithm>

namespace vantage {
namespace {

// The window applies from the first queueing delay, until one is below the second.
constexpr Duration kLongQueueDelay = 40ms;
constexpr Duration kDrainedDelay = 10ms;
// Beyond the queueing delay itself, after the last report of one.
constexpr Duration kLifetime = 1s;
// Per delivered byte. The window is level at a loss of a third, well above any random loss.
constexpr double kGrowth = 0.5;
// The same behind an own queue that is longer than a burst's.
constexpr Duration kCollapseDelay = 250ms;
constexpr double kShrinkage = 0.5;
// Admission ends a queue of new streams within this time. An own queue that lasts longer is also
// drained beyond this part of its peak, which may be a full buffer. If only loss held the windows
// level, the link that loses most would be left with one packet.
constexpr Duration kMaxTransientDuration = 3s;
constexpr double kMaxPeakFraction = 0.75;
// One message of 10 KB.
constexpr double kFlightBytes = 8 * kFullPacketSize;
// Bulk leaves this fraction of the window to requests, and at most kBurstAllowance.
constexpr double kInteractiveFraction = 0.5;
// Acknowledgments and refusals pass a full window, up to this many bytes.
constexpr double kUrgentAllowance = 2 * kFullPacketSize;

}  // namespace

void DeliveryWindow::HandleFeedback(Instant now, const PacketFeedback& feedback,
                                    double unreported_bytes, const Conditions& conditions) {
  const bool is_buffer_full = conditions.is_buffer_full;
  const auto size = static_cast<double>(feedback.sample.size);
  if (feedback.is_lost) {
    window_bytes_ = std::max(kFullPacketSize, window_bytes_ - size);
  } else if (feedback.queue_delay < kDrainedDelay && !is_buffer_full) {
    expiry_ = kDistantPast;
  } else if (IsActive(now) || feedback.queue_delay >= kLongQueueDelay || is_buffer_full) {
    const double max_bytes =
        (unreported_bytes * (1 + kGrowth)) + (is_buffer_full ? 0 : kBurstAllowance);
    if (!IsActive(now)) {
      window_bytes_ = max_bytes;
      start_time_ = now;
      peak_delay_ = {};
    } else if (const auto shrinkage = GetShrinkage(now, feedback.queue_delay, conditions)) {
      window_bytes_ =
          std::max(kFullPacketSize,
                   std::min(window_bytes_, unreported_bytes + kFlightBytes) - (size * *shrinkage));
    } else if (window_bytes_ < max_bytes) {
      window_bytes_ += size * kGrowth;
    }
    peak_delay_ = std::max(peak_delay_, feedback.queue_delay);
    expiry_ = now + feedback.queue_delay + kLifetime;
  }
}

std::optional<double> DeliveryWindow::GetShrinkage(Instant now, Duration queue_delay,
                                                   const Conditions& conditions) const {
  if (!conditions.is_own_queue) {
    return std::nullopt;
  }
  if (queue_delay > kCollapseDelay) {
    return kShrinkage;
  }
  if (now - start_time_ < kMaxTransientDuration ||
      queue_delay <= std::max(kLongQueueDelay,
                              Scale(std::min(peak_delay_, kCollapseDelay), kMaxPeakFraction))) {
    return std::nullopt;
  }
  // Only the queued part of the window shrinks, so that a long path stays busy. It also regains a
  // packet per round trip, which draws the links' shares together.
  return (kShrinkage * ToSeconds(queue_delay) / ToSeconds(queue_delay + conditions.base_rtt)) -
         (kFullPacketSize / std::max(window_bytes_, kFullPacketSize));
}

Instant DeliveryWindow::GetReleaseTime(Priority priority, double unreported_bytes) const {
  double max_bytes = window_bytes_;
  if (IsPaced(priority)) {
    max_bytes -= std::min(window_bytes_ * kInteractiveFraction, kBurstAllowance);
  } else if (priority == Priority::kUrgent) {
    max_bytes += std::max(kUrgentAllowance, window_bytes_ * kGrowth);
  }
  return unreported_bytes < max_bytes ? kDistantPast : expiry_;
}

}  // namespace vantage
