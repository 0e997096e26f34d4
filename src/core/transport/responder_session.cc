#include "transport/responder_session.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// The opener may have replaced all its circuits before its plan arrives.
constexpr size_t kMaxCircuitCount = 2 * kMaxCircuitsPerSession;
constexpr size_t kMaxUsedRangeCount = 1024;
// The opener's keepalive is overdue after this much more than its interval.
constexpr Duration kKeepaliveMargin = 200ms;
constexpr Duration kStallReportInterval = 500ms;
// Replaces that while a home's streams only wait for the opener.
constexpr Duration kIdleStallReportInterval = 8s;
constexpr int kStopNoticeCount = 3;
constexpr Duration kStopNoticeInterval = 60ms;
// An opener retries several times within it, so a longer silence suggests a failed route.
constexpr Duration kMaxOverloadSilence = 4s;
// Replaces it while datagrams wait but are not dropped, so that a failover stays within P2.
constexpr Duration kMaxQueueSilence = 1s;

SessionKeys BuildSessionKeys(const CircuitSetup& setup,
                             const HandshakeService::Acceptance& acceptance) {
  const NoiseCompletion& completion = acceptance.reply.value();
  SessionKeys keys{.opener = setup.opener,
                   .responder = setup.responder,
                   .key_hint = setup.key_hint,
                   .handshake_message = completion.output,
                   .early_secret = acceptance.noise.GetEarlySecret()};
  keys.SetFinalSecret(completion.final_secret);
  return keys;
}
// A queue in the uplink that makes the circuits of all openers time out.
constexpr Duration kMinRaceQueueDelay = 400ms;
// Of the last acknowledged packet, beyond that queue. A failover behind it can take so much longer.
constexpr Duration kMaxQueuedAckAge = 1500ms;

}  // namespace

ResponderSession::ResponderSession(SessionContext& context, const CircuitSetup& setup,
                                   const HandshakeService::Acceptance& acceptance,
                                   VerificationCallback verification_callback)
    : Session(context, false, BuildSessionKeys(setup, acceptance), acceptance.certificate),
      initiation_digest_(ComputeSha256(setup.initiation)),
      verification_callback_(std::move(verification_callback)),
      opener_setup_key_(acceptance.noise.GetInitiatorKey()) {
  CheckOpenerIncarnation();
}

void ResponderSession::CloseIfReplaced(const ResponderSession& other) {
  if (other.accept_time_ <= accept_time_) {
    return;
  }
  const bool is_same_process =
      other.opener_setup_key_ == opener_setup_key_ ||
      (opener_incarnation_ && other.opener_incarnation_ == opener_incarnation_);
  Close(CreateLostSessionError(is_same_process ? ErrorCode::kTimeout : ErrorCode::kPeerRestarted));
}

// The record of an earlier process can arrive late, so it ends no session that works.
void ResponderSession::CheckOpenerIncarnation() {
  const MemberRecordPtr record =
      opener_incarnation_ && !IsStalled() ? nullptr : context_.members.FindRecord(GetPeerId());
  if (!record) {
    return;
  }
  if (record->setup_key == opener_setup_key_ || record->next_setup_key == opener_setup_key_) {
    opener_incarnation_ = record->incarnation;
  } else if (IsStalled() && opener_incarnation_ && opener_incarnation_ != record->incarnation) {
    Close(CreateLostSessionError(ErrorCode::kPeerRestarted));
  }
}

bool ResponderSession::IsIgnoringNewRoutes() const {
  const Instant now = runtime_.GetNow();
  const LoadShedder& shedder = context_.link_context.shedder;
  const Duration silence = now - last_receive_time_;
  // Every route crosses this node's uplink, and the answers to the races of its openers would keep
  // that full. Acknowledgments show that the session's routes are only slow.
  if (const Duration delay = context_.link_context.uplink.GetQueueDelay(now);
      delay >= kMinRaceQueueDelay && std::ranges::any_of(circuits_, [&](const auto& circuit) {
        return circuit->GetDeliveryTime() > now - delay - kMaxQueuedAckAge;
      })) {
    return true;
  }
  return interactive_ != nullptr &&
         ((shedder.IsDroppingInput(now) && silence < kMaxOverloadSilence) ||
          (shedder.IsInputOverdue() && silence < kMaxQueueSilence && !IsStalled() &&
           !interactive_->IsSuspected()));
}

