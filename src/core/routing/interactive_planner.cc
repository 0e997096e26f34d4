#include "routing/interactive_planner.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kConvergenceTime = 10s;
// A new route must save this fraction of the cost; during a hold-down, the larger one.
constexpr double kSwitchGain = 0.02;
constexpr double kHoldDownSwitchGain = 0.1;
constexpr Duration kMinSwitchSaving = 500us;
// Drawn intervals are at least half of this, so voluntary changes are 5 minutes apart.
constexpr Duration kMeanHoldDown = 10min;
// A better route must stay better for about this long.
constexpr Duration kSwitchDelay = 1500ms;
// A route that fails this soon after its return may pass only small probes.
constexpr Duration kFlapInterval = 20s;
// The transport already uses the standby meanwhile, so a short outage changes nothing.
constexpr Duration kFailoverDelay = 500ms;
constexpr Duration kMaxRecoveryWait = 60s;
// The first round trips after a recovery may include the outage.
constexpr Duration kRemeasurementTime = 3s;
// The responder sends on the former route until it has heard of the change, and a relay that drains
// still delivers that.
constexpr Duration kFormerRouteLifetime = 1s;
constexpr size_t kTrialProbeCount = 2;
// For this long after a failover, the streams may still be waiting for its first data.
constexpr Duration kFailoverTime = 2s;
// Only lateness or a queue makes a circuit's first timeout this long.
constexpr Duration kLongTimeout = 700ms;

}  // namespace

InteractivePlanner::InteractivePlanner(const RoutingContext& context, CircuitTable& circuits,
                                       RouteRanker& ranker)
    : context_(context),
      circuits_(circuits),
      ranker_(ranker),
      degradation_(context, circuits, ranker),
      tester_(context, circuits, ranker),
      race_(context, circuits, ranker),
      standby_(context, circuits, ranker) {
  StartConvergence();
}

void InteractivePlanner::StartConvergence() {
  convergence_end_ = context_.GetNow() + kConvergenceTime;
  is_direct_check_due_ = true;
  // The map has the routes to an office, and few sessions to a shared one search for more.
  if (!circuits_.HasSharedOffice()) {
    ranker_.ExpectChanges();
  }
}

void InteractivePlanner::SelectFirstRoute() {
  const RouteCandidate best = ranker_.ListCandidates().front();
  if (best.route != route_ && circuits_.OpenWithoutBudget(best) != nullptr) {
    SetRoute(best.route);
  }
}

void InteractivePlanner::MirrorToBestRelay() {
  const TrackedCircuit* current = circuits_.Find(route_);
  if (current == nullptr) {
    return;
  }
  const std::vector<RouteCandidate>& candidates = ranker_.ListCandidates();
  const auto best = std::ranges::find_if(candidates, [&](const RouteCandidate& candidate) {
    return !candidate.route.empty() && candidate.route != route_ && !candidate.is_suspect &&
           (!candidate.is_estimated || !current->IsWorking() ||
            IsImprovement(candidate.route, candidate.cost, *current));
  });
  if (best != candidates.end() && circuits_.OpenWithoutBudget(*best) != nullptr) {
    unconfirmed_mirror_ = best->route;
  }
}

void InteractivePlanner::SetState(State state) {
  if (std::exchange(state_, state) == State::kTesting) {
    tester_.Cancel();
  }
}

void InteractivePlanner::Update(bool has_been_used) {
  const TrackedCircuit* current = circuits_.Find(route_);
  if (current == nullptr) {
    current = circuits_.Open(ranker_.ListCandidates().front());
    if (current == nullptr) {
      return;
    }
    route_ = current->route;
  }
  if (const TrackedCircuit* mirror =
          unconfirmed_mirror_ ? circuits_.Find(*unconfirmed_mirror_) : nullptr;
      mirror == nullptr || mirror->IsWorking() || mirror->HasFailed(context_.GetNow())) {
    unconfirmed_mirror_.reset();
  }
  degradation_.Update(*current);
  if (current->IsWorking()) {
    AdoptBetterRoute(*current);
  } else {
    ReplaceBrokenRoute(*current);
  }
  if (state_ == State::kTesting) {
    if (tester_.Advance(*current, GetCostLimit(tester_.GetRoute(), *current))) {
      SetRoute(tester_.GetRoute());
    } else if (!tester_.IsTesting()) {
      SetState(State::kSettled);
    }
  }
  standby_.Update(route_, has_been_used);
  current = circuits_.Find(route_);
  if (const bool is_in_doubt = IsRouteInDoubt(*current); is_in_doubt || !current->IsWorking()) {
    SetState(State::kRacing);
    if (!ranker_.IsReplaceable()) {
      race_.Update(*current, is_in_doubt);
    }
    return;
  }
  if (state_ == State::kRacing) {
    SetState(State::kSettled);
  }
  race_.EndOutage();
  if (ranker_.IsReplaceable() && route_.empty()) {
    return;
  }
  OpenTrials(*current);
  CheckDirectPath();
  if (state_ == State::kSettled && has_been_used && circuits_.IsActive()) {
    tester_.Start(*current, [&](const Route& route) { return GetCostLimit(route, *current); });
    state_ = tester_.IsTesting() ? State::kTesting : state_;
  }
}

