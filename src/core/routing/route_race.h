#pragma once

#include <vector>

#include "routing/circuit_table.h"

namespace vantage {

// Opens circuits on several candidates at once, again and again, during one outage of a session's
// interactive route.
class RouteRace {
 public:
  RouteRace(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker);

  // Starts a race if one is due. `current` is the interactive circuit. `is_in_doubt` means that it
  // has timed out once, and there is no time to wait for a second timeout.
  void Update(const TrackedCircuit& current, bool is_in_doubt);
  // If the last race had no candidate, the next need not wait.
  void HandleLinkUp();
  // Call when the route works again.
  void EndOutage();
  // True if the last race has left a route for the next.
  bool HasWaitingRoute() const { return has_waiting_route_; }
  // True if the session should keep all its circuits, whose probes find the end of an outage sooner
  // than the next race would.
  bool NeedsAllCircuits() const;

 private:
  // A stream waits for a route, and trying several at once would harm nobody.
  bool IsRouteUrgent() const { return circuits_.IsActive() && !circuits_.IsPeerOverloaded(); }
  std::vector<RouteCandidate> SelectCandidates(size_t max_count);
  // `cycle_fraction` of the routes have their turn.
  std::vector<RouteCandidate> SelectRepeatedCandidates(bool is_full, double cycle_fraction);
  // The candidates that have no circuit, best first.
  std::vector<RouteCandidate> ListUnopenedCandidates();

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  Instant next_race_time_ = kDistantPast;
  Duration race_interval_;
  bool was_race_empty_ = false;
  Instant first_race_time_ = kDistantFuture;
  bool has_waiting_route_ = false;
  // Of the last race of several candidates.
  Instant last_full_race_time_ = kDistantPast;
};

}  // namespace vantage
