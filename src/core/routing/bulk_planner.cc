#include "routing/bulk_planner.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A link's rate control needs a few packets per round trip, so a slow session is split less. Two
// routes let the coupled weights balance the relays.
constexpr Bandwidth kMinRouteRate = Bandwidth::FromMbps(1.5);
constexpr size_t kMinRouteLimit = 2;
constexpr size_t kMaxRouteLimit = 5;

// A rate that grows by more than this within a third of kBulkRateWindow is still ramping up.
constexpr double kLevelGrowthFactor = 1.2;
// A decision costs a few queries, so the interval is a third of the time since the start or a route
// failure, within these bounds. A fall of the rate shortens it to kRateDropInterval.
constexpr Duration kMinDecisionInterval = 1s;
constexpr Duration kMaxDecisionInterval = 15s;
constexpr Duration kRateDropInterval = 3s;
// A rate below this fraction of an earlier one is a change, not noise.
constexpr double kMinSteadyFraction = 0.75;
// A failed trial says nothing about rates below this fraction of its own.
constexpr double kMinPlateauFraction = 0.85;
// Reported rates are averaged over a second.
constexpr Duration kMaxLoadAge = 2s;
// The first reply comes before the links of the route have measured anything.
constexpr size_t kAdmissionReplyCount = 2;
// A route that carries more of the total than this is evidently needed.
constexpr double kMaxRemovedShare = 0.8;

// A trial that fails disturbs the transfer for a few seconds, so each triples the wait for the next
// of its kind. A needless route costs less than a missing one.
constexpr Duration kMinPlateauLifetime = 7s;
constexpr Duration kMinRemovalBackoff = 30s;
constexpr Duration kMaxBackoff = 10min;
constexpr int kBackoffFactor = 3;

// Halves the sessions on an overloaded route in about 2.5 s, which its queue can follow.
constexpr Duration kSheddingInterval = 1s;
constexpr double kSheddingProbability = 0.25;
// Consecutive transfers keep their routes.
constexpr Duration kIdleTimeout = 10s;

size_t GetRouteLimit(Bandwidth rate) {
  return std::clamp(static_cast<size_t>(rate / kMinRouteRate), kMinRouteLimit, kMaxRouteLimit);
}

}  // namespace

BulkPlanner::BulkPlanner(const RoutingContext& context, NodeId peer, CircuitTable& circuits,
                         RouteRanker& ranker, BulkDirection direction)
    : context_(context),
      peer_(peer),
      circuits_(circuits),
      ranker_(ranker),
      direction_(direction),
      routes_(circuits, direction),
      candidates_(context, peer, ranker),
      removal_backoff_(kMinRemovalBackoff),
      plateau_lifetime_(kMinPlateauLifetime) {}

void BulkPlanner::Update(const Route& interactive_route) {
  const Instant now = context_.GetNow();
  routes_.Refresh(now, interactive_route);
  rates_.AddSample(now, circuits_.GetBulkBytes(direction_));
  if (rates_.GetRate(kBulkRateWindow / 2) <= Bandwidth()) {
    HandleIdle();
    return;
  }
  last_active_time_ = now;
  if (std::holds_alternative<Idle>(phase_)) {
    phase_ = Steady{};
    start_time_ = now;
  }
  rtt_ = circuits_.Find(interactive_route)->base_rtt;
  // The longer mean lags behind a start or a drop, and a trial would be judged against it.
  const Bandwidth mean_rate = rates_.GetRate(kBulkRateWindow);
  const Bandwidth recent_rate = rates_.GetRate(kBulkRateWindow / 2);
  const bool has_changed = recent_rate > mean_rate || recent_rate < mean_rate * kMinSteadyFraction;
  demand_ = {.rate = has_changed ? recent_rate : mean_rate,
             .stream_count = routes_.GetStreamCount()};
  preferred_route_ =
      nearest_route_.value_or(PrefersDirectPath(interactive_route) ? Route() : interactive_route);

  HandleRouteFailures(interactive_route);
  RemoveImpairedRoute();
  ShedOverloadedRoute();
  AdmitPendingRoutes();
  if (FindTrial() != nullptr) {
    EvaluateTrial();
    return;
  }
  if (IsPull()) {
    UpdateLastHop();
  }
  if (std::holds_alternative<Querying>(phase_)) {
    if (candidates_.IsLoadQueryComplete()) {
      OpenOfferedRoutes();
    }
  } else if (pending_routes_.empty() && IsDecisionDue()) {
    SelectRoutes();
  }
}

