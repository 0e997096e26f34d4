#include "transport/circuit.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

// Assumed for each hop that has not been measured.
constexpr Duration kUnknownHopRtt = 100ms;
// A gap in a priority's numbers after this much silence does not count towards the loss rate.
constexpr Duration kMinOutageTime = 1s;
// A little below the wait in relays at which the interactive window shrinks.
constexpr Duration kProbedQueueDelay = 30ms;
// What remains of the health margin without the peer's lateness.
constexpr Duration kBaseHealthMargin = kSharedSessionLimits.health_margin;
// A draining relay still forwards packets, and repeats its notice for them every 200 ms.
constexpr Duration kDrainNoticeLifetime = 700ms;

}  // namespace

Circuit::Circuit(LinkContext& context, CircuitOwner& owner, const SessionKeys& keys, bool is_opener,
                 CircuitIdentity identity, std::shared_ptr<Neighbor> next_hop)
    : context_(context),
      runtime_(context.runtime),
      owner_(owner),
      keys_(keys),
      is_opener_(is_opener),
      identity_(std::move(identity)),
      next_hop_(std::move(next_hop)),
      bulk_pacer_(CreateCircuitController(context.tuning.controller).value()),
      needs_setup_(is_opener),
      sources_{{{*this, Priority::kUrgent},
                {*this, Priority::kInteractive},
                {*this, Priority::kLargeMessage},
                {*this, Priority::kBulk}}},
      send_timer_(runtime_, [this] { HandleSendTimer(); }),
      recovery_timer_(runtime_, [this] { HandleRecoveryTimer(); }) {
  if (const Duration rtt = next_hop_->GetOutboundMetrics().base_rtt; rtt > Duration::zero()) {
    recovery_.SetInitialRtt(rtt + (std::ssize(identity_.route) * kUnknownHopRtt));
  }
}

void Circuit::PrefetchState() const {
  PrefetchBetween(*this, acks_);
  acks_.PrefetchState();
  PrefetchBetween(last_receive_time_, telemetry_);
  PrefetchObject(sources_[GetIndex(Priority::kUrgent)]);
  PrefetchObject(send_timer_);
  PrefetchObject(recovery_timer_);
  for (const Priority priority : kPriorities) {
    recovery_.GetSent(priority).PrefetchState();
  }
  PrefetchObject(owner_.GetStreams());
}

bool Circuit::IsAuthentic(PacketProtector protector, const CircuitHeader& header, ByteView body) {
  std::array<uint8_t, kMaxDatagramSize> plaintext{};
  return protector.Open(header.priority, header.packet_number, {}, body, plaintext).has_value();
}

bool Circuit::HandlePacket(const CircuitHeader& header, MutableByteView body,
                           const IncomingPayload& payload) {
  const Priority priority = header.priority;
  const ReceivedPackets& received = acks_.GetReceived(priority);
  const uint64_t number = ExpandTruncatedNumber(header.packet_number, GetPacketNumberBits(priority),
                                                received.GetNextExpected());
  if (!received.IsFresh(number)) {
    received_packet_count_ += priority != Priority::kUrgent ? 1 : 0;
    return true;  // A repetition, or a packet that was recovered before it arrived.
  }
  if (context_.load.HasManyLinks()) {
    owner_.GetStreams().PrefetchLatestStream();
  }
  const std::optional<ByteView> plaintext = protection_.Open(header, number, body);
  if (!plaintext) {
    return false;
  }
  last_receive_time_ = runtime_.GetNow();
  large_receive_time_ =
      payload.bytes.size() >= kLargePacketSize ? last_receive_time_ : large_receive_time_;
  ++received_packet_count_;
  was_last_packet_overtaken_ = number < received.GetNextExpected();
  if (number > received.GetNextExpected() &&
      payload.receive_time - received.GetHighestReceiveTime() > kMinOutageTime) {
    received_packet_count_ += static_cast<int64_t>(number - received.GetNextExpected());
  }
  awaits_opener_ = false;
  // The other direction may have recovered with this one, so the backoff does not apply.
  if (IsFailingOutbound() && last_receive_time_ - last_probe_time_ > GetRtt()) {
    SendProbe();
  }
  interactive_bytes_received_ += priority == Priority::kInteractive ? payload.bytes.size() : 0;
  if (!IsPaced(priority) && !identity_.route.empty()) {
    relayed_receive_rate_.Add(last_receive_time_, static_cast<double>(payload.bytes.size()));
    next_hop_->AddRelayedPacket(payload.bytes.size(),
                                relayed_receive_rate_.GetRate(last_receive_time_));
  }
  if (priority == Priority::kInteractive && !identity_.route.empty()) {
    context_.downlink.GetIncastMonitor().AddRelayedPacket(
        last_receive_time_, is_opener_ ? keys_.responder : keys_.opener, payload.bytes.size(),
        DecodeDelay(header.queue_delay), next_hop_->GetPeerIncastDelay() > Duration::zero());
  }
  // Delay that the hops have not reported shrinks the responder's window, and their rates pace its
  // large messages. Only the opener's probes ask them.
  const bool needs_hops =
      priority == Priority::kLargeMessage ||
      (priority == Priority::kInteractive && GetQueueDelay() > kProbedQueueDelay);
  if (needs_hops && is_opener_ && !identity_.route.empty() &&
      last_receive_time_ - last_probe_time_ > GetRtt()) {
    SendProbe();
  }
  if (IsPaced(priority)) {
    bulk_bytes_received_ += payload.bytes.size();
    received_weight_code_ = priority == Priority::kBulk
                                ? header.weight
                                : std::max(received_weight_code_, header.weight);
    context_.own_bulk_receive_rate.Add(last_receive_time_,
                                       static_cast<double>(payload.bytes.size()));
  }
  if (!HandlePlaintext(number, *plaintext, header, payload)) {
    owner_.HandleProtocolViolation("malformed frame");
  }
  return true;
}

