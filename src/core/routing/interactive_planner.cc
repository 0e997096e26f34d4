#include "routing/interactive_planner.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kConvergenceTime = 10s;
// A new route must save this fraction of the cost; during a hold-down, the larger one.
constexpr double kSwitchGain = 0.02;
constexpr double kHoldDownSwitchGain = 0.1;
// A route that saves this fraction is tried, and replaces a fallback, without delay.
constexpr double kUrgentSwitchGain = 0.25;
constexpr Duration kMinSwitchSaving = 500us;
// Drawn intervals are at least half of this, so voluntary changes are 5 minutes apart.
constexpr Duration kMeanHoldDown = 10min;
// A better route must stay better for about this long. It doubles while a route flaps.
constexpr Duration kMinSwitchDelay = 1500ms;
constexpr Duration kMaxSwitchDelay = 60s;
constexpr Duration kFlapInterval = 10s;
// The transport already uses the standby meanwhile, so a short outage changes nothing.
constexpr Duration kFailoverDelay = 500ms;
constexpr Duration kMaxRecoveryWait = 60s;
// The mean interval between the trials of a route that failed while in use. It doubles if the
// route fails just after its return, as one does that passes only the trial's small probes.
constexpr Duration kMinFailedRouteRetryInterval = 20s;
constexpr Duration kMaxFailedRouteRetryInterval = 10min;
constexpr size_t kMaxFailedRouteCount = 3;
// The first round trips after a recovery may include the outage.
constexpr Duration kRemeasurementTime = 3s;
// The responder sends on the former route until it has heard of the change.
constexpr Duration kFormerRouteLifetime = 1s;
constexpr double kStandbySwitchGain = 0.25;
// Exceeds the cost of any usable route, so that a standby's tier decides before its cost.
constexpr Duration kStandbyTierPenalty = 10s;

constexpr size_t kMaxTrialCount = 3;
constexpr size_t kTrialProbeCount = 2;
constexpr size_t kRaceWidth = 3;
// Leaves one of a session's circuits for a stall notice.
constexpr size_t kMaxRaceCircuitCount = kMaxCircuitsPerSession - 1;
constexpr Duration kMinRaceInterval = 400ms;
// Leaves time for a second race within the 3 s after an outage ends.
constexpr Duration kMaxRaceInterval = 800ms;
// Once a session has been silent this long, nothing waits for a route. All clients of a failed peer
// race, and most of them are silent, so those try one candidate at a time.
constexpr Duration kMaxActiveAge = 3s;
// The timeouts of a peer that reports overload are most likely due to that, on any route.
constexpr Duration kOverloadedPeerRaceDelay = 1s;
// While the route leaves a packet unanswered, an active session has a race of kRaceWidth at least
// this often, which waits neither for that nor for the retry budget: link probes alone can consume
// the budget. Relays limit the circuits that reach a late peer.
constexpr Duration kMaxFullRaceDelay = 1700ms;
// Replaces that while the peer's lateness makes all routes time out. Each of hundreds of home
// relays admits a few circuits, whose probes would take all of its CPU time.
constexpr Duration kLatePeerRaceInterval = 4s;
// For this long after a failover, the streams may still be waiting for its first data.
constexpr Duration kFailoverTime = 2s;
// Only lateness or a queue makes a circuit's first timeout this long.
constexpr Duration kLongTimeout = 700ms;

// Appends up to `max_count` of `routes` that share no relay, the least recently failed first.
void AppendDisjointRoutes(std::vector<RouteCandidate> routes, size_t max_count,
                          std::vector<RouteCandidate>& selected) {
  for (size_t count = 0; count < max_count && !routes.empty(); ++count) {
    selected.push_back(std::ranges::min(routes, {}, &RouteCandidate::failure_time));
    std::erase_if(routes, [&](const RouteCandidate& candidate) {
      return ShareRelay(candidate.route, selected.back().route);
    });
  }
}

}  // namespace

