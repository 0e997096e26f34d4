#pragma once

#include <optional>
#include <vector>

#include "routing/bulk_candidates.h"

namespace vantage {

// Finds an office through which a home should pull, because a distant last hop leaves a gap for a
// reply too late. That is the office that keeps sending it large replies or, with
// Tuning::nearest_last_hop, the one nearest to a slow home.
class LastHopSelector {
 public:
  LastHopSelector(const RoutingContext& context, NodeId peer, RouteRanker& ranker,
                  const BulkCandidates& candidates)
      : context_(context), peer_(peer), ranker_(ranker), candidates_(candidates) {}

  // Returns the route through that office, if the last hops of `used_routes` yield too late.
  std::optional<RouteCandidate> FindNearerRoute(const std::vector<Route>& used_routes) const;
  // Returns the unused capacity of `office`, or queries it and returns std::nullopt.
  std::optional<Bandwidth> FetchSpareRate(NodeId office) const;

 private:
  std::optional<RouteCandidate> FindRouteThroughReplySender() const;
  // Returns an hour if the hop has not been measured.
  Duration GetLastHopRtt(const Route& route) const;

  const RoutingContext& context_;
  NodeId peer_;
  RouteRanker& ranker_;
  const BulkCandidates& candidates_;
};

}  // namespace vantage
