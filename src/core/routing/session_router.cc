#include "routing/session_router.h"

#include <algorithm>
#include <functional>

#include "routing/bulk_planner.h"
#include "routing/comparison/naive_bulk_planner.h"

namespace vantage {
namespace {

constexpr Duration kBusyUpdateInterval = 100ms;
constexpr Duration kActiveUpdateInterval = 400ms;
constexpr Duration kIdleUpdateInterval = 1s;
// Thousands of clients of a failed office may hold idle streams for minutes.
constexpr Duration kDormantUpdateInterval = 8s;
constexpr Duration kProbeInterval = 300ms;
constexpr Duration kRecordRequestInterval = 1s;
constexpr Duration kMaxRecordRequestInterval = 5s;
// Replaces the former two while this node has no link to a rendezvous office.
constexpr Duration kReconnectInterval = 600ms;
constexpr Duration kUseTimeout = 6s;
// Leaves time to resend the reset of the last stream, because the close of a session is unreliable.
constexpr Duration kReplaceableIdleTimeout = 2s;

std::unique_ptr<BulkPolicy> CreateBulkPolicy(const RoutingContext& context, NodeId peer,
                                             CircuitTable& circuits, RouteRanker& ranker,
                                             BulkDirection direction) {
  if (context.tuning.routing == "naive") {
    return std::make_unique<NaiveBulkPlanner>(context, circuits, ranker, direction);
  }
  return std::make_unique<BulkPlanner>(context, peer, circuits, ranker, direction);
}

}  // namespace

SessionRouter::SessionRouter(const RoutingContext& context, RoutedSession& session)
    : context_(context),
      session_(session),
      ranker_(context, session.GetPeer()),
      circuits_(context, session, ranker_),
      interactive_(context, circuits_, ranker_),
      search_(context, session.GetPeer(), ranker_),
      next_record_request_time_(context.GetNow() + kRecordRequestInterval / 2),
      timer_(context.control.runtime, [this] { Update(); }) {
  if (!context.rpc.IsCalling(session.GetPeer())) {
    last_use_time_ = context.GetNow();
  }
  context.links.RecordAllLinks();
  Update();
  // The origin may be the peer's only office, which leaves only the direct path.
  if (ranker_.IsReplaceable()) {
    context.hole_puncher.RequestIntroduction(session.GetPeer());
  }
}

void SessionRouter::ScheduleUpdate() { timer_.ArmNoLaterThan(context_.GetNow()); }

void SessionRouter::ProbeDirectPath() {
  if (const TrackedCircuit* circuit = circuits_.Find({});
      circuit != nullptr && circuits_.GetStreamCount() > 0) {
    session_.ProbeCircuit(circuit->number);
  }
}

void SessionRouter::HandleStallNotice(NodeId office) {
  if (ranker_.IsReplaceable() || !stall_notice_budget_.TryConsume(context_.GetNow())) {
    return;
  }
  if (context_.UsesRelays()) {
    circuits_.OpenWithoutBudget({.route = {office}});
  }
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.number == roles_.interactive || circuit.route == Route{office}) {
      session_.ProbeCircuit(circuit.number);
    }
  }
  ScheduleUpdate();
}

void SessionRouter::Inspect(Duration duration) {
  inspection_end_ = std::max(inspection_end_, context_.GetNow() + duration);
  ScheduleUpdate();
}

void SessionRouter::Update() {
  const Instant now = context_.GetNow();
  timer_.ArmCoarselyAfter(context_.control.DrawInterval(kIdleUpdateInterval));
  if (session_.IsDormant()) {
    if (now < next_dormant_update_time_) {
      return;
    }
    next_dormant_update_time_ = now + context_.control.DrawInterval(kDormantUpdateInterval);
    for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
      session_.ProbeCircuit(circuit.number);
    }
  }
  circuits_.Refresh();
  TrackUse();
  TrackReplaceableStreams();
  // Its route was chosen without the origin, so a later stream is better off in a new session.
  if (ranker_.IsReplaceable() && circuits_.GetStreamCount() == 0 &&
      now >= circuits_.GetLastActivityTime() + kReplaceableIdleTimeout) {
    session_.Abort({ErrorCode::kTimeout, "the session expired"});
    return;
  }
  interactive_.Update(last_use_time_ != kDistantPast);
  const TrackedCircuit* current = circuits_.Find(interactive_.GetRoute());
  if (current == nullptr) {
    return;
  }
  const bool is_working = current->IsWorking();
  const bool is_in_use = now < last_use_time_ + kUseTimeout;
  if (is_working && is_in_use) {
    search_.Advance(ranker_.IsReplaceable());
  } else if (!is_working && circuits_.GetStreamCount() > 0 && now >= next_record_request_time_ &&
             !circuits_.IsPeerOverloaded()) {
    // The peer may have moved to another address or office.
    const Duration interval =
        std::clamp(now - current->state_time, kRecordRequestInterval, kMaxRecordRequestInterval);
    next_record_request_time_ = now + context_.control.DrawInterval(interval);
    context_.hole_puncher.RequestIntroduction(session_.GetPeer());
    if (!ranker_.IsReplaceable()) {
      context_.resolver.RequestRecord(session_.GetPeer());
      context_.relay_recovery.HandleMissingRoute();
      ReconnectOffices();
    }
  }
  if (ranker_.IsReplaceable()) {
    bulk_.clear();
  } else if (context_.tuning.routing != "single_path") {
    UpdateBulkPolicies();
  }
  if (now < inspection_end_) {
    circuits_.Open({});
  }
  ApplyRoles();
  circuits_.RemoveIf([&](const TrackedCircuit& circuit) {
    return !HasRole(circuit.number) && !interactive_.NeedsCircuit(circuit) &&
           !AskBulkPolicies(&BulkPolicy::NeedsCircuit, circuit.route) &&
           !(circuit.route.empty() && now < inspection_end_);
  });
  ProbeCandidates();
  // An update that is due at once stays so.
  if ((is_in_use || circuits_.GetStreamCount() > 0) && timer_.GetDeadline() > context_.GetNow()) {
    timer_.ArmCoarselyAfter(
        context_.control.DrawInterval(is_working ? kActiveUpdateInterval : kBusyUpdateInterval));
  }
  timer_.ArmNoLaterThan(interactive_.GetDeadline());
}

