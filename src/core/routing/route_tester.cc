#include "routing/route_tester.h"

#include <algorithm>

namespace vantage {
namespace {

// Exceeds a round trip and a train.
constexpr Duration kTrainInterval = 600ms;
// The estimate is a mean of many trains, so the shortest one lowers the cost by a few percent.
constexpr double kMaxCostAfterTrain = 0.99;
// Sparse requests need longer to show what the route does to them.
constexpr Duration kMinMirrorTime = 2s;
constexpr uint64_t kMinMirroredBytes = 40'000;
constexpr Duration kMaxStateTime = 4s;
// A route that passes without copies may still be too narrow, so that must be rare.
constexpr Duration kUnmirroredTestDelay = 2min;
// One probe may wait behind a few copies by chance.
constexpr int kAveragedProbeCount = 2;
// A relapse is expected to cost the penalty for this part of the longest wait.
constexpr double kRelapseFraction = 0.075;

}  // namespace

// A mirror shows what this session adds to a route, and not what the others will that have left it
// too. So a session risks a relapse only once its detour has cost as much.
bool RouteTester::IsWorthARelapse(const Route& route, Duration gain) const {
  return std::ranges::all_of(ranker_.ListHops(route), [&](const Hop& hop) {
    const HopState& state = context_.hops.GetState(hop);
    if (context_.GetNow() >= state.penalty_time + state.max_wait) {
      return true;
    }
    const double cost =
        (ToSeconds(context_.GetNow() - state.penalty_time) * ToSeconds(gain)) + excess_sum_;
    return cost >= ToSeconds(state.penalty) * ToSeconds(state.max_wait) * kRelapseFraction;
  });
}

// The route whose backoff ended first goes first, so that one that stays impaired hides no other.
void RouteTester::Start(const TrackedCircuit& current,
                        const std::function<Duration(const Route&)>& get_limit) {
  const Duration elapsed = context_.GetNow() - std::exchange(update_time_, context_.GetNow());
  excess_sum_ = std::exchange(current_number_, current.number) == current.number
                    ? excess_sum_ + (ToSeconds(current.excess_delay) *
                                     ToSeconds(std::min(elapsed, kMinMirrorTime)))
                    : 0;
  std::optional<RouteCandidate> best;
  const auto consider = [&](const RouteCandidate& candidate, bool is_lost) {
    const Route& route = candidate.route;
    if (route == current.route || candidate.rtt >= current.cost ||
        candidate.retry_time > (best ? best->retry_time : context_.GetNow())) {
      return;
    }
    const Duration impairment = ranker_.GetCostModel().ComputeImpairmentCost(route);
    const TrackedCircuit* circuit = circuits_.Find(route);
    const bool needs_test = is_lost || ranker_.NeedsTest(route) || impairment > Duration::zero() ||
                            (circuit != nullptr && circuit->HasOwnExcess(current));
    if (needs_test && candidate.cost - impairment < get_limit(route) &&
        (!best || candidate.retry_time < best->retry_time) && !circuits_.SharesFailedRelay(route) &&
        IsWorthARelapse(route, current.cost + impairment - candidate.cost)) {
      best = candidate;
    }
  };
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (candidate.is_estimated) {
      consider(candidate, /*is_lost=*/false);
    }
  }
  for (const RouteCandidate& candidate : ranker_.ListLostRoutes()) {
    consider(candidate, /*is_lost=*/true);
  }
  // The LinkMap may still have a round trip from the fault for a route that is now the standby.
  for (const TrackedCircuit& circuit : circuits_.GetCircuits()) {
    if (circuit.IsWorking() && circuit.penalty > Duration::zero()) {
      consider(ranker_.CreateCandidate({circuit.route, circuit.base_rtt}), /*is_lost=*/false);
    }
  }
  has_room_ = circuits_.HasRoomForCopies();
  if (!best || (!has_room_ && context_.GetNow() < best->retry_time + kUnmirroredTestDelay)) {
    return;
  }
  if (const TrackedCircuit* circuit = circuits_.Open(*best)) {
    route_ = best->route;
    SetState(State::kProbing, *circuit);
  }
}

void RouteTester::SetState(State state, const TrackedCircuit& circuit) {
  state_ = state;
  state_time_ = context_.GetNow();
  mean_excess_ = {};
  start_bytes_ = circuit.GetInteractiveBytes();
  start_narrow_cost_ = ranker_.GetCostModel().ComputeNarrowPathCost(route_);
  if (state == State::kMeasuringBandwidth) {
    context_.exchange.RequestTrain(ranker_.GetCostModel().FindFirstRemoteNode(route_));
  }
}

// The link's queueing delay includes the test's own trains, so the probes' excess replaces it.
// A probe may wait for one message, which the narrow path's cost includes. Where requests have
// queued before, each is expected to wait for one other again.
Duration RouteTester::ComputeCost(const TrackedCircuit& circuit, Duration excess) const {
  const Duration narrow_cost = ranker_.GetCostModel().ComputeNarrowPathCost(route_);
  return circuit.cost - ranker_.GetCostModel().ComputeImpairmentCost(route_) + narrow_cost +
         std::max(excess - narrow_cost,
                  circuit.penalty > Duration::zero() ? narrow_cost : Duration());
}

bool RouteTester::Advance(const TrackedCircuit& current, Duration limit) {
  const TrackedCircuit* circuit = circuits_.Find(route_);
  if (circuit == nullptr) {
    Cancel();
    return false;
  }
  const Duration age = context_.GetNow() - state_time_;
  const Duration excess = circuit->HasOwnExcess(current) ? circuit->excess_delay : Duration();
  const bool has_answered = circuit->last_probe_reply_time > std::max(state_time_, reply_time_);
  reply_time_ = circuit->last_probe_reply_time;
  if (circuit->HasFailed(context_.GetNow()) ||
      (state_ == State::kProbing && age >= kMaxStateTime)) {
    Fail(*circuit);
  } else if (state_ == State::kMirroring) {
    mean_excess_ += has_answered ? (excess - mean_excess_) / kAveragedProbeCount : Duration();
    return AdvanceMirror(*circuit, std::max(mean_excess_, std::min(excess, circuit->hidden_delay)),
                         limit);
  } else if (state_ == State::kProbing ? has_answered && circuit->IsWorking()
                                       : age >= kTrainInterval) {
    const Duration narrow_cost = ranker_.GetCostModel().ComputeNarrowPathCost(route_);
    if (narrow_cost > Duration::zero() &&
        (state_ == State::kProbing ||
         narrow_cost < Scale(start_narrow_cost_, kMaxCostAfterTrain))) {
      SetState(State::kMeasuringBandwidth, *circuit);
    } else if (ComputeCost(*circuit, excess) < limit) {
      SetState(State::kMirroring, *circuit);
    } else {
      Fail(*circuit);
    }
  }
  return false;
}

bool RouteTester::AdvanceMirror(const TrackedCircuit& circuit, Duration excess, Duration limit) {
  if (ComputeCost(circuit, excess) >= limit) {
    Fail(circuit);
    return false;
  }
  const bool has_enough_bytes = circuit.GetInteractiveBytes() >= start_bytes_ + kMinMirroredBytes;
  if (context_.GetNow() < state_time_ + (has_enough_bytes ? kMinMirrorTime : kMaxStateTime) ||
      circuit.is_suspected) {
    return false;
  }
  circuits_.ClearPenalty(route_);
  Cancel();
  return true;
}

void RouteTester::Fail(const TrackedCircuit& circuit) {
  circuits_.RecordFailedTest(circuit);
  Cancel();
}

}  // namespace vantage