InteractivePlanner::InteractivePlanner(const RoutingContext& context, CircuitTable& circuits,
                                       RouteRanker& ranker)
    : context_(context),
      circuits_(circuits),
      ranker_(ranker),
      standby_claim_(context.standby_relays),
      switch_delay_(kMinSwitchDelay),
      race_interval_(kMinRaceInterval) {
  StartConvergence();
}

void InteractivePlanner::StartConvergence() {
  convergence_end_ = context_.GetNow() + kConvergenceTime;
  is_direct_check_due_ = true;
  ranker_.ExpectChanges();
}

void InteractivePlanner::HandleLinkUp() {
  if (was_race_empty_) {
    next_race_time_ = kDistantPast;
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
  if (current->IsWorking()) {
    AdoptBetterRoute(*current);
  } else {
    ReplaceBrokenRoute(*current);
  }
  UpdateStandby();
  // A session that only carries the node's own calls must not take an application's standby.
  const bool claims_relay = standby_ && !standby_->empty() && has_been_used;
  standby_claim_.Set(claims_relay ? std::optional(standby_->front()) : std::nullopt);
  current = circuits_.Find(route_);
  if (current->IsWorking() && !IsRouteInDoubt(*current)) {
    race_interval_ = kMinRaceInterval;
    last_full_race_time_ = kDistantPast;
    first_race_time_ = kDistantFuture;
    has_untried_route_ = false;
    ranker_.SetExhaustive(false);
    OpenTrials(*current);
    CheckDirectPath();
    if (has_been_used && IsActive()) {
      ProbeNarrowPaths(*current);
      RetryFailedRoutes(*current);
    }
  } else {
    RaceCandidates();
  }
}

bool InteractivePlanner::NeedsCircuit(const TrackedCircuit& circuit) const {
  const Instant now = context_.GetNow();
  const TrackedCircuit* current = circuits_.Find(route_);
  if (has_untried_route_ && circuit.state == CircuitState::kConnecting) {
    return circuit.IsPending(now);
  }
  // Its probes find the end of an outage sooner than the next race would.
  if (circuit.state != CircuitState::kRefused && !current->IsWorking() && IsRouteUrgent() &&
      circuits_.GetCircuits().size() <= 2 * kRaceWidth) {
    return true;
  }
  if (circuit.state == CircuitState::kFailing) {
    return circuit.route == displaced_route_ && now < circuit.state_time + kMaxRecoveryWait;
  }
  if (!circuit.IsWorking()) {
    return !circuit.HasFailed(now);
  }
  if ((circuit.route == displaced_route_ && now < circuit.state_time + kRemeasurementTime) ||
      (circuit.route == former_route_ && now < former_route_expiry_)) {
    return true;
  }
  return circuit.probe_reply_count < kTrialProbeCount || !current->IsWorking() ||
         current->is_suspected || IsImprovement(circuit.route, circuit.cost, *current);
}

bool InteractivePlanner::IsActive() const {
  return context_.GetNow() < circuits_.GetLastActivityTime() + kMaxActiveAge;
}

// A failover, or a late peer's long timeout, has used up the time in which a second timeout could
// confirm the first. On the direct path, the lateness itself is the likelier cause.
bool InteractivePlanner::IsRouteInDoubt(const TrackedCircuit& current) const {
  const Instant now = context_.GetNow();
  return current.is_suspected &&
         (now < last_failure_time_ + kFailoverTime ||
          (!route_.empty() && current.unanswered_since < now - kLongTimeout));
}

bool InteractivePlanner::IsRouteUrgent() const {
  return IsActive() && !circuits_.IsPeerOverloaded();
}

// No hold-down keeps a session on a relay that is slower than the direct path.
bool InteractivePlanner::IsImprovement(const Route& route, Duration cost,
                                       const TrackedCircuit& current) const {
  const bool is_held =
      !IsConverging() && context_.GetNow() < hold_down_end_ && !displaced_route_ && !route.empty();
  return cost <
         Scale(current.cost, 1 - (is_held ? kHoldDownSwitchGain : kSwitchGain)) - kMinSwitchSaving;
}

const TrackedCircuit* InteractivePlanner::FindBest(
    const std::function<bool(const TrackedCircuit&)>& predicate) const {
  const TrackedCircuit* best = nullptr;
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.IsWorking() && predicate(circuit) &&
        (best == nullptr ||
         ranker_.Perturb(circuit.route, circuit.cost) < ranker_.Perturb(best->route, best->cost))) {
      best = &circuit;
    }
  }
  return best;
}

