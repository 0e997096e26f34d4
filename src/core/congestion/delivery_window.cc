#include "congestion/delivery_window.h"

#include <algorithm>

namespace vantage {
namespace {

// Beyond the queueing delay itself, after the last report of one.
constexpr Duration kLifetime = 1s;
// Per delivered byte. The window is level at a loss of a third, well above any random loss.
constexpr double kGrowth = 0.5;
// The same behind an own queue of kCollapseDelay.
constexpr double kShrinkage = 0.5;
// One message of 10 KB.
constexpr double kFlightBytes = 8 * kFullPacketSize;
// Bulk leaves this fraction of the window to requests, and at most kBurstAllowance.
constexpr double kInteractiveFraction = 0.5;
// Acknowledgments and refusals pass a full window, up to this many bytes.
constexpr double kUrgentAllowance = 2 * kFullPacketSize;

}  // namespace

void DeliveryWindow::HandleFeedback(Instant now, const PacketFeedback& feedback,
                                    double unreported_bytes, bool is_own_queue,
                                    bool is_buffer_full) {
  const auto size = static_cast<double>(feedback.sample.size);
  if (feedback.is_lost) {
    window_bytes_ = std::max(kFullPacketSize, window_bytes_ - size);
  } else if (feedback.queue_delay < kStandingDelay && !is_buffer_full) {
    expiry_ = kDistantPast;
  } else if (IsActive(now) || feedback.queue_delay >= kLongQueueDelay || is_buffer_full) {
    const double max_bytes =
        (unreported_bytes * (1 + kGrowth)) + (is_buffer_full ? 0 : kBurstAllowance);
    if (!IsActive(now)) {
      window_bytes_ = max_bytes;
    } else if (is_own_queue && feedback.queue_delay > kCollapseDelay) {
      window_bytes_ =
          std::max(kFullPacketSize,
                   std::min(window_bytes_, unreported_bytes + kFlightBytes) - (size * kShrinkage));
    } else if (window_bytes_ < max_bytes) {
      window_bytes_ += size * kGrowth;
    }
    expiry_ = now + feedback.queue_delay + kLifetime;
  }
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
