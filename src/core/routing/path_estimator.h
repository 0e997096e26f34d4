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
  void ClearStaleCosts();
  Duration GetRelayedCost(NodeId peer);

  const RoutingContext& context_;
  // By peer, because enumerating the routes to every office is too slow for each stream.
  std::map<NodeId, Duration> relayed_costs_;
  Instant cache_time_ = kDistantPast;
  uint64_t link_map_version_ = 0;
  uint64_t reachability_version_ = 0;
  // The start of the node, or the last change of `reachability_version_`.
  Instant attention_time_ = context_.GetNow();
};

}  // namespace vantage