void InteractivePlanner::ReplaceBrokenRoute(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  const bool is_failing = current.state == CircuitState::kFailing;
  const TrackedCircuit* standby = standby_ ? circuits_.Find(*standby_) : nullptr;
  const bool is_covered = standby != nullptr && standby->IsWorking();
  if ((current.IsPending(now) && current.expected_rtt > Duration::zero()) ||
      (is_failing && is_covered && now < current.state_time + kFailoverDelay)) {
    return;
  }
  // A suspected circuit may have failed too, and would only postpone the race.
  const TrackedCircuit* best =
      FindBest([](const TrackedCircuit& circuit) { return !circuit.is_suspected; });
  if (best == nullptr) {
    return;
  }
  if (current.state != CircuitState::kConnecting) {
    displaced_route_ = displaced_route_.value_or(route_);
    RememberFailedRoute(current);
    const bool is_flapping = now < last_failure_time_ + kFlapInterval + 2 * switch_delay_;
    switch_delay_ = is_flapping ? std::min(2 * switch_delay_, kMaxSwitchDelay) : kMinSwitchDelay;
    last_failure_time_ = now;
    ranker_.ExpectChanges();
  }
  SetRoute(best->route);
}

void InteractivePlanner::AdoptBetterRoute(const TrackedCircuit& current) {
  const TrackedCircuit* displaced = displaced_route_ ? circuits_.Find(*displaced_route_) : nullptr;
  // A home that won the race as an outage ended would carry the whole backlog on its spare rate.
  if (displaced != nullptr && displaced->IsWorking() && current.has_home_relay &&
      !displaced->has_home_relay) {
    SetRoute(displaced->route);
    return;
  }
  const TrackedCircuit* best = FindBest([&](const TrackedCircuit& circuit) {
    return IsImprovement(circuit.route, circuit.cost, current);
  });
  if (best == nullptr) {
    switch_time_.reset();
    if (displaced != nullptr && displaced->IsWorking() &&
        context_.GetNow() > displaced->state_time + kConvergenceTime) {
      displaced_route_.reset();
    }
    return;
  }
  // Only the failed route itself must prove stable before it replaces a far worse fallback. Any
  // other also cancels a delay that was drawn for a smaller gain.
  const bool replaces_fallback = displaced_route_ && best->route != displaced_route_ &&
                                 best->cost < Scale(current.cost, 1 - kUrgentSwitchGain);
  if (!switch_time_ || replaces_fallback) {
    const bool is_immediate = displaced_route_ ? replaces_fallback : IsConverging();
    const Duration delay = best->route == displaced_route_ ? switch_delay_ / 2 : switch_delay_;
    switch_time_ = context_.GetNow() +
                   (is_immediate ? Duration::zero() : context_.control.DrawInterval(delay));
  }
  if (context_.GetNow() >= *switch_time_ || circuits_.HasImpairedRelay(route_)) {
    hold_down_end_ = context_.GetNow() + context_.control.DrawInterval(kMeanHoldDown);
    SetRoute(best->route);
    if (!route_.empty()) {
      context_.neighbor_selector.AddUsefulRelay(route_.front());
    }
  }
}

