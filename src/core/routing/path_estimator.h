#pragma once

#include <map>

#include "routing/reports.h"
#include "routing/routing_context.h"

namespace vantage {

// Estimates from the LinkMap alone how far a peer is, so it needs no session and sends nothing.
class PathEstimator {
 public:
  explicit PathEstimator(const RoutingContext& context) : context_(context) {}

  PathEstimate EstimatePath(NodeId peer);

 private:
  Duration GetRelayedCost(NodeId peer);

  const RoutingContext& context_;
  // By peer. Cleared at `cache_expiry_`, because enumerating routes is too slow for each stream.
  std::map<NodeId, Duration> relayed_costs_;
  Instant cache_expiry_ = kDistantPast;
  uint64_t link_map_version_ = 0;
};

}  // namespace vantage
