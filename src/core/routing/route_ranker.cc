#include "routing/route_ranker.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace vantage {
namespace {

// About twice the candidates.
constexpr size_t kMaxMeasurementCount = 64;
constexpr size_t kMaxLostRouteCount = 3;
// The interval is a quarter of the time since changes were last expected, within these bounds.
constexpr Duration kMinEnumerationInterval = 200ms;
constexpr Duration kMaxEnumerationInterval = 20s;
// From the length of a host's stall to the shortest hold-down.
constexpr Duration kMinMeasurementLifetime = 3s;
constexpr Duration kMeasurementLifetime = 5min;
// Covers the next update of each bulk planner.
constexpr Duration kNewPenaltyTime = 3s;
// The saving that InteractivePlanner demands of a new route, so that chance decides only ties.
constexpr double kPerturbationFraction = 0.02;
// A full relay still gives a newcomer a share.
constexpr double kMinSpareFraction = 0.1;

}  // namespace

bool ShareRelay(const Route& first, const Route& second) {
  return std::ranges::any_of(first, [&](NodeId relay) { return Contains(second, relay); });
}

RouteRanker::RouteRanker(const RoutingContext& context, NodeId peer)
    : context_(context),
      peer_(peer),
      salt_(context.control.runtime.GetRandom()()),
      costs_(context, peer),
      attention_time_(context.links.GetStartTime()) {}

// Enumeration is the costly part, so it is frequent only after a start, a search or a fault.
const std::vector<RouteCandidate>& RouteRanker::ListCandidates() {
  const Instant now = context_.GetNow();
  const Duration interval = std::clamp<Duration>((now - attention_time_) / 4,
                                                 kMinEnumerationInterval, kMaxEnumerationInterval);
  if (now - interval >= enumeration_time_ && link_map_version_ != context_.links.GetVersion()) {
    context_.links.RecordLink(peer_);
    if (context_.UsesRelays()) {
      const auto has_failed = [this](const Route& route) {
        return costs_.GetPenalty(route) > Duration::zero() ||
               std::ranges::any_of(ListHops(route), [this](const Hop& hop) {
                 return context_.hops.GetState(hop).fault == HopFault::kFailure;
               });
      };
      estimates_ =
          EnumerateRelayedRoutes(context_.control, context_.links, peer_,
                                 {has_failed, is_exhaustive_, FindImpairedDirectRtt(), salt_});
    }
    link_map_version_ = context_.links.GetVersion();
    enumeration_time_ = now;
    ranking_expiry_ = kDistantPast;
  }
  if (now >= ranking_expiry_ || hop_table_version_ != context_.hops.GetVersion()) {
    RankCandidates();
  }
  return candidates_;
}

std::optional<Duration> RouteRanker::FindImpairedDirectRtt() {
  const LinkMap::Measurement* direct = context_.links.FindMeasurement(peer_);
  if (direct == nullptr || !direct->is_reachable) {
    return std::nullopt;
  }
  min_direct_rtt_ = std::min(min_direct_rtt_, direct->link.rtt);
  const bool is_impaired = (context_.GetNow() < degradation_expiry_ && degraded_route_.empty()) ||
                           direct->link.rtt > min_direct_rtt_ + kNormalQueueDelay ||
                           GetSharedCost(/*is_collocated=*/true) > Duration::zero();
  return is_impaired ? std::optional(min_direct_rtt_) : std::nullopt;
}

void RouteRanker::HandleDegradation(const Route& route) {
  const Instant now = context_.GetNow();
  degraded_route_ = route;
  ExpectChanges();
  if (now >= std::exchange(degradation_expiry_, now + kMaxEnumerationInterval)) {
    ++degradation_count_;
    link_map_version_ = 0;
    enumeration_time_ = kDistantPast;
  }
}

std::vector<RouteCandidate> RouteRanker::ListLostRoutes() const {
  std::vector<RouteCandidate> routes;
  for (const auto& [route, measurement] : measurements_) {
    const auto known = std::ranges::find(candidates_, route, &RouteCandidate::route);
    const bool has_had_fault = std::ranges::any_of(ListHops(route), [this](const Hop& hop) {
      return context_.hops.GetState(hop).fault_time != kDistantPast;
    });
    if (has_had_fault && (known == candidates_.end() || !known->is_estimated)) {
      routes.push_back(CreateCandidate({route, measurement.rtt}));
    }
  }
  std::ranges::stable_sort(routes, {}, &RouteCandidate::rtt);
  routes.resize(std::min(routes.size(), kMaxLostRouteCount));
  return routes;
}

