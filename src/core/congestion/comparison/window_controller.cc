#include "congestion/comparison/window_controller.h"

#include <algorithm>

namespace vantage {
namespace {

// Linux's tcp_pacing_ss_ratio and tcp_pacing_ca_ratio.
constexpr double kSlowStartPacingGain = 2;
constexpr double kAvoidancePacingGain = 1.2;

}  // namespace

void WindowController::HandleAck(const AckSample& sample) {
  smoothed_rtt_ =
      smoothed_rtt_ == Duration::zero() ? sample.rtt : ((7 * smoothed_rtt_) + sample.rtt) / 8;
  if (sample.send_time <= recovery_start_) {
    return;
  }
  if (sample.lost_bytes > 0 && loss_response_ == LossResponse::kReduceWindow) {
    recovery_start_ = sample.now;
    window_ = std::max(ComputeWindowAfterLoss(window_), kMinWindow);
    slow_start_threshold_ = window_;
    return;
  }
  const double acked_packets = static_cast<double>(sample.acked_bytes) / kPacketSize;
  window_ = std::clamp(ComputeWindow(sample, window_, acked_packets), kMinWindow,
                       sample.is_controller_limited ? kMaxWindow : window_);
}

void WindowController::HandleTimeout() {
  // Repeated timeouts keep the threshold (RFC 5681, section 3.1).
  if (window_ > kMinWindow) {
    slow_start_threshold_ = ComputeWindowAfterLoss(window_);
    window_ = kMinWindow;
  }
}

size_t WindowController::GetWindow() const { return static_cast<size_t>(window_ * kPacketSize); }

Bandwidth WindowController::GetPacingRate() const {
  if (smoothed_rtt_ <= Duration::zero()) {
    return Bandwidth::Unlimited();
  }
  return Bandwidth::FromBytes(window_ * kPacketSize, smoothed_rtt_) *
         (IsInSlowStart() ? kSlowStartPacingGain : kAvoidancePacingGain);
}

}  // namespace vantage