Circuit* ResponderSession::AcceptCircuit(NodeId previous_hop, const CircuitHeader& header,
                                         const CircuitSetup& setup, ByteView body) {
  const CircuitIdentity identity{header.circuit_id, setup.circuit_number, setup.relays};
  const Secret& secret = setup.IsEarly() ? keys_.early_secret : keys_.final_secret.value();
  // A second circuit with a used number would restart packet numbers under the same key.
  if (used_numbers_.Contains(identity.number) || IsClosedByPlan(identity.number) ||
      !Circuit::IsAuthentic(DeriveProtector(secret, identity, true), header, body)) {
    return nullptr;
  }
  used_numbers_.Insert(identity.number, uint64_t{identity.number} + 1);
  if (used_numbers_.GetRangeCount() > kMaxUsedRangeCount) {
    used_numbers_.FillBelowSecondRange();
  }
  if (circuits_.size() == kMaxCircuitCount) {
    DestroyCircuit(**std::ranges::min_element(circuits_, {}, &Circuit::GetLastReceiveTime));
  }
  if (circuits_.empty() && plan_.version == 0) {
    roles_.interactive = identity.number;
  }
  Circuit& circuit = CreateCircuit(identity, previous_hop);
  SelectCircuits();
  return &circuit;
}

bool ResponderSession::HandlePacket(Circuit& circuit, const CircuitHeader& header,
                                    MutableByteView body, const IncomingPayload& payload) {
  const Instant previous_receive_time = circuit.GetLastReceiveTime();
  if (header.is_rejection || !circuit.HandlePacket(header, body, payload)) {
    return false;
  }
  const bool is_early = header.setup && header.setup->IsEarly();
  if (!is_early && circuit.GetLastReceiveTime() != previous_receive_time &&
      !keys_.handshake_message.empty()) {
    keys_.handshake_message = {};
    verification_callback_(*this);
  }
  if (std::exchange(has_new_plan_, false) && !IsClosed()) {
    ApplyPlan();
  }
  return true;
}

void ResponderSession::HandleFrames(Circuit& circuit, Priority priority,
                                    const PacketFrames& frames) {
  // A request can overtake the plan that makes its new circuit the mirror.
  if (!frames.stream_frames.empty() && !IsPaced(priority) && plan_.version > 0 &&
      circuit.GetNumber() >= plan_.next_number && &circuit != interactive_) {
    FollowPeerTo(circuit);
  }
  Session::HandleFrames(circuit, priority, frames);
  if (!frames.stream_frames.empty() && !IsClosed()) {
    ScheduleMaintenance(runtime_.GetNow() + GetLimits().min_keepalive_interval + kKeepaliveMargin);
  }
  if (frames.probe && frames.probe->plan.version > plan_.version) {
    plan_ = frames.probe->plan;
    has_new_plan_ = true;
  }
}

std::vector<CircuitNumber> ResponderSession::ListFailingCircuits(const Circuit& excluded) const {
  std::vector<CircuitNumber> numbers;
  for (const auto& circuit : circuits_) {
    if (circuit->IsFailingOutbound() && circuit.get() != &excluded &&
        numbers.size() < kMaxCircuitsPerSession) {
      numbers.push_back(circuit->GetNumber());
    }
  }
  return numbers;
}

// An opener with nothing in flight would not notice the failure until its next keepalive.
void ResponderSession::HandleHealthChange(Circuit& circuit) {
  const bool was_in_use = &circuit == interactive_ || roles_.HasBulkRole(circuit.GetNumber());
  Session::HandleHealthChange(circuit);
  if (was_in_use && circuit.IsFailingOutbound() && !IsClosed() && interactive_->IsAlive()) {
    interactive_->SendProbe();
  }
}

