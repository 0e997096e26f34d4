#pragma once

#include <optional>
#include <vector>

#include "routing/bulk_candidates.h"

namespace vantage {

// Finds an office near a slow home through which the home should pull. Bulk leaves a gap for a
// reply only if the reservation reaches the bulk's last hop before that reply would. Used only with
// Tuning::nearest_last_hop.
class LastHopSelector {
 public:
  LastHopSelector(const RoutingContext& context, NodeId peer, RouteRanker& ranker,
                  const BulkCandidates& candidates)
      : context_(context), peer_(peer), ranker_(ranker), candidates_(candidates) {}

  // Returns the route through the nearest office, if a last hop of `used_routes` is too distant.
  std::optional<RouteCandidate> FindNearerRoute(const std::vector<Route>& used_routes) const;
  // Returns the unused capacity of `office`, or queries it and returns std::nullopt.
  std::optional<Bandwidth> FetchSpareRate(NodeId office) const;

 private:
  // Returns an hour if the hop has not been measured.
  Duration GetLastHopRtt(const Route& route) const;

  const RoutingContext& context_;
  NodeId peer_;
  RouteRanker& ranker_;
  const BulkCandidates& candidates_;
};

}  // namespace vantage