std::optional<Route> InteractivePlanner::GetMirror() const {
  return tester_.IsMirroring() ? std::optional(tester_.GetRoute()) : unconfirmed_mirror_;
}

bool InteractivePlanner::NeedsCircuit(const TrackedCircuit& circuit) const {
  const Instant now = context_.GetNow();
  const TrackedCircuit* current = circuits_.Find(route_);
  if (NeedsProbes(circuit.route) || degradation_.NeedsCircuit(circuit) ||
      (circuit.route == former_route_ && now < route_time_ + kFormerRouteLifetime &&
       circuit.state != CircuitState::kFailing)) {
    return true;
  }
  if (race_.HasWaitingRoute() && circuit.state == CircuitState::kConnecting) {
    return circuit.IsPending(now);
  }
  if (circuit.state != CircuitState::kRefused && !current->IsWorking() &&
      race_.NeedsAllCircuits()) {
    return true;
  }
  if (circuit.state == CircuitState::kFailing) {
    return circuit.route == displaced_route_ && now < circuit.state_time + kMaxRecoveryWait;
  }
  if (!circuit.IsWorking()) {
    return !circuit.HasFailed(now);
  }
  if (circuit.route == displaced_route_ && now < circuit.state_time + kRemeasurementTime) {
    return true;
  }
  return circuit.probe_reply_count < kTrialProbeCount || !current->IsWorking() ||
         current->is_suspected || IsImprovement(circuit.route, circuit.cost, *current);
}

// A failover, or a late peer's long timeout, has used up the time in which a second timeout could
// confirm the first. On the direct path, the lateness itself is the likelier cause.
bool InteractivePlanner::IsRouteInDoubt(const TrackedCircuit& current) const {
  const Instant now = context_.GetNow();
  return current.is_suspected &&
         (now < last_failure_time_ + kFailoverTime ||
          (!route_.empty() && current.unanswered_since < now - kLongTimeout));
}

// No hold-down keeps a session on a relay that is slower than the direct path.
Duration InteractivePlanner::GetCostLimit(const Route& route, const TrackedCircuit& current) const {
  const bool is_held =
      !IsConverging() && context_.GetNow() < hold_down_end_ && !displaced_route_ && !route.empty();
  return Scale(current.cost, 1 - (is_held ? kHoldDownSwitchGain : kSwitchGain)) - kMinSwitchSaving;
}

void InteractivePlanner::ReplaceBrokenRoute(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  const bool is_failing = current.state == CircuitState::kFailing;
  const TrackedCircuit* standby = GetStandby() ? circuits_.Find(*GetStandby()) : nullptr;
  const bool is_covered =
      standby != nullptr && standby->IsWorking() && !ranker_.HasNewPenalty(route_);
  if ((current.IsPending(now) && current.expected_rtt > Duration::zero()) ||
      (is_failing && is_covered && now < current.state_time + kFailoverDelay)) {
    return;
  }
  // A suspected circuit may have failed too, and would only postpone the race.
  const TrackedCircuit* best =
      circuits_.FindBest([](const TrackedCircuit& circuit) { return !circuit.is_suspected; });
  if (best == nullptr) {
    return;
  }
  if (current.state != CircuitState::kConnecting) {
    displaced_route_ = displaced_route_.value_or(route_);
    // A home has too little to spare to replace a route for longer than that fails.
    circuits_.RecordOutage(current, /*is_recent_route=*/now < route_time_ + kFlapInterval &&
                                        (current.has_home_relay || !best->has_home_relay));
    last_failure_time_ = now;
  }
  SetRoute(best->route);
}

bool InteractivePlanner::NeedsTest(const TrackedCircuit& circuit,
                                   const TrackedCircuit& current) const {
  return circuit.HasOwnExcess(current) ||
         (current.penalty <= circuit.penalty &&
          (ranker_.NeedsTest(circuit.route) || NeedsProbes(circuit.route)));
}