bool ResponderSession::IsClosedByPlan(CircuitNumber number) const {
  return number < plan_.next_number &&
         std::ranges::find(plan_.open_circuits, number) == plan_.open_circuits.end();
}

void ResponderSession::ApplyPlan() {
  for (size_t index = circuits_.size(); index-- > 0;) {
    if (IsClosedByPlan(circuits_[index]->GetNumber())) {
      DestroyCircuit(*circuits_[index]);
    }
  }
  roles_ = plan_.roles;
  SelectCircuits();
}

Instant ResponderSession::ProcessTimeouts() {
  const Instant now = runtime_.GetNow();
  CheckOpenerIncarnation();
  const Instant deadline =
      streams_->GetStreamCount() == 0 ? last_receive_time_ + kIdleTimeout : kDistantFuture;
  if (now >= deadline) {
    Close({ErrorCode::kTimeout, "the session expired"});
  }
  return std::min({deadline, now + context_.timeouts.stall, PingSilentOpener(), ReportStall(),
                   RepeatStopNotice()});
}

void ResponderSession::AnnounceStop() {
  if (const Neighbor* opener = context_.links.FindNeighbor(GetPeerId()); !opener->IsUp()) {
    remaining_stop_notice_count_ = kStopNoticeCount;
    ScheduleMaintenance(runtime_.GetNow());
  }
}

Instant ResponderSession::RepeatStopNotice() {
  if (remaining_stop_notice_count_ == 0 || interactive_ == nullptr || IsClosed()) {
    return kDistantFuture;
  }
  --remaining_stop_notice_count_;
  interactive_->SendUnreliably(WriteStopFrame);
  return runtime_.GetNow() + kStopNoticeInterval;
}

// An office sees an opener's restart in its record, which a home need not hold.
bool ResponderSession::IsIdleReportDue(Instant now) const {
  return now >= next_idle_report_time_ && streams_->GetStreamCount() > 0 &&
         context_.handshakes.GetSetupKeys().GetIdentity().certificate.role != Role::kOffice;
}

Instant ResponderSession::ReportStall() {
  const Instant now = runtime_.GetNow();
  if (!IsStalled() || IsClosed()) {
    return kDistantFuture;
  }
  if (now >= next_stall_report_time_) {
    next_stall_report_time_ = now + runtime_.GetRandom().DrawInterval(kStallReportInterval);
    // The timeouts of an overloaded node are its own doing, and new circuits would add to its load.
    if ((HasWaitingData() || IsIdleReportDue(now)) && !context_.link_context.load.IsLate(now)) {
      next_idle_report_time_ = now + runtime_.GetRandom().DrawInterval(kIdleStallReportInterval);
      context_.policy->HandleResponderStall(GetPeerId());
    }
    // If only small packets pass, the opener gets acknowledgments but none of the padded probes.
    Circuit* newest =
        circuits_.empty()
            ? nullptr
            : std::ranges::max_element(circuits_, {}, &Circuit::GetLastReceiveTime)->get();
    if (newest != nullptr && newest->IsFailingOutbound() && newest->NeedsLargeProbe() &&
        now - newest->GetLastReceiveTime() < 2 * kStallReportInterval) {
      newest->SendFailureReport();
    }
  }
  return next_stall_report_time_;
}

// If this node's address has changed, nothing reaches it until it sends.
Instant ResponderSession::PingSilentOpener() {
  if (streams_->GetStreamCount() == 0 || interactive_ == nullptr) {
    return kDistantFuture;
  }
  const SessionLimits limits = GetLimits();
  const Instant due_time = last_receive_time_ + kKeepaliveMargin +
                           std::clamp(2 * (last_receive_time_ - last_activity_time_),
                                      limits.min_keepalive_interval, limits.max_keepalive_interval);
  if (runtime_.GetNow() < due_time) {
    return due_time;
  }
  for (Circuit* circuit : {interactive_, standby_}) {
    if (circuit != nullptr && !circuit->IsSuspected()) {
      circuit->SendPing();
    }
  }
  return runtime_.GetNow() + limits.max_keepalive_interval;
}

}  // namespace vantage
