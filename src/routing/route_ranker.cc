#include "routing/route_ranker.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace vantage {
namespace {

constexpr size_t kMaxTrialCount = 64;
constexpr Duration kMinEnumerationInterval = 200ms;
constexpr Duration kMaxEnumerationInterval = 20s;
constexpr Duration kMinMeasurementLifetime = 3s;
constexpr Duration kMeasurementLifetime = 5min;
constexpr Duration kMinFailureLifetime = 4s;
constexpr int kMaxFailureDoublingCount = 5;

// Repair packets hide this much loss, which is also what an unused link assumes. On one hop, 10%
// then adds 8% to the cost, and 20% adds 46%.
constexpr double kIgnoredHopLoss = 0.025;
constexpr double kLossWeight = 15;
constexpr Duration kRelayCost = 300us;
// Trials and standbys load a shared office, so a relay must gain more than measurements vary: a
// link's base round trip by a little, and a single probe, taken on a busy host, by much more.
constexpr double kLinkErrorFraction = 0.02;
constexpr double kProbeErrorFraction = 0.1;
// The round trip below which these errors no longer shrink.
constexpr Duration kErrorOffset = 40ms;
constexpr double kTypicalMessageSize = 10'000;
// The slowest supported access link, less the error of its packet trains.
constexpr Bandwidth kMinAccessRate = Bandwidth::FromMbps(4);
// The part of its link that RelayTable lets a home give to relayed requests.
constexpr double kHomeInteractiveShare = 0.4;
// Bounds the cost of a home at 400 message times, which no direct path exceeds.
constexpr double kMaxUtilization = 0.95;
// Spans several requests at the lowest rate that can overload a home.
constexpr Duration kLoadAveragingTime = 3s;
// Each return to an overloaded relay costs seconds of slow requests, so it must be rare.
constexpr Duration kLoadMemory = 2min;
constexpr double kPerturbationFraction = 0.02;
constexpr Bandwidth kAssumedOfficeCapacity = Bandwidth::FromMbps(100);
constexpr Bandwidth kAssumedHomeCapacity = Bandwidth::FromMbps(10);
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
      interactive_rate_(kLoadAveragingTime),
      attention_time_(context.GetNow()) {}

// Enumeration is the costly part, so it becomes rarer as the session ages.
const std::vector<RouteCandidate>& RouteRanker::ListCandidates() {
  const Instant now = context_.GetNow();
  if (now >= next_enumeration_time_ && link_map_version_ != context_.links.GetVersion()) {
    context_.links.RecordLink(peer_);
    if (context_.UsesRelays()) {
      estimates_ = EnumerateRelayedRoutes(context_.control, context_.links, peer_);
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

void RouteRanker::RankCandidates() {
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
                           .is_collocated = estimate.is_collocated};
  const auto found = trials_.find(route);
  if (found == trials_.end() || context_.GetNow() >= found->second.expiry) {
    return candidate;
  }
  const Trial& trial = found->second;
  ranking_expiry_ = std::min(ranking_expiry_, trial.expiry);
  candidate.is_suspect = trial.failure_count > 0;
  if (!candidate.is_suspect) {
    candidate.rtt = trial.rtt;
    candidate.cost = trial.cost + ComputeLoadCost(route);
    candidate.is_estimated = true;
  }
  return candidate;
}

bool RouteRanker::HasHomeRelay(const Route& route) const {
  return !std::ranges::all_of(route,
                              [this](NodeId relay) { return context_.control.IsOffice(relay); });
}

std::optional<Bandwidth> RouteRanker::FindRelayCapacity(NodeId relay) const {
  const LinkMap::Report* report = context_.links.FindReport(relay);
  if (report == nullptr || report->load.uplink.capacity <= Bandwidth()) {
    return std::nullopt;
  }
  const Bandwidth downlink = report->load.downlink.capacity;
  return std::min(report->load.uplink.capacity,
                  downlink > Bandwidth() ? downlink : Bandwidth::Unlimited());
}

Duration RouteRanker::ComputeCost(const Route& route, Duration rtt, double loss) const {
  const std::optional<LinkMetrics> direct_link = context_.control.FindLink(peer_);
  const bool has_direct_rtt = direct_link && direct_link->outbound.base_rtt > Duration::zero();
  // A young circuit's minimum includes any queue. The link has known the direct path for longer.
  if (route.empty() && has_direct_rtt) {
    rtt = std::min(rtt, direct_link->outbound.base_rtt);
  }
  const double excess_loss =
      std::max(0.0, loss - kIgnoredHopLoss * static_cast<double>(route.size() + 1));
  Duration cost = Scale(rtt, 1 + kLossWeight * excess_loss * excess_loss);
  if (!route.empty() && context_.IsSharedOffice(peer_)) {
    cost += Scale(cost + kErrorOffset, has_direct_rtt ? kLinkErrorFraction : kProbeErrorFraction);
  }
  return cost + (kRelayCost * std::ssize(route)) + ComputeLoadCost(route);
}

// Only a rate below that of any access link is certain to be the path's own.
Duration RouteRanker::ComputeNarrowPathCost(const Route& route) const {
  const std::optional<LinkMetrics> link =
      context_.control.FindLink(route.empty() ? peer_ : route.front());
  if (!link || link->inbound_peak_rate <= Bandwidth()) {
    return {};
  }
  return Scale(link->inbound_peak_rate.GetTransferTime(kTypicalMessageSize),
               std::clamp(2 * (1 - (link->inbound_peak_rate / kMinAccessRate)), 0.0, 1.0));
}

// Near a home's limit for requests, this follows the 99th percentile of an M/D/1 queue.
Duration RouteRanker::ComputeLoadCost(const Route& route) const {
  const Instant now = context_.GetNow();
  Bandwidth narrowest = Bandwidth::Unlimited();
  double overload_seconds = 0;
  for (const NodeId relay : route) {
    if (!context_.control.IsOffice(relay)) {
      narrowest = std::min(narrowest, FindRelayCapacity(relay).value_or(kAssumedOfficeCapacity));
    }
    if (const auto overload = overloads_.find(relay); overload != overloads_.end()) {
      overload_seconds = std::max(overload_seconds, overload->second.Get(now));
    }
  }
  const double utilization = Bandwidth::FromBytesPerSecond(peak_interactive_rate_.Get(now)) /
                             (narrowest * kHomeInteractiveShare);
  const double idle_fraction = 1 - std::min(utilization, kMaxUtilization);
  return Scale(narrowest.GetTransferTime(kTypicalMessageSize),
               1 / (idle_fraction * idle_fraction)) +
         FromSeconds(overload_seconds) + ComputeNarrowPathCost(route);
}

double RouteRanker::DecayingPeak::Get(Instant now) const {
  return value_ > 0 ? value_ * std::exp(-ToSeconds(now - time_) / ToSeconds(kLoadMemory)) : 0;
}

bool RouteRanker::DecayingPeak::Raise(Instant now, double value) {
  const bool is_peak = value > Get(now);
  if (is_peak) {
    value_ = value;
    time_ = now;
  }
  return is_peak;
}

void RouteRanker::RecordInteractiveBytes(uint64_t byte_count) {
  const Instant now = context_.GetNow();
  interactive_rate_.Add(now, static_cast<double>(byte_count));
  if (peak_interactive_rate_.Raise(now, interactive_rate_.GetRate(now).ToBytesPerSecond())) {
    ranking_expiry_ = kDistantPast;
  }
}

// An office is at fault only on a route without a home, whose link is far narrower.
void RouteRanker::RecordOverload(const Route& route, Duration delay) {
  if (delay <= Duration::zero()) {
    return;
  }
  const Instant now = context_.GetNow();
  std::erase_if(overloads_,
                [now](const auto& entry) { return entry.second.Get(now) < ToSeconds(kRelayCost); });
  for (const NodeId relay : route) {
    if ((!context_.control.IsOffice(relay) || !HasHomeRelay(route)) &&
        (overloads_.size() < kMaxTrialCount || overloads_.contains(relay)) &&
        overloads_[relay].Raise(now, ToSeconds(delay))) {
      ranking_expiry_ = kDistantPast;
    }
  }
}

Bandwidth RouteRanker::EstimateSpareCapacity(const Route& route) const {
  Bandwidth spare = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    const Bandwidth capacity = FindRelayCapacity(relay).value_or(
        context_.control.IsOffice(relay) ? kAssumedOfficeCapacity : kAssumedHomeCapacity);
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
           cost - ComputeLoadCost(route)};
}

void RouteRanker::RecordFailure(const Route& route) {
  ExpectChanges();
  Trial& trial = InsertTrial(route);
  const int factor = 1 << std::min(trial.failure_count++, kMaxFailureDoublingCount);
  trial.expiry = context_.GetNow() + context_.control.DrawInterval(kMinFailureLifetime * factor);
}

void RouteRanker::ForgetFailures(NodeId neighbor) {
  if (std::erase_if(trials_, [&](const auto& entry) {
        const auto& [route, trial] = entry;
        return trial.failure_count > 0 && (route.empty() ? peer_ : route.front()) == neighbor;
      }) > 0) {
    ranking_expiry_ = kDistantPast;
  }
}

}  // namespace vantage
