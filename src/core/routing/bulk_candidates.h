#pragma once

#include <optional>
#include <vector>

#include "routing/bulk_capacity.h"
#include "routing/route_ranker.h"

namespace vantage {

// Finds the routes on which a session's bulk could go faster, from fresh reports of their relays.
class BulkCandidates {
 public:
  BulkCandidates(const RoutingContext& context, NodeId peer, RouteRanker& ranker)
      : context_(context), peer_(peer), ranker_(ranker) {}

  // Returns the candidate on `route`, if bulk may use that beside `used_routes`.
  std::optional<RouteCandidate> Find(const Route& route, const std::vector<Route>& used_routes);
  // Samples routes through one relay that none of `used_routes` has, and asks the relays for their
  // load. Returns false if there is no such route. `rtt` is the interactive route's.
  bool StartLoadQuery(const std::vector<Route>& used_routes, Duration rtt);
  // True if every sampled relay has answered, or has had the time to.
  bool IsLoadQueryComplete() const;
  // Returns the routes that promise a gain: at most `free_count`, or if that is zero, at most one
  // relayed route to replace another.
  std::vector<RouteCandidate> FinishLoadQuery(const BulkDemand& demand,
                                              const std::vector<Route>& used_routes,
                                              size_t free_count);

 private:
  struct Offer : RelayOffer {
    RouteCandidate candidate;
  };

  // False if `candidate` is suspect, unmeasured or rejected, or overlaps one of `used_routes`.
  bool IsEligible(const RouteCandidate& candidate, const std::vector<Route>& used_routes) const;
  std::vector<Offer> TakeOffers(const BulkDemand& demand);
  const NodeLoad* FindFreshLoad(const RouteCandidate& candidate) const;

  const RoutingContext& context_;
  NodeId peer_;
  RouteRanker& ranker_;
  std::vector<RouteCandidate> sample_;
  Instant query_time_ = kDistantPast;
};

}  // namespace vantage
