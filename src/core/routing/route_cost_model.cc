#include "routing/route_cost_model.h"

#include <algorithm>

namespace vantage {
namespace {

// Repair packets hide this much loss, which is also what an unused link assumes. On one hop, 10%
// then adds 8% to the cost, and 20% adds 46%.
constexpr double kIgnoredHopLoss = 0.025;
constexpr double kLossWeight = 15;
// A relay's wake-up and forwarding, in both directions.
constexpr Duration kRelayCost = 300us;
// Exceeds the cost of any usable direct path.
constexpr Duration kAvoidedRelayCost = 1s;
// Trials and standbys load a shared office, so a relay must gain more than measurements vary: a
// link's base round trip by a little, and a single probe, taken on a busy host, by much more.
constexpr double kLinkErrorFraction = 0.02;
constexpr double kProbeErrorFraction = 0.1;
// Added to the round trip, because these errors do not vanish on short paths.
constexpr Duration kErrorOffset = 40ms;

// The response that the latency promise covers.
constexpr double kTypicalMessageSize = 10'000;
// The slowest supported access link, less the error of its packet trains.
constexpr Bandwidth kMinAccessRate = Bandwidth::FromMbps(4);
// A faster path serializes that message in under 5 ms.
constexpr Bandwidth kMaxNarrowRate = Bandwidth::FromMbps(16);
// A standing queue on a narrow path means that it is full, and losses cost more than the wait.
constexpr int kQueueWeight = 4;
// The fraction of a home's link that one session's requests may average. The home's own limit is
// higher, which leaves room for bursts and other sessions.
constexpr double kMaxHomeLoad = 0.4;
// Bounds the cost of a home or a path at 400 message times.
constexpr double kMaxUtilization = 0.95;
// A session's requests add nothing to the cost of a path that they load less than this.
constexpr double kMinQueueingUtilization = 0.5;
// A first hop whose trains reach the second fraction of an endpoint's access link may be limited by
// that link, which every route crosses. Below the first, the limit is the route's own.
constexpr double kMaxOwnFraction = 0.6;
constexpr double kMinAccessFraction = 0.8;
// Spans several requests at the lowest rate that can overload a home.
constexpr Duration kLoadAveragingTime = 3s;

// Rises from 0 at `threshold` to 1 at half of that, so noise near the threshold changes little.
double ComputeNarrowness(Bandwidth rate, Bandwidth threshold) {
  return std::clamp(2 * (1 - (rate / threshold)), 0.0, 1.0);
}

// In message times. Follows the 99th percentile of an M/D/1 queue.
double ComputeResponseTime(double utilization) {
  const double idle_fraction = 1 - std::min(utilization, kMaxUtilization);
  return 1 / (idle_fraction * idle_fraction);
}

}  // namespace

RouteCostModel::RouteCostModel(const RoutingContext& context, NodeId peer)
    : context_(context), peer_(peer), interactive_rate_(kLoadAveragingTime) {}

// A young circuit's minimum includes any queue. The link has known the direct path for longer.
Duration RouteCostModel::GetUnloadedRtt(const Route& route, Duration rtt) const {
  return route.empty() ? std::min(rtt, FindDirectRtt().value_or(rtt)) : rtt;
}

std::optional<Duration> RouteCostModel::FindDirectRtt() const {
  const std::optional<LinkSummary> link = context_.control.neighbors.FindLinkSummary(peer_);
  return link && link->base_rtt > Duration::zero() ? std::optional(link->base_rtt) : std::nullopt;
}

Duration RouteCostModel::ComputePathCost(const Route& route, Duration rtt, double loss) const {
  const double excess_loss =
      std::max(0.0, loss - kIgnoredHopLoss * static_cast<double>(route.size() + 1));
  Duration cost = Scale(GetUnloadedRtt(route, rtt), 1 + kLossWeight * excess_loss * excess_loss);
  if (!route.empty() && context_.IsSharedOffice(peer_)) {
    cost += Scale(cost + kErrorOffset, FindDirectRtt() ? kLinkErrorFraction : kProbeErrorFraction);
  }
  return cost + (kRelayCost * std::ssize(route));
}

Duration RouteCostModel::ComputeLoadCost(const Route& route) const {
  return ComputeHomeCost(route) + ComputeImpairmentCost(route) + GetSitePenalty(route) +
         (avoids_relays_ && !route.empty() ? kAvoidedRelayCost : Duration());
}

// The relays of one site share their paths to both endpoints, but not their access links.
Duration RouteCostModel::GetSitePenalty(const Route& route) const {
  Duration penalty{};
  for (const auto& [hop, state] : context_.hops.GetStates()) {
    const bool is_first_hop = hop.from == context_.control.self;
    if (context_.GetNow() < state.penalty_time + HopTable::kMaxBackoff && route.size() == 1 &&
        is_first_hop != (hop.to == peer_) &&
        context_.links.ShareSite(is_first_hop ? hop.to : hop.from, route.front())) {
      penalty = std::max(penalty, state.GetPenalty(context_.GetNow()));
    }
  }
  return penalty > Duration::zero() && GetPenalty(route) == Duration::zero() ? penalty / 2
                                                                             : Duration();
}

Duration RouteCostModel::ComputeImpairmentCost(const Route& route) const {
  return GetPenalty(route) + ComputeNarrowPathCost(route) + ComputeQueueCost(route);
}

Duration RouteCostModel::GetPenalty(const Route& route) const {
  Duration penalty{};
  for (const Hop& hop : ListHops(context_.control.self, route, peer_)) {
    penalty = std::max(penalty, context_.hops.GetState(hop).GetPenalty(context_.GetNow()));
  }
  return penalty;
}

// A home that has not reported its capacity is assumed to have an office's, so that it gets a
// trial.
Duration RouteCostModel::ComputeHomeCost(const Route& route) const {
  Bandwidth narrowest = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    if (!context_.control.IsOffice(relay)) {
      narrowest =
          std::min(narrowest, context_.links.FindCapacity(relay).value_or(kAssumedOfficeCapacity));
    }
  }
  const double utilization =
      peak_interactive_rate_.GetRate(context_.GetNow()) / (narrowest * kMaxHomeLoad);
  return Scale(narrowest.GetTransferTime(kTypicalMessageSize), ComputeResponseTime(utilization));
}