void InteractivePlanner::AdoptBetterRoute(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  const TrackedCircuit* displaced = displaced_route_ ? circuits_.Find(*displaced_route_) : nullptr;
  // A home that won the race as an outage ended would carry the whole backlog on its spare rate.
  if (displaced != nullptr && displaced->IsWorking() && current.has_home_relay &&
      !displaced->has_home_relay && displaced->penalty == Duration::zero()) {
    SetRoute(displaced->route);
    return;
  }
  const TrackedCircuit* best = circuits_.FindBest([&](const TrackedCircuit& circuit) {
    return IsImprovement(circuit.route, circuit.cost, current) && !NeedsTest(circuit, current);
  });
  if (best == nullptr) {
    if (state_ == State::kSwitching) {
      SetState(State::kSettled);
    }
    if (displaced != nullptr && displaced->IsWorking() &&
        now > displaced->state_time + kConvergenceTime) {
      displaced_route_.reset();
    }
    return;
  }
  // Only the failed route itself must prove stable before it replaces a far worse one. An older
  // probe may have missed a queue on an access link.
  const bool is_large_gain = best->route != displaced_route_ &&
                             best->cost < Scale(current.cost, 1 - kLargeGain) &&
                             (displaced_route_ || HasFreshProbe(*best));
  if (is_large_gain || current.penalty > best->penalty || (!displaced_route_ && IsConverging()) ||
      (state_ == State::kSwitching && now >= switch_time_)) {
    SwitchRoute(current, *best);
  } else if (state_ != State::kSwitching) {
    SetState(State::kSwitching);
    switch_time_ = now + context_.control.DrawInterval(
                             best->route == displaced_route_ ? kSwitchDelay / 2 : kSwitchDelay);
  }
}

void InteractivePlanner::SwitchRoute(const TrackedCircuit& current, const TrackedCircuit& next) {
  const Instant now = context_.GetNow();
  // The cost of a narrow path can rise before the DegradationDetector has finished. Its queue ends
  // once sessions have left, and would return with them.
  const bool is_outrun = current.excess_delay > current.unloaded_rtt && HasFreshProbe(next);
  const Duration queue_cost =
      IsConverging() ? Duration() : ranker_.GetCostModel().ComputeQueueCost(route_);
  if (current.penalty <= next.penalty && (is_outrun || queue_cost > Duration::zero())) {
    circuits_.ChargePenalty(route_, std::max(current.excess_delay, queue_cost));
  }
  if (current.penalty > next.penalty) {
    // The first route that was better need not be the best.
    convergence_end_ = std::max(convergence_end_, now + kRemeasurementTime);
  } else {
    hold_down_end_ = now + context_.control.DrawInterval(kMeanHoldDown);
  }
  SetRoute(next.route);
}

bool InteractivePlanner::HasFreshProbe(const TrackedCircuit& circuit) const {
  return circuit.excess_delay == Duration::zero() &&
         circuit.unanswered_since > context_.GetNow() - circuit.base_rtt &&
         circuit.last_probe_reply_time + kFailoverDelay > context_.GetNow();
}

void InteractivePlanner::SetRoute(const Route& route) {
  former_route_ = std::exchange(route_, route);
  route_time_ = context_.GetNow();
  SetState(State::kSettled);
  if (displaced_route_ == route) {
    displaced_route_.reset();
  }
}

// A link that carries nothing keeps the round trip that it measured at first, perhaps on a busy
// host. So a relayed session tries the direct path once, whatever the estimate says.
void InteractivePlanner::CheckDirectPath() {
  if (IsConverging() || !is_direct_check_due_ || circuits_.GetStreamCount() == 0) {
    return;
  }
  const std::vector<RouteCandidate>& candidates = ranker_.ListCandidates();
  const RouteCandidate& direct = *std::ranges::find(candidates, Route(), &RouteCandidate::route);
  is_direct_check_due_ = !direct.is_suspect && circuits_.Open(direct) == nullptr;
}

void InteractivePlanner::OpenTrials(const TrackedCircuit& current) {
  auto trial_count = static_cast<size_t>(
      std::ranges::count_if(circuits_.GetCircuits(), [this](const TrackedCircuit& circuit) {
        return circuit.probe_reply_count < kTrialProbeCount &&
               !circuit.HasFailed(context_.GetNow());
      }));
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (trial_count >= kMaxTrialCount) {
      return;
    }
    // Detours through the relay of a route that is about to return cannot beat that route.
    if (state_ == State::kSwitching && displaced_route_ &&
        ShareRelay(candidate.route, *displaced_route_)) {
      continue;
    }
    if (!candidate.is_suspect && (candidate.is_estimated || candidate.route.empty()) &&
        IsImprovement(candidate.route, candidate.cost, current) &&
        circuits_.Find(candidate.route) == nullptr &&
        !circuits_.SharesFailedRelay(candidate.route)) {
      circuits_.Open(candidate, candidate.cost < Scale(current.cost, 1 - kLargeGain));
      ++trial_count;
    }
  }
}

}  // namespace vantage
