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
// All clients of a failed peer race, and most of them are silent, so those try one route at a time.
constexpr Duration kMaxActiveAge = 3s;

// A few replies that arrive together at a slow relay.
constexpr Duration kNormalRelayWait = 100ms;
// A refusal counts as this wait.
constexpr Duration kRefusalDelay = 1s;
// Three hops at the highest supported loss lose 9%. At heavy loss, a request needs about
// kHeavyLossFactor retransmissions until the repair count has adapted.
constexpr double kNormalLoss = 0.1;
constexpr double kHeavyLoss = 0.23;
constexpr int kHeavyLossFactor = 2;
// Two probes through one queue differ by less than this factor.
constexpr int kOwnExcessFactor = 3;
// An access link's overload, and a policer's losses, end within this time.
constexpr Duration kSettlingTime = 2s;
// Long enough to change the route and find the same loss on the new one.
constexpr Duration kCommonLossTime = 6s;
// A session's requests may overload an access link from this part of its capacity on.
constexpr double kMinOverloadShare = 0.4;

// The mean of both directions.
double ComputeRouteLoss(const CircuitMetrics& metrics) {
  double loss = 0;
  for (const RouteMetrics* hops : {&metrics.outbound_hops, &metrics.inbound_hops}) {
    for (const HopMetrics& hop : *hops) {
      loss += hop.loss.rate / 2;
    }
  }
  return loss;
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

// The minimum of a new circuit includes any queue, so its estimate is the safer reference.
bool TrackedCircuit::HasOwnExcess(const TrackedCircuit& other) const {
  const bool is_new = other.probe_reply_count <= kMaxTrialCount && other.expected_rtt > Duration();
  const Duration other_excess =
      is_new ? std::max(other.excess_delay, other.latest_rtt - other.expected_rtt)
             : other.excess_delay;
  return excess_delay > kOwnExcessFactor * other_excess;
}

bool TrackedCircuit::IsDelayedByLoss() const {
  return GetRecentLoss() > kNormalLoss && hidden_delay > GetRttExcess() &&
         hidden_delay <= kHeavyLossFactor * base_rtt;
}

bool TrackedCircuit::HasFailed(Instant now) const {
  return state == CircuitState::kFailing || state == CircuitState::kRefused ||
         (!IsWorking() && now >= creation_time + kConnectTimeout + 2 * expected_rtt);
}

void CircuitTable::Refresh() {
  const SessionMetrics metrics = session_.GetMetrics();
  stream_count_ = metrics.stream_count;
  last_activity_time_ = metrics.last_activity_time;
  is_endpoint_overloaded_ = metrics.is_endpoint_overloaded;
  is_peer_overloaded_ = metrics.is_peer_overloaded;
  // An endpoint's overload leaves the responder with too low a limit, which takes seconds to rise.
  const bool is_limit_recovering =
      context_.GetNow() < overload_time_ + kSettlingTime &&
      metrics.route_limits.inbound_capacity > route_limits_.inbound_capacity;
  route_limits_ = metrics.route_limits;
  roles_ = metrics.roles;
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
      context_.hops.ResetFailureBackoff(context_.GetNow());
    }
  }
  if (IsActive() && context_.GetNow() > capacity_time_ + kSettlingTime) {
    SampleAccessCapacities();
  }
  // A limit far below the downlink's recent capacity is more likely that of one path.
  const bool is_limit_doubtful =
      route_limits_.downlink_capacity.value_or(Bandwidth::Unlimited()) <
      received_.local_capacity.GetRate(context_.GetNow()) * kMinOverloadShare;
  if ((is_endpoint_overloaded_ && !is_limit_doubtful) || !HasRoomForCopies() ||
      is_limit_recovering) {
    overload_time_ = context_.GetNow();
  }
  // The losses and the backlog of an outage say nothing about a route either.
  if (was_stalled || !is_established_) {
    outage_time_ = context_.GetNow();
  }
  for (TrackedCircuit& circuit : circuits_) {
    UpdateCost(circuit);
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
  const uint64_t interactive_sent =
      get_increase(circuit.interactive_bytes_delivered, metrics.interactive_bytes_delivered);
  const uint64_t interactive_received =
      get_increase(circuit.interactive_bytes_received, metrics.interactive_bytes_received);
  if (circuit.number == roles_.interactive) {
    ranker_.SetInteractiveRoute(circuit.route, circuit.has_home_relay);
  }
  if (circuit.number != roles_.mirror) {
    ranker_.RecordInteractiveBytes(interactive_sent + interactive_received);
    sent_.rate.Add(context_.GetNow(), static_cast<double>(interactive_sent));
    received_.rate.Add(context_.GetNow(), static_cast<double>(interactive_received));
  }
  bulk_bytes_sent_ += sent;
  bulk_bytes_received_ += received;
  const Duration window = std::max(elapsed, kRateAveragingTime);
  for (const auto& [rate, byte_count] :
       {std::pair(&circuit.push_rate, sent), std::pair(&circuit.pull_rate, received)}) {
    *rate = *rate * (1 - ToSeconds(elapsed) / ToSeconds(window)) +
            Bandwidth::FromBytes(static_cast<double>(byte_count), window);
  }
  const Instant now = context_.GetNow();
  if (metrics.state != circuit.state) {
    circuit.state_time = now;
    if (metrics.state == CircuitState::kWorking) {
      for (const Hop& hop : ranker_.ListHops(circuit.route)) {
        context_.hops.ClearFailure(hop);
      }
    }
  }
  circuit.probe_reply_count +=
      metrics.last_probe_reply_time != circuit.last_probe_reply_time ? 1 : 0;
  static_cast<CircuitMetrics&>(circuit) = metrics;
  circuit.inbound_loss.Update(now, circuit.inbound_packets);
  circuit.outbound_loss.Update(now, circuit.outbound_packets);
  if (circuit.GetRecentLoss() > kNormalLoss && now < common_loss_time_ + kCommonLossTime) {
    common_loss_time_ = now;
  }
}

