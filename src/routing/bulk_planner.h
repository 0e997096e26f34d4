#pragma once

#include <map>
#include <optional>
#include <vector>

#include "routing/bulk_policy.h"
#include "routing/bulk_rate_history.h"
#include "routing/circuit_table.h"

namespace vantage {

// Chooses the relay-disjoint routes that carry a session's bulk. Once the rate has levelled off:
//
// - If both endpoints' access links have room, the bottleneck lies between them. It adds offices,
//   or replaces its slowest route if it has enough.
// - Otherwise, and for a home, it adds or removes one route on trial. It keeps a relay only if the
//   total rate is higher with it.
//
// A route is first a nominee, until its own probe admits it. The direct path costs no other member
// anything, so it needs no trial.
class BulkPlanner final : public BulkPolicy {
 public:
  BulkPlanner(const RoutingContext& context, NodeId peer, CircuitTable& circuits,
              RouteRanker& ranker);

  void Update(const Route& interactive_route) override;
  const std::vector<Route>& GetRoutes() const override { return routes_; }
  bool NeedsCircuit(const Route& route) const override;

 private:
  enum class Purpose : uint8_t { kAddition, kTrial, kReplacement };
  struct Nominee {
    Route route;
    Purpose purpose = Purpose::kAddition;
  };
  struct Trial {
    Route route;
    bool is_removal = false;
    Bandwidth baseline;
    Instant end_time;
  };

  // Both concern this node's access link, in the direction of the bulk.
  AccessLoad GetLocalLoad() const;
  Instant& GetConfirmationExpiry() const;
  const RouteMetrics& GetHops(const TrackedCircuit& circuit) const;
  bool PrefersInteractiveRoute() const;
  bool HasLevelledOff() const;
  bool AreRoutesWorking() const;

  void DropBrokenRoutes();
  void ShedOverloadedRoute();
  bool IsOverloaded(const TrackedCircuit& circuit) const;
  void AdmitNominees();
  bool IsAdmissible(const TrackedCircuit& circuit) const;
  void Decide();
  std::vector<RouteCandidate> ListEligibleCandidates();
  void Nominate(const RouteCandidate& candidate, Purpose purpose);
  size_t GetMaxRouteCount() const;
  void NominateReplacement(std::vector<RouteCandidate> candidates);
  void ReplaceSlowestRoute(const TrackedCircuit& nominee);
  void StartRemovalTrial();
  void StartTrial(const Route& route, bool is_removal);
  void FinishTrial();
  void AddRoute(const Route& route);
  void Reject(const Route& route);
  void PostponeDecision(Duration delay);

  const RoutingContext& context_;
  NodeId peer_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  Route interactive_route_;
  Duration rtt_{};
  std::vector<Route> routes_;
  std::vector<Nominee> nominees_;
  std::optional<Trial> trial_;
  // Routes that gained nothing, and when they may be nominated again.
  std::map<Route, Instant> rejections_;
  BulkRateHistory rates_;
  // Set while bulk flows.
  std::optional<Instant> start_time_;
  Instant last_active_time_ = kDistantPast;
  Instant next_decision_time_ = kDistantPast;
  Instant last_addition_time_ = kDistantPast;
  Instant next_shedding_time_ = kDistantPast;
  Instant next_trial_time_ = kDistantPast;
  Instant load_query_time_ = kDistantPast;
  Duration trial_backoff_;
  bool has_removal_failed_ = false;
};

}  // namespace vantage
