#pragma once

#include "base/units.h"
#include "link/neighbors.h"

namespace vantage {

// The weight of a relayed stream, relative to one of the node's own.
inline constexpr double kOfficeWeightFactor = 0.7;
inline constexpr double kHomeWeightFactor = 0.1;

// The traffic that competes for a home node's access link.
struct RelayContention {
  // Of the sessions that end at this node.
  Bandwidth own_bulk_send_rate;
  Bandwidth own_bulk_receive_rate;
  Bandwidth relayed_interactive_rate;
};

// A packet is relayed while the total of all priorities is under its priority's limit.
struct SpareRates {
  Bandwidth bulk = Bandwidth::Unlimited();
  Bandwidth interactive = Bandwidth::Unlimited();
};

// Returns the rates to which a home node limits relaying, which are unlimited if nothing competes.
//
// Scheduling weights cannot protect the owner alone: circuits declare their own, and other nodes
// schedule the downlink. A queue at this relay slows every sender. The bulk limit leaves the
// owner's bulk room to grow, so it falls until the owner has all the rate that it can use.
SpareRates ComputeSpareRates(const AccessMetrics& access, const RelayContention& contention);

}  // namespace vantage