void CircuitTable::UpdateCost(TrackedCircuit& circuit) {
  const Instant now = context_.GetNow();
  const RouteCostModel& costs = ranker_.GetCostModel();
  circuit.is_collocated = circuit.has_home_relay && ranker_.IsCollocated(circuit.route);
  circuit.cost = ranker_.ComputeCost(circuit.route, circuit.base_rtt, ComputeRouteLoss(circuit)) +
                 ranker_.GetSharedCost(circuit.is_collocated);
  circuit.penalty = costs.GetPenalty(circuit.route);
  circuit.unloaded_rtt = costs.GetUnloadedRtt(circuit.route, circuit.base_rtt);
  circuit.hidden_delay = now < std::max(overload_time_, outage_time_) + kSettlingTime
                             ? Duration()
                             : ComputeHiddenDelay(circuit);
  circuit.excess_delay = circuit.GetRttExcess() + circuit.hidden_delay;
  const std::optional<LinkMetrics> link =
      context_.control.FindLink(ranker_.ListHops(circuit.route).front().to);
  if (circuit.excess_delay < kNormalQueueDelay + (link ? link->jitter : Duration())) {
    circuit.excess_delay = {};
  }
}

Duration CircuitTable::ComputeHiddenDelay(const TrackedCircuit& circuit) const {
  Duration delay{};
  for (const RouteMetrics* hops : {&circuit.outbound_hops, &circuit.inbound_hops}) {
    for (const HopMetrics& hop : *hops) {
      delay = std::max(delay, hop.relay_wait - kNormalRelayWait);
    }
  }
  const double loss_level = (circuit.GetRecentLoss() - kNormalLoss) / (kHeavyLoss - kNormalLoss);
  if (context_.GetNow() > common_loss_time_ + kCommonLossTime) {
    delay += Scale(kHeavyLossFactor * circuit.base_rtt, std::clamp(loss_level, 0.0, 1.0));
  }
  const bool is_limited = route_limits_.inbound_capacity || route_limits_.is_outbound_limited;
  return is_limited && circuit.number == roles_.interactive ? std::max(delay, kRefusalDelay)
                                                            : delay;
}

// An endpoint whose paths all narrow at once takes that for its own capacity, so the peak counts.
void CircuitTable::SampleAccessCapacities() {
  capacity_time_ = context_.GetNow();
  const NodeLoad& own = context_.links.GetOwnLoad();
  const LinkMap::Report* report = context_.links.FindReport(session_.GetPeer());
  const NodeLoad peer = report != nullptr ? report->load : NodeLoad();
  sent_.local_capacity.Raise(capacity_time_, own.uplink.capacity);
  sent_.remote_capacity.Raise(capacity_time_, peer.downlink.capacity);
  received_.local_capacity.Raise(capacity_time_, own.downlink.capacity);
  received_.remote_capacity.Raise(capacity_time_, peer.uplink.capacity);
}

bool CircuitTable::AccessTraffic::HasRoom(Instant now) const {
  return std::ranges::none_of(std::array{local_capacity, remote_capacity}, [&](PeakRate peak) {
    const Bandwidth capacity = peak.GetRate(now);
    return capacity > Bandwidth() && rate.GetRate(now) >= capacity * kMinOverloadShare;
  });
}

bool CircuitTable::HasRoomForCopies() const {
  return sent_.HasRoom(context_.GetNow()) && received_.HasRoom(context_.GetNow());
}

bool CircuitTable::HasPeerAnnouncedOverload() const {
  return is_peer_overloaded_ ||
         context_.control.neighbors.HasPeerAnnouncedOverload(session_.GetPeer());
}

bool CircuitTable::IsActive() const {
  return context_.GetNow() < last_activity_time_ + kMaxActiveAge;
}

