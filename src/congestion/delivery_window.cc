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
// The same after an overflow of a shared buffer, in addition to one packet per round trip.
constexpr double kSharedGrowth = 0.05;
// Admission and the control of bulk end a queue sooner, so one that lasts is that of open streams.
constexpr Duration kMaxTransientDuration = 3s;
// Halving empties it briefly.
constexpr Duration kSharingMemory = 10s;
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
  // Growth and loss in proportion to the windows would keep such a buffer full, and let the share
  // of a link drift to zero. So the links that overflow it converge as TCP Reno's senders do.
  const bool shares_buffer =
      (is_own_queue || is_buffer_full) &&
      (now - start_time_ > kMaxTransientDuration || now - halving_time_ < kSharingMemory);
  if (feedback.is_lost) {
    has_shrunk_ = true;
    if (!shares_buffer || !IsActive(now)) {
      window_bytes_ -= size;
    } else if (feedback.sample.send_time > halving_time_) {
      halving_time_ = now;
      window_bytes_ = std::min(window_bytes_, unreported_bytes + kFlightBytes) / 2;
    }
    window_bytes_ = std::max(kFullPacketSize, window_bytes_);
  } else if (feedback.queue_delay < kDrainedDelay && !is_buffer_full) {
    expiry_ = kDistantPast;
  } else if (IsActive(now) || feedback.queue_delay >= kLongQueueDelay || is_buffer_full) {
    const double max_bytes =
        (unreported_bytes * (1 + kGrowth)) + (is_buffer_full ? 0 : kBurstAllowance);
    if (!IsActive(now)) {
      window_bytes_ = max_bytes;
      has_shrunk_ = false;
      start_time_ = now;
    } else if (is_own_queue && feedback.queue_delay > kCollapseDelay) {
      window_bytes_ =
          std::max(kFullPacketSize,
                   std::min(window_bytes_, unreported_bytes + kFlightBytes) - (size * kShrinkage));
      has_shrunk_ = true;
    } else if (window_bytes_ < max_bytes) {
      const double shared_growth = std::min(1.0, kSharedGrowth + (kFullPacketSize / window_bytes_));
      window_bytes_ += size * (has_shrunk_ && shares_buffer ? shared_growth : kGrowth);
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
