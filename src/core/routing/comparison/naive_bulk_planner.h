#pragma once

#include <optional>
#include <vector>

#include "routing/bulk_policy.h"
#include "routing/circuit_table.h"

namespace vantage {

// The rival of BulkPlanner, for comparison only: on a fixed timer, it moves all bulk to the office
// that had the most spare capacity one period earlier. Sessions that do so together herd.
// Tuning::remedies switches on each remedy alone; journal/herding.md has the results.
class NaiveBulkPlanner final : public BulkPolicy {
 public:
  NaiveBulkPlanner(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker,
                   BulkDirection direction)
      : context_(context),
        remedies_(context.tuning.remedies),
        circuits_(circuits),
        ranker_(ranker),
        direction_(direction),
        timer_(context.control.runtime, [this] { RunPeriod(); }) {}

  void Update(const Route& interactive_route) override;
  const std::vector<Route>& GetRoutes() const override { return routes_; }
  bool NeedsCircuit(const Route& route) const override { return route == pending_route_; }
  bool NeedsProbes(const Route& /*route*/) const override { return false; }

 private:
  void RunPeriod();
  void ScheduleNextPeriod();
  // Returns null if no candidate is better than the current route.
  const RouteCandidate* SelectCandidate(const std::vector<RouteCandidate>& candidates);
  bool IsAdmitted(const TrackedCircuit& candidate) const;
  Bandwidth GetCurrentRate() const;

  const RoutingContext& context_;
  const HerdingRemedies& remedies_;
  CircuitTable& circuits_;
  RouteRanker& ranker_;
  BulkDirection direction_;
  Route current_route_;
  std::vector<Route> routes_;
  std::optional<Route> pending_route_;
  Instant selection_time_;
  Instant hold_down_end_ = kDistantPast;
  Timer timer_;
};

}  // namespace vantage
