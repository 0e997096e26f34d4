#pragma once

#include <optional>

#include "base/units.h"
#include "link/neighbors.h"

namespace vantage {

// The traffic that competes for a home node's access link.
struct RelayContention {
  // Of the sessions that end at this node.
  Bandwidth own_bulk_send_rate;
  Bandwidth own_bulk_receive_rate;
  Bandwidth relayed_interactive_rate;
};

// Returns the rate to which a home node limits relaying, or std::nullopt if nothing competes.
//
// Scheduling weights cannot protect the owner alone: circuits declare their own, and other nodes
// schedule the downlink. A queue at this relay slows every sender. The limit leaves the owner's
// bulk room to grow, so it falls until the owner has all the rate that it can use.
std::optional<Bandwidth> ComputeSpareRate(const AccessMetrics& access,
                                          const RelayContention& contention);

}  // namespace vantage
