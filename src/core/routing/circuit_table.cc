#include "routing/circuit_table.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// The interactive circuit and its standby.
constexpr size_t kFreeCircuitCount = 2;
constexpr Duration kAnswerMargin = 100ms;
constexpr Duration kUnknownRttAnswerTime = 400ms;
constexpr Duration kConnectTimeout = 2500ms;
// After an endpoint's outage, the other circuits need up to this long for their next probe.
constexpr Duration kOutageRecoveryTime = 1s;
constexpr Duration kRateAveragingTime = 2s;
// A few replies that arrive together at a slow relay.
constexpr Duration kNormalRelayWait = 100ms;

// Random loss stays below this on any hop. More shows a policer or an overflowing buffer.
constexpr double kNormalHopLoss = 0.07;
constexpr double kExcessLossWeight = 400;
constexpr int kMaxOverloadFactor = 4;
// At 30% loss a request needs about this many retransmissions until the repair count has adapted.
constexpr int kLossyRelayFactor = 2;
// Long enough to change the route and detect loss on the new one.
constexpr Duration kCommonLossInterval = 6s;
constexpr Duration kAccessLossMemory = 20s;
constexpr Duration kSettlingTime = 2s;
// A shorter queue may be in an endpoint's access link, before any probe has reported it.
constexpr Duration kMinOverloadDuration = 1s;
// A route is left at once if its delay exceeds both its base and another route's by this much.
constexpr Duration kSlowRelayDelay = 400ms;
// It is then charged this multiple of the other's cost.
constexpr int kSlowRelayFactor = 2;
constexpr Duration kComparisonInterval = 1200ms;
// Far above what congestion control leaves on a direct path that is merely full.
constexpr Duration kMinAccessQueueDelay = 50ms;
// A session's requests may overload the downlink from this part of its capacity on, and that is at
// least this rate on the slowest supported link.
constexpr double kMinOverloadShare = 0.4;
constexpr Bandwidth kMinOverloadRate = Bandwidth::FromMbps(2);

struct RouteLoss {
  // The mean of both directions.
  double one_way = 0;
  double worst_hop = 0;
};

RouteLoss ComputeRouteLoss(const CircuitMetrics& metrics) {
  RouteLoss loss;
  for (const RouteMetrics* hops : {&metrics.outbound_hops, &metrics.inbound_hops}) {
    for (const HopMetrics& hop : *hops) {
      loss.one_way += hop.loss.rate / 2;
      loss.worst_hop = std::max(loss.worst_hop, hop.loss.rate);
    }
  }
  return loss;
}

// The cost of an overloaded relay, bounded as in the revised ARPANET metric. Queues on the first
// link do not count: they are likely on this node's access link, which every route crosses.
Duration ComputeOverloadCost(const TrackedCircuit& metrics) {
  if (metrics.route.empty() || metrics.state != CircuitState::kWorking ||
      metrics.outbound_hops.empty() || metrics.inbound_hops.empty()) {
    return {};
  }
  // The average remembers packets that waited in a paused relay.
  Duration delay = std::min(metrics.smoothed_rtt, metrics.latest_rtt) - metrics.base_rtt -
                   kNormalQueueDelay - metrics.outbound_hops.front().queue_delay -
                   metrics.inbound_hops.back().queue_delay;
  // Acknowledgments pass the replies that wait for a relay, so the round trip does not show those.
  for (const HopMetrics& hop : metrics.inbound_hops) {
    delay = std::max(delay, hop.relay_wait - kNormalRelayWait);
  }
  // A falling estimate is what remains of an outage. Beside offices, the policer is an endpoint's.
  const double excess_loss = metrics.is_loss_falling || !metrics.has_home_relay
                                 ? 0
                                 : std::max(0.0, metrics.worst_hop_loss - kNormalHopLoss);
  return std::min(std::max(delay, Duration::zero()) +
                      Scale(metrics.base_rtt, kExcessLossWeight * excess_loss * excess_loss),
                  kMaxOverloadFactor * metrics.base_rtt);
}

}  // namespace

Bandwidth GetAvailableRate(const RouteMetrics& hops) {
  Bandwidth rate = Bandwidth::Unlimited();
  for (const HopMetrics& hop : hops) {
    rate = std::min(rate, hop.available_rate);
  }
  return rate;
}