void InteractivePlanner::SetRoute(const Route& route) {
  former_route_ = std::exchange(route_, route);
  former_route_expiry_ = context_.GetNow() + kFormerRouteLifetime;
  switch_time_.reset();
  if (const auto failed = failed_routes_.find(route); failed != failed_routes_.end()) {
    failed->second.return_time = context_.GetNow();
  }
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
    if (switch_time_ && displaced_route_ && ShareRelay(candidate.route, *displaced_route_)) {
      continue;
    }
    if (!candidate.is_suspect && (candidate.is_estimated || candidate.route.empty()) &&
        IsImprovement(candidate.route, candidate.cost, current) &&
        circuits_.Find(candidate.route) == nullptr &&
        !circuits_.SharesFailedRelay(candidate.route)) {
      circuits_.Open(candidate, candidate.cost < Scale(current.cost, 1 - kUrgentSwitchGain));
      ++trial_count;
    }
  }
}

// Selects at random, so that a path that stays narrow does not hide the recovery of another.
void InteractivePlanner::ProbeNarrowPaths(const TrackedCircuit& current) {
  const RouteCostModel& costs = ranker_.GetCostModel();
  std::vector<Route> routes;
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (candidate.is_suspect || !candidate.is_estimated || candidate.route == route_ ||
        candidate.rtt >= current.cost) {
      continue;
    }
    if (const Duration narrow_cost = costs.ComputeNarrowPathCost(candidate.route);
        narrow_cost > Duration::zero() &&
        IsImprovement(candidate.route, candidate.cost - narrow_cost, current)) {
      routes.push_back(candidate.route);
    }
  }
  context_.control.KeepRandom(routes, 1);
  if (!routes.empty()) {
    costs.ProbeNarrowPath(routes.front());
  }
}

void InteractivePlanner::RememberFailedRoute(const TrackedCircuit& circuit) {
  if (circuit.base_rtt <= Duration::zero()) {
    return;
  }
  const Instant now = context_.GetNow();
  FailedRoute& failed = failed_routes_[circuit.route];
  failed.rtt = circuit.base_rtt;
  failed.retry_interval = now < failed.return_time + kMinFailedRouteRetryInterval
                              ? std::min(2 * failed.retry_interval, kMaxFailedRouteRetryInterval)
                              : kMinFailedRouteRetryInterval;
  failed.retry_time = now + context_.control.DrawInterval(failed.retry_interval);
  if (failed_routes_.size() > kMaxFailedRouteCount) {
    failed_routes_.erase(std::ranges::max_element(
        failed_routes_, {}, [](const auto& entry) { return entry.second.rtt; }));
  }
}

// After a long outage, the LinkMap lacks the failed hop for minutes, and so do the candidates.
void InteractivePlanner::RetryFailedRoutes(const TrackedCircuit& current) {
  const Instant now = context_.GetNow();
  for (auto& [route, failed] : failed_routes_) {
    if (now < failed.retry_time || circuits_.SharesFailedRelay(route)) {
      continue;
    }
    failed.retry_time = now + context_.control.DrawInterval(failed.retry_interval);
    if (IsImprovement(route, ranker_.ComputeCost(route, failed.rtt, /*loss=*/0), current)) {
      circuits_.Open({.route = route,
                      .rtt = failed.rtt,
                      .is_estimated = true,
                      .has_home_relay = ranker_.HasHomeRelay(route)});
    }
  }
}

// A near home shares the faults of the direct path.
bool InteractivePlanner::CanBeStandby(const Route& route, bool has_home_relay) const {
  return route != route_ && !ShareRelay(route, route_) && !(has_home_relay && route_.empty());
}

// Copies and probes would load a home's narrow link, so a home is the last resort. The sessions of
// a whole city can fail over together, and would overload the path to its nearest office, so each
// session of a node prefers a first hop of its own.
Duration InteractivePlanner::GetStandbyPenalty(const Route& route, bool has_home_relay,
                                               bool is_measured) const {
  if (has_home_relay) {
    return 2 * kStandbyTierPenalty;
  }
  const bool is_shared = !route.empty() && standby_claim_.IsHeldByOthers(route.front());
  return is_measured && !is_shared ? Duration::zero() : kStandbyTierPenalty;
}