// A collocated relay reaches the next node over the same path as this node does.
NodeId RouteCostModel::FindFirstRemoteNode(const Route& route) const {
  const auto remote = std::ranges::find_if(route, [this](NodeId relay) {
    const LinkMap::Measurement* measurement = context_.links.FindMeasurement(relay);
    return measurement == nullptr || measurement->link.is_office ||
           measurement->link.rtt >= kMaxCollocatedRtt;
  });
  return remote == route.end() ? peer_ : *remote;
}

Duration RouteCostModel::ComputeNarrowPathCost(const Route& route) const {
  const NodeId remote = FindFirstRemoteNode(route);
  const Bandwidth rate = context_.control.neighbors.FindLinkSummary(remote)
                             .value_or(LinkSummary())
                             .inbound_bottleneck_bandwidth;
  return rate > Bandwidth() ? ComputeSerializationCost(remote, rate) + ComputeOverloadCost(rate)
                            : Duration();
}

// Only a rate well below that of both access links is the path's own.
Duration RouteCostModel::ComputeSerializationCost(NodeId remote, Bandwidth rate) const {
  if (rate >= kMaxNarrowRate) {
    return {};
  }
  const LinkMap::Report* report = context_.links.FindReport(remote);
  const Bandwidth access_rate = std::min(context_.links.GetOwnLoad().downlink.capacity,
                                         report != nullptr ? report->load.uplink.capacity : rate);
  const Bandwidth threshold = std::clamp(access_rate / 2, kMinAccessRate, kMaxNarrowRate);
  return Scale(rate.GetTransferTime(kTypicalMessageSize), ComputeNarrowness(rate, threshold));
}

// The load must not move a session from a home to a path that carries even less. Trains are too
// inexact to move it anywhere else, so the home's cost bounds this one.
Duration RouteCostModel::ComputeOverloadCost(Bandwidth rate) const {
  // The peak, which lasts for minutes, only offsets its own effect on the home that is in use.
  const Instant now = context_.GetNow();
  const double utilization =
      (is_on_home_route_ ? peak_interactive_rate_.GetRate(now) : interactive_rate_.GetRate(now)) /
      rate;
  if (!home_route_ || utilization <= kMinQueueingUtilization) {
    return {};
  }
  Bandwidth access_rate = context_.links.GetOwnLoad().downlink.capacity;
  if (const LinkMap::Report* report = context_.links.FindReport(peer_);
      report != nullptr && report->load.uplink.capacity > Bandwidth()) {
    access_rate = std::min(access_rate, report->load.uplink.capacity);
  }
  if (rate >= access_rate * kMinAccessFraction) {
    return {};
  }
  const double certainty =
      (kMinAccessFraction - (rate / access_rate)) / (kMinAccessFraction - kMaxOwnFraction);
  const double message_count =
      ComputeResponseTime(utilization) - ComputeResponseTime(kMinQueueingUtilization);
  return std::min(
      Scale(rate.GetTransferTime(kTypicalMessageSize), message_count * std::min(certainty, 1.0)),
      2 * ComputeHomeCost(*home_route_));
}

// A faster link's queue may be that of an access link whose rate has just dropped.
Duration RouteCostModel::ComputeQueueCost(const Route& route) const {
  const std::optional<LinkSummary> link =
      context_.control.neighbors.FindLinkSummary(FindFirstRemoteNode(route));
  if (!link || link->inbound_bottleneck_bandwidth <= Bandwidth()) {
    return {};
  }
  return Scale(kQueueWeight * std::max(link->inbound_queue_delay - kNormalQueueDelay, Duration()),
               ComputeNarrowness(link->inbound_bottleneck_bandwidth, kMinAccessRate));
}

void RouteCostModel::SetInteractiveRoute(const Route& route, bool has_home_relay) {
  is_on_home_route_ = has_home_relay;
  if (has_home_relay) {
    home_route_ = route;
  }
}

bool RouteCostModel::RecordInteractiveBytes(uint64_t byte_count) {
  const Instant now = context_.GetNow();
  interactive_rate_.Add(now, static_cast<double>(byte_count));
  return peak_interactive_rate_.Raise(now, interactive_rate_.GetRate(now));
}

}  // namespace vantage