// Bulk yields best to requests on the same last hop, but a home or an office of a large mesh has no
// rate to spare for that. They must relay it all the same if the direct path is too narrow.
bool BulkPlanner::PrefersDirectPath(const Route& interactive_route) const {
  const std::optional<LinkMetrics> link = context_.control.FindLink(peer_);
  const bool is_narrow = IsPull() && link && link->inbound_bottleneck_bandwidth > Bandwidth() &&
                         link->inbound_bottleneck_bandwidth < demand_.rate * kMinSteadyFraction;
  return !is_narrow && (circuits_.HasSharedOffice() || ranker_.HasHomeRelay(interactive_route));
}

bool BulkPlanner::NeedsCircuit(const Route& route) const {
  const auto* trial = std::get_if<BulkTrial>(&phase_);
  return Contains(pending_routes_, route) ||
         (trial != nullptr && Contains(trial->GetPreviousRoutes(), route));
}

void BulkPlanner::HandleIdle() {
  pending_routes_.clear();
  if (const BulkTrial* trial = FindTrial()) {
    routes_.Assign(trial->GetPreviousRoutes());
  }
  phase_ = Idle{};
  if (context_.GetNow() > last_active_time_ + kIdleTimeout) {
    routes_.Assign({});
  }
}

// The remaining routes get kMinDecisionInterval to take over before a replacement is sought.
void BulkPlanner::HandleRouteFailures(const Route& interactive_route) {
  const size_t previous_count = std::exchange(failed_route_count_, routes_.CountFailed());
  const Route previous_route = std::exchange(interactive_route_, interactive_route);
  const Instant now = context_.GetNow();
  if (previous_route != interactive_route && ranker_.HasNewPenalty(previous_route)) {
    phase_ = Steady{};
    penalty_time_ = next_decision_time_ = now;
    plateau_lifetime_ = kMinPlateauLifetime;
  } else if (failed_route_count_ <= previous_count) {
    return;
  }
  next_decision_time_ = std::min(next_decision_time_, now + kMinDecisionInterval);
  plateau_expiry_ = kDistantPast;
  route_failure_time_ = now;
}

void BulkPlanner::RemoveImpairedRoute() {
  for (const Route& route : routes_.ListUsed()) {
    if (ranker_.HasNewPenalty(route) ||
        (circuits_.Find(route)->is_collocated && ranker_.HasNewPenalty({}))) {
      routes_.Remove(route);
      phase_ = FindTrial() != nullptr ? Steady{} : phase_;
    }
  }
}

// More sessions can share a narrow path than it has room for at their minimum rates. Its queue and
// its losses then stall each stream that uses it. A random part of the sessions leaves at a time,
// so that the rest keep it full.
void BulkPlanner::ShedOverloadedRoute() {
  if (context_.GetNow() < next_shedding_time_) {
    return;
  }
  next_shedding_time_ = context_.GetNow() + context_.control.DrawInterval(kSheddingInterval);
  for (const Route& route : routes_.ListUsed()) {
    if (routes_.IsOverloaded(*circuits_.Find(route)) &&
        context_.control.runtime.GetRandom().DrawFraction() < kSheddingProbability) {
      ranker_.RecordBulkLimit(route);
      routes_.Remove(route);
      return;
    }
  }
}

