#include "transport/opener_session.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace vantage {
namespace {

// A session counts as active for this long after a stream frame.
constexpr Duration kActiveTime = 2s;
// Replaces `min_keepalive_interval` after bulk data.
constexpr Duration kBulkKeepaliveInterval = 500ms;
constexpr Duration kOpenTimeout = StreamTimeouts::kOpenTimeout;
// The overflow at the start of an incast can drop all packets of a session for over a second.
constexpr Duration kMaxIncastAckGap = 1500ms;
// A request that is still open this long after its round trip makes the session verify the route.
constexpr Duration kVerificationMargin = 100ms;
constexpr Duration kVerificationInterval = 300ms;
constexpr Duration kTimeoutCheckInterval = 100ms;
constexpr Duration kResponseCheckDelay = 1200ms;
constexpr Duration kRecoveryProbeInterval = 1s;
// On a very narrow route, streams are refused for such a backlog before it counts as an overload.
constexpr Duration kMaxBacklogWait = 1s;
// The peer's clock may run faster than ours by far less than this.
constexpr double kClockRateMargin = 0.001;

}  // namespace

OpenerSession::OpenerSession(SessionContext& context, NodeId peer)
    : Session(context, true, {.opener = context.own_id, .responder = peer}, nullptr),
      policy_timer_(runtime_, [this] { NotifyPolicy(); }),
      verification_timer_(runtime_, [this] { verification_timer_.ArmAt(VerifyNewStreams()); }) {}

StreamMultiplexer* OpenerSession::PrepareForNewStream() {
  const Instant now = runtime_.GetNow();
  // After a suspend, the timers have not yet seen how long the session has been silent.
  if (now - last_receive_time_ > kIdleTimeout / 2 && streams_->IsIdle()) {
    Abort({ErrorCode::kTimeout, "the session expired"});
  }
  if (IsClosed()) {
    return nullptr;
  }
  last_activity_time_ = now;
  HandleIdleEnd();
  // Routing looks for no route while the session has no stream.
  const bool lacks_route = IsStalled() && keys_.final_secret && streams_->GetStreamCount() == 0;
  if ((std::exchange(reports_next_stream_, false) || lacks_route) && interactive_ != nullptr) {
    QueuePolicyUpdate(*interactive_);
  }
  ScheduleMaintenance(now + kBulkKeepaliveInterval);
  verification_timer_.ArmNoLaterThan(now + GetVerificationDelay());
  return streams_.get();
}

PeerAvailability OpenerSession::GetAvailability() const {
  const Duration rtt = interactive_ != nullptr ? interactive_->GetRtt() : Duration();
  const Instant waiting_since =
      IsStalled() ? GetStallStartTime()
                  : std::max(last_receive_time_, streams_->GetOldestUnansweredOpenTime());
  const bool is_relayed =
      interactive_ != nullptr && keys_.final_secret && !interactive_->GetIdentity().route.empty();
  return {GetAdmission().GetOpenFraction(rtt), GetPeerLoad().GetLateness(),
          std::max(runtime_.GetNow() - waiting_since - rtt, Duration()),
          is_relayed ? interactive_->GetMinRtt() : Duration()};
}

SessionMetrics OpenerSession::GetMetrics() const {
  SessionMetrics metrics = GetSessionMetrics();
  // A dormant session without streams remains only to deliver resets, which need a route too.
  metrics.stream_count = std::max<size_t>(metrics.stream_count, IsDormant() ? 1 : 0);
  metrics.is_peer_overloaded = GetAdmission().IsPeerOverloaded();
  if (const OpenLimitFrame limit = GetAdmission().GetNodeLimit();
      limit.IsLimiting() && limit.bottleneck == Bottleneck::kDownlink &&
      !metrics.is_peer_overloaded) {
    metrics.route_limits.downlink_capacity = limit.capacity;
  }
  if (!metrics.is_endpoint_overloaded) {
    metrics.route_limits.is_outbound_limited =
        GetAdmission().IsOverloaded() || GetAdmission().GetWait() > kMaxBacklogWait;
    if (GetAdmission().GetOpenFraction({}) < 1) {
      metrics.route_limits.inbound_capacity = GetAdmission().GetLimit().capacity;
    }
  }
  return metrics;
}