bool Circuit::HandlePlaintext(uint64_t number, ByteView plaintext, const CircuitHeader& header,
                              const IncomingPayload& payload) {
  const Priority priority = header.priority;
  PacketFrames frames;
  if (!ParsePacketFrames(plaintext, number, frames) ||
      (frames.repair && priority == Priority::kUrgent)) {
    return false;
  }
  const Instant now = runtime_.GetNow();
  acks_.SetLongTick(context_.uplink.GetTick().IsLong());
  if (const Instant ack_time =
          acks_.AddPacket(now, header, number, frames, payload, GetRtt(), runtime_.GetBatchGrid(),
                          context_.shedder.GetAckDelay(now));
      ack_time == now) {
    Activate(Priority::kUrgent);
  } else if (ack_time != kDistantFuture) {
    if (priority == Priority::kBulk) {  // Shares the wake-up of this node's own bulk.
      acks_.LimitDeadline(context_.uplink.GetTick().RoundDown(runtime_, ack_time));
    }
    send_timer_.ArmNoLaterThan(acks_.GetDeadline());
  }
  for (const AckFrame& ack : frames.acks) {
    HandleAck(ack, payload.receive_time);
  }
  if (frames.probe) {
    HandleProbe(*frames.probe, header);
  }
  owner_.HandleFrames(*this, priority, frames);
  const ReceivedPackets& received = acks_.GetReceived(priority);
  for (const auto& packet :
       redundancy_.RecoverPackets(priority, number, plaintext, frames.repair, received)) {
    context_.counters.packets_repaired += 1;
    if (received.IsFresh(packet.number) &&
        !HandlePlaintext(packet.number, packet.plaintext, header, payload)) {
      return false;
    }
  }
  return true;
}

void Circuit::HandleProbe(const ProbeFrame& probe, const CircuitHeader& header) {
  const bool had_inbound_hops = !telemetry_.GetInboundHops().empty();
  telemetry_.HandleProbe(header.hops, probe.echoed_hops);
  if (!probe.is_routine) {
    acks_.MarkCritical();
  }
  last_probe_reply_time_ = runtime_.GetNow();
  if (is_opener_) {
    is_failing_at_peer_ = probe.is_failing;
    NotifyHealthChange();
  }
  // The responder learns about its remote hops only from the opener's next probe.
  if (!is_opener_ || (!had_inbound_hops && !identity_.route.empty())) {
    const bool is_only_answer = !is_opener_ && !is_probe_due_;
    SendProbe();
    is_routine_answer_ = is_only_answer && probe.is_routine;
  }
}