bool TrackedCircuit::IsPending(Instant now) const {
  const Duration answer_time =
      expected_rtt > Duration::zero() ? 2 * expected_rtt + kAnswerMargin : kUnknownRttAnswerTime;
  return state == CircuitState::kConnecting && now < creation_time + answer_time;
}

bool TrackedCircuit::HasFailed(Instant now) const {
  return state == CircuitState::kFailing || state == CircuitState::kRefused ||
         (!IsWorking() && now >= creation_time + kConnectTimeout + 2 * expected_rtt);
}

void CircuitTable::Refresh() {
  const SessionMetrics metrics = session_.GetMetrics();
  stream_count_ = metrics.stream_count;
  last_activity_time_ = metrics.last_activity_time;
  if (metrics.is_endpoint_overloaded) {
    downlink_overload_time_ = endpoint_overload_time_ = context_.GetNow();
  }
  const auto find_metrics = [&](const TrackedCircuit& circuit) {
    return std::ranges::find(metrics.circuits, circuit.number, &CircuitMetrics::number);
  };
  std::erase_if(circuits_, [&](const TrackedCircuit& circuit) {
    return find_metrics(circuit) == metrics.circuits.end();
  });
  const bool is_restart = is_established_ && !metrics.is_established;
  is_established_ = metrics.is_established;
  const bool was_stalled = std::ranges::none_of(circuits_, &TrackedCircuit::IsWorking);
  for (TrackedCircuit& circuit : circuits_) {
    // A repeated handshake sets every circuit up again, and each needs its round trip for that.
    if (is_restart) {
      circuit.creation_time = context_.GetNow();
      circuit.expected_rtt = std::max(circuit.expected_rtt, circuit.base_rtt);
    }
    const bool was_overdue = !circuit.IsPending(context_.GetNow());
    Update(circuit, *find_metrics(circuit), context_.GetNow() - refresh_time_);
    if (was_stalled && was_overdue && circuit.IsWorking()) {
      outage_end_time_ = context_.GetNow();
      ranker_.ResetFailureBackoff();
    }
  }
  if (const auto current =
          std::ranges::find(circuits_, metrics.roles.interactive, &TrackedCircuit::number);
      current != circuits_.end()) {
    DetectSlowRelay(*current);
    if (current->IsWorking()) {
      ranker_.RecordLimits(current->route, current->base_rtt, metrics.route_limits);
    }
  }
  refresh_time_ = context_.GetNow();
}

void CircuitTable::Update(TrackedCircuit& circuit, const CircuitMetrics& metrics,
                          Duration elapsed) {
  // The totals restart when the transport repeats the handshake.
  const auto get_increase = [](uint64_t before, uint64_t after) {
    return after - std::min(before, after);
  };
  const uint64_t sent = get_increase(circuit.bulk_bytes_delivered, metrics.bulk_bytes_delivered);
  const uint64_t received = get_increase(circuit.bulk_bytes_received, metrics.bulk_bytes_received);
  const uint64_t interactive_bytes =
      get_increase(circuit.interactive_bytes, metrics.interactive_bytes);
  ranker_.RecordInteractiveBytes(interactive_bytes);
  interactive_rate_.Add(context_.GetNow(), static_cast<double>(interactive_bytes));
  bulk_bytes_sent_ += sent;
  bulk_bytes_received_ += received;
  const Duration window = std::max(elapsed, kRateAveragingTime);
  for (const auto& [rate, byte_count] :
       {std::pair(&circuit.push_rate, sent), std::pair(&circuit.pull_rate, received)}) {
    *rate = *rate * (1 - ToSeconds(elapsed) / ToSeconds(window)) +
            Bandwidth::FromBytes(static_cast<double>(byte_count), window);
  }
  if (metrics.state != circuit.state) {
    circuit.state_time = context_.GetNow();
  }
  const RouteLoss loss = ComputeRouteLoss(metrics);
  if (metrics.last_probe_reply_time != circuit.last_probe_reply_time) {
    ++circuit.probe_reply_count;
    circuit.is_loss_falling =
        loss.worst_hop <= std::exchange(circuit.worst_hop_loss, loss.worst_hop);
  }
  static_cast<CircuitMetrics&>(circuit) = metrics;
  // The samples around an outage say nothing about load. A wait for this node's own downlink forms
  // in the last relay, and would follow the session to any other office.
  if (!circuit.route.empty() && !circuit.has_home_relay && !HasSlowRelay(circuit.route) &&
      (endpoint_overload_time_ == context_.GetNow() || HasAccessLinkQueue())) {
    ranker_.ForgetOverload(circuit.route);
  } else if (context_.GetNow() > circuit.state_time + kSettlingTime &&
             (circuit.has_home_relay || !WasDownlinkOverloaded())) {
    const Duration cost = ComputeOverloadCost(circuit);
    circuit.overload_start_time = cost > Duration::zero()
                                      ? std::min(circuit.overload_start_time, context_.GetNow())
                                      : kDistantFuture;
    if (context_.GetNow() - kMinOverloadDuration >= circuit.overload_start_time) {
      ranker_.RecordOverload(circuit.route, cost);
    }
  }
  DetectLossyRelay(circuit);
  circuit.cost = ranker_.ComputeCost(metrics.route, metrics.base_rtt, loss.one_way);
}

