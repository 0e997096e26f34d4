#pragma once

#include <optional>

#include "routing/circuit_table.h"

namespace vantage {

// Chooses a standby that shares no relay with a session's interactive route.
class StandbySelector {
 public:
  StandbySelector(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker)
      : context_(context), circuits_(circuits), ranker_(ranker) {}
  StandbySelector(const StandbySelector&) = delete;
  StandbySelector& operator=(const StandbySelector&) = delete;
  ~StandbySelector() { ReleaseClaim(); }

  // Opens the circuits that it needs. `has_been_used` is true once an application has used the
  // session.
  void Update(const Route& interactive_route, bool has_been_used);
  // Has a circuit.
  const std::optional<Route>& GetStandby() const { return standby_; }

 private:
  bool CanBeStandby(const Route& route, bool has_home_relay) const;
  // Added to a route's cost when standbys are compared.
  Duration GetTierCost(const RouteCandidate& candidate) const;
  void SelectStandby();
  void ReleaseClaim();

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  Route interactive_route_;
  bool is_direct_path_impaired_ = false;
  bool prefers_home_ = false;
  std::optional<Route> standby_;
  std::optional<std::multiset<NodeId>::iterator> claim_;
};

}  // namespace vantage