void Circuit::HandleAck(const AckFrame& ack, Instant receive_time) {
  const Instant now = runtime_.GetNow();
  const SentPackets& sent = recovery_.GetSent(ack.priority);
  const auto result = recovery_.HandleAck(now, receive_time, ack, owner_.GetStreams());
  if (!result) {
    owner_.HandleProtocolViolation("acknowledgment of a packet that was not sent");
    return;
  }
  const Duration queue_delay = DecodeDelay(ack.queue_delay);
  const size_t lost_bytes = DetectLosses(ack.priority);
  delivery_time_ = std::max(delivery_time_, result->newest_acked_send_time);
  if (recovery_.ConfirmHealth(now, *result, GetMargins())) {
    if (refusal_expiry_ && delivery_time_ > *refusal_expiry_) {
      refusal_expiry_.reset();
    }
    needs_setup_ = false;
    ignores_lateness_ = false;
    NotifyHealthChange();
  }
  if (ack.priority == Priority::kBulk && result->highest_send_time) {
    bulk_pacer_.HandleAck({.now = now,
                           .send_time = *result->highest_send_time,
                           .rtt = recovery_.GetRtt().GetBulk().GetLatest(),
                           .queue_delay = queue_delay,
                           .delivery_rate = result->delivery_rate,
                           .acked_bytes = result->acked_bytes,
                           .lost_bytes = lost_bytes,
                           .bytes_in_flight = sent.GetBytesInFlight()});
  } else if (ack.priority == Priority::kLargeMessage) {
    large_message_window_.HandleAck(result->acked_bytes, sent.GetBytesInFlight(), queue_delay);
  } else if (ack.priority == Priority::kInteractive) {
    interactive_delivery_rate_.Add(now, static_cast<double>(result->acked_bytes));
  }
  if (ack.priority != Priority::kUrgent && HasWaitingData(ack.priority)) {
    Activate(ack.priority);
  }
  ArmRecoveryTimer();
}

void Circuit::HandleFailureReport(Instant report_time) {
  // The news of a recovery may have overtaken the report.
  if (last_probe_reply_time_ < report_time) {
    is_failing_at_peer_ = true;
    NotifyHealthChange();
  }
}

void Circuit::SendFailureReport() {
  SendUnreliably([this](ByteWriter& writer) {
    WriteProbeFrame({.plan = owner_.GetPlan(),
                     .is_failing = true,
                     .is_routine = true,
                     .failing_circuits = owner_.ListFailingCircuits(*this)},
                    writer);
  });
}

void Circuit::SendUnreliably(const std::function<void(ByteWriter&)>& write_frames) {
  std::array<uint8_t, kBaseDatagramSize - Link::kOverhead> buffer{};
  OutgoingPayload payload{ByteWriter(buffer)};
  PacketBuilder builder = StartPacket(BuildHeader(Priority::kUrgent), payload);
  write_frames(builder.frames);
  FinishPacket(builder, payload);
  next_hop_->SendPayload(payload.kind, payload.writer.GetWritten());
}

void Circuit::IgnoreLatenessOnce() {
  if (IsConfirmed() && !IsFailingOutbound()) {
    ignores_lateness_ = true;
    ArmRecoveryTimer();
  }
}

void Circuit::HandleNotice(CircuitNotice::Reason reason) {
  if (reason == CircuitNotice::Reason::kTooLarge) {
    telemetry_.ResetMaxDatagramSize();
  } else if (reason == CircuitNotice::Reason::kRefused ||
             reason == CircuitNotice::Reason::kDraining) {
    refusal_expiry_ = runtime_.GetNow() +
                      (reason == CircuitNotice::Reason::kDraining ? kDrainNoticeLifetime : 0ms);
    NotifyHealthChange();
  } else if (reason != CircuitNotice::Reason::kUnknown) {
    return;  // A reason of a later release.
  } else if (!is_opener_) {
    awaits_opener_ = true;
  } else if (!needs_setup_) {
    // Whatever was sent since the state was lost is gone.
    needs_setup_ = true;
    DeclareAllLost();
    SendProbe();
  }
}

