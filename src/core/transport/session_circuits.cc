#include <algorithm>
#include <tuple>
#include <utility>

#include "transport/session.h"

namespace vantage {
namespace {

// Large messages leave the interactive circuit for one that takes at most this part of its time.
// A smaller gain is within the error of the routes' rates.
constexpr double kMaxMessageTimeRatio = 0.75;
// After this long without an answer, a suspected circuit yields to one that has delivered a packet
// from the second half of that time.
constexpr Duration kMaxUnansweredTime = 700ms;
// Probes of kBaseDatagramSize end a failover, while the new route's larger MTU may be outdated.
constexpr Duration kFailoverDuration = 1s;
// Follows it, so that both cover the 3 s of P2.
constexpr Duration kBacklogSharingDuration = 2s;
// A few replies at once are faster on their own route.
constexpr uint64_t kMinSharedBacklogSize = 64'000;
// Bounds what has to be sent again if the standby fails too.
constexpr uint64_t kMaxSharedFlightSize = 128'000;
// During a recovery, a packet of this age is sent again on a circuit that has delivered one that
// left half that time later. The other circuits are pinged from then on.
constexpr Duration kOverdueAge = 500ms;
constexpr Duration kRecoveryCheckInterval = 50ms;
// Long enough for the timeouts of a circuit that has failed.
constexpr Duration kAvoidanceTime = 1s;

bool IsAlternative(const Circuit& circuit) {
  return circuit.IsUsable() && circuit.IsAnswering() && !circuit.IsAvoided();
}

}  // namespace

Circuit& Session::CreateCircuit(const CircuitIdentity& identity, NodeId next_hop) {
  const bool is_any_working = std::ranges::any_of(circuits_, [this](const auto& circuit) {
    return ProvesRoute(*circuit) && !circuit->IsSuspected();
  });
  CircuitOwner& owner = *this;
  Circuit& circuit = *circuits_.emplace_back(
      std::make_unique<Circuit>(context_.link_context, owner, keys_, is_opener_, identity,
                                context_.links.AcquireNeighbor(next_hop)));
  // The circuit of any failed relay has lost large packets. While another works, padded probes on
  // every trial would only fill the paths that remain.
  if (!is_any_working) {
    InheritLargePacketDoubt(circuit);
  }
  context_.circuits[identity.id] = {this, &circuit};
  return circuit;
}

void Session::DestroyCircuit(const Circuit& circuit) {
  const auto position = std::ranges::find(circuits_, &circuit, &std::unique_ptr<Circuit>::get);
  (*position)->DeclareAllLost();
  interactive_ = interactive_ == &circuit ? nullptr : interactive_;
  standby_ = standby_ == &circuit ? nullptr : standby_;
  can_overflow_ = false;
  bulk_.Remove(circuit);
  context_.circuits.erase(circuit.GetIdentity().id);
  circuits_.erase(position);
}

Circuit* Session::FindCircuit(CircuitNumber number) const {
  const auto position = std::ranges::find(circuits_, number, &Circuit::GetNumber);
  return position != circuits_.end() ? position->get() : nullptr;
}

bool Session::IsRecovering() const {
  return runtime_.GetNow() - kBacklogSharingDuration < failover_end_;
}

void Session::CheckRecovery() {
  if (is_closed_ || !IsRecovering() || IsStalled()) {
    return;
  }
  recovery_timer_.ArmAfter(kRecoveryCheckInterval);
  bool needs_selection = interactive_ != nullptr && ShouldAvoid(*interactive_);
  for (const auto& circuit : circuits_) {
    if (CheckOverdueData(*circuit)) {
      circuit->SetAvoidedUntil(runtime_.GetNow() + kAvoidanceTime);
      circuit->DeclareAllLost();
      needs_selection = true;
    }
  }
  if (needs_selection) {
    SelectCircuits();
  }
}

// The backlog of an outage inflates the round trips, and so the timeouts. A packet that left later
// and has arrived shows that neither endpoint causes the delay.
bool Session::CheckOverdueData(const Circuit& circuit) {
  const Instant now = runtime_.GetNow();
  const Instant send_time = circuit.GetOldestSendTime(Priority::kInteractive);
  // The slow start of a tunnel delays data too, and another's would take as long.
  if (circuit.GetNextHop().IsOverTcp() || send_time > now - (kOverdueAge / 2)) {
    return false;
  }
  bool is_overtaken = false;
  for (const auto& other : circuits_) {
    if (other.get() == &circuit || !IsAlternative(*other)) {
      continue;
    }
    if (other->GetDeliveryTime() >= send_time + (kOverdueAge / 2)) {
      is_overtaken = true;
    } else if (!other->IsAwaitingAck() && !GetPeerLoad().IsTimingOutAllRoutes()) {
      other->SendPing();
    }
  }
  return is_overtaken && now >= send_time + kOverdueAge;
}

// A home relays only a few Mbit/s, and has a backlog of its own if the peer was down.
bool Session::ShouldAvoid(const Circuit& circuit) const {
  const auto is_better = [&](const auto& other) {
    return IsAlternative(*other) &&
           (circuit.IsAvoided() || (other->GetRtt() < circuit.GetRtt() && !HasHomeRelay(*other)));
  };
  return (circuit.IsAvoided() || (IsRecovering() && HasHomeRelay(circuit))) &&
         std::ranges::any_of(circuits_, is_better);
}

// A queue lengthens both timeouts of a circuit, and two failovers must fit into the 3 s of P2.
bool Session::IsOvertaken(const Circuit& circuit) const {
  if (!circuit.IsSuspected() || !circuit.IsConfirmed()) {
    return false;
  }
  const Instant deadline = circuit.GetUnansweredSince() + kMaxUnansweredTime;
  return runtime_.GetNow() >= deadline && std::ranges::any_of(circuits_, [&](const auto& other) {
           return other->IsUsable() && other->IsAnswering() &&
                  other->GetDeliveryTime() > deadline - (kMaxUnansweredTime / 2);
         });
}

Circuit* Session::FindBestCircuit(std::optional<CircuitNumber> preferred,
                                  const Circuit* excluded) const {
  // A relay that drains keeps the traffic until its replacement has answered.
  const bool is_draining = std::ranges::any_of(circuits_, [](const auto& circuit) {
    return !circuit->IsUsable() && circuit->IsAlive() && circuit->IsAnswering();
  });
  const auto get_rank = [&](const Circuit& circuit) {
    return std::tuple(
        !circuit.IsAlive(), is_draining && !circuit.IsConfirmed(), !circuit.IsUsable(),
        IsOvertaken(circuit) || ShouldAvoid(circuit), circuit.GetNumber() != preferred,
        circuit.IsSuspected() || circuit.GetNextHop().IsPeerSilent(),
        circuit.GetNumber() != roles_.standby, !circuit.IsConfirmed(), circuit.GetRtt());
  };
  Circuit* best = nullptr;
  for (const auto& circuit : circuits_) {
    if (circuit.get() != excluded && (best == nullptr || get_rank(*circuit) < get_rank(*best))) {
      best = circuit.get();
    }
  }
  return best;
}

void Session::SelectCircuits() {
  Circuit* previous = std::exchange(interactive_, FindBestCircuit(roles_.interactive, nullptr));
  // Copies exist for when the interactive circuit is suspected, so they go to one that is not.
  const Circuit* assigned = roles_.standby ? FindCircuit(*roles_.standby) : nullptr;
  standby_ = FindBestCircuit(
      assigned != nullptr && !assigned->IsSuspected() ? roles_.standby : std::nullopt,
      interactive_);
  can_overflow_ = standby_ != nullptr && standby_->IsUsable() && HasHomeRelay(*interactive_);
  bulk_.Assign(SelectBulkCircuits(is_opener_ ? roles_.push : roles_.pull));
  const bool is_failover = previous != nullptr && previous != interactive_ &&
                           (previous->IsSuspected() || !previous->IsAlive());
  if (is_failover || stall_.GetDetectionTime() != kDistantPast) {
    failover_end_ = runtime_.GetNow() + kFailoverDuration;
  }
  if (previous != nullptr && previous != interactive_) {
    admission_.HandleRouteChange();
    tcp_backlog_.Reset();
  }
  // The responder follows, and an office can have thousands of sessions that recover at once.
  if (is_opener_ && IsRecovering() && circuits_.size() > 1) {
    recovery_timer_.ArmNoLaterThan(runtime_.GetNow() + kRecoveryCheckInterval);
  }
  ResendFromFormerCircuits(previous);
  UpdateStall();
  ActivatePriorities();
  HandleSelectionChange();
}

// A circuit in doubt may take much longer to time out than its replacement to deliver.
void Session::ResendFromFormerCircuits(const Circuit* previous_interactive) {
  for (const auto& circuit : circuits_) {
    const bool was_in_use =
        circuit.get() == previous_interactive ||
        ((circuit->IsSuspected() || runtime_.GetNow() < failover_end_) &&
         !bulk_.Contains(*circuit) && circuit->GetBytesInFlight(Priority::kInteractive) > 0);
    if (was_in_use && !circuit->IsAnswering() && interactive_->IsAnswering()) {
      circuit->DeclareAllLost();
    }
  }
}

// Every node holds the records of all offices.
Circuit* Session::SelectLargeMessageCircuit() const {
  if (interactive_ == nullptr || circuits_.size() == 1) {
    return interactive_;
  }
  const uint64_t size = streams_->GetLargeMessageBacklogBytes();
  Circuit* best = interactive_;
  Duration best_time =
      Scale(best->EstimateMessageTime(size).value_or(Duration()), kMaxMessageTimeRatio);
  const auto compare_circuit = [&](Circuit* circuit) {
    if (circuit == nullptr || circuit == interactive_ || !circuit->IsUsable() ||
        !circuit->IsConfirmed() || circuit->IsSuspected() || circuit->NeedsLargeAck() ||
        circuit->GetNextHop().IsHoldingBulk()) {
      return;
    }
    if (const auto time = circuit->EstimateMessageTime(size); time && *time < best_time) {
      best = circuit;
      best_time = *time;
    }
  };
  compare_circuit(standby_);
  std::ranges::for_each(bulk_.GetCircuits(), compare_circuit);
  return best;
}

bool Session::HasHomeRelay(const Circuit& circuit) const {
  return !std::ranges::all_of(circuit.GetIdentity().route,
                              [this](NodeId relay) { return context_.members.IsOffice(relay); });
}

// A home relays only a few Mbit/s, and routing needs seconds to notice that a burst exceeds that.
bool Session::IsOverflowing() const {
  return (can_overflow_ && interactive_->IsInteractiveWindowFull()) || IsSharingBacklog();
}

// The streams in the backlog of an outage have used up part of their 3 s. On one route they would
// also wait for its window, for a new tunnel's slow start, and for both timeouts of its failure.
bool Session::IsSharingBacklog() const {
  return IsRecovering() && standby_ != nullptr && standby_->IsUsable() && standby_->IsAnswering() &&
         standby_->GetBytesInFlight(Priority::kInteractive) < kMaxSharedFlightSize &&
         streams_->GetInteractiveBacklogBytes() > kMinSharedBacklogSize && !HasHomeRelay(*standby_);
}

void Session::ActivatePriorities() {
  for (const Priority priority : kPriorities) {
    if (streams_->HasData(priority)) {
      HandlePriorityReady(priority);
    }
  }
}

std::vector<Circuit*> Session::SelectBulkCircuits(
    const std::vector<CircuitNumber>& assigned) const {
  std::vector<Circuit*> selected;
  bool is_one_missing = assigned.empty();
  for (const CircuitNumber number : assigned) {
    Circuit* circuit = FindCircuit(number);
    if (circuit != nullptr && circuit->IsUsable()) {
      selected.push_back(circuit);
    }
    is_one_missing = is_one_missing || circuit == nullptr || !circuit->IsUsable();
  }
  if (is_one_missing && interactive_ != nullptr &&
      std::ranges::find(selected, interactive_) == selected.end()) {
    selected.push_back(interactive_);
  }
  return selected;
}

// A responder that has lost large packets answers probes with large ones, so only such an answer
// ends the opener's stall. The responder itself has received a packet on each of its circuits, but
// that may have been a replayed one, so it ends only the stall in which a session begins.
bool Session::ProvesRoute(const Circuit& circuit) const {
  if (!is_opener_) {
    return circuit.IsAlive() && !circuit.NeedsLargeAck() &&
           (circuit.IsConfirmed() || stall_.GetDetectionTime() == kDistantPast);
  }
  return circuit.IsAlive() && circuit.IsConfirmed() && !circuit.IsAwaitingFirstProbeReply() &&
         circuit.GetLastProbeReplyTime() >= stall_.GetDetectionTime();
}

void Session::UpdateStall() {
  if (std::ranges::any_of(circuits_,
                          [this](const auto& circuit) { return ProvesRoute(*circuit); })) {
    if (IsStalled()) {
      stall_.End(runtime_.GetNow());
      is_dormant_ = false;
    }
  } else if (!IsStalled()) {
    stall_.Start(runtime_.GetNow());
    ScheduleMaintenance(runtime_.GetNow());
    for (const auto& circuit : circuits_) {
      InheritLargePacketDoubt(*circuit);
    }
  }
}

bool Session::IsStallUnanswered() const {
  return IsStalled() && std::ranges::all_of(circuits_, [this](const auto& circuit) {
           return circuit->GetDeliveryTime() < stall_.GetDetectionTime();
         });
}

// If every route drops large packets, other circuits must not keep ending the stall with small
// ones.
void Session::InheritLargePacketDoubt(Circuit& circuit) const {
  if (std::ranges::any_of(circuits_, &Circuit::NeedsLargeProbe)) {
    circuit.RequireLargeAck();
  }
}

std::string Session::DescribeMtuFailure() const {
  size_t min_size = kBaseDatagramSize;
  for (const auto& circuit : circuits_) {
    const CircuitMetrics metrics = circuit->GetMetrics();
    for (const RouteMetrics& hops : {RouteMetrics{circuit->GetNextHop().GetOutboundMetrics()},
                                     metrics.outbound_hops, metrics.inbound_hops}) {
      for (const HopMetrics& hop : hops) {
        min_size = std::min<size_t>(min_size, hop.max_datagram_size);
      }
    }
  }
  return min_size < kBaseDatagramSize ? "; " + DescribeInsufficientMtu("a route", min_size) : "";
}

// If the cause is common to several routes, they are all found out in the same two timeouts.
void Session::PingOtherCircuits() {
  // With shorter timeouts, the failover's own large packets test the standby soon enough.
  constexpr Duration kMinLargePingDelay = 400ms;
  const Instant now = runtime_.GetNow();
  const bool needs_large_ping = interactive_->NeedsLargeProbe() &&
                                interactive_->GetUnansweredSince() < now - kMinLargePingDelay;
  for (const auto& other : circuits_) {
    if (other->IsSuspected()) {
      continue;
    }
    if (needs_large_ping && other.get() == standby_) {
      other->SendLargePing(kBaseDatagramSize);
    } else if (now - other->GetLastReceiveTime() > other->GetRtt()) {
      other->SendPing();
    }
  }
}

void Session::HandleHealthChange(Circuit& circuit) {
  if (&circuit == interactive_ && circuit.IsSuspected()) {
    PingOtherCircuits();
  }
  if (circuit.IsSuspected()) {
    stall_.HandleTimeout(runtime_.GetNow());
  }
  const bool was_in_use = &circuit == interactive_ || roles_.HasBulkRole(circuit.GetNumber());
  if (was_in_use && !circuit.IsUsable() && !IsStalled()) {
    ++context_.link_context.counters.failovers;
  }
  // The margin for the peer's lateness has been spent, and would delay a second failover again.
  if (&circuit == interactive_ && !circuit.IsAlive() && standby_ != nullptr) {
    standby_->IgnoreLatenessOnce();
  }
  if (!is_closed_) {
    SelectCircuits();
  }
}

}  // namespace vantage