void InteractivePlanner::UpdateStandby() {
  // The direct path has no relay to lose, and a standby per session would double the offices' load.
  if (route_.empty() && circuits_.HasSharedOffice()) {
    standby_.reset();
    return;
  }
  const auto get_rank = [this](const TrackedCircuit& circuit, double cost_factor) {
    return GetStandbyPenalty(circuit.route, circuit.has_home_relay, /*is_measured=*/true) +
           Scale(circuit.cost, cost_factor);
  };
  const auto get_penalty = [this](const RouteCandidate& candidate) {
    return GetStandbyPenalty(candidate.route, candidate.has_home_relay, candidate.is_estimated);
  };
  const TrackedCircuit* standby = standby_ ? circuits_.Find(*standby_) : nullptr;
  if (standby != nullptr && (standby->state == CircuitState::kRefused ||
                             !CanBeStandby(standby->route, standby->has_home_relay))) {
    standby = nullptr;
  }
  const bool is_usable = standby != nullptr && standby->IsWorking();
  const Duration threshold =
      is_usable ? get_rank(*standby, 1 - kStandbySwitchGain) : Duration::max();
  if (const TrackedCircuit* better = FindBest([&](const TrackedCircuit& circuit) {
        return CanBeStandby(circuit.route, circuit.has_home_relay) &&
               get_rank(circuit, 1) < threshold;
      })) {
    standby_ = better->route;
    return;
  }
  // A standby that has failed keeps its role, and its probes, until another can replace it.
  if (standby == nullptr) {
    standby_.reset();
  } else if (!is_usable && !standby->HasFailed(context_.GetNow())) {
    return;
  }
  const RouteCandidate* best = nullptr;
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if ((best == nullptr || get_penalty(candidate) < get_penalty(*best)) && !candidate.is_suspect &&
        CanBeStandby(candidate.route, candidate.has_home_relay) &&
        !circuits_.SharesFailedRelay(candidate.route)) {
      best = &candidate;
    }
  }
  if (best != nullptr && !is_usable && circuits_.Open(*best) != nullptr) {
    standby_ = best->route;
  } else if (best != nullptr && best->is_estimated && get_penalty(*best) + best->cost < threshold) {
    circuits_.Open(*best);
  }
}

void InteractivePlanner::RaceCandidates() {
  const Instant now = context_.GetNow();
  const TrackedCircuit& current = *circuits_.Find(route_);
  const Instant silence_start =
      std::ranges::min_element(circuits_.GetCircuits(), {}, &TrackedCircuit::unanswered_since)
          ->unanswered_since;
  const bool is_overdue = IsActive() && now - kMaxFullRaceDelay >= last_full_race_time_ &&
                          (now - kMaxFullRaceDelay >= silence_start || IsRouteInDoubt(current));
  if (circuits_.IsPeerTimingOutAllRoutes() &&
      (!is_overdue || now - kLatePeerRaceInterval < last_full_race_time_)) {
    return;
  }
  if ((now < next_race_time_ && !is_overdue) || circuits_.GetStreamCount() == 0 ||
      std::ranges::any_of(circuits_.GetCircuits(), [&](const TrackedCircuit& circuit) {
        const bool is_silent =
            is_overdue && circuit.unanswered_since < now - (2 * circuit.base_rtt);
        return (circuit.IsWorking() && !circuit.is_suspected && !is_silent) ||
               (circuit.IsPending(now) && circuit.route == route_);
      })) {
    return;
  }
  const bool is_delayed =
      circuits_.IsPeerOverloaded() && now < current.state_time + kOverloadedPeerRaceDelay;
  // Silence alone shrinks the retry budget, so a relayed session tries each route once without it.
  const bool is_second_race = first_race_time_ == last_full_race_time_;
  const bool is_exploring =
      !route_.empty() && IsRouteUrgent() && (is_second_race || has_untried_route_);
  if (!(is_overdue || is_exploring || (!is_delayed && circuits_.TryChargeRetry())) ||
      !context_.budgets.races.TryConsume(now)) {
    return;
  }
  const bool is_full = is_overdue || IsRouteUrgent();
  const bool is_repeated = first_race_time_ < now;
  ranker_.SetExhaustive(is_repeated);
  first_race_time_ = std::min(first_race_time_, now);
  last_full_race_time_ = is_full ? now : last_full_race_time_;
  next_race_time_ = now + context_.control.DrawInterval(race_interval_);
  race_interval_ = std::min(Scale(race_interval_, 1.3), kMaxRaceInterval);
  const std::vector<RouteCandidate> candidates =
      is_repeated ? SelectRepeatedRaceCandidates(is_full)
                  : SelectRaceCandidates(is_full ? kRaceWidth : 1);
  was_race_empty_ = candidates.empty();
  for (const RouteCandidate& candidate : candidates) {
    circuits_.OpenWithoutBudget(candidate);
  }
}

