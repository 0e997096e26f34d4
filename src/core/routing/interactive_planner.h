#pragma once

#include <map>
#include <optional>
#include <vector>

#include "routing/circuit_table.h"

namespace vantage {

// Chooses a session's interactive route and a standby that shares no relay with it. Estimates only
// select candidates: after the first choice, a route is adopted once its own circuit has measured
// better.
class InteractivePlanner {
 public:
  InteractivePlanner(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker);

  // Opens the circuits that it needs, and updates both choices.
  // `has_been_used` is true once an application has used the session.
  void Update(bool has_been_used);
  // For the next seconds, follows every improvement without a hold-down.
  void StartConvergence();
  // If the last race had no candidate, the next need not wait.
  void HandleLinkUp();

  // Has a circuit after the first Update(), unless the session refused to add one.
  const Route& GetRoute() const { return route_; }
  const std::optional<Route>& GetStandby() const { return standby_; }
  // True if `circuit` is under trial, or expected to recover, and so should stay without a role.
  bool NeedsCircuit(const TrackedCircuit& circuit) const;

 private:
  struct FailedRoute {
    // As its circuit measured it.
    Duration rtt{};
    Instant retry_time;
    Duration retry_interval{};
    // When it was last adopted after a failure.
    Instant return_time = kDistantPast;
  };

  bool IsConverging() const { return context_.GetNow() < convergence_end_; }
  // A stream waits for a route, and trying several at once would harm nobody.
  bool IsRouteUrgent() const;
  bool IsRouteInDoubt(const TrackedCircuit& current) const;
  // True if `route`, at `cost`, is cheap enough to replace `current` now.
  bool IsImprovement(const Route& route, Duration cost, const TrackedCircuit& current) const;
  // Returns the best working circuit that satisfies `predicate`, or null.
  const TrackedCircuit* FindBest(const std::function<bool(const TrackedCircuit&)>& predicate) const;
  void ReplaceBrokenRoute(const TrackedCircuit& current);
  void AdoptBetterRoute(const TrackedCircuit& current);
  void SetRoute(const Route& route);
  void CheckDirectPath();
  void OpenTrials(const TrackedCircuit& current);
  void ProbeNarrowPaths(const TrackedCircuit& current);
  void RememberFailedRoute(const TrackedCircuit& circuit);
  void RetryFailedRoutes(const TrackedCircuit& current);
  bool CanBeStandby(const Route& route, bool has_home_relay) const;
  // Added to a route's cost when standbys are compared.
  Duration GetStandbyPenalty(const Route& route, bool has_home_relay, bool is_measured) const;
  void UpdateStandby();
  bool IsActive() const;
  void RaceCandidates();
  std::vector<RouteCandidate> SelectRaceCandidates(size_t max_count);
  std::vector<RouteCandidate> SelectRepeatedRaceCandidates(bool is_full);
  // The candidates that have no circuit, best first.
  std::vector<RouteCandidate> ListUnopenedCandidates();

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  Route route_;
  std::optional<Route> standby_;
  RelayClaim standby_claim_;
  // The route that a failure displaced. It returns without a hold-down.
  std::optional<Route> displaced_route_;
  // The fastest routes that have failed while in use.
  std::map<Route, FailedRoute> failed_routes_;
  // The route before `route_`. Its circuit stays until the expiry.
  Route former_route_;
  Instant former_route_expiry_ = kDistantPast;
  Instant convergence_end_;
  bool is_direct_check_due_ = false;
  Instant hold_down_end_ = kDistantPast;
  // Set while a better route exists: when it is adopted.
  std::optional<Instant> switch_time_;
  Duration switch_delay_;
  Instant last_failure_time_ = kDistantPast;
  Instant next_race_time_ = kDistantPast;
  Duration race_interval_;
  bool was_race_empty_ = false;
  // When the present outage's first race began, and whether its last race left a route untried.
  Instant first_race_time_ = kDistantFuture;
  bool has_untried_route_ = false;
  // The present outage's last race of several candidates.
  Instant last_full_race_time_ = kDistantPast;
};

}  // namespace vantage
