#pragma once

#include "base/units.h"
#include "congestion/comparison/round_counter.h"
#include "congestion/comparison/window_controller.h"

namespace vantage {

// TCP Vegas (Brakmo and Peterson, 1995), with the constants of Linux's tcp_vegas. Once per round
// trip it moves the window by one packet, to keep 2 to 4 packets queued.
class VegasController final : public WindowController {
 public:
  explicit VegasController(LossResponse loss_response) : WindowController(loss_response) {}

 private:
  double ComputeWindow(const AckSample& sample, double window, double acked_packets) override;

  RoundCounter rounds_;
  Duration base_rtt_ = Duration::max();
  Duration round_min_rtt_ = Duration::max();
};

}  // namespace vantage
