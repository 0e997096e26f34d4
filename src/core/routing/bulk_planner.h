#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "routing/bulk_candidates.h"
#include "routing/bulk_policy.h"
#include "routing/bulk_rate_history.h"
#include "routing/bulk_route_set.h"
#include "routing/bulk_trial.h"

namespace vantage {

// Chooses the routes that carry one direction of a session's bulk. Once the rate has levelled off,
// it asks whether an endpoint's access link is the bottleneck:
//
// - If neither is, it adds routes, or replaces its slowest if it has enough.
// - If one may be, it adds one route to find out.
// - If one is, relays gain nothing, and it removes a route.
//
// A route is first pending, until its own probes admit it, and then on trial.
class BulkPlanner final : public BulkPolicy {
 public:
  BulkPlanner(const RoutingContext& context, NodeId peer, CircuitTable& circuits,
              RouteRanker& ranker, BulkDirection direction);

  void Update(const Route& interactive_route) override;
  const std::vector<Route>& GetRoutes() const override { return routes_.GetAssigned(); }
  bool NeedsCircuit(const Route& route) const override;
  bool NeedsProbes(const Route& route) const override { return Contains(pending_routes_, route); }

 private:
  // No bulk flows. Leads to Steady, and every other state leads here.
  struct Idle {};
  // Waits for the next decision, which leads to Querying, or to the BulkTrial of a removal.
  struct Steady {};
  // Waits for the load of relays. Leads to Steady with pending routes, which start a BulkTrial.
  struct Querying {};
  using Phase = std::variant<Idle, Steady, Querying, BulkTrial>;

  BulkTrial* FindTrial() { return std::get_if<BulkTrial>(&phase_); }
  BulkTrial& StartTrial(BulkTrial::Kind kind, Bandwidth rate) {
    return phase_.emplace<BulkTrial>(kind, routes_.ListUsed(), rate);
  }
  bool IsPull() const { return direction_ == BulkDirection::kPull; }
  bool PrefersDirectPath(const Route& interactive_route) const;
  void HandleIdle();
  void HandleRouteFailures(const Route& interactive_route);
  void RemoveImpairedRoute();
  void ShedOverloadedRoute();

  void UpdateLastHop();
  bool IsDecisionDue() const;
  void SelectRoutes();
  void LeaveSaturatedOffice();
  // Each returns nothing while it waits for the answer to its query.
  const AccessLoad* FetchRemoteLoad();
  std::optional<Bandwidth> FetchSpareRate(NodeId office) const;
  // Both concern this node's access link, in the direction of the bulk.
  AccessState ClassifyLocalLink() const { return ClassifyAccessLink(GetLocalLoad(), demand_); }
  const AccessLoad& GetLocalLoad() const;

  // The number of routes that may be added without replacing one.
  size_t CountFreeSlots() const;
  void OpenOfferedRoutes();
  void OpenCandidate(const RouteCandidate& candidate);
  void AdmitPendingRoutes();
  void AddRoute(const Route& route);
  bool TryRemoveRoute();
  void EvaluateTrial();

  const RoutingContext& context_;
  NodeId peer_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  BulkDirection direction_;
  BulkRouteSet routes_;
  BulkCandidates candidates_;
  // The route that UpdateLastHop() has chosen, while it is pending or in use.
  std::optional<Route> nearest_route_;
  BulkRateHistory rates_;
  std::vector<Route> pending_routes_;
  Phase phase_;

  // As of the last Update(). Bulk takes `preferred_route_` where a relay gains it nothing.
  Route interactive_route_;
  Route preferred_route_;
  Duration rtt_{};
  BulkDemand demand_;
  size_t failed_route_count_ = 0;
  // The end of the last Idle.
  Instant start_time_;
  Instant last_active_time_ = kDistantPast;

  // As of the last decision. The state is that of the fuller endpoint.
  AccessState state_ = AccessState::kHasRoom;
  Bandwidth decision_rate_;
  Instant decision_time_ = kDistantPast;

  Instant penalty_time_ = kDistantPast;
  Instant route_failure_time_ = kDistantPast;
  Instant load_query_time_ = kDistantPast;
  Instant next_decision_time_ = kDistantPast;
  Instant next_shedding_time_ = kDistantPast;
  // Of the last route that was added or restored.
  Instant ramp_end_time_ = kDistantPast;
  Instant next_removal_time_ = kDistantPast;
  Bandwidth failed_removal_rate_;
  Duration removal_backoff_;
  // More routes gained nothing at `plateau_rate_`, and are not tried near it until this time.
  Instant plateau_expiry_ = kDistantPast;
  Bandwidth plateau_rate_;
  Duration plateau_lifetime_;
};

}  // namespace vantage