bool OpenerSession::StartHandshake(const DhPublicKey& setup_key) {
  Result<NoiseInitiator> handshake =
      context_.handshakes.Initiate(setup_key, BuildSessionPrologue(keys_.opener, keys_.responder));
  if (!handshake) {
    Close({ErrorCode::kUnreachable, handshake.error().message});
    return false;
  }
  keys_ = {.opener = keys_.opener,
           .responder = keys_.responder,
           .key_hint = static_cast<uint64_t>(GetSetupKeyHint(setup_key)),
           .handshake_message = handshake->GetMessage1(),
           .early_secret = handshake->GetEarlySecret()};
  handshake_ = std::move(*handshake);
  return true;
}

bool OpenerSession::FinishHandshake(ByteView response) {
  if (!handshake_) {
    return true;
  }
  const Result<NoiseCompletion> completion = handshake_->ReadMessage2(response);
  if (completion) {
    keys_.SetFinalSecret(completion->final_secret);
    keys_.handshake_message = {};
    handshake_.reset();
  }
  return completion.has_value();
}

bool OpenerSession::HandlePacket(Circuit& circuit, const CircuitHeader& header,
                                 MutableByteView body, const IncomingPayload& payload) {
  if (header.is_rejection) {
    return HandleRejection(circuit, body);
  }
  return FinishHandshake(header.handshake_response) && circuit.HandlePacket(header, body, payload);
}

bool OpenerSession::HandleRejection(const Circuit& circuit, ByteView body) {
  ByteReader reader(body);
  const SessionRejection rejection = ReadSessionRejection(reader);
  const ByteView encoded = body.first(body.size() - reader.PeekRemaining().size());
  const Signature signature = reader.ReadArray<kSignatureSize>();
  // A member that was enrolled again signs with the key of its newer record.
  if (const MemberRecordPtr record = context_.members.FindRecord(GetPeer())) {
    peer_certificate_ = std::shared_ptr<const Certificate>(record, &record->GetCertificate());
  }
  if (!reader.IsComplete() || !context_.handshakes.TryConsumeBudget() ||
      !peer_certificate_->key.VerifySignature(
          kRejectionLabel, BuildRejectionTranscript(encoded, circuit.GetSetup()), signature)) {
    return false;
  }
  const Error error{rejection.code, MaskUnprintable(rejection.message)};
  if (rejection.IsSessionLost()) {
    Restart(rejection);
    return true;
  }
  if (rejection.code == ErrorCode::kOverloaded) {
    // This refusal is final, so no data was accepted. Restarted streams record that.
    std::unique_ptr<StreamMultiplexer> refused = std::exchange(streams_, CreateMultiplexer());
    refused->MoveStreams(*streams_, kDistantPast, error);
    GetPeerLoad().HandleSessionRefusal(rejection.retry_delay);
  }
  Close(error);
  return true;
}

void OpenerSession::Restart(const SessionRejection& rejection) {
  // The rejection was signed no later than now, so the peer has accepted nothing since this time.
  const Instant unusable_since =
      runtime_.GetNow() - Scale(rejection.unusable_duration, 1 - kClockRateMargin);
  std::vector<CircuitIdentity> identities;
  while (!circuits_.empty()) {
    identities.push_back(circuits_.front()->GetIdentity());
    DestroyCircuit(*circuits_.front());
  }
  std::unique_ptr<StreamMultiplexer> lost = std::exchange(streams_, CreateMultiplexer());
  lost->MoveStreams(*streams_, unusable_since,
                    {rejection.code, MaskUnprintable(rejection.message)});
  lost.reset();
  // All of an office's clients get here at once, so only those with streams repeat the handshake.
  if (GetLimits().is_responder_shared && streams_->GetStreamCount() == 0) {
    Close({rejection.code, MaskUnprintable(rejection.message)});
    return;
  }

  if (StartHandshake(DhPublicKey{rejection.setup_key})) {
    last_receive_time_ = runtime_.GetNow();
    confirmed_plan_version_ = 0;
    for (const CircuitIdentity& identity : identities) {
      QueuePolicyUpdate(OpenCircuit(identity.number, identity.route));
    }
    SelectCircuits();
  }
}