void RouteRanker::SetExhaustive(bool is_exhaustive) {
  if (std::exchange(is_exhaustive_, is_exhaustive) != is_exhaustive) {
    link_map_version_ = 0;
    enumeration_time_ = kDistantPast;
  }
}

void RouteRanker::SetOrigins(std::vector<NodeId> origins) {
  if (origins != origins_) {
    origins_ = std::move(origins);
    // A shorter round trip gains such streams nothing, and the relay's uplink carries all their
    // data.
    costs_.SetAvoidsRelays(IsReplaceable());
    ranking_expiry_ = kDistantPast;
  }
}

void RouteRanker::RankCandidates() {
  // Load costs decay.
  ranking_expiry_ = context_.GetNow() + kMaxEnumerationInterval;
  hop_table_version_ = context_.hops.GetVersion();
  // An unmeasured direct path ranks first, so that it gets measured. The standby covers for it.
  const LinkMap::Measurement* direct = context_.links.FindMeasurement(peer_);
  const bool is_reachable = direct != nullptr && direct->is_reachable;
  RouteCandidate first =
      CreateCandidate(is_reachable ? RouteEstimate{{}, direct->link.rtt, direct->link.loss}
                                   : RouteEstimate{.basis = RouteEstimate::Basis::kGuess});
  first.is_suspect |= direct != nullptr && !first.is_estimated &&
                      context_.GetNow() < direct->time + kMeasurementLifetime;
  using Rank = std::tuple<bool, RouteEstimate::Basis, Duration>;
  std::vector<std::pair<Rank, RouteCandidate>> ranked = {
      {{first.is_suspect, RouteEstimate::Basis::kMeasured, first.cost}, first}};
  for (const RouteEstimate& estimate : estimates_) {
    if (IsReplaceable() &&
        (HasHomeRelay(estimate.route) ||
         std::ranges::find_first_of(estimate.route, origins_) != estimate.route.end())) {
      continue;
    }
    const RouteCandidate candidate = CreateCandidate(estimate);
    ranked.push_back({{candidate.is_suspect,
                       candidate.is_estimated ? RouteEstimate::Basis::kMeasured : estimate.basis,
                       Perturb(candidate.route, candidate.cost)},
                      candidate});
  }
  std::ranges::stable_sort(ranked, {}, &std::pair<Rank, RouteCandidate>::first);
  candidates_.clear();
  for (const auto& [rank, candidate] : ranked) {
    candidates_.push_back(candidate);
    const auto measurement = measurements_.find(candidate.route);
    for (const Instant expiry :
         {candidate.retry_time,
          measurement != measurements_.end() ? measurement->second.expiry : kDistantPast}) {
      ranking_expiry_ =
          std::min(ranking_expiry_, expiry > context_.GetNow() ? expiry : kDistantFuture);
    }
  }
}

RouteCandidate RouteRanker::CreateCandidate(const RouteEstimate& estimate) const {
  const Route& route = estimate.route;
  RouteCandidate candidate{.route = route,
                           .rtt = estimate.rtt,
                           .cost = ComputeCost(route, estimate.rtt, estimate.loss),
                           .is_estimated = estimate.basis == RouteEstimate::Basis::kMeasured,
                           .has_home_relay = HasHomeRelay(route),
                           .is_collocated = estimate.is_collocated,
                           .is_fallback = estimate.basis == RouteEstimate::Basis::kFallback};
  const Instant now = context_.GetNow();
  for (const Hop& hop : ListHops(route)) {
    const HopState& state = context_.hops.GetState(hop);
    candidate.retry_time = std::max(candidate.retry_time, state.retry_time);
    candidate.is_suspect |= state.IsBackingOff(now, HopFault::kFailure);
    if (state.fault == HopFault::kFailure) {
      candidate.failure_time = std::max(candidate.failure_time, state.fault_time);
    }
  }
  if (const auto found = measurements_.find(route); found != measurements_.end() &&
                                                    now < found->second.expiry &&
                                                    candidate.failure_time == kDistantPast) {
    candidate.rtt = found->second.rtt;
    candidate.cost = found->second.cost + costs_.ComputeLoadCost(route);
    candidate.is_estimated = true;
  }
  candidate.cost += GetSharedCost(candidate.is_collocated);
  return candidate;
}

RouteHops RouteRanker::ListHops(const Route& route) const {
  return vantage::ListHops(context_.control.self, route, peer_);
}

bool RouteRanker::HasHomeRelay(const Route& route) const {
  return !std::ranges::all_of(route,
                              [this](NodeId relay) { return context_.control.IsOffice(relay); });
}

