#pragma once

#include <map>

#include "base/action_budget.h"
#include "directory/control_context.h"

namespace vantage {

// Renews a link's inbound bandwidth estimate with packet trains from the neighbour. Otherwise only
// traffic does, which a low estimate keeps away from that link.
class BandwidthProber {
 public:
  explicit BandwidthProber(const ControlContext& context);

  // Requests trains from `neighbor` for as long as they raise the estimate, up to `target_rate`.
  // May be called at any rate: after trains that fall short, calls are ignored for about 20 s.
  // After trains that have raised the estimate, those for that neighbour are for about 30 minutes.
  void ProbeLink(NodeId neighbor, Bandwidth target_rate);
  void Handle(NodeId peer, const TrainRequest& request);

 private:
  Bandwidth GetEstimate() const;
  void RequestNextTrain();

  const ControlContext& context_;
  NodeId neighbor_{};
  Bandwidth target_rate_;
  // The estimate before the first train, and before the latest.
  Bandwidth initial_rate_;
  Bandwidth previous_rate_;
  Instant next_probe_time_ = kDistantPast;
  std::map<NodeId, Instant> hold_down_expiries_;
  // Bounds the trains that this node sends to 0.8 Mbit/s.
  ActionBudget reply_budget_{100ms, 2};
  Timer timer_;
};

}  // namespace vantage