std::optional<CircuitNumber> OpenerSession::AddCircuit(const Route& route) {
  if (IsClosed() || circuits_.size() >= kMaxCircuitsPerSession) {
    return std::nullopt;
  }
  if (!peer_certificate_) {
    const MemberRecordPtr record = context_.members.FindRecord(GetPeer());
    if (!record || !StartHandshake(record->setup_key)) {
      return std::nullopt;
    }
    peer_certificate_ = std::shared_ptr<const Certificate>(record, &record->GetCertificate());
    context_.schedule_expiry_check(*peer_certificate_);
  }
  if (!context_.handshakes.IsStillAuthorized(*peer_certificate_)) {
    return std::nullopt;
  }
  const CircuitNumber number = plan_.next_number++;
  OpenCircuit(number, route);
  SelectCircuits();
  return number;
}

Circuit& OpenerSession::OpenCircuit(CircuitNumber number, const Route& route) {
  CircuitIdentity identity{.number = number, .route = route};
  do {
    identity.id = static_cast<CircuitId>(runtime_.GetRandom()());
  } while (context_.circuits.contains(identity.id));
  Circuit& circuit = CreateCircuit(identity, route.empty() ? GetPeer() : route.front());
  // The standby may have failed too without having timed out yet. Then this probe is the first
  // packet that can verify the new streams, so it must be large.
  if (streams_->GetOldestNewOpenTime() < runtime_.GetNow() - GetVerificationDelay()) {
    circuit.RequireLargeAck();
  }
  circuit.SendProbe();
  return circuit;
}

void OpenerSession::RemoveCircuit(CircuitNumber number) {
  if (const Circuit* circuit = FindCircuit(number); circuit != nullptr && !IsClosed()) {
    RecordValidRoutes();
    DestroyCircuit(*circuit);
    SelectCircuits();
  }
}

void OpenerSession::SetRoles(const CircuitRoles& roles) {
  if (roles != roles_ && !IsClosed()) {
    roles_ = roles;
    SelectCircuits();
  }
}

void OpenerSession::ProbeCircuit(CircuitNumber number) {
  if (Circuit* circuit = FindCircuit(number)) {
    circuit->SendProbe();
  }
}

void OpenerSession::Abort(const Error& error) {
  if (interactive_ != nullptr && !IsClosed()) {
    interactive_->SendClose();
  }
  Close(error);
}

// The responder is told the circuits in use rather than the assigned roles, so that it follows a
// failover that it has not noticed itself.
void OpenerSession::HandleSelectionChange() {
  CircuitRoles roles;
  roles.interactive = interactive_ != nullptr ? interactive_->GetNumber() : 0;
  roles.standby = standby_ != nullptr ? std::optional(standby_->GetNumber()) : std::nullopt;
  roles.mirror = roles_.mirror;
  for (const Circuit* circuit : SelectBulkCircuits(roles_.pull)) {
    roles.pull.push_back(circuit->GetNumber());
  }
  std::vector<CircuitNumber> open_circuits;
  open_circuits.reserve(circuits_.size());
  for (const auto& circuit : circuits_) {
    open_circuits.push_back(circuit->GetNumber());
  }
  // A change of the other fields can wait for the next regular probe.
  const bool is_urgent = roles.interactive != plan_.roles.interactive ||
                         roles.pull != plan_.roles.pull || roles.mirror != plan_.roles.mirror;
  if (roles == plan_.roles && open_circuits == plan_.open_circuits) {
    return;
  }
  plan_.roles = std::move(roles);
  plan_.open_circuits = std::move(open_circuits);
  ++plan_.version;
  if (is_urgent && interactive_ != nullptr) {
    urgent_plan_version_ = plan_.version;
    interactive_->SendProbe();
    ScheduleMaintenance(runtime_.GetNow() + (2 * interactive_->GetRtt()));
  }
}

