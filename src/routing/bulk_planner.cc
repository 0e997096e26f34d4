#include "routing/bulk_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace vantage {
namespace {

constexpr size_t kMaxRouteCount = 5;
constexpr Bandwidth kMinRouteRate = Bandwidth::FromMbps(1.5);
// A route's reordering memory grows with its round trip.
constexpr double kMaxRttFactor = 2;
constexpr Duration kMaxRttExcess = 40ms;

// When to decide.
constexpr Duration kRateWindow = 2s;
constexpr Duration kMinRampTime = 1500ms;
constexpr int kRampRoundTripCount = 10;
constexpr double kLevelGrowthFactor = 1.2;
constexpr Duration kMinDecisionInterval = 1s;
constexpr Duration kMaxDecisionInterval = 15s;
constexpr Duration kMaxLoadAge = 2s;

// What a nominee's probe must promise, relative to the session's rate or the route it replaces.
constexpr double kMinOfficeShare = 0.05;
constexpr double kMinHomeShare = 0.3;
constexpr double kMinReplacementGain = 1.3;
constexpr Bandwidth kMaxIdleHomeRate = Bandwidth::FromMbps(0.3);
constexpr Duration kRejectionLifetime = 2min;
constexpr size_t kMaxRejectionCount = 64;

// Trials. The first two are the rates, relative to the rate before, at which one succeeds.
constexpr double kMinTrialGain = 1.15;
constexpr double kMinRateAfterRemoval = 0.95;
// A route that carries more of the total than this is evidently needed.
constexpr double kMaxRemovedShare = 0.7;
// A session that has most of a link, less headers and interactive traffic, always experiments.
constexpr double kTrialShareFactor = 1.5;
constexpr Duration kMinTrialBackoff = 30s;
constexpr Duration kMaxTrialBackoff = 10min;
constexpr Duration kConfirmationLifetime = 10min;
constexpr double kMinConfirmedLoad = 0.4;
// Above this fraction of the access link, a second route needs a trial.
constexpr double kMinFillingShare = 0.42;

// When to give up a route.
constexpr Duration kMaxExcessQueueDelay = 40ms;
constexpr Duration kSheddingInterval = 1s;
constexpr double kSheddingProbability = 0.25;
constexpr Duration kMaxRecoveryWait = 30s;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

BulkPlanner::BulkPlanner(const RoutingContext& context, NodeId peer, CircuitTable& circuits,
                         RouteRanker& ranker)
    : context_(context),
      peer_(peer),
      circuits_(circuits),
      ranker_(ranker),
      trial_backoff_(kMinTrialBackoff) {}

void BulkPlanner::Update(const Route& interactive_route) {
  const Instant now = context_.GetNow();
  interactive_route_ = interactive_route;
  rtt_ = circuits_.Find(interactive_route)->base_rtt;
  rates_.AddSample(now, circuits_.GetBulkBytesSent(), circuits_.GetBulkBytesReceived());
  DropBrokenRoutes();
  if (rates_.GetRate(1s) <= Bandwidth()) {
    start_time_.reset();
    nominees_.clear();
    if (trial_) {
      FinishTrial();
    }
    if (now > last_active_time_ + kIdleTimeout) {
      routes_.clear();
    }
    return;
  }
  last_active_time_ = now;
  start_time_ = start_time_.value_or(now);
  AdmitNominees();
  if (now >= next_shedding_time_) {
    next_shedding_time_ = now + context_.control.DrawInterval(kSheddingInterval);
    ShedOverloadedRoute();
  }
  if (trial_ && (now >= trial_->end_time || !AreRoutesWorking())) {
    FinishTrial();
  }
  if (!trial_ && nominees_.empty() && now >= next_decision_time_ && HasLevelledOff()) {
    Decide();
  }
}

bool BulkPlanner::NeedsCircuit(const Route& route) const {
  return (trial_ && trial_->route == route) ||
         std::ranges::count(nominees_, route, &Nominee::route) > 0;
}

AccessLoad BulkPlanner::GetLocalLoad() const {
  const NodeLoad load = context_.links.GetOwnLoad();
  return rates_.IsPull() ? load.downlink : load.uplink;
}

Instant& BulkPlanner::GetConfirmationExpiry() const {
  return rates_.IsPull() ? context_.bottlenecks.downlink_expiry
                         : context_.bottlenecks.uplink_expiry;
}

// Bulk on a second last hop cannot yield to the requests on the first. That is accepted if the
// relay has no rate to spare: a home, or an office of a large mesh.
bool BulkPlanner::PrefersInteractiveRoute() const {
  return !circuits_.HasSharedOffice() && !ranker_.HasHomeRelay(interactive_route_);
}

bool BulkPlanner::HasLevelledOff() const {
  return context_.GetNow() >= *start_time_ + std::max(kMinRampTime, kRampRoundTripCount * rtt_) &&
         rates_.GetRate(kRateWindow / 3) <=
             rates_.GetRate(kRateWindow * 2 / 3, kRateWindow / 3) * kLevelGrowthFactor;
}

// A failing circuit stays for a while: the transport avoids it, and resumes it when it recovers.
void BulkPlanner::DropBrokenRoutes() {
  const Instant now = context_.GetNow();
  std::erase_if(routes_, [&](const Route& route) {
    const TrackedCircuit* circuit = circuits_.Find(route);
    return circuit == nullptr || circuit->state == CircuitState::kRefused ||
           (!circuit->IsWorking() && now > circuit->state_time + kMaxRecoveryWait);
  });
  const bool has_working_route = std::ranges::any_of(
      routes_, [this](const Route& route) { return circuits_.Find(route)->IsWorking(); });
  if (!routes_.empty() && !has_working_route && !Contains(routes_, interactive_route_)) {
    routes_.push_back(interactive_route_);
  }
  if (routes_.size() == 1 && routes_.front() == interactive_route_) {
    routes_.clear();
  }
}

bool BulkPlanner::AreRoutesWorking() const {
  return std::ranges::all_of(
      routes_, [this](const Route& route) { return circuits_.Find(route)->IsWorking(); });
}

// More sessions can share a narrow path than it has room for at their minimum rates. Its queue and
// its losses then stall each stream that uses it. A random part of the sessions leaves at a time,
// so that the rest keep it full.
void BulkPlanner::ShedOverloadedRoute() {
  const auto overloaded = std::ranges::find_if(
      routes_, [this](const Route& route) { return IsOverloaded(*circuits_.Find(route)); });
  if (overloaded != routes_.end() && !trial_ &&
      context_.control.runtime.GetRandom().DrawFraction() < kSheddingProbability) {
    Reject(*overloaded);
    routes_.erase(overloaded);
  }
}

// Queueing that the session's other circuits see too is on an access link, and does not count.
bool BulkPlanner::IsOverloaded(const TrackedCircuit& circuit) const {
  const auto get_queue_delay = [this](const TrackedCircuit& other) {
    Duration delay{};
    for (const HopMetrics& hop : GetHops(other)) {
      delay += hop.queue_delay;
    }
    return std::max(delay, other.smoothed_rtt - other.base_rtt);
  };
  return std::ranges::any_of(circuits_.GetCircuits(), [&](const TrackedCircuit& other) {
    return other.IsWorking() && other.bulk_rate > circuit.bulk_rate &&
           get_queue_delay(circuit) > get_queue_delay(other) + kMaxExcessQueueDelay;
  });
}

void BulkPlanner::AdmitNominees() {
  std::erase_if(nominees_, [this](const Nominee& nominee) {
    const TrackedCircuit* circuit = circuits_.Find(nominee.route);
    if (circuit == nullptr || circuit->HasFailed(context_.GetNow())) {
      return true;
    }
    if (!circuit->IsWorking() || circuit->inbound_hops.empty() ||
        (circuit->has_home_relay && circuit->probe_reply_count < 2)) {
      return false;
    }
    if (!IsAdmissible(*circuit)) {
      Reject(nominee.route);
      if (nominee.purpose == Purpose::kTrial) {
        next_trial_time_ = context_.GetNow() + context_.control.DrawInterval(kMaxDecisionInterval);
      }
      return true;
    }
    if (nominee.purpose == Purpose::kReplacement) {
      ReplaceSlowestRoute(*circuit);
      return true;
    }
    AddRoute(nominee.route);
    if (nominee.purpose == Purpose::kTrial) {
      StartTrial(nominee.route, false);
    }
    return true;
  });
}

// A home relays bulk only while it is nearly idle: its owner comes first, and a busy home near this
// one probably competes for the same bottleneck.
bool BulkPlanner::IsAdmissible(const TrackedCircuit& circuit) const {
  if (IsOverloaded(circuit)) {
    return false;
  }
  const Bandwidth available_rate = GetAvailableRate(GetHops(circuit));
  const Bandwidth rate = rates_.GetRate(kRateWindow);
  if (!circuit.has_home_relay) {
    return circuit.route.empty() || available_rate >= rate * kMinOfficeShare;
  }
  const LinkMap::Report* report = context_.links.FindReport(circuit.route.front());
  return available_rate >= rate * kMinHomeShare && report != nullptr &&
         report->load_time + kMaxLoadAge >= context_.GetNow() &&
         std::max(report->load.uplink.rate, report->load.downlink.rate) <= kMaxIdleHomeRate;
}

void BulkPlanner::Decide() {
  std::vector<RouteCandidate> candidates = ListEligibleCandidates();
  if (candidates.empty() && routes_.size() < 2) {
    PostponeDecision(kMinDecisionInterval);
    return;
  }
  const Instant now = context_.GetNow();
  const LinkMap::Report* report = context_.links.FindReport(peer_);
  if (report == nullptr || report->load_time + kMaxLoadAge < now) {
    if (load_query_time_ + kMaxLoadAge < now) {
      load_query_time_ = now;
      context_.exchange.QuerySessionPeer(peer_, LinkQuery::Scope::kLoadOnly);
    }
    return;
  }
  AccessLoad local = GetLocalLoad();
  // A link that a trial has shown to be the bottleneck stays one through dips in its rate.
  const bool is_confirmed =
      local.rate > local.capacity * kMinConfirmedLoad && now < GetConfirmationExpiry();
  // The node's own rate is averaged, so it lags behind transfers that have just started.
  const bool may_be_full =
      PrefersInteractiveRoute() && routes_.size() < 2 && local.rate < local.capacity &&
      std::max(local.rate, rates_.GetRate(kRateWindow / 3)) > local.capacity * kMinFillingShare;
  local.is_saturated |= is_confirmed || may_be_full;
  const AccessLoad& remote = rates_.IsPull() ? report->load.uplink : report->load.downlink;
  // The session's part of the traffic on the saturated access links.
  double share = 1;
  for (const AccessLoad* load : {&std::as_const(local), &remote}) {
    share = load->is_saturated ? std::min(share, rates_.GetRate(1s) / load->rate) : share;
  }
  const bool is_saturated = local.is_saturated || remote.is_saturated;
  for (const RouteCandidate& candidate : candidates) {
    const bool is_free = candidate.route.empty() ? !PrefersInteractiveRoute() || !local.is_saturated
                                                 : !circuits_.HasSharedOffice() && !is_saturated &&
                                                       !candidate.has_home_relay;
    if (is_free && std::max<size_t>(routes_.size(), 1) + nominees_.size() < GetMaxRouteCount()) {
      Nominate(candidate, Purpose::kAddition);
    }
  }
  if (nominees_.empty() && !is_saturated && routes_.size() >= GetMaxRouteCount()) {
    NominateReplacement(candidates);
  }
  PostponeDecision(
      std::clamp<Duration>((now - *start_time_) / 3, kMinDecisionInterval, kMaxDecisionInterval));
  // Of the sessions that share a saturated link, about one experiments at a time.
  if (!nominees_.empty() || now < next_trial_time_ || !AreRoutesWorking() ||
      context_.control.runtime.GetRandom().DrawFraction() > share * kTrialShareFactor) {
    return;
  }
  if (is_saturated && routes_.size() > 1 &&
      (candidates.empty() || is_confirmed || !has_removal_failed_)) {
    StartRemovalTrial();
  } else if (!candidates.empty() && !is_confirmed && routes_.size() < GetMaxRouteCount()) {
    Nominate(candidates.front(), Purpose::kTrial);
  }
}

// The direct path first, then offices, then homes, each sampled by spare capacity.
std::vector<RouteCandidate> BulkPlanner::ListEligibleCandidates() {
  const std::vector<Route> used = routes_.empty() ? std::vector{interactive_route_} : routes_;
  const Duration max_rtt = Scale(rtt_, kMaxRttFactor) + kMaxRttExcess;
  const Bandwidth min_home_capacity = rates_.GetRate(kRateWindow) * kMinHomeShare;
  std::erase_if(rejections_,
                [this](const auto& entry) { return entry.second < context_.GetNow(); });
  std::vector<RouteCandidate> candidates = ranker_.ListCandidates();
  std::erase_if(candidates, [&](const RouteCandidate& candidate) {
    const Route& route = candidate.route;
    return candidate.is_suspect || !candidate.is_estimated || route.size() > 1 ||
           (!route.empty() && candidate.rtt > max_rtt) || rejections_.contains(route) ||
           (candidate.has_home_relay && ranker_.EstimateSpareCapacity(route) < min_home_capacity) ||
           std::ranges::any_of(used, [&](const Route& other) {
             return other == route || ShareRelay(other, route);
           });
  });
  std::ranges::stable_sort(candidates, {}, [&](const RouteCandidate& candidate) {
    return std::tuple(candidate.route.size(), candidate.has_home_relay,
                      -ranker_.GetSamplingKey(candidate.route));
  });
  return candidates;
}

void BulkPlanner::Nominate(const RouteCandidate& candidate, Purpose purpose) {
  if (candidate.has_home_relay) {
    context_.control.Send(candidate.route.front(),
                          LinkQuery{.scope = LinkQuery::Scope::kLoadOnly,
                                    .reserved_rate = rates_.GetRate(kRateWindow)});
  }
  if (circuits_.Open(candidate) != nullptr) {
    nominees_.push_back({candidate.route, purpose});
  }
}

// A link's rate control needs a few packets per round trip, so a slow session is split less.
size_t BulkPlanner::GetMaxRouteCount() const {
  return std::clamp<size_t>(static_cast<size_t>(rates_.GetRate(kRateWindow) / kMinRouteRate), 2,
                            kMaxRouteCount);
}

void BulkPlanner::NominateReplacement(std::vector<RouteCandidate> candidates) {
  std::erase_if(candidates, [](const RouteCandidate& candidate) {
    return candidate.has_home_relay || candidate.route.empty();
  });
  context_.control.KeepRandom(candidates, 1);
  for (const RouteCandidate& candidate : candidates) {
    Nominate(candidate, Purpose::kReplacement);
  }
}

// The chance of moving grows with the gain. Sessions that probe the same relay at the same time
// therefore move in about the number that evens out the rates.
void BulkPlanner::ReplaceSlowestRoute(const TrackedCircuit& nominee) {
  const auto get_rate = [this](const Route& route) {
    const TrackedCircuit& circuit = *circuits_.Find(route);
    return circuit.IsWorking() ? GetAvailableRate(GetHops(circuit)) : Bandwidth();
  };
  const auto slowest = std::ranges::min_element(routes_, {}, get_rate);
  const Bandwidth draw =
      GetAvailableRate(GetHops(nominee)) * context_.control.runtime.GetRandom().DrawFraction();
  if (slowest != routes_.end() && get_rate(*slowest) * kMinReplacementGain < draw) {
    routes_.erase(slowest);
    AddRoute(nominee.route);
  }
}

const RouteMetrics& BulkPlanner::GetHops(const TrackedCircuit& circuit) const {
  return rates_.IsPull() ? circuit.inbound_hops : circuit.outbound_hops;
}

// Tries the route that carries least. It spares a preferred interactive route while this node's
// link may be full, and otherwise the direct path.
void BulkPlanner::StartRemovalTrial() {
  const AccessLoad local = GetLocalLoad();
  const Route spared_route =
      PrefersInteractiveRoute() && local.rate > local.capacity * kMinFillingShare
          ? interactive_route_
          : Route();
  const auto slowest = std::ranges::min_element(routes_, {}, [&](const Route& route) {
    return route == spared_route ? Bandwidth::Unlimited() : circuits_.Find(route)->bulk_rate;
  });
  if (circuits_.Find(*slowest)->bulk_rate <= rates_.GetRate(kRateWindow) * kMaxRemovedShare &&
      context_.GetNow() >= last_addition_time_ + 2 * kRateWindow) {
    StartTrial(*slowest, true);
    routes_.erase(slowest);
  }
}

// The rate is compared over the last kRateWindow of the trial, after the circuits have adapted.
void BulkPlanner::StartTrial(const Route& route, bool is_removal) {
  trial_ = {route, is_removal, rates_.GetRate(kRateWindow),
            context_.GetNow() + std::max<Duration>(1s, kRampRoundTripCount * rtt_) + kRateWindow};
}

void BulkPlanner::FinishTrial() {
  const Trial trial = *std::exchange(trial_, std::nullopt);
  const bool is_success =
      AreRoutesWorking() &&
      rates_.GetRate(kRateWindow) >=
          trial.baseline * (trial.is_removal ? kMinRateAfterRemoval : kMinTrialGain);
  if (is_success != trial.is_removal) {
    if (circuits_.Find(trial.route) != nullptr) {
      AddRoute(trial.route);
    }
  } else {
    std::erase(routes_, trial.route);
    if (!trial.is_removal) {
      Reject(trial.route);
    }
  }
  if (trial.is_removal == is_success && AreRoutesWorking() && GetLocalLoad().is_saturated) {
    GetConfirmationExpiry() =
        context_.GetNow() + context_.control.DrawInterval(kConfirmationLifetime);
  }
  has_removal_failed_ = trial.is_removal && !is_success;
  if (is_success) {
    next_decision_time_ = context_.GetNow();
  } else {
    next_trial_time_ = context_.GetNow() + context_.control.DrawInterval(trial_backoff_);
    trial_backoff_ = std::min(2 * trial_backoff_, kMaxTrialBackoff);
  }
}

void BulkPlanner::AddRoute(const Route& route) {
  if (routes_.empty() && route != interactive_route_) {
    routes_.push_back(interactive_route_);
  }
  if (!Contains(routes_, route)) {
    routes_.push_back(route);
  }
  last_addition_time_ = context_.GetNow();
}

void BulkPlanner::Reject(const Route& route) {
  if (rejections_.size() < kMaxRejectionCount) {
    rejections_[route] = context_.GetNow() + context_.control.DrawInterval(kRejectionLifetime);
  }
}

void BulkPlanner::PostponeDecision(Duration delay) {
  next_decision_time_ = context_.GetNow() + context_.control.DrawInterval(delay);
}

}  // namespace vantage