std::vector<RouteCandidate> InteractivePlanner::ListUnopenedCandidates() {
  ranker_.ExpectChanges();
  std::vector<RouteCandidate> candidates = ranker_.ListCandidates();
  std::erase_if(candidates, [this](const RouteCandidate& candidate) {
    return circuits_.Find(candidate.route) != nullptr;
  });
  return candidates;
}

// Any relay may be the only one that works. So a full race takes every route that this outage has
// not tried, as far as the session has room, and the others take turns. Fallback routes take
// turns in the room that remains.
std::vector<RouteCandidate> InteractivePlanner::SelectRepeatedRaceCandidates(bool is_full) {
  std::vector<RouteCandidate> candidates;
  std::vector<RouteCandidate> fallbacks;
  std::ranges::partition_copy(ListUnopenedCandidates(), std::back_inserter(fallbacks),
                              std::back_inserter(candidates), &RouteCandidate::is_fallback);
  const auto tried =
      std::ranges::stable_partition(candidates, [this](const RouteCandidate& candidate) {
        return candidate.failure_time < first_race_time_;
      });
  const size_t untried_count = candidates.size() - tried.size();
  // The best of them does not wait for its turn, because an endpoint may have been down.
  std::ranges::stable_sort(tried | std::views::drop(is_full ? 1 : 0), {},
                           &RouteCandidate::failure_time);
  const size_t room =
      kMaxRaceCircuitCount - std::min(kMaxRaceCircuitCount, circuits_.GetCircuits().size());
  const size_t count = std::min(room, is_full ? std::max(kRaceWidth, untried_count) : 1);
  has_untried_route_ = is_full && untried_count > count;
  candidates.resize(std::min(candidates.size(), count));
  AppendDisjointRoutes(std::move(fallbacks),
                       std::min(room - candidates.size(), is_full ? kRaceWidth : 1), candidates);
  return candidates;
}

// Takes the best remaining candidate and random others: the best ones often fail together.
std::vector<RouteCandidate> InteractivePlanner::SelectRaceCandidates(size_t max_count) {
  std::vector<RouteCandidate> candidates = ListUnopenedCandidates();
  if (candidates.empty()) {
    return {};
  }
  const RouteCandidate best = candidates.front();
  // If the peer itself is down, all its clients race at once, and homes have little to spare.
  std::erase_if(candidates, [&](const RouteCandidate& candidate) {
    return candidate.has_home_relay || candidate.route == best.route;
  });
  context_.control.KeepRandom(candidates, candidates.size());
  std::ranges::stable_sort(candidates, {}, &RouteCandidate::is_suspect);
  if (max_count > 1 || !best.has_home_relay || candidates.empty()) {
    candidates.insert(candidates.begin(), best);
  }
  candidates.resize(std::min(candidates.size(), max_count));
  return candidates;
}

}  // namespace vantage