void OpenerSession::HandleFrames(Circuit& circuit, Priority priority, const PacketFrames& frames) {
  Session::HandleFrames(circuit, priority, frames);
  if (circuit.GetDeliveryTime() > delivery_time_) {
    delivery_time_ = circuit.GetDeliveryTime();
    ack_time_ = runtime_.GetNow();
  }
  if (frames.probe) {
    confirmed_plan_version_ = std::max(confirmed_plan_version_, frames.probe->plan.version);
    for (const CircuitNumber number : frames.probe->failing_circuits) {
      if (Circuit* failing = FindCircuit(number)) {
        failing->HandleFailureReport(runtime_.GetNow() - (circuit.GetRtt() / 2));
      }
    }
    QueuePolicyUpdate(circuit);
  }
  if (frames.has_stop) {
    context_.policy->HandleResponderStop(GetPeer());
  }
  if (!frames.stream_frames.empty() && !IsClosed()) {
    ScheduleMaintenance(runtime_.GetNow() + kBulkKeepaliveInterval);
  }
}

void OpenerSession::HandleHealthChange(Circuit& circuit) {
  Session::HandleHealthChange(circuit);
  QueuePolicyUpdate(circuit);
}

void OpenerSession::HandleIdleEnd() {
  if (IsDormant() && interactive_ != nullptr) {
    QueuePolicyUpdate(*interactive_);
  }
  Session::HandleIdleEnd();
}

void OpenerSession::QueuePolicyUpdate(const Circuit& circuit) {
  if (std::ranges::find(updated_circuits_, circuit.GetNumber()) == updated_circuits_.end()) {
    updated_circuits_.push_back(circuit.GetNumber());
  }
  policy_timer_.ArmNoLaterThan(runtime_.GetNow());
}

void OpenerSession::NotifyPolicy() {
  for (const CircuitNumber number : std::exchange(updated_circuits_, {})) {
    if (!IsClosed() && FindCircuit(number) != nullptr) {
      context_.policy->HandleCircuitUpdate(*this, number);
    }
  }
}

Instant OpenerSession::ProcessTimeouts() {
  const Instant idle_deadline = last_activity_time_ + (kIdleTimeout / 2);
  if (streams_->IsIdle() && runtime_.GetNow() >= idle_deadline) {
    Abort({ErrorCode::kTimeout, "the session expired"});
    return kDistantFuture;
  }
  if (interactive_ == nullptr) {
    return runtime_.GetNow() + kBulkKeepaliveInterval;
  }
  return std::min({SendProbes(), SendKeepalive()});
}