// A distant sender leaves its gap for a large reply too late, so a pull moves to the office that
// keeps sending those. That must have 1.5 times the pull's rate to spare, and is left once it has
// none.
void BulkPlanner::UpdateLastHop() {
  if (!pending_routes_.empty()) {
    return;
  }
  if (nearest_route_) {
    const bool is_used = Contains(routes_.ListUsed(), *nearest_route_);
    if (!is_used || FetchSpareRate(nearest_route_->front()) == Bandwidth()) {
      ranker_.RecordBulkLimit(*nearest_route_);
      routes_.Remove(*std::exchange(nearest_route_, std::nullopt));
    }
  } else if (ClassifyLocalLink() != AccessState::kHasRoom) {
    const auto sender = context_.control.neighbors.GetAccessMetrics().preempting_neighbor;
    const auto nearer =
        sender && context_.control.IsOffice(*sender) && !context_.IsSharedOffice(*sender)
            ? candidates_.Find({*sender}, {})
            : std::nullopt;
    if (nearer && FetchSpareRate(*sender) > GetLocalLoad().rate * 1.5) {
      nearest_route_ = nearer->route;
      OpenCandidate(*nearer);
    }
  }
}

bool BulkPlanner::IsDecisionDue() const {
  const Instant now = context_.GetNow();
  const bool has_rate_dropped = demand_.rate < decision_rate_ * kMinSteadyFraction &&
                                now >= decision_time_ + kRateDropInterval;
  const Duration third = kBulkRateWindow / 3;
  return (now >= next_decision_time_ || has_rate_dropped) &&
         now >= start_time_ + GetRampTime(rtt_) &&
         rates_.GetRate(third) <= rates_.GetRate(2 * third, third) * kLevelGrowthFactor;
}

void BulkPlanner::SelectRoutes() {
  const AccessLoad* remote_load = FetchRemoteLoad();
  if (remote_load == nullptr) {
    return;
  }
  const Instant now = context_.GetNow();
  const AccessState local_state = ClassifyLocalLink();
  const AccessState remote_state = ClassifyAccessLink(*remote_load, demand_);
  const AccessState previous_state = std::exchange(state_, std::max(local_state, remote_state));
  decision_time_ = now;
  decision_rate_ = demand_.rate;
  next_decision_time_ = now + context_.control.DrawInterval(std::clamp<Duration>(
                                  (now - std::max(start_time_, route_failure_time_)) / 3,
                                  kMinDecisionInterval, kMaxDecisionInterval));

  LeaveSaturatedOffice();
  const std::optional<RouteCandidate> direct = candidates_.Find({}, routes_.ListUsed());
  if (direct && preferred_route_.empty() && state_ != AccessState::kHasRoom) {
    OpenCandidate(*direct);
    return;
  }
  // Separate bottlenecks can pass for a full access link, but seldom twice in a row.
  const bool is_limited =
      state_ == AccessState::kFull || local_state == AccessState::kAtBottleneckBandwidth;
  const bool is_on_plateau =
      now < plateau_expiry_ && demand_.rate > plateau_rate_ * kMinPlateauFraction;
  if (is_limited && state_ == previous_state && TryRemoveRoute()) {
    return;
  }
  if (state_ != AccessState::kFull && !is_on_plateau) {
    phase_ = Querying{};
    if (!candidates_.StartLoadQuery(routes_.ListUsed(), rtt_)) {
      OpenOfferedRoutes();
    }
  }
}

// Each call uses the answer to the previous call's query.
void BulkPlanner::LeaveSaturatedOffice() {
  for (const Route& route : routes_.ListUsed()) {
    if (route.size() != 1 || route == preferred_route_ || ranker_.HasHomeRelay(route)) {
      continue;
    }
    context_.control.Send(route.front(), LinkQuery{LinkQuery::Scope::kLoadOnly});
    const LinkMap::Report* report = context_.links.FindReport(route.front());
    BulkDemand remainder = demand_;
    remainder.rate = demand_.rate - circuits_.Find(route)->GetBulkRate(direction_);
    if (report != nullptr && ShouldLeaveOffice(report->load, remainder)) {
      routes_.Remove(route);
      return;
    }
  }
}

