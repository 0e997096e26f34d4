#include "routing/route_cost_model.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Repair packets hide this much loss, which is also what an unused link assumes. On one hop, 10%
// then adds 8% to the cost, and 20% adds 46%.
constexpr double kIgnoredHopLoss = 0.025;
constexpr double kLossWeight = 15;
// A relay's wake-up and forwarding, in both directions.
constexpr Duration kRelayCost = 300us;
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
// A standing queue on a narrow path means that it is full, and losses cost more than the wait.
constexpr int kQueueWeight = 4;
// The queue of one session's burst drains sooner.
constexpr Duration kMinQueueDuration = 400ms;
// The fraction of a home's link that one session's requests may average. The home's own limit is
// higher, which leaves room for bursts and other sessions.
constexpr double kMaxHomeLoad = 0.4;
// Bounds the cost of a home at 400 message times.
constexpr double kMaxUtilization = 0.95;
// Spans several requests at the lowest rate that can overload a home.
constexpr Duration kLoadAveragingTime = 3s;
// A return to an overloaded home costs seconds of slow requests, so it must be rare. An office is
// overloaded by others or by an outage, and recovers sooner.
constexpr Duration kHomeLoadMemory = 2min;
constexpr Duration kNarrowPathLoadMemory = kHomeLoadMemory;
constexpr Duration kOfficeLoadMemory = 30s;
// A first overload that lasts less than this is usually the start of a transfer, and is forgotten
// as quickly.
constexpr Duration kFirstLoadMemory = 4s;
constexpr size_t kMaxOverloadCount = 64;
// Admission control uses more than this fraction of an access link that is the bottleneck.
constexpr double kMinAccessUtilization = 0.3;

Duration ComputeQueueCost(const LinkMetrics& link) {
  return kQueueWeight * std::max(link.inbound_queue_delay - kNormalQueueDelay, Duration());
}

}  // namespace

double RouteCostModel::DecayingPeak::Get(Instant now) const {
  return value_ > 0 ? value_ * std::exp(-ToSeconds(now - time_) / ToSeconds(time_constant_)) : 0;
}

bool RouteCostModel::DecayingPeak::Raise(Instant now, double value) {
  const bool is_peak = value > Get(now);
  if (is_peak) {
    value_ = value;
    time_ = now;
  }
  return is_peak;
}

RouteCostModel::RouteCostModel(const RoutingContext& context, NodeId peer)
    : context_(context),
      peer_(peer),
      saturation_(context.control),
      interactive_rate_(kLoadAveragingTime),
      peak_interactive_rate_(kHomeLoadMemory) {}

Duration RouteCostModel::ComputePathCost(const Route& route, Duration rtt, double loss) const {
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
  return cost + (kRelayCost * std::ssize(route));
}

Duration RouteCostModel::ComputeLoadCost(const Route& route) const {
  Duration overload_cost{};
  for (const NodeId relay : route) {
    overload_cost = std::max(overload_cost, GetOverloadCost(relay));
  }
  return overload_cost + ComputeHomeCost(route) + ComputeNarrowPathCost(route) +
         saturation_.GetCost(FindFirstRemoteNode(route));
}

Duration RouteCostModel::GetOverloadCost(NodeId node) const {
  const auto overload = overloads_.find(node);
  return overload == overloads_.end() ? Duration()
                                      : FromSeconds(overload->second.delay.Get(context_.GetNow()));
}

// A reported capacity is only a lower bound, so an overload must have confirmed it.
bool RouteCostModel::IsTooNarrow(NodeId relay) const {
  return overloads_.contains(relay) &&
         context_.links.FindCapacity(relay).value_or(Bandwidth::Unlimited()) <
             Bandwidth::FromBytesPerSecond(peak_interactive_rate_.Get(context_.GetNow()));
}