Instant OpenerSession::SendProbes() {
  const Instant now = runtime_.GetNow();
  const bool is_active = now - last_activity_time_ < kActiveTime;
  const bool has_bulk = now - std::max(last_bulk_send_time_, last_bulk_receive_time_) < kActiveTime;
  const SessionLimits limits = GetLimits();
  Instant next_time = now + limits.idle_probe_interval;
  for (const auto& circuit : circuits_) {
    const CircuitNumber number = circuit->GetNumber();
    const bool carries_data =
        circuit.get() == interactive_ || number == roles_.interactive || roles_.HasBulkRole(number);
    // The responder's report of a recovery can be lost, and nothing else would repeat it.
    const bool awaits_recovery = circuit->IsFailingAtPeer() && !streams_->IsIdle();
    const bool awaits_reply =
        (circuit.get() == interactive_ && confirmed_plan_version_ < urgent_plan_version_) ||
        (IsStalled() && circuit->IsAlive() && circuit->IsConfirmed());
    if (!carries_data && number != roles_.standby && !awaits_recovery && !awaits_reply) {
      continue;
    }
    Duration active_interval =
        carries_data ? limits.active_probe_interval : limits.standby_probe_interval;
    // Only probes tell the ends that the other hops carry larger packets, which a link of a large
    // mesh finds out once bulk has begun.
    if (has_bulk && roles_.CarriesBulk(number) && !circuit->GetIdentity().route.empty()) {
      active_interval = kDefaultSessionLimits.active_probe_interval;
    }
    Duration interval =
        Scale(is_active ? active_interval : limits.idle_probe_interval, interval_factor_);
    if (awaits_reply) {
      interval = std::min<Duration>(interval,
                                    (2 * circuit->GetRtt()) + 10ms + limits.retransmission_margin);
    }
    if (awaits_recovery) {
      interval = std::min(interval, kRecoveryProbeInterval);
    }
    if (now - circuit->GetLastProbeTime() >= interval) {
      circuit->SendProbe();
      interval_factor_ = 0.7 + (0.6 * runtime_.GetRandom().DrawFraction());
    }
    next_time = std::min(next_time, circuit->GetLastProbeTime() + interval);
  }
  return next_time;
}

// During a pull the opener has nothing in flight, so only this shows it that the route has failed.
Instant OpenerSession::SendKeepalive() {
  if (streams_->IsIdle()) {
    return kDistantFuture;
  }
  const Instant now = runtime_.GetNow();
  const Instant silent_since = std::max(last_receive_time_, last_keepalive_time_);
  const SessionLimits limits = GetLimits();
  const Duration min_interval = silent_since - last_bulk_receive_time_ < kActiveTime
                                    ? kBulkKeepaliveInterval
                                    : limits.min_keepalive_interval;
  Duration interval =
      std::min(std::max<Duration>(2 * (silent_since - last_data_receive_time_), min_interval),
               Scale(limits.max_keepalive_interval, 0.87 + (interval_factor_ / 10)));
  // A response may be on its way, and the responder cannot replace circuits that have all failed.
  if (streams_->HasActiveStream(silent_since - kResponseCheckDelay + 100ms)) {
    interval = std::min(interval, kResponseCheckDelay);
  }
  if (now - silent_since < interval) {
    return silent_since + interval;
  }
  interactive_->SendPing();
  last_keepalive_time_ = now;
  return now + interval;
}

void OpenerSession::RecordValidRoutes() {
  for (const auto& circuit : circuits_) {
    streams_->RecordValidRoute(circuit->GetLargeDeliveryTime());
  }
}

bool OpenerSession::HasRecentRoute() const {
  const Instant start_time = runtime_.GetNow() - kOpenTimeout;
  // Acknowledgments cross a relay's queue a second time, and its own reports do not. An incast at
  // the relay itself explains any gap between them.
  const auto has_report = [&](const auto& circuit) {
    const Link* link = circuit->GetNextHop().GetActiveLink();
    return circuit->GetDeliveryTime() == delivery_time_ && link != nullptr &&
           link->GetPath().GetOldestUnreportedTime() > start_time &&
           (runtime_.GetNow() < ack_time_ + kMaxIncastAckGap ||
            circuit->GetNextHop().GetPeerIncastDelay() > Duration::zero());
  };
  return delivery_time_ > start_time || std::ranges::any_of(circuits_, has_report);
}

bool OpenerSession::IsExcusedByLateness() const {
  return (!GetLimits().verifies_new_streams || GetPeerLoad().IsLate()) && !IsStalled();
}

Instant OpenerSession::GetSmallPacketTime() const {
  return last_receive_time_ - std::min(2 * GetVerificationDelay(), kOpenTimeout / 3);
}

