#pragma once

#include <map>
#include <memory>

#include "routing/bulk_policy.h"
#include "routing/interactive_planner.h"
#include "routing/route_search.h"

namespace vantage {

// Manages the circuits of one session that this node opened, once the peer's record is held.
class SessionRouter {
 public:
  // Adds the first circuits.
  SessionRouter(const RoutingContext& context, RoutedSession& session);

  // Reconsiders the circuits after the current event.
  void ScheduleUpdate();
  void HandleLinkUp() { interactive_.HandleLinkUp(); }
  void ProbeDirectPath();
  // The peer has no working circuit, and reached this node through `office`.
  void HandleStallNotice(NodeId office);
  // Keeps a circuit on the direct path and probes every circuit for `duration`.
  void Inspect(Duration duration);
  const Route& GetRoute() const { return interactive_.GetRoute(); }

 private:
  void Update();
  void ReconnectOffices();
  void TrackUse();
  void TrackReplaceableStreams();
  void UpdateBulkPolicies();
  void ApplyRoles();
  void ProbeCandidates();
  // True if `predicate` holds of `route` for the policy of either direction.
  bool AskBulkPolicies(bool (BulkPolicy::*predicate)(const Route&) const, const Route& route) const;
  bool HasRole(CircuitNumber number) const;

  const RoutingContext& context_;
  RoutedSession& session_;
  RouteRanker ranker_;
  CircuitTable circuits_;
  InteractivePlanner interactive_;
  // Each is created by the first bulk in its direction.
  std::map<BulkDirection, std::unique_ptr<BulkPolicy>> bulk_;
  RouteSearch search_;
  CircuitRoles roles_;
  // When an application's stream was last active. The control plane's own calls do not count.
  Instant last_use_time_ = kDistantPast;
  // The last entries for the peer. They stay while their streams may be closing, or be reopened.
  std::vector<ReplaceableStreams::Entry> replaceable_streams_;
  Instant inspection_end_ = kDistantPast;
  Instant next_probe_time_ = kDistantPast;
  Instant next_dormant_update_time_ = kDistantPast;
  Instant next_record_request_time_;
  // Each stall is reported through several offices, of which the first three are tried.
  ActionBudget stall_notice_budget_{300ms, 3};
  Timer timer_;
};

}  // namespace vantage
