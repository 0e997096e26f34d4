#include "routing/path_estimator.h"

#include <algorithm>
#include <utility>

#include "routing/route_cost_model.h"
#include "routing/route_enumerator.h"

namespace vantage {
namespace {

// The lifetime is a quarter of the time since a start or a fault, within these bounds. Under load
// some measurement of the LinkMap changes every second.
constexpr Duration kMinCacheLifetime = 1s;
constexpr Duration kMaxCacheLifetime = 20s;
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

void PathEstimator::ClearStaleCosts() {
  const Instant now = context_.GetNow();
  if (const uint64_t version = context_.links.GetReachabilityVersion();
      std::exchange(reachability_version_, version) != version) {
    attention_time_ = now;
  }
  const Duration lifetime =
      std::clamp<Duration>((now - attention_time_) / 4, kMinCacheLifetime, kMaxCacheLifetime);
  if (link_map_version_ != context_.links.GetVersion() && now - lifetime >= cache_time_) {
    link_map_version_ = context_.links.GetVersion();
    cache_time_ = now;
    relayed_costs_.clear();
  }
}

Duration PathEstimator::GetRelayedCost(NodeId peer) {
  ClearStaleCosts();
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