// Small packets can open a stream on a route that drops all others. So only a large packet
// validates a route, unless an overload leaves no room for padded pings or explains their delay.
Duration OpenerSession::UpdateNewStreams() {
  // The search for the peer's record has a timeout of its own, whose error names the cause.
  if (!peer_certificate_) {
    return context_.timeouts.stall;
  }
  const Instant now = runtime_.GetNow();
  RecordValidRoutes();
  if (IsExcusedByLateness()) {
    if (GetAdmission().GetOpenFraction({}) < 1) {
      streams_->RecordValidRoute(delivery_time_);
    } else if (std::ranges::none_of(circuits_, &Circuit::NeedsLargeProbe)) {
      streams_->RecordValidRoute(std::min(delivery_time_, now - kOpenTimeout));
    }
  }
  // An incast of over a second fails every circuit, although the responder keeps answering. A
  // request that its overflow drops crosses the queue twice.
  const Duration wait = GetAdmission().GetUploadWait();
  Duration timeout =
      kOpenTimeout + (wait > Duration::zero() && HasRecentRoute() ? 2 * wait : Duration());
  // Behind another program's queue of seconds, the delay and the ping take two round trips.
  if (!IsStalled() && now < last_receive_time_ + kOpenTimeout) {
    // One late answer can inflate the estimate. Without a route, no later packet follows it.
    const int round_trip_count = delivery_time_ >= streams_->GetOldestNewOpenTime() ? 3 : 2;
    timeout = std::max(timeout, round_trip_count * GetVerificationDelay());
  }
  streams_->EstablishAcceptedStreams(GetSmallPacketTime(), now - timeout);
  return timeout;
}

// Most streams end, or receive a large packet, before they need a ping.
Instant OpenerSession::VerifyNewStreams() {
  if (IsClosed()) {
    return kDistantFuture;
  }
  const Instant now = runtime_.GetNow();
  streams_->RedispatchUnsent(context_.timeouts.stall);
  ScheduleMaintenance(EnforceTimeouts());
  const Instant open_time = streams_->GetOldestNewOpenTime();
  if (open_time == kDistantFuture) {
    return streams_->GetOldestUnansweredOpenTime() == kDistantFuture ? kDistantFuture
                                                                     : now + kVerificationInterval;
  }
  const Instant ping_time = std::max(open_time + GetVerificationDelay(), next_verification_time_);
  if (now >= ping_time) {
    next_verification_time_ = now + kVerificationInterval;
    SendVerificationPings(open_time);
  }
  // An extended timeout can shrink at any time.
  const Instant deadline = open_time + kOpenTimeout;
  return std::min(now < deadline ? deadline : now + kTimeoutCheckInterval,
                  now >= ping_time ? next_verification_time_ : ping_time);
}

void OpenerSession::SendVerificationPings(Instant open_time) {
  // Pings must not add to an overload that already causes refusals.
  if (IsExcusedByLateness() && GetAdmission().GetOpenFraction({}) < 1) {
    return;
  }
  // Every circuit counts as failing by then, so the one in use may pass nothing at all. An outage
  // that begins before one of these pings is answered hides the loss of large packets.
  const Duration min_age = IsStalled() ? Duration() : kOpenTimeout / 2;
  if (open_time > GetSmallPacketTime() &&
      open_time < std::min(last_receive_time_, runtime_.GetNow() - min_age)) {
    std::ranges::for_each(circuits_, &Circuit::SendPing);
  }
  for (Circuit* circuit : {interactive_, standby_}) {
    if (circuit != nullptr && circuit->IsConfirmed() && !circuit->IsSuspected()) {
      circuit->SendLargePing(kLargePacketSize);
    }
  }
}

Duration OpenerSession::GetVerificationDelay() const {
  return kVerificationMargin + (interactive_ != nullptr ? interactive_->GetRtt() : 0ms);
}

}  // namespace vantage