const AccessLoad* BulkPlanner::FetchRemoteLoad() {
  const Instant now = context_.GetNow();
  const LinkMap::Report* report = context_.links.FindReport(peer_);
  if (report != nullptr && now <= report->load_time + kMaxLoadAge) {
    return IsPull() ? &report->load.uplink : &report->load.downlink;
  }
  if (now > load_query_time_ + kMaxLoadAge) {
    load_query_time_ = now;
    context_.exchange.QuerySessionPeer(peer_, LinkQuery::Scope::kLoadOnly);
  }
  return nullptr;
}

std::optional<Bandwidth> BulkPlanner::FetchSpareRate(NodeId office) const {
  const LinkMap::Report* report = context_.links.FindReport(office);
  if (report != nullptr && context_.GetNow() <= report->load_time + kMaxLoadAge) {
    return ComputeRelayOffer(report->load, /*is_office=*/true, {}).spare_rate;
  }
  context_.control.Send(office, LinkQuery{LinkQuery::Scope::kLoadOnly});
  return std::nullopt;
}

const AccessLoad& BulkPlanner::GetLocalLoad() const {
  const NodeLoad& load = context_.links.GetOwnLoad();
  return IsPull() ? load.downlink : load.uplink;
}

// A failed route stays in the set while it may recover, but carries none of the rate.
size_t BulkPlanner::CountFreeSlots() const {
  const size_t limit = std::min(kMaxRouteLimit, GetRouteLimit(demand_.rate) + failed_route_count_);
  return limit - std::min(limit, routes_.ListUsed().size());
}

void BulkPlanner::OpenOfferedRoutes() {
  phase_ = Steady{};
  const std::vector<Route> used_routes = routes_.ListUsed();
  const size_t free_count = CountFreeSlots();
  for (const RouteCandidate& candidate : candidates_.FinishLoadQuery(
           demand_, used_routes,
           state_ == AccessState::kHasRoom ? free_count : std::min<size_t>(free_count, 1))) {
    OpenCandidate(candidate);
  }
}

// The decisions' intervals limit these circuits, so they need not wait for the ActionBudget, which
// a home's many interactive sessions keep empty.
void BulkPlanner::OpenCandidate(const RouteCandidate& candidate) {
  const bool has_cpu_time = circuits_.HasSharedOffice() ? !circuits_.IsEndpointOverloaded()
                                                        : circuits_.TryChargeBackgroundWork();
  if (has_cpu_time && circuits_.OpenWithoutBudget(candidate) != nullptr) {
    pending_routes_.push_back(candidate.route);
  }
}

void BulkPlanner::AdmitPendingRoutes() {
  std::erase_if(pending_routes_, [this](const Route& route) {
    const TrackedCircuit* circuit = circuits_.Find(route);
    if (circuit == nullptr || circuit->HasFailed(context_.GetNow())) {
      return true;
    }
    if (!circuit->IsWorking() || circuit->probe_reply_count < kAdmissionReplyCount) {
      return false;
    }
    if (routes_.IsOverloaded(*circuit)) {
      ranker_.RecordBulkLimit(route);
    } else if (route == nearest_route_) {
      BulkTrial& trial = StartTrial(BulkTrial::Kind::kRemoval, rates_.GetRate(kBulkRateWindow));
      trial.RestartMeasurement(context_.GetNow(), circuit->base_rtt);
      trial.ExpectRamp();
      routes_.Assign({route});
    } else if (!Contains(routes_.ListUsed(), route)) {
      AddRoute(route);
    }
    return true;
  });
}

