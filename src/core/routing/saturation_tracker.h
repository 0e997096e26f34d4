#pragma once

#include <map>

#include "directory/control_context.h"

namespace vantage {

// Remembers which routes of a session were too narrow for its interactive traffic. A route is named
// by its first remote node. Only another route can show whether the bottleneck is the route's own,
// so the session returns if that is no wider.
class SaturationTracker {
 public:
  explicit SaturationTracker(const ControlContext& context) : context_(context) {}

  // Call regularly while the route in use causes refusals and carries `rate`. Returns true if a
  // cost has changed.
  bool RecordRefusals(NodeId node, Bandwidth rate, Duration rtt);
  Duration GetCost(NodeId node) const;

 private:
  struct Saturation {
    Bandwidth rate;
    Duration cost{};
    Duration lifetime{};
    Instant expiry = kDistantPast;
  };

  void RecordSaturation(NodeId node, Bandwidth rate, Duration rtt);

  const ControlContext& context_;
  std::map<NodeId, Saturation> saturations_;
  // The current period of refusals at a steady rate.
  NodeId node_{};
  Instant start_time_;
  Bandwidth start_rate_;
  Instant last_time_ = kDistantPast;
  Instant settling_end_time_ = kDistantPast;
  Instant common_bottleneck_expiry_ = kDistantPast;
};

}  // namespace vantage