bool RouteRanker::IsCollocated(const Route& route) const {
  const auto estimate = std::ranges::find(estimates_, route, &RouteEstimate::route);
  return estimate != estimates_.end() && estimate->is_collocated;
}

Duration RouteRanker::ComputeCost(const Route& route, Duration rtt, double loss) const {
  return costs_.ComputePathCost(route, rtt, loss) + costs_.ComputeLoadCost(route);
}

// Behind a policer the direct path fails without a penalty, and probes pass on every route.
Duration RouteRanker::GetSharedCost(bool is_collocated) const {
  const LinkMap::Measurement* direct =
      is_collocated ? context_.links.FindMeasurement(peer_) : nullptr;
  const bool has_had_fault =
      direct != nullptr && context_.GetNow() - HopTable::kMaxBackoff <
                               context_.hops.GetState(ListHops({}).front()).fault_time;
  return is_collocated ? std::max(costs_.ComputeImpairmentCost({}),
                                  has_had_fault ? direct->link.rtt : Duration()) /
                             2
                       : Duration();
}

void RouteRanker::RecordInteractiveBytes(uint64_t byte_count) {
  if (costs_.RecordInteractiveBytes(byte_count)) {
    ranking_expiry_ = kDistantPast;
  }
}

Bandwidth RouteRanker::EstimateSpareCapacity(const Route& route) const {
  Bandwidth spare = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    const Bandwidth capacity = context_.links.FindCapacity(relay).value_or(
        GetAssumedCapacity(context_.control.IsOffice(relay)));
    const LinkMap::Report* report = context_.links.FindReport(relay);
    const Bandwidth used = report != nullptr ? report->load.uplink.rate : Bandwidth();
    spare = std::min(spare, std::max(capacity - used, capacity * kMinSpareFraction));
  }
  return spare;
}

// Weighted sampling by Efraimidis and Spirakis (2006): the key is uniform^(1 / weight).
double RouteRanker::GetSamplingKey(const Route& route) const {
  uint64_t seed = salt_;
  for (const NodeId relay : route) {
    seed = SeededRandom(seed ^ static_cast<uint64_t>(relay))();
  }
  return std::pow(SeededRandom(seed).DrawFraction(),
                  kAssumedOfficeCapacity / EstimateSpareCapacity(route));
}

Duration RouteRanker::Perturb(const Route& route, Duration cost) const {
  return Scale(cost, 1 + kPerturbationFraction * (1 - GetSamplingKey(route)));
}

// A busy host inflates a measurement, so it overrides the estimate for longer each time it repeats.
void RouteRanker::RecordMeasurement(const Route& route, Duration rtt, double loss) {
  ranking_expiry_ = kDistantPast;
  if (measurements_.size() >= kMaxMeasurementCount && !measurements_.contains(route)) {
    measurements_.erase(std::ranges::min_element(
        measurements_, {}, [](const auto& entry) { return entry.second.expiry; }));
  }
  Measurement& measurement = measurements_[route];
  // The HopTable has the backoff of an impaired route.
  const Duration lifetime = std::clamp(NeedsTest(route) ? Duration() : 4 * measurement.lifetime,
                                       kMinMeasurementLifetime, kMeasurementLifetime);
  measurement = {context_.GetNow() + context_.control.DrawInterval(lifetime), lifetime, rtt,
                 costs_.ComputePathCost(route, rtt, loss)};
}

void RouteRanker::HandleFault() {
  ExpectChanges();
  link_map_version_ = 0;
}

// The hop that follows the first relay is part of no other route of this node.
void RouteRanker::RecordBulkLimit(const Route& route) {
  context_.hops.RecordBulkLimit(context_.GetNow(), ListHops(route)[route.empty() ? 0 : 1]);
}

bool RouteRanker::IsClosedToBulk(const Route& route) const {
  return HasNewPenalty(route) ||
         context_.GetNow() <
             context_.hops.GetState(ListHops(route)[route.empty() ? 0 : 1]).bulk_retry_time;
}

bool RouteRanker::NeedsTest(const Route& route) const {
  return std::ranges::any_of(ListHops(route), [this](const Hop& hop) {
    const HopState& state = context_.hops.GetState(hop);
    return state.fault == HopFault::kDelay || state.penalty > Duration::zero();
  });
}

bool RouteRanker::HasNewPenalty(const Route& route) const {
  return std::ranges::any_of(ListHops(route), [this](const Hop& hop) {
    return context_.GetNow() < context_.hops.GetState(hop).penalty_time + kNewPenaltyTime;
  });
}

}  // namespace vantage
