#pragma once

#include <optional>

#include "base/units.h"
#include "congestion/comparison/window_controller.h"

namespace vantage {

// CUBIC (RFC 9438) with standard slow start. It reacts to loss only.
class CubicController final : public WindowController {
 public:
  CubicController() : WindowController(LossResponse::kReduceWindow) {}

  void HandleTimeout() override;

 private:
  // One stage of congestion avoidance.
  struct Epoch {
    Instant start;
    // K: the time at which the curve reaches `max_window_`.
    double plateau_seconds = 0;
    // W_est.
    double reno_window = 0;
  };

  double ComputeWindow(const AckSample& sample, double window, double acked_packets) override;
  double ComputeWindowAfterLoss(double window) override;

  // W_max.
  double max_window_ = 0;
  double window_before_loss_ = 0;
  std::optional<Epoch> epoch_;
  Instant last_ack_time_;
};

}  // namespace vantage