// Near a home's limit for requests, this follows the 99th percentile of an M/D/1 queue. A home that
// has not reported its capacity is assumed to have an office's, so that it gets a trial.
Duration RouteCostModel::ComputeHomeCost(const Route& route) const {
  Bandwidth narrowest = Bandwidth::Unlimited();
  for (const NodeId relay : route) {
    if (!context_.control.IsOffice(relay) || IsTooNarrow(relay)) {
      narrowest =
          std::min(narrowest, context_.links.FindCapacity(relay).value_or(kAssumedOfficeCapacity));
    }
  }
  const double utilization =
      Bandwidth::FromBytesPerSecond(peak_interactive_rate_.Get(context_.GetNow())) /
      (narrowest * kMaxHomeLoad);
  const double idle_fraction = 1 - std::min(utilization, kMaxUtilization);
  return Scale(narrowest.GetTransferTime(kTypicalMessageSize), 1 / (idle_fraction * idle_fraction));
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

void RouteCostModel::ProbeNarrowPath(const Route& route) const {
  context_.bandwidth_prober.ProbeLink(FindFirstRemoteNode(route), kMinAccessRate);
}

// Only a rate below that of any access link is certain to be the path's own. The cost rises to a
// whole message time at half that rate, so noise near the threshold changes little.
Duration RouteCostModel::ComputeNarrowPathCost(const Route& route) const {
  const NodeId remote = FindFirstRemoteNode(route);
  const std::optional<LinkMetrics> link = context_.control.FindLink(remote);
  if (!link || link->inbound_bottleneck_bandwidth <= Bandwidth()) {
    return {};
  }
  Duration queue_cost = ComputeQueueCost(*link);
  if (remote == peer_) {
    // The queue ends once sessions have left the path, and returns if they do. A past queue
    // justifies no detour that itself misses P4.
    queue_cost =
        std::max(queue_cost, std::min(GetOverloadCost(peer_), link->outbound.base_rtt / 2));
  }
  return Scale(
      link->inbound_bottleneck_bandwidth.GetTransferTime(kTypicalMessageSize) + queue_cost,
      std::clamp(2 * (1 - (link->inbound_bottleneck_bandwidth / kMinAccessRate)), 0.0, 1.0));
}

bool RouteCostModel::RecordInteractiveBytes(uint64_t byte_count) {
  const Instant now = context_.GetNow();
  SampleDirectQueue();
  interactive_rate_.Add(now, static_cast<double>(byte_count));
  return peak_interactive_rate_.Raise(now, interactive_rate_.GetRate(now).ToBytesPerSecond());
}

void RouteCostModel::SampleDirectQueue() {
  const std::optional<LinkMetrics> link = context_.control.FindLink(peer_);
  const Instant now = context_.GetNow();
  if (!link || link->inbound_bottleneck_bandwidth >= kMinAccessRate ||
      link->inbound_queue_delay <= kNormalQueueDelay) {
    direct_queue_start_time_ = kDistantFuture;
    return;
  }
  direct_queue_start_time_ = std::min(direct_queue_start_time_, now);
  if (now >= direct_queue_start_time_ + kMinQueueDuration) {
    ChargeOverload(peer_, ComputeQueueCost(*link), kNarrowPathLoadMemory);
  }
}

// An office is at fault only on a route without a home, whose link is far narrower.
bool RouteCostModel::RecordOverload(const Route& route, Duration delay) {
  const auto is_office = [this](NodeId relay) { return context_.control.IsOffice(relay); };
  const bool are_all_offices = std::ranges::all_of(route, is_office);
  bool has_risen = false;
  for (const NodeId relay : route) {
    if (is_office(relay) == are_all_offices) {
      has_risen |=
          ChargeOverload(relay, delay, are_all_offices ? kOfficeLoadMemory : kHomeLoadMemory);
    }
  }
  return has_risen;
}

bool RouteCostModel::ChargeOverload(NodeId node, Duration delay, Duration recurrence_memory) {
  if (delay <= Duration::zero()) {
    return false;
  }
  const Instant now = context_.GetNow();
  std::erase_if(overloads_, [now](const auto& entry) {
    const Overload& overload = entry.second;
    return overload.delay.Get(now) < ToSeconds(kRelayCost) &&
           now > overload.first_time + kHomeLoadMemory;
  });
  if (overloads_.size() >= kMaxOverloadCount && !overloads_.contains(node)) {
    return false;
  }
  Overload& overload =
      overloads_.try_emplace(node, DecayingPeak(kFirstLoadMemory), now).first->second;
  if (now >= overload.first_time + kFirstLoadMemory &&
      !std::exchange(overload.has_recurred, true)) {
    overload.delay = DecayingPeak(recurrence_memory);
  }
  return overload.delay.Raise(now, ToSeconds(delay));
}

bool RouteCostModel::RecordLimits(const Route& route, Duration rtt, const RouteLimits& limits) {
  const bool is_inbound = limits.is_inbound_limited;
  if (!is_inbound && !limits.is_outbound_limited) {
    return false;
  }
  const std::optional<LinkMetrics> link =
      context_.control.FindLink(route.empty() ? peer_ : route.front());
  const LinkMap::Report* report = context_.links.FindReport(peer_);
  if (!link || report == nullptr) {
    return false;
  }
  const Bandwidth rate = is_inbound ? link->receive_rate : link->send_rate;
  const NodeLoad& load = context_.links.GetOwnLoad();
  const Bandwidth access_capacity =
      is_inbound ? std::min(load.downlink.capacity, report->load.uplink.capacity)
                 : std::min(load.uplink.capacity, report->load.downlink.capacity);
  return rate < access_capacity * kMinAccessUtilization &&
         saturation_.RecordRefusals(FindFirstRemoteNode(route), rate, rtt);
}

bool RouteCostModel::ForgetOverload(const Route& route) {
  return std::ranges::count_if(route, [this](NodeId relay) { return overloads_.erase(relay); }) > 0;
}

}  // namespace vantage
