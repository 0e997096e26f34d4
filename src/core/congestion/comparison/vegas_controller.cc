#include "congestion/comparison/vegas_controller.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Thresholds on the number of queued packets.
constexpr double kAlpha = 2;
constexpr double kBeta = 4;
constexpr double kGamma = 1;

}  // namespace

double VegasController::ComputeWindow(const AckSample& sample, double window,
                                      double acked_packets) {
  const Duration rtt = std::max(sample.rtt, 1ns);
  base_rtt_ = std::min(base_rtt_, rtt);
  round_min_rtt_ = std::min(round_min_rtt_, rtt);
  if (!rounds_.HandleAck(sample)) {
    return IsInSlowStart() ? window + acked_packets : window;
  }

  const Duration round_rtt = std::exchange(round_min_rtt_, Duration::max());
  const double queued_packets = window * (1 - (ToSeconds(base_rtt_) / ToSeconds(round_rtt)));
  if (IsInSlowStart()) {
    if (queued_packets <= kGamma) {
      return window + acked_packets;
    }
    ExitSlowStart();
    return window - queued_packets + 1;
  }
  if (queued_packets > kBeta) {
    ExitSlowStart();
    return window - 1;
  }
  return queued_packets < kAlpha ? window + 1 : window;
}

}  // namespace vantage
