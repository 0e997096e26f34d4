#include "congestion/comparison/cubic_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

// RFC 9438, section 4.1.1. kC is in packets per second cubed.
constexpr double kC = 0.4;
constexpr double kBeta = 0.7;
constexpr double kAlpha = 3 * (1 - kBeta) / (1 + kBeta);
constexpr double kMaxGrowthPerRound = 1.5;

}  // namespace

void CubicController::HandleTimeout() {
  WindowController::HandleTimeout();
  // The next epoch starts on its plateau (section 4.8).
  max_window_ = 0;
}

double CubicController::ComputeWindow(const AckSample& sample, double window,
                                      double acked_packets) {
  const Duration ack_interval = sample.now - std::exchange(last_ack_time_, sample.now);
  if (IsInSlowStart()) {
    return window + acked_packets;
  }
  if (!epoch_) {
    max_window_ = std::max(max_window_, window);
    epoch_ = Epoch{.start = sample.now,
                   .plateau_seconds = std::cbrt((max_window_ - window) / kC),
                   .reno_window = window};
  } else if (!sample.is_controller_limited) {
    // The curve does not advance while the application limits the rate (section 5.8).
    epoch_->start += ack_interval;
    return window;
  }
  Epoch& epoch = *epoch_;
  const auto get_cubic_window = [&](Instant time) {
    return (kC * std::pow(ToSeconds(time - epoch.start) - epoch.plateau_seconds, 3)) + max_window_;
  };

  const double alpha = epoch.reno_window >= window_before_loss_ ? 1 : kAlpha;
  epoch.reno_window += alpha * acked_packets / window;
  if (get_cubic_window(sample.now) < epoch.reno_window) {
    return std::max(window, epoch.reno_window);
  }
  const double target = std::clamp(get_cubic_window(sample.now + GetSmoothedRtt()), window,
                                   kMaxGrowthPerRound * window);
  return window + ((target - window) * acked_packets / window);
}

double CubicController::ComputeWindowAfterLoss(double window) {
  // Fast convergence (section 4.7).
  max_window_ = window < max_window_ ? window * (1 + kBeta) / 2 : window;
  window_before_loss_ = window;
  epoch_.reset();
  return window * kBeta;
}

}  // namespace vantage
