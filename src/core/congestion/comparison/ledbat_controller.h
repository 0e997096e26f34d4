#pragma once

#include <boost/circular_buffer.hpp>

#include "base/units.h"
#include "congestion/comparison/window_controller.h"

namespace vantage {

// LEDBAT (RFC 6817): a proportional controller on one-way queueing delay. The links already
// subtract the base delay, so there is no base history. The optional slow start ends at 3/4 of
// `target_delay`, as in LEDBAT++.
class LedbatController final : public WindowController {
 public:
  LedbatController(Duration target_delay, LossResponse loss_response)
      : WindowController(loss_response), target_delay_(target_delay) {}

 private:
  static constexpr size_t kCurrentFilterSize = 4;

  double ComputeWindow(const AckSample& sample, double window, double acked_packets) override;

  Duration target_delay_;
  boost::circular_buffer<Duration> current_delays_{kCurrentFilterSize};
};

}  // namespace vantage
