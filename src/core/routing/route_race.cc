#include "routing/route_race.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kRaceWidth = 3;
// Leaves one of a session's circuits for a stall notice.
constexpr size_t kMaxRaceCircuitCount = kMaxCircuitsPerSession - 1;
constexpr Duration kMinRaceInterval = 400ms;
// Leaves time for a second race within the 3 s after an outage ends.
constexpr Duration kMaxRaceInterval = 800ms;
// Each of a few routes is tried again this often, because any may be the first to recover.
constexpr Duration kRetryCycle = 1s;
// The timeouts of a peer that reports overload are most likely due to that, on any route.
constexpr Duration kOverloadedPeerRaceDelay = 1s;
// While the route leaves a packet unanswered, an active session has a race of kRaceWidth at least
// this often, which waits neither for that nor for the retry budget: link probes alone can consume
// the budget. Relays limit the circuits that reach a late peer.
constexpr Duration kMaxFullRaceDelay = 1700ms;
// Replaces that while the peer's lateness makes all routes time out. Each of hundreds of home
// relays admits a few circuits, whose probes would take all of its CPU time.
constexpr Duration kLatePeerRaceInterval = 4s;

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

RouteRace::RouteRace(const RoutingContext& context, CircuitTable& circuits, RouteRanker& ranker)
    : context_(context), circuits_(circuits), ranker_(ranker), race_interval_(kMinRaceInterval) {}

void RouteRace::HandleLinkUp() {
  if (was_race_empty_) {
    next_race_time_ = kDistantPast;
  }
}

void RouteRace::EndOutage() {
  race_interval_ = kMinRaceInterval;
  last_full_race_time_ = kDistantPast;
  first_race_time_ = kDistantFuture;
  has_waiting_route_ = false;
  ranker_.SetExhaustive(false);
}

bool RouteRace::NeedsAllCircuits() const {
  // The first race skips a route whose circuit is about to fail, and the next may be seconds away.
  const bool is_first_race_open =
      first_race_time_ != kDistantFuture && context_.GetNow() < first_race_time_ + kRetryCycle;
  return (IsRouteUrgent() || is_first_race_open) &&
         circuits_.GetCircuits().size() <= 2 * kRaceWidth;
}

void RouteRace::Update(const TrackedCircuit& current, bool is_in_doubt) {
  const Instant now = context_.GetNow();
  const Instant silence_start =
      std::ranges::min_element(circuits_.GetCircuits(), {}, &TrackedCircuit::unanswered_since)
          ->unanswered_since;
  const bool is_overdue = circuits_.IsActive() && now - kMaxFullRaceDelay >= last_full_race_time_ &&
                          (now - kMaxFullRaceDelay >= silence_start || is_in_doubt);
  if (circuits_.IsPeerTimingOutAllRoutes() &&
      (!is_overdue || now - kLatePeerRaceInterval < last_full_race_time_)) {
    return;
  }
  if ((now < next_race_time_ && !is_overdue) || circuits_.GetStreamCount() == 0 ||
      std::ranges::any_of(circuits_.GetCircuits(), [&](const TrackedCircuit& circuit) {
        const bool is_silent =
            is_overdue && circuit.unanswered_since < now - (2 * circuit.base_rtt);
        return (circuit.IsWorking() && !circuit.is_suspected && !is_silent) ||
               (circuit.IsPending(now) && circuit.route == current.route);
      })) {
    return;
  }
  const bool is_delayed =
      circuits_.IsPeerOverloaded() && now < current.state_time + kOverloadedPeerRaceDelay;
  // Silence alone shrinks the retry budget, so a relayed session goes on without it.
  const bool is_second_race = first_race_time_ == last_full_race_time_;
  const bool is_exploring =
      !current.route.empty() && IsRouteUrgent() && (is_second_race || has_waiting_route_);
  if (!(is_overdue || is_exploring || (!is_delayed && circuits_.TryChargeRetry())) ||
      !context_.budgets.races.TryConsume(now)) {
    return;
  }
  const bool is_full = is_overdue || IsRouteUrgent();
  const bool is_repeated = first_race_time_ < now;
  ranker_.SetExhaustive(is_repeated);
  first_race_time_ = std::min(first_race_time_, now);
  const double cycle_fraction =
      ToSeconds(now - std::max(last_full_race_time_, now - kRetryCycle)) / ToSeconds(kRetryCycle);
  last_full_race_time_ = is_full ? now : last_full_race_time_;
  const std::vector<RouteCandidate> candidates =
      is_repeated ? SelectRepeatedCandidates(is_full, cycle_fraction)
                  : SelectCandidates(is_full ? kRaceWidth : 1);
  race_interval_ = has_waiting_route_ ? kMinRaceInterval : race_interval_;
  next_race_time_ = now + context_.control.DrawInterval(race_interval_);
  race_interval_ = std::min(Scale(race_interval_, 1.3), kMaxRaceInterval);
  was_race_empty_ = candidates.empty();
  // The failed route is a candidate too. Its own probes wait for the budget that races consume.
  if (is_repeated && is_full && current.state == CircuitState::kFailing) {
    circuits_.Probe(current);
  }
  for (const RouteCandidate& candidate : candidates) {
    circuits_.OpenWithoutBudget(candidate);
  }
}

std::vector<RouteCandidate> RouteRace::ListUnopenedCandidates() {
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
std::vector<RouteCandidate> RouteRace::SelectRepeatedCandidates(bool is_full,
                                                                double cycle_fraction) {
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
  const auto due_count =
      static_cast<size_t>(std::ceil(cycle_fraction * static_cast<double>(candidates.size())));
  const size_t count =
      std::min(room, is_full ? std::max({kRaceWidth, untried_count, due_count}) : 1);
  has_waiting_route_ = is_full && candidates.size() > count;
  candidates.resize(std::min(candidates.size(), count));
  AppendDisjointRoutes(std::move(fallbacks),
                       std::min(room - candidates.size(), is_full ? kRaceWidth : 1), candidates);
  return candidates;
}

// Takes the best remaining candidate and random others: the best ones often fail together.
std::vector<RouteCandidate> RouteRace::SelectCandidates(size_t max_count) {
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