LossRecovery::Margins Circuit::GetMargins() const {
  const SessionLimits limits = owner_.GetLimits();
  const bool has_bulk = GetBytesInFlight(Priority::kBulk) > 0;
  const bool has_large_message = GetBytesInFlight(Priority::kLargeMessage) > 0;
  // The probe of a first timeout is what lets TCP detect a lost last segment.
  const Duration tcp_margin = next_hop_->GetRetransmissionDelay();
  return {.retransmission = limits.retransmission_margin + tcp_margin,
          .health = (ignores_lateness_ ? std::min(limits.health_margin, kBaseHealthMargin)
                                       : limits.health_margin) +
                    (IsSuspected() ? tcp_margin : Duration()),
          .peer_queue_delay = next_hop_->GetPeerIncastDelay(),
          .alternative_bulk_rtt = has_bulk ? owner_.GetAlternativeRtt(*this, Priority::kBulk) : 1h,
          .alternative_large_message_rtt =
              has_large_message ? owner_.GetAlternativeRtt(*this, Priority::kLargeMessage) : 1h,
          .alternative_interactive_rtt = owner_.GetAlternativeRtt(*this, Priority::kInteractive),
          .max_health_timeout = GetMaxHealthTimeout(limits.health_margin)};
}

Duration Circuit::GetMaxHealthTimeout(Duration health_margin) const {
  // Nothing beyond the first relay explains its silence, so the probe has only that hop to cross.
  const bool is_relay_silent = IsSuspected() && !IsFailingOutbound() && !identity_.route.empty() &&
                               next_hop_->IsPeerSilent();
  const std::optional<Duration> max_excess =
      next_hop_->GetMaxTimeoutExcess(IsSuspected() && !is_relay_silent);
  if (!max_excess || !IsConfirmed()) {
    return 1h;
  }
  return *max_excess + (is_relay_silent ? next_hop_->GetActiveLink()->GetPath().GetBaseRtt()
                                        : GetMinRtt() + health_margin);
}

size_t Circuit::DetectLosses(Priority priority) {
  const SentPackets::LossResult result =
      recovery_.DetectLosses(runtime_.GetNow(), priority, GetMargins(), owner_.GetStreams());
  context_.counters.packets_lost += result.lost_count;
  if (result.has_timed_out) {
    ChargeRetry();
  }
  if (result.has_timed_out && !IsPaced(priority)) {
    copy_until_ = runtime_.GetNow() + GetRtt();
  }
  if (result.has_timed_out && IsPaced(priority)) {
    owner_.HandleBulkTimeout(*this);
    if (IsSuspected()) {
      bulk_pacer_.HandleTimeout();
    }
  }
  if (result.lost_count > 0 && HasWaitingData(priority)) {
    Activate(priority);
  }
  return result.lost_bytes;
}

// A failing circuit has a backoff of its own. It waits for the budget but takes none, or it would
// starve the retransmissions of the working circuits.
void Circuit::ChargeRetry() {
  if (!IsFailingOutbound()) {
    owner_.GetPeerLoad().ChargeRetry();
  }
}

void Circuit::DeclareAllLost() { recovery_.DeclareAllLost(owner_.GetStreams()); }

// Sending does not move the timer, so it may fire early.
void Circuit::ArmRecoveryTimer() {
  recovery_timer_.ArmAt(recovery_.GetNextDeadline(runtime_.GetNow(), GetMargins()));
}

void Circuit::HandleRecoveryTimer() {
  const Instant now = runtime_.GetNow();
  // The opener still detects a failure of the route, but not the loss of a reply.
  if (!is_opener_ && context_.shedder.IsDroppingInput(now)) {
    const Instant resend_time = std::min(GetUnansweredSince(), now) + LoadShedder::kTimeoutDelay;
    if (now >= resend_time) {
      DetectAllLosses();
    }
    recovery_timer_.ArmAt(now < resend_time ? resend_time : now + LoadShedder::kTimeoutDelay);
    return;
  }
  const Instant retry_time =
      recovery_.LimitRetryTime(now, owner_.GetPeerLoad().GetRetryTime(), GetMargins());
  // Only a failing circuit yields again to the retries that took the budget while it waited.
  retry_time_ = IsFailingOutbound() ? retry_time : std::min(retry_time_, retry_time);
  if (now < retry_time_ && !ignores_lateness_) {
    recovery_timer_.ArmAt(retry_time_);
    return;
  }
  retry_time_ = kDistantFuture;
  if (now >= recovery_.GetHealthDeadline(now, GetMargins())) {
    recovery_.GetHealth().HandleTimeout(now);
    needs_setup_ = is_opener_;
    ignores_lateness_ = false;
    if (IsFailingOutbound()) {
      // A later hop may have stopped carrying the size that its last probe showed.
      telemetry_.ResetMaxDatagramSize();
    }
    if (!awaits_opener_ && !(IsFailingOutbound() && owner_.IsDormant())) {
      ChargeRetry();
      SendProbe();
    }
    NotifyHealthChange();
  }
  DetectAllLosses();
  ArmRecoveryTimer();
}