// A replacement is on trial too, or sessions behind one bottleneck would exchange relays forever.
// The limit falls with the rate, which must not displace a route that has only just been added.
void BulkPlanner::AddRoute(const Route& route) {
  BulkTrial* trial = FindTrial();
  const bool is_replacement = trial == nullptr && !route.empty() && CountFreeSlots() == 0;
  // The rate from before a penalty says nothing about what the route gains.
  if (route != preferred_route_ && trial == nullptr &&
      context_.GetNow() > penalty_time_ + kBulkRateWindow) {
    trial = &StartTrial(BulkTrial::Kind::kAddition, demand_.rate);
  }
  if (is_replacement) {
    routes_.Remove(routes_.FindSlowest(std::nullopt).route);
  }
  routes_.Add(route);
  if (route != preferred_route_ && trial != nullptr) {
    trial->RestartMeasurement(context_.GetNow(), rtt_);
  }
  ramp_end_time_ = context_.GetNow() + GetRampTime(rtt_) + kBulkRateWindow;
}

bool BulkPlanner::TryRemoveRoute() {
  const TrackedCircuit& slowest = routes_.FindSlowest(preferred_route_);
  // If the route's return has not restored the rate, its removal was not what lowered it.
  const bool is_backing_off = context_.GetNow() < next_removal_time_ &&
                              demand_.rate > failed_removal_rate_ * kMinSteadyFraction;
  if (routes_.GetAssigned().size() < 2 || is_backing_off || context_.GetNow() < ramp_end_time_ ||
      routes_.CountFailed() > 0 ||
      slowest.GetBulkRate(direction_) > demand_.rate * kMaxRemovedShare) {
    return false;
  }
  StartTrial(BulkTrial::Kind::kRemoval, rates_.GetRate(kBulkRateWindow))
      .RestartMeasurement(context_.GetNow(), rtt_);
  routes_.Remove(slowest.route);
  return true;
}

void BulkPlanner::EvaluateTrial() {
  const BulkTrial trial = *FindTrial();
  const Instant now = context_.GetNow();
  const BulkTrial::Outcome outcome = routes_.CountFailed() > 0
                                         ? BulkTrial::Outcome::kVoid
                                         : trial.Evaluate(now, rates_.GetRate(kBulkRateWindow));
  if (outcome == BulkTrial::Outcome::kPending) {
    return;
  }
  phase_ = Steady{};
  // Without a valid comparison, every route may be needed.
  if (outcome == BulkTrial::Outcome::kVoid) {
    if (trial.IsRemoval()) {
      routes_.Assign(trial.GetPreviousRoutes());
    }
    return;
  }
  // A removed route was needless if this node's link is still full, whatever the rate's noise.
  const bool is_still_full = trial.IsRemoval() && GetLocalLoad().fair_rate > Bandwidth() &&
                             ClassifyLocalLink() == AccessState::kFull;
  const bool is_success = outcome == BulkTrial::Outcome::kSuccess || is_still_full;
  if (is_success) {
    next_decision_time_ = now;
  } else {
    routes_.Assign(trial.GetPreviousRoutes());
  }
  if (is_success == trial.IsRemoval()) {
    plateau_rate_ = demand_.rate;
    plateau_expiry_ = now + context_.control.DrawInterval(plateau_lifetime_);
    plateau_lifetime_ = std::min(kBackoffFactor * plateau_lifetime_, kMaxBackoff);
  } else if (trial.IsRemoval()) {
    ramp_end_time_ = now + GetRampTime(rtt_) + kBulkRateWindow;
    failed_removal_rate_ = trial.GetPreviousRate();
    next_removal_time_ = now + context_.control.DrawInterval(removal_backoff_);
    removal_backoff_ = std::min(kBackoffFactor * removal_backoff_, kMaxBackoff);
  } else {
    plateau_lifetime_ = kMinPlateauLifetime;
  }
}

}  // namespace vantage
