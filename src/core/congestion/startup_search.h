#pragma once

#include "congestion/bandwidth_probe.h"
#include "congestion/rate_controller.h"

namespace vantage {

// Raises a link's rate in RateController::State::kStartup, by one step for each bandwidth probe.
//
// Where trains show the bottleneck bandwidth, short probes measure the spare part of it. A token
// bucket passes both, so paths that look very fast get growing bursts instead, with a pause after
// each. The burst that empties the bucket shows its fill rate, and its queue drains in the pause.
class StartupSearch {
 public:
  struct Context {
    RateController& controller;
    const PathProperties& path;
    Duration loop_delay;
    Bandwidth receiver_limit;
    bool is_ramping_up;
  };

  void StartProbe(Instant now, const Context& context, Duration timer_lateness);
  // Returns true if the path has little spare capacity left.
  bool HandleResult(const Context& context, const BandwidthProbe::Measurement& measurement);
  // The next startup may meet an empty bucket, so its first burst is small.
  void ResetBurstSize() { passed_bytes_ = 0; }

  BandwidthProbe& GetProbe() { return probe_; }

 private:
  double ComputeBurstSize(const Context& context) const;
  void HandleBurstResult(const Context& context, const BandwidthProbe::Measurement& measurement);

  BandwidthProbe probe_;
  // Of the latest burst.
  double passed_bytes_ = 0;
  int failed_probe_count_ = 0;
};

}  // namespace vantage