void Circuit::DetectAllLosses() {
  DetectLosses(Priority::kUrgent);
  DetectLosses(Priority::kInteractive);
  DetectLosses(Priority::kLargeMessage);
  bulk_pacer_.AddLostBytes(DetectLosses(Priority::kBulk));
}

void Circuit::NotifyHealthChange() {
  const HealthSnapshot health{GetState(), IsAlive(), IsSuspected()};
  const HealthSnapshot previous = std::exchange(notified_health_, health);
  if (health == previous) {
    return;
  }
  if ((health.state != previous.state && health.state >= CircuitState::kFailing) ||
      (previous.is_alive && !health.is_alive)) {
    DeclareAllLost();
  }
  if (!is_opener_ && previous.state == CircuitState::kFailing) {
    SendProbe();  // Tells the opener that this direction works again.
  }
  owner_.HandleHealthChange(*this);
}

CircuitState Circuit::GetState() const {
  if (refusal_expiry_) {
    return CircuitState::kRefused;
  }
  if (!IsAlive()) {
    return CircuitState::kFailing;
  }
  return IsConfirmed() ? CircuitState::kWorking : CircuitState::kConnecting;
}

// The links recognize a longer path within seconds, long before the lowest sample expires.
Duration Circuit::GetMinRtt() const {
  const RttEstimator& rtt = recovery_.GetRtt().GetInteractive();
  return std::max(
      recovery_.GetRtt().GetMinRtt(),
      rtt.HasSample() ? std::min(telemetry_.GetBaseRtt(), rtt.GetLatest()) : Duration());
}

Duration Circuit::GetRelayWait() const {
  if (identity_.route.empty() || !recovery_.GetRtt().GetInteractive().HasSample()) {
    return {};
  }
  const Duration network_rtt = GetMinRtt() + telemetry_.GetNetworkQueueDelay();
  return std::max(Duration(), std::min(recovery_.GetRtt().GetInteractive().GetLatest(), GetRtt()) -
                                  network_rtt);
}

CircuitMetrics Circuit::GetMetrics() const {
  PacketCounts inbound;
  PacketCounts outbound{.lost_count = recovery_.GetLostCount()};
  for (const Priority priority : kPriorities) {
    inbound.sent_count += static_cast<int64_t>(acks_.GetReceived(priority).GetNextExpected());
    outbound.sent_count += static_cast<int64_t>(recovery_.GetSent(priority).GetNextNumber());
  }
  inbound.lost_count = inbound.sent_count - received_packet_count_;
  return {.number = identity_.number,
          .route = identity_.route,
          .state = GetState(),
          .is_suspected = IsSuspected(),
          .unanswered_since = GetUnansweredSince(),
          .base_rtt = recovery_.GetRtt().GetInteractive().HasSample() ? GetMinRtt() : Duration(),
          .smoothed_rtt = recovery_.GetRtt().GetInteractive().HasSample() ? GetRtt() : Duration(),
          .latest_rtt = recovery_.GetRtt().GetInteractive().HasSample()
                            ? recovery_.GetRtt().GetInteractive().GetLatest()
                            : Duration(),
          .outbound_hops = telemetry_.GetOutboundHops(),
          .inbound_hops = telemetry_.GetInboundHops(),
          .last_probe_reply_time = last_probe_reply_time_,
          .bulk_bytes_delivered =
              GetDeliveredBytes(Priority::kBulk) + GetDeliveredBytes(Priority::kLargeMessage),
          .bulk_bytes_received = bulk_bytes_received_,
          .interactive_bytes_delivered = GetDeliveredBytes(Priority::kInteractive),
          .interactive_bytes_received = interactive_bytes_received_,
          .sent_bulk_weight = owner_.GetBulkWeight(*this),
          .received_bulk_weight = DecodeWeight(received_weight_code_),
          .inbound_packets = inbound,
          .outbound_packets = outbound};
}

}  // namespace vantage
