#include "routing/route_ranker.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace vantage {
namespace {

// About twice the candidates.
constexpr size_t kMaxTrialCount = 64;
// The interval is a third of the time since changes were last expected, within these bounds.
constexpr Duration kMinEnumerationInterval = 200ms;
constexpr Duration kMaxEnumerationInterval = 20s;
// From the length of a host's stall to the shortest hold-down.
constexpr Duration kMinMeasurementLifetime = 3s;
constexpr Duration kMeasurementLifetime = 5min;
// From a relay's restart to about two minutes.
constexpr Duration kMinFailureLifetime = 4s;
constexpr int kMaxFailureDoublingCount = 5;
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
      attention_time_(context.GetNow()) {}

// Enumeration is the costly part, so it becomes rarer as the session ages.
const std::vector<RouteCandidate>& RouteRanker::ListCandidates() {
  const Instant now = context_.GetNow();
  if (now >= next_enumeration_time_ && link_map_version_ != context_.links.GetVersion()) {
    context_.links.RecordLink(peer_);
    if (context_.UsesRelays()) {
      const auto has_failed = [this](const Route& route) {
        const auto trial = trials_.find(route);
        return trial != trials_.end() && trial->second.failure_count > 0;
      };
      estimates_ = EnumerateRelayedRoutes(context_.control, context_.links, peer_,
                                          {has_failed, is_exhaustive_});
    }
    link_map_version_ = context_.links.GetVersion();
    next_enumeration_time_ =
        now + std::clamp<Duration>((now - attention_time_) / 3, kMinEnumerationInterval,
                                   kMaxEnumerationInterval);
    ranking_expiry_ = kDistantPast;
  }
  if (now >= ranking_expiry_) {
    RankCandidates();
  }
  return candidates_;
}

void RouteRanker::ExpectChanges() {
  attention_time_ = context_.GetNow();
  next_enumeration_time_ =
      std::min(next_enumeration_time_, attention_time_ + kMinEnumerationInterval);
}

void RouteRanker::SetExhaustive(bool is_exhaustive) {
  if (std::exchange(is_exhaustive_, is_exhaustive) != is_exhaustive) {
    link_map_version_ = 0;
    next_enumeration_time_ = kDistantPast;
  }
}

void RouteRanker::RankCandidates() {
  // Load costs decay.
  ranking_expiry_ = context_.GetNow() + kMaxEnumerationInterval;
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
  }
}

RouteCandidate RouteRanker::CreateCandidate(const RouteEstimate& estimate) {
  const Route& route = estimate.route;
  RouteCandidate candidate{.route = route,
                           .rtt = estimate.rtt,
                           .cost = ComputeCost(route, estimate.rtt, estimate.loss),
                           .is_estimated = estimate.basis == RouteEstimate::Basis::kMeasured,
                           .has_home_relay = HasHomeRelay(route),
                           .is_collocated = estimate.is_collocated,
                           .is_fallback = estimate.basis == RouteEstimate::Basis::kFallback};
  const auto found = trials_.find(route);
  if (found == trials_.end()) {
    return candidate;
  }
  const Trial& trial = found->second;
  candidate.failure_time = trial.failure_time;
  if (context_.GetNow() >= trial.expiry) {
    return candidate;
  }
  ranking_expiry_ = std::min(ranking_expiry_, trial.expiry);
  candidate.is_suspect = trial.failure_count > 0;
  if (!candidate.is_suspect) {
    candidate.rtt = trial.rtt;
    candidate.cost = trial.cost + costs_.ComputeLoadCost(route);
    candidate.is_estimated = true;
  }
  return candidate;
}

bool RouteRanker::HasHomeRelay(const Route& route) const {
  return !std::ranges::all_of(route,
                              [this](NodeId relay) { return context_.control.IsOffice(relay); });
}

Duration RouteRanker::ComputeCost(const Route& route, Duration rtt, double loss) const {
  return costs_.ComputePathCost(route, rtt, loss) + costs_.ComputeLoadCost(route);
}

void RouteRanker::RecordInteractiveBytes(uint64_t byte_count) {
  if (costs_.RecordInteractiveBytes(byte_count)) {
    ranking_expiry_ = kDistantPast;
  }
}

void RouteRanker::RecordOverload(const Route& route, Duration delay) {
  if (costs_.RecordOverload(route, delay)) {
    ranking_expiry_ = kDistantPast;
  }
}

void RouteRanker::RecordLimits(const Route& route, Duration rtt, const RouteLimits& limits) {
  if (costs_.RecordLimits(route, rtt, limits)) {
    ranking_expiry_ = kDistantPast;
  }
}

void RouteRanker::ForgetOverload(const Route& route) {
  if (costs_.ForgetOverload(route)) {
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

RouteRanker::Trial& RouteRanker::InsertTrial(const Route& route) {
  ranking_expiry_ = kDistantPast;
  if (trials_.size() >= kMaxTrialCount && !trials_.contains(route)) {
    trials_.erase(std::ranges::min_element(trials_, {},
                                           [](const auto& entry) { return entry.second.expiry; }));
  }
  return trials_[route];
}

// A busy host inflates a measurement, so it overrides the estimate for longer each time it repeats.
void RouteRanker::RecordMeasurement(const Route& route, Duration rtt, Duration cost) {
  Trial& trial = InsertTrial(route);
  const Duration lifetime =
      std::clamp(4 * trial.lifetime, kMinMeasurementLifetime, kMeasurementLifetime);
  trial = {context_.GetNow() + context_.control.DrawInterval(lifetime), lifetime, rtt,
           cost - costs_.ComputeLoadCost(route)};
}

void RouteRanker::RecordFailure(const Route& route) {
  ExpectChanges();
  Trial& trial = InsertTrial(route);
  const int factor = 1 << std::min(trial.failure_count++, kMaxFailureDoublingCount);
  trial.expiry = context_.GetNow() + context_.control.DrawInterval(kMinFailureLifetime * factor);
  trial.failure_time = context_.GetNow();
  link_map_version_ = 0;
}

void RouteRanker::ResetFailureBackoff() {
  for (auto& [route, trial] : trials_) {
    if (trial.failure_count > 1) {
      trial.failure_count = 1;
      trial.expiry = std::min(trial.expiry, context_.GetNow() + kMinFailureLifetime);
      ranking_expiry_ = kDistantPast;
    }
  }
}

void RouteRanker::ForgetFailures(NodeId neighbor) {
  if (std::erase_if(trials_, [&](const auto& entry) {
        const auto& [route, trial] = entry;
        return trial.failure_count > 0 && (route.empty() ? peer_ : route.front()) == neighbor;
      }) > 0) {
    ExpectChanges();
    ranking_expiry_ = kDistantPast;
  }
}

}  // namespace vantage
