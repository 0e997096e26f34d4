#pragma once

#include <optional>

#include "routing/route_ranker.h"

namespace vantage {

// Fills the gaps in the LinkMap that hide good routes to one peer. It fetches the peer's report,
// measures the peer's near neighbours from here, and starts hole punching.
class RouteSearch {
 public:
  RouteSearch(const RoutingContext& context, NodeId peer, RouteRanker& ranker)
      : context_(context), peer_(peer), ranker_(ranker) {}

  // Call regularly while the session is established and in use. Rounds become rarer with time,
  // until the route degrades. For `is_replaceable`, see ReplaceableStreams.
  void Advance(bool is_replaceable);

 private:
  Duration GetBestRtt();
  void ProbePeerNeighbors(Duration best_rtt);

  const RoutingContext& context_;
  NodeId peer_;
  RouteRanker& ranker_;
  bool was_replaceable_ = false;
  size_t round_count_ = 0;
  size_t degradation_count_ = 0;
  Instant next_round_time_ = kDistantPast;
  // Set while the round waits for a report newer than this.
  std::optional<Instant> query_time_;
};

}  // namespace vantage
