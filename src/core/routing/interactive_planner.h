#pragma once

#include <cstdint>
#include <optional>

#include "routing/degradation_detector.h"
#include "routing/route_race.h"
#include "routing/route_tester.h"
#include "routing/standby_selector.h"

namespace vantage {

// Chooses a session's interactive route. Estimates only select candidates: after the first choice,
// a route is adopted once its own circuit has measured better. One that has been impaired must also
// carry a copy of the session's requests first.
class InteractivePlanner {
 public:
  InteractivePlanner(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker);

  // Opens the circuits that it needs, and updates the route.
  // `has_been_used` is true once an application has used the session.
  void Update(bool has_been_used);
  // When Update() is due, or kDistantFuture.
  Instant GetDeadline() const { return degradation_.GetDeadline(); }
  // For the next seconds, follows every improvement without a hold-down.
  void StartConvergence();
  // Takes the best candidate without a trial, as a new session does.
  void SelectFirstRoute();
  // Opens the best relayed candidate that may beat the route, and makes it the mirror until it has
  // answered or failed. For a route that was chosen among fewer candidates.
  void MirrorToBestRelay();
  void HandleLinkUp() { race_.HandleLinkUp(); }

  // Has a circuit after the first Update(), unless the session refused to add one.
  const Route& GetRoute() const { return route_; }
  const std::optional<Route>& GetStandby() const { return standby_.GetStandby(); }
  // The route that should get a copy of the requests. Has a circuit.
  std::optional<Route> GetMirror() const;
  // True if `circuit` is under trial, or expected to recover, and so should stay without a role.
  bool NeedsCircuit(const TrackedCircuit& circuit) const;
  // True if the circuit on `route` should be probed often although it has a role.
  bool NeedsProbes(const Route& route) const {
    return tester_.IsTesting() && route == tester_.GetRoute();
  }

 private:
  // Each state is entered from kSettled, or interrupts one that is listed before it. A change of
  // the route leads to kSettled.
  enum class State : uint8_t {
    kSettled,
    // `tester_` tests a route that would be better without its impairment.
    kTesting,
    // A better route exists, and is adopted at `switch_time_` if one still does.
    kSwitching,
    // The route does not work, or is in doubt.
    kRacing,
  };

  void SetState(State state);
  bool IsConverging() const { return context_.GetNow() < convergence_end_; }
  bool IsRouteInDoubt(const TrackedCircuit& current) const;
  // The cost under which `route` is cheap enough to replace `current` now.
  Duration GetCostLimit(const Route& route, const TrackedCircuit& current) const;
  bool IsImprovement(const Route& route, Duration cost, const TrackedCircuit& current) const {
    return cost < GetCostLimit(route, current);
  }
  void ReplaceBrokenRoute(const TrackedCircuit& current);
  void AdoptBetterRoute(const TrackedCircuit& current);
  // True if a probe has just shown that `circuit` has no excess delay.
  bool HasFreshProbe(const TrackedCircuit& circuit) const;
  // Leaves `current`, which works.
  void SwitchRoute(const TrackedCircuit& current, const TrackedCircuit& next);
  void SetRoute(const Route& route);
  void CheckDirectPath();
  void OpenTrials(const TrackedCircuit& current);
  // True if only a test can show that `circuit` is as good as its cost says.
  bool NeedsTest(const TrackedCircuit& circuit, const TrackedCircuit& current) const;

  const RoutingContext& context_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  DegradationDetector degradation_;
  RouteTester tester_;
  RouteRace race_;
  StandbySelector standby_;
  State state_ = State::kSettled;
  Instant switch_time_;
  Route route_;
  // The route that a failure displaced. It returns without a hold-down.
  std::optional<Route> displaced_route_;
  // See MirrorToBestRelay().
  std::optional<Route> unconfirmed_mirror_;
  // The route before `route_`, and when that replaced it.
  Route former_route_;
  Instant route_time_ = kDistantPast;
  Instant convergence_end_;
  bool is_direct_check_due_ = false;
  Instant hold_down_end_ = kDistantPast;
  Instant last_failure_time_ = kDistantPast;
};

}  // namespace vantage