// Other sessions use the first hop too, so it is blamed only for a queue that its link measures.
Hop CircuitTable::FindSlowestHop(const TrackedCircuit& circuit) const {
  const RouteHops hops = ranker_.ListHops(circuit.route);
  const std::optional<LinkMetrics> link = context_.control.FindLink(hops.front().to);
  const bool has_queue =
      link && circuit.excess_delay > Duration::zero() &&
      link->inbound_queue_delay + link->outbound.queue_delay > circuit.excess_delay / 2;
  return hops[circuit.route.empty() || has_queue ? 0 : 1];
}

Hop CircuitTable::FindFailedHop(const Route& route) const {
  const RouteHops hops = ranker_.ListHops(route);
  const std::optional<LinkMetrics> link = context_.control.FindLink(hops.front().to);
  return hops[route.empty() || !link || link->is_peer_silent ? 0 : 1];
}

// Probes cannot tell whether loss is on an endpoint's access link. It is, if the next route has it
// too, unless that shares the path, as do a collocated relay and one in the same city as the last.
void CircuitTable::ChargePenalty(const Route& route, Duration delay) {
  const Instant now = context_.GetNow();
  const TrackedCircuit& circuit = *Find(route);
  const bool is_lossy = circuit.IsDelayedByLoss() && circuit.number == roles_.interactive;
  if (is_lossy && now < last_lossy_.time + kCommonLossTime && !circuit.is_collocated &&
      std::chrono::abs(circuit.base_rtt - last_lossy_.rtt) > kMaxCollocatedRtt / 2) {
    common_loss_time_ = now;
    ClearPenalty(last_lossy_.route);
  } else {
    last_lossy_ = is_lossy ? LossyRoute{route, circuit.base_rtt, now} : last_lossy_;
    context_.hops.ChargePenalty(now, FindSlowestHop(circuit), delay);
    context_.control.neighbors.HandlePathFault();
    session_.HandlePathFault();
    ranker_.HandleFault();
  }
  for (TrackedCircuit& other : circuits_) {
    UpdateCost(other);
  }
}

void CircuitTable::ClearPenalty(const Route& route) {
  for (const Hop& hop : ranker_.ListHops(route)) {
    context_.hops.ClearPenalty(hop);
  }
  for (TrackedCircuit& circuit : circuits_) {
    UpdateCost(circuit);
  }
}

void CircuitTable::RecordFailedTest(const TrackedCircuit& circuit) {
  const RouteHops hops = ranker_.ListHops(circuit.route);
  const Hop penalized = std::ranges::max(
      hops, {}, [this](const Hop& hop) { return context_.hops.GetState(hop).penalty; });
  context_.hops.RecordFault(
      context_.GetNow(), circuit.penalty > Duration::zero() ? penalized : FindSlowestHop(circuit),
      HopFault::kDelay);
}

void CircuitTable::RecordOutage(const TrackedCircuit& circuit, bool is_recent_route) {
  const Instant now = context_.GetNow();
  const Hop hop = FindFailedHop(circuit.route);
  const bool is_flapping = is_recent_route &&
                           context_.hops.GetState(hop).fault_time != kDistantPast &&
                           context_.hops.GetState(hop).fault != HopFault::kFailure;
  if (circuit.base_rtt > Duration::zero()) {
    ranker_.RecordMeasurement(circuit.route, circuit.base_rtt, ComputeRouteLoss(circuit));
  }
  if (is_flapping) {
    context_.hops.ChargePenalty(now, hop, circuit.base_rtt);
  }
  context_.hops.RecordFault(now, hop, HopFault::kFailure);
  ranker_.HandleFault();
}

const TrackedCircuit* CircuitTable::FindBest(
    const std::function<bool(const TrackedCircuit&)>& predicate) const {
  const TrackedCircuit* best = nullptr;
  for (const TrackedCircuit& circuit : circuits_) {
    if (circuit.IsWorking() && predicate(circuit) &&
        (best == nullptr ||
         ranker_.Perturb(circuit.route, circuit.cost) < ranker_.Perturb(best->route, best->cost))) {
      best = &circuit;
    }
  }
  return best;
}

const TrackedCircuit* CircuitTable::Find(const Route& route) const {
  const auto found = std::ranges::find(circuits_, route, &TrackedCircuit::route);
  return found == circuits_.end() ? nullptr : &*found;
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
  return is_free ||
                 ((promises_large_gain ? !HasPeerAnnouncedOverload() : TryChargeBackgroundWork()) &&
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
      ranker_.RecordMeasurement(circuit.route, circuit.base_rtt, ComputeRouteLoss(circuit));
    } else if (!circuit.IsPending(context_.GetNow()) && !IsRecoveringFromOutage(circuit)) {
      context_.hops.RecordFault(context_.GetNow(), FindFailedHop(circuit.route),
                                HopFault::kFailure);
      ranker_.HandleFault();
    }
    session_.RemoveCircuit(circuit.number);
    removed.push_back(circuit.number);
  }
  std::erase_if(circuits_,
                [&](const TrackedCircuit& circuit) { return Contains(removed, circuit.number); });
}

}  // namespace vantage