// After an outage of this node, its links would otherwise wait out their backoff.
void SessionRouter::ReconnectOffices() {
  const std::vector<NodeId>& offices = context_.directory.GetRendezvousOffices();
  if (offices.empty() || std::ranges::any_of(offices, [this](NodeId id) {
        return context_.control.FindLink(id).has_value();
      })) {
    return;
  }
  for (const NodeId office : offices) {
    context_.control.neighbors.Connect(office, std::nullopt);
  }
  next_record_request_time_ = context_.GetNow() + context_.control.DrawInterval(kReconnectInterval);
}

void SessionRouter::TrackUse() {
  if (circuits_.GetStreamCount() == 0 || context_.rpc.IsCalling(session_.GetPeer())) {
    return;
  }
  if (last_use_time_ == kDistantPast) {
    interactive_.StartConvergence();
  }
  last_use_time_ = std::max(last_use_time_, circuits_.GetLastActivityTime());
}

void SessionRouter::TrackReplaceableStreams() {
  if (auto entries = context_.replaceable_streams.ListEntries(session_.GetPeer());
      !entries.empty()) {
    replaceable_streams_ = std::move(entries);
  }
  std::vector<NodeId> origins;
  for (const auto& [service, origin] : replaceable_streams_) {
    if (session_.HasOnlyStreamsTo(service)) {
      origins.push_back(origin);
    }
  }
  // The route was chosen without the origin, which may be the best relay for other streams.
  const bool was_replaceable = ranker_.IsReplaceable();
  ranker_.SetOrigins(std::move(origins));
  if (ranker_.IsReplaceable()) {
    session_.ReportNextStream();
  } else if (was_replaceable) {
    interactive_.MirrorToBestRelay();
    interactive_.StartConvergence();
    if (!context_.rpc.IsCalling(session_.GetPeer())) {
      interactive_.SelectFirstRoute();
    }
  }
}

void SessionRouter::UpdateBulkPolicies() {
  for (const BulkDirection direction : kBulkDirections) {
    if (circuits_.GetBulkBytes(direction) == 0) {
      continue;
    }
    std::unique_ptr<BulkPolicy>& policy = bulk_[direction];
    if (!policy) {
      policy = CreateBulkPolicy(context_, session_.GetPeer(), circuits_, ranker_, direction);
    }
    policy->Update(interactive_.GetRoute());
  }
}

bool SessionRouter::AskBulkPolicies(bool (BulkPolicy::*predicate)(const Route&) const,
                                    const Route& route) const {
  return std::ranges::any_of(
      bulk_, [&](const auto& entry) { return std::invoke(predicate, entry.second, route); });
}

void SessionRouter::ApplyRoles() {
  CircuitRoles roles{.interactive = circuits_.Find(interactive_.GetRoute())->number};
  if (const std::optional<Route>& standby = interactive_.GetStandby()) {
    roles.standby = circuits_.Find(*standby)->number;
  }
  if (const std::optional<Route> mirror = interactive_.GetMirror()) {
    roles.mirror = circuits_.Find(*mirror)->number;
  }
  for (const auto& [direction, policy] : bulk_) {
    for (const Route& route : policy->GetRoutes()) {
      if (const TrackedCircuit* circuit = circuits_.Find(route)) {
        (direction == BulkDirection::kPull ? roles.pull : roles.push).push_back(circuit->number);
      }
    }
  }
  if (roles != roles_) {
    roles_ = roles;
    session_.SetRoles(roles_);
  }
}

void SessionRouter::ProbeCandidates() {
  const Instant now = context_.GetNow();
  if (now < next_probe_time_) {
    return;
  }
  next_probe_time_ = now + kProbeInterval;
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.state == CircuitState::kWorking &&
        (!HasRole(circuit.number) || interactive_.NeedsProbes(circuit.route) ||
         AskBulkPolicies(&BulkPolicy::NeedsProbes, circuit.route) || now < inspection_end_)) {
      session_.ProbeCircuit(circuit.number);
    }
  }
}

bool SessionRouter::HasRole(CircuitNumber number) const {
  return number == roles_.interactive || number == roles_.standby || roles_.HasBulkRole(number);
}

}  // namespace vantage