// Loss on two disjoint routes is on an endpoint's access link, which no change of route avoids.
void CircuitTable::DetectLossyRelay(TrackedCircuit& circuit) {
  const Instant now = context_.GetNow();
  const bool has_new_loss = circuit.inbound_loss.Update(now, circuit.inbound_packets);
  if (!circuit.outbound_loss.Update(now, circuit.outbound_packets) && !has_new_loss) {
    return;
  }
  const bool is_common = now < lossy_route_time_ + kCommonLossInterval &&
                         circuit.route != lossy_route_ && !ShareRelay(circuit.route, lossy_route_);
  if (is_common || now < access_loss_expiry_ || WasDownlinkOverloaded()) {
    access_loss_expiry_ = now + kAccessLossMemory;
    ranker_.ForgetOverload(std::exchange(lossy_route_, {}));
    return;
  }
  lossy_route_ = circuit.route;
  lossy_route_time_ = now;
  ranker_.RecordOverload(circuit.route, kLossyRelayFactor * circuit.base_rtt);
}

// A circuit's timeouts follow a queue that grows steadily, so it never fails. Simultaneous probes
// show whether the queue is a relay's, or is on an endpoint's access link, which all routes cross.
void CircuitTable::DetectSlowRelay(TrackedCircuit& circuit) {
  const Instant now = context_.GetNow();
  const Duration delay =
      std::max(circuit.latest_rtt, now - std::min(now, circuit.unanswered_since));
  if (circuit.route.empty() || !circuit.IsWorking() || delay < circuit.base_rtt + kSlowRelayDelay) {
    circuit.comparison_time = kDistantPast;
    return;
  }
  const bool is_probe_due = now > circuit.comparison_time + kComparisonInterval;
  if (is_probe_due) {
    circuit.comparison_time = now;
  }
  for (const TrackedCircuit& other : circuits_) {
    if (!other.IsWorking() || other.is_suspected || ShareRelay(other.route, circuit.route)) {
      continue;
    }
    if (is_probe_due) {
      session_.ProbeCircuit(circuit.number);
      session_.ProbeCircuit(other.number);
    } else if (other.last_probe_reply_time > circuit.comparison_time &&
               now > circuit.comparison_time + circuit.base_rtt + kAnswerMargin &&
               std::max(other.latest_rtt, other.last_probe_reply_time - circuit.comparison_time) <
                   delay - kSlowRelayDelay) {
      slow_route_ = circuit.route;
      slow_route_time_ = now;
      ranker_.RecordOverload(circuit.route, kSlowRelayFactor * other.cost);
      circuit.cost = std::max(circuit.cost, kSlowRelayFactor * other.cost);
      return;
    }
  }
}

bool CircuitTable::HasSlowRelay(const Route& route) const {
  return context_.GetNow() < slow_route_time_ + kCommonLossInterval &&
         ShareRelay(route, slow_route_);
}

bool CircuitTable::HasImpairedRelay(const Route& route) const {
  return HasSlowRelay(route) || (context_.GetNow() < lossy_route_time_ + kCommonLossInterval &&
                                 ShareRelay(route, lossy_route_));
}

const TrackedCircuit* CircuitTable::Find(const Route& route) const {
  const auto found = std::ranges::find(circuits_, route, &TrackedCircuit::route);
  return found == circuits_.end() ? nullptr : &*found;
}

