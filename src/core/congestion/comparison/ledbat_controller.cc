#include "congestion/comparison/ledbat_controller.h"

#include <algorithm>

namespace vantage {

double LedbatController::ComputeWindow(const AckSample& sample, double window,
                                       double acked_packets) {
  current_delays_.push_back(sample.queue_delay);
  const Duration queue_delay = *std::ranges::min_element(current_delays_);
  if (IsInSlowStart() && queue_delay < target_delay_ * 3 / 4) {
    return window + acked_packets;
  }
  ExitSlowStart();
  // GAIN is 1.
  const double off_target = ToSeconds(target_delay_ - queue_delay) / ToSeconds(target_delay_);
  return window + (off_target * acked_packets / window);
}

}  // namespace vantage
