#include "routing/path_estimator.h"

#include <algorithm>

#include "routing/route_cost_model.h"
#include "routing/route_enumerator.h"

namespace vantage {
namespace {

constexpr Duration kMinCacheLifetime = 1s;
// Exceeds the cost of nearly every measured route.
constexpr Duration kUnknownCost = 1s;

}  // namespace

PathEstimate PathEstimator::EstimatePath(NodeId peer) {
  PathEstimate estimate{.cost = GetRelayedCost(peer)};
  if (const LinkMap::Measurement* direct = context_.links.FindMeasurement(peer);
      direct != nullptr && direct->is_reachable) {
    const RouteCostModel costs(context_, peer);
    estimate = {
        std::min(estimate.cost, costs.ComputePathCost({}, direct->link.rtt, direct->link.loss)),
        /*is_directly_reachable=*/true};
  }
  return estimate;
}

Duration PathEstimator::GetRelayedCost(NodeId peer) {
  if (link_map_version_ != context_.links.GetVersion() && context_.GetNow() >= cache_expiry_) {
    link_map_version_ = context_.links.GetVersion();
    cache_expiry_ = context_.GetNow() + kMinCacheLifetime;
    relayed_costs_.clear();
  }
  const auto [entry, is_new] = relayed_costs_.try_emplace(peer, kUnknownCost);
  if (is_new && context_.UsesRelays()) {
    const RouteCostModel costs(context_, peer);
    for (const RouteEstimate& route :
         EnumerateRelayedRoutes(context_.control, context_.links, peer)) {
      if (route.basis == RouteEstimate::Basis::kMeasured) {
        entry->second =
            std::min(entry->second, costs.ComputePathCost(route.route, route.rtt, route.loss));
      }
    }
  }
  return entry->second;
}

}  // namespace vantage
