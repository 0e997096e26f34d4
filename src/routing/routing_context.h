#pragma once

#include <algorithm>

#include "base/tuning.h"
#include "directory/control_context.h"
#include "directory/record_resolver.h"
#include "directory/rpc.h"
#include "routing/hole_puncher.h"
#include "routing/link_exchange.h"
#include "routing/link_map.h"
#include "routing/neighbor_selector.h"
#include "routing/rtt_prober.h"

namespace vantage {

// Until when this node's access link is known to limit its bulk: a trial found that another route
// gains nothing, so no session needs to repeat it.
struct ConfirmedBottlenecks {
  Instant uplink_expiry = kDistantPast;
  Instant downlink_expiry = kDistantPast;
};

// Limits the circuits that all sessions together open for trials and races. When timeouts come from
// overload, an unlimited response would add to it and keep the mesh from recovering.
class CircuitBudget {
 public:
  bool TryConsume(Instant now) {
    const Instant full_time = std::max(full_time_, now) + kInterval;
    if (full_time > now + kBurstCount * kInterval) {
      return false;
    }
    full_time_ = full_time;
    return true;
  }

 private:
  static constexpr Duration kInterval = 100ms;
  static constexpr int kBurstCount = 40;

  // When the budget will be full again.
  Instant full_time_ = kDistantPast;
};

// The node-wide components that the routing of each session uses.
struct RoutingContext {
  const ControlContext& control;
  Tuning tuning;
  Rpc& rpc;
  RecordResolver& resolver;
  LinkMap& links;
  RttProber& prober;
  LinkExchange& exchange;
  NeighborSelector& neighbor_selector;
  HolePuncher& hole_puncher;
  ConfirmedBottlenecks& bottlenecks;
  CircuitBudget& circuit_budget;

  bool UsesRelays() const { return tuning.routing != "direct"; }
  Instant GetNow() const { return control.GetNow(); }
};

}  // namespace vantage
