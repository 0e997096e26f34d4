#include "routing/standby_selector.h"

namespace vantage {
namespace {

// Exceeds the cost of any usable route, so that a standby's tier decides before its cost.
constexpr Duration kTierCost = 10s;

}  // namespace

void StandbySelector::Update(const Route& interactive_route, bool has_been_used) {
  interactive_route_ = interactive_route;
  is_direct_path_impaired_ = !interactive_route.empty() &&
                             ranker_.GetCostModel().ComputeImpairmentCost({}) > Duration::zero();
  prefers_home_ = is_direct_path_impaired_ || ranker_.HasHomeRelay(interactive_route);
  ReleaseClaim();
  SelectStandby();
  // A session that only carries the node's own calls must not take an application's standby.
  if (standby_ && !standby_->empty() && has_been_used) {
    claim_ = context_.standby_relays.insert(standby_->front());
  }
}

void StandbySelector::ReleaseClaim() {
  if (const auto claim = std::exchange(claim_, std::nullopt)) {
    context_.standby_relays.erase(*claim);
  }
}

// A near home shares the faults of the direct path.
bool StandbySelector::CanBeStandby(const Route& route, bool has_home_relay) const {
  return route != interactive_route_ && !ShareRelay(route, interactive_route_) &&
         !(has_home_relay && interactive_route_.empty());
}

// Copies and probes would load a home's narrow link, so a home is the last resort, unless the
// direct path is impaired or slower than another home: this node's paths to the other offices are
// then likely to be so too. The sessions of a whole city can fail over together, and would overload
// the path to its nearest office, so each session of a node prefers a first hop of its own.
Duration StandbySelector::GetTierCost(const RouteCandidate& candidate) const {
  const Route& route = candidate.route;
  const RouteCostModel& costs = ranker_.GetCostModel();
  if (costs.GetPenalty(route) > Duration::zero()) {
    return 3 * kTierCost;
  }
  if (candidate.has_home_relay &&
      (candidate.is_collocated || !prefers_home_ ||
       (ranker_.HasHomeRelay(interactive_route_) && !is_direct_path_impaired_ &&
        context_.links.ShareSite(route.front(), interactive_route_.front())))) {
    return 2 * kTierCost;
  }
  const bool is_shared = !route.empty() && !candidate.has_home_relay &&
                         context_.standby_relays.contains(route.front());
  return candidate.is_estimated && !is_shared ? Duration::zero() : kTierCost;
}

void StandbySelector::SelectStandby() {
  // The direct path has no relay to lose, and a standby per session would double the offices' load.
  // A replaceable session needs a second route only to get its first answer.
  if ((interactive_route_.empty() && circuits_.HasSharedOffice()) ||
      (ranker_.IsReplaceable() &&
       circuits_.Find(interactive_route_)->state != CircuitState::kConnecting)) {
    standby_.reset();
    return;
  }
  const auto get_rank = [this](const TrackedCircuit& circuit, double cost_factor) {
    return GetTierCost({.route = circuit.route,
                        .is_estimated = true,
                        .has_home_relay = circuit.has_home_relay,
                        .is_collocated = circuit.is_collocated}) +
           Scale(circuit.cost, cost_factor);
  };
  const TrackedCircuit* standby = standby_ ? circuits_.Find(*standby_) : nullptr;
  if (standby != nullptr && (standby->state == CircuitState::kRefused ||
                             !CanBeStandby(standby->route, standby->has_home_relay))) {
    standby = nullptr;
  }
  const bool is_usable = standby != nullptr && standby->IsWorking();
  const Duration threshold = is_usable ? get_rank(*standby, 1 - kLargeGain) : Duration::max();
  if (const TrackedCircuit* better = circuits_.FindBest([&](const TrackedCircuit& circuit) {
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
  Duration best_tier_cost = Duration::max();
  for (const RouteCandidate& candidate : ranker_.ListCandidates()) {
    if (best_tier_cost > Duration::zero() && !candidate.is_suspect &&
        CanBeStandby(candidate.route, candidate.has_home_relay) &&
        GetTierCost(candidate) < best_tier_cost && !circuits_.SharesFailedRelay(candidate.route)) {
      best = &candidate;
      best_tier_cost = GetTierCost(candidate);
    }
  }
  if (best != nullptr && !is_usable && circuits_.Open(*best) != nullptr) {
    standby_ = best->route;
  } else if (best != nullptr && best->is_estimated && best_tier_cost + best->cost < threshold) {
    circuits_.Open(*best);
  }
}

}  // namespace vantage
