#include "congestion/delay_controller.h"

#include <algorithm>

namespace vantage {
namespace {

// Bulk that waits this long in a relay keeps its next hop busy between acknowledgments.
constexpr Duration kTargetDelay = 20ms;
// The fraction of the queue's error that is corrected per round trip.
constexpr double kGain = 0.5;
constexpr double kMinWindow = 3 * CircuitController::kPacketSize;
constexpr double kMaxWindow = 64 << 20;
// Links raise their rate by up to this factor at once, and the window must not hide that.
constexpr double kMaxWindowToFlightRatio = 4;

}  // namespace

void DelayController::HandleAck(const AckSample& sample) {
  rtt_ = sample.rtt;
  const auto acked_bytes = static_cast<double>(sample.acked_bytes);
  const double flight_bytes = static_cast<double>(sample.bytes_in_flight) + acked_bytes;
  const Duration target = kTargetDelay + Scale(sample.rtt, kPacketSize / window_);

  // A shorter queue is the wait for a large message, or for a link that is still starting up.
  const bool is_empty = sample.queue_delay <= target / 2;
  if (is_empty) {
    last_empty_time_ = sample.now;
  } else if (sample.now - last_empty_time_ >= sample.rtt) {
    last_queue_time_ = sample.now;
  }
  if (sample.queue_delay > target) {
    window_ = std::min(window_, flight_bytes + kPacketSize);
  }
  const bool has_spare_capacity =
      is_empty && sample.now - last_queue_time_ > (2 * sample.rtt) + kTargetDelay;
  const double growth = has_spare_capacity ? 2
                                           : kGain * ToSeconds(target - sample.queue_delay) /
                                                 ToSeconds(sample.rtt + target);
  if (growth < 0 || window_ < kMaxWindowToFlightRatio * flight_bytes) {
    window_ = std::clamp(window_ + (acked_bytes * std::max(growth, -0.5)), kMinWindow, kMaxWindow);
  }
}

void DelayController::HandleTimeout() { window_ = std::min(window_, kInitialWindow); }

Bandwidth DelayController::GetPacingRate() const {
  return rtt_ > Duration::zero() ? Bandwidth::FromBytes(2 * window_, rtt_) : Bandwidth::Unlimited();
}

}  // namespace vantage