bool CircuitTable::WasDownlinkOverloaded() {
  const Instant now = context_.GetNow();
  // The load is read last, because refreshing its cached value visits every link.
  if (const Bandwidth rate = interactive_rate_.GetRate(now);
      rate > kMinOverloadRate &&
      rate > context_.links.GetOwnLoad().downlink.capacity * kMinOverloadShare) {
    downlink_overload_time_ = now;
  }
  return now < downlink_overload_time_ + kSettlingTime;
}

// The direct path has few packets, so it shows the queue after the relayed route has been charged.
bool CircuitTable::HasAccessLinkQueue() const {
  const std::optional<LinkMetrics> link = context_.control.FindLink(session_.GetPeer());
  return link && link->inbound_queue_delay > kMinAccessQueueDelay;
}

bool CircuitTable::IsPeerOverloaded() const {
  return context_.control.neighbors.IsPeerLate(session_.GetPeer());
}

bool CircuitTable::SharesFailedRelay(const Route& route) const {
  if (!route.empty()) {
    const auto link = context_.control.neighbors.GetLinkMetrics(route.front());
    if (link && link->is_up && link->is_peer_silent) {
      return true;
    }
  }
  return std::ranges::any_of(circuits_, [&](const TrackedCircuit& circuit) {
    return circuit.HasFailed(context_.GetNow()) &&
           (circuit.route == route || ShareRelay(circuit.route, route));
  });
}

const TrackedCircuit* CircuitTable::Open(const RouteCandidate& candidate,
                                         bool promises_large_gain) {
  if (const TrackedCircuit* existing = Find(candidate.route)) {
    return existing;
  }
  ActionBudget& budget = HasSharedOffice() && !promises_large_gain
                             ? context_.budgets.shared_office_circuits
                             : context_.budgets.circuits;
  // A standby that fails again and again must not load a shared office without limit.
  const bool is_free = circuits_.empty() ||
                       (HasSharedOffice() ? opened_count_ : circuits_.size()) < kFreeCircuitCount;
  return is_free || ((promises_large_gain ? !IsPeerOverloaded() : TryChargeBackgroundWork()) &&
                     budget.TryConsume(context_.GetNow()))
             ? OpenWithoutBudget(candidate)
             : nullptr;
}

const TrackedCircuit* CircuitTable::OpenWithoutBudget(const RouteCandidate& candidate) {
  if (const TrackedCircuit* existing = Find(candidate.route)) {
    return existing;
  }
  const std::optional<CircuitNumber> number = session_.AddCircuit(candidate.route);
  if (!number) {
    return nullptr;
  }
  ++opened_count_;
  TrackedCircuit& circuit = circuits_.emplace_back();
  circuit.number = *number;
  circuit.route = candidate.route;
  circuit.has_home_relay = candidate.has_home_relay;
  circuit.creation_time = circuit.state_time = context_.GetNow();
  circuit.expected_rtt = candidate.is_estimated ? candidate.rtt : Duration::zero();
  return &circuit;
}

// A failure that an endpoint caused must not exclude the route from the choice of a standby.
bool CircuitTable::IsRecoveringFromOutage(const TrackedCircuit& circuit) const {
  return circuit.state != CircuitState::kRefused && circuit.creation_time < outage_end_time_ &&
         context_.GetNow() < outage_end_time_ + kOutageRecoveryTime;
}

void CircuitTable::RemoveIf(const std::function<bool(const TrackedCircuit&)>& predicate) {
  std::vector<CircuitNumber> removed;
  for (const TrackedCircuit& circuit : circuits_) {
    if (!predicate(circuit)) {
      continue;
    }
    if (circuit.IsWorking()) {
      ranker_.RecordMeasurement(circuit.route, circuit.base_rtt, circuit.cost);
    } else if (!circuit.IsPending(context_.GetNow()) && !IsRecoveringFromOutage(circuit)) {
      ranker_.RecordFailure(circuit.route);
    }
    session_.RemoveCircuit(circuit.number);
    removed.push_back(circuit.number);
  }
  std::erase_if(circuits_,
                [&](const TrackedCircuit& circuit) { return Contains(removed, circuit.number); });
}

}  // namespace vantage
