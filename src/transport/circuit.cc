#include "transport/circuit.h"

#include <algorithm>
#include <utility>

#include "wire/log_scale.h"

namespace vantage {
namespace {

// Repair packets end a flight, so its acknowledgment waits only for the rest of their batch.
constexpr Duration kRepairAckDelay = 1ms;
constexpr size_t kBulkPacketsPerAck = 6;
// Keeps the losses of one interval within the ranges of one frame.
constexpr size_t kMaxBulkPacketsPerAck = 120;

constexpr Duration kMinHealthTimeout = 50ms;
// Assumed for each hop that has not been measured.
constexpr Duration kUnknownHopRtt = 100ms;
// A gap in a lane's numbers after this much silence does not count towards the loss rate.
constexpr Duration kMinOutageTime = 1s;
constexpr Duration kMinStaleAge = 1s;
// A little below the wait in relays at which the interactive window shrinks.
constexpr Duration kProbedQueueDelay = 30ms;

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
      controller_(CreateCircuitController(context.tuning.controller).value()),
      needs_setup_(is_opener),
      sources_{{{*this, Lane::kUrgent},
                {*this, Lane::kInteractive},
                {*this, Lane::kLargeMessage},
                {*this, Lane::kBulk}}},
      send_timer_(runtime_, [this] { HandleSendTimer(); }),
      recovery_timer_(runtime_, [this] { HandleRecoveryTimer(); }) {
  if (const Duration rtt = next_hop_->GetOutboundMetrics().base_rtt; rtt > Duration::zero()) {
    rtt_.SetInitialRtt(rtt + (std::ssize(identity_.route) * kUnknownHopRtt));
  }
}

Circuit::LargeMessageState& Circuit::GetLargeMessageState() {
  if (!large_messages_) {
    large_messages_ = std::make_unique<LargeMessageState>();
  }
  return *large_messages_;
}

Circuit::BulkRepairState& Circuit::GetBulkRepairState() {
  if (!bulk_repair_) {
    bulk_repair_ = std::make_unique<BulkRepairState>();
  }
  return *bulk_repair_;
}

RepairDecoder* Circuit::SelectRepairDecoder(Lane lane, uint64_t number, bool is_repair) {
  if (IsErasureCoded(lane)) {
    return IsPaced(lane) ? &GetLargeMessageState().repair_decoder : &repair_decoder_;
  }
  if (is_repair) {
    // Outlasts the loss of all repair packets of two blocks.
    GetBulkRepairState().coded_end = number + (4 * kMaxSourceCount);
  }
  const bool is_coded = lane == Lane::kBulk && bulk_repair_ && number < bulk_repair_->coded_end;
  return is_coded ? &bulk_repair_->decoder : nullptr;
}

bool Circuit::IsAuthentic(PacketProtector protector, const CircuitHeader& header, ByteView body) {
  std::array<uint8_t, kMaxDatagramSize> plaintext{};
  return protector.Open(header.lane, header.packet_number, {}, body, plaintext).has_value();
}

bool Circuit::HandlePacket(const CircuitHeader& header, MutableByteView body,
                           const IncomingPayload& payload) {
  const Lane lane = header.lane;
  ReceivedPackets& received = received_[GetIndex(lane)];
  const uint64_t number =
      ExpandTruncatedNumber(header.packet_number, kPacketNumberBits, received.GetNextExpected());
  if (!received.IsFresh(number)) {
    received_packet_count_ += lane != Lane::kUrgent ? 1 : 0;
    return true;  // A repetition, or a packet that was recovered before it arrived.
  }
  const std::optional<ByteView> plaintext = protection_.Open(header, number, body);
  if (!plaintext) {
    return false;
  }
  last_receive_time_ = runtime_.GetNow();
  ++received_packet_count_;
  if (number > received.GetNextExpected() &&
      payload.receive_time - received.GetHighestReceiveTime() > kMinOutageTime) {
    received_packet_count_ += static_cast<int64_t>(number - received.GetNextExpected());
  }
  awaits_opener_ = false;
  // The other direction may have recovered with this one, so the backoff does not apply.
  if (health_.IsFailing() && last_receive_time_ - last_probe_time_ > GetRtt()) {
    SendProbe();
  }
  interactive_bytes_received_ += lane == Lane::kInteractive ? payload.bytes.size() : 0;
  // Delay that the hops have not reported shrinks the responder's window, and their rates pace its
  // large messages. Only the opener's probes ask them.
  const bool needs_hops = lane == Lane::kLargeMessage ||
                          (lane == Lane::kInteractive && GetQueueDelay() > kProbedQueueDelay);
  if (needs_hops && is_opener_ && !identity_.route.empty() &&
      last_receive_time_ - last_probe_time_ > GetRtt()) {
    SendProbe();
  }
  if (IsPaced(lane)) {
    bulk_bytes_received_ += payload.bytes.size();
    received_weight_code_ =
        lane == Lane::kBulk ? header.weight : std::max(received_weight_code_, header.weight);
    context_.own_bulk_receive_rate.Add(last_receive_time_,
                                       static_cast<double>(payload.bytes.size()));
  }
  if (!HandlePlaintext(lane, number, *plaintext, header, payload)) {
    owner_.HandleProtocolViolation("malformed frame");
  }
  return true;
}

bool Circuit::HandlePlaintext(Lane lane, uint64_t number, ByteView plaintext,
                              const CircuitHeader& header, const IncomingPayload& payload) {
  PacketFrames frames;
  if (!ParsePacketFrames(plaintext, number, frames) || (frames.repair && lane == Lane::kUrgent)) {
    return false;
  }
  ReceivedPackets& received = received_[GetIndex(lane)];
  uint8_t queue_delay = header.queue_delay;
  if (IsPaced(lane) && payload.queue_delay > Duration::zero()) {
    queue_delay = EncodeDelay(DecodeDelay(queue_delay) + payload.queue_delay);
  }
  // The acknowledgment of a reply often leaves before its last repair packets arrive.
  const bool is_redundant =
      lane == Lane::kInteractive && frames.repair &&
      received.HasAll(frames.repair->first_packet_number, frames.repair->source_count);
  received.AddPacket(number, payload.receive_time, frames.IsAckEliciting() && !is_redundant,
                     queue_delay);
  if (received.GetUnacknowledgedCount() > 0) {
    ScheduleAck(lane, frames, payload.urgency);
  }
  for (const AckFrame& ack : frames.acks) {
    HandleAck(ack, payload.receive_time);
  }
  if (frames.probe) {
    HandleProbe(*frames.probe, header);
  }
  owner_.HandleFrames(*this, lane, frames);
  if (RepairDecoder* decoder = SelectRepairDecoder(lane, number, frames.repair.has_value())) {
    for (const auto& packet : frames.repair ? decoder->AddRepair(*frames.repair, received)
                                            : decoder->AddSource(number, plaintext, received)) {
      context_.counters.packets_repaired += 1;
      if (received.IsFresh(packet.number) &&
          !HandlePlaintext(lane, packet.number, packet.plaintext, header, payload)) {
        return false;
      }
    }
  }
  return true;
}

void Circuit::HandleProbe(const ProbeFrame& probe, const CircuitHeader& header) {
  const bool had_inbound_hops = !telemetry_.GetInboundHops().empty();
  telemetry_.HandleProbe(header.hops, probe.echoed_hops);
  is_ack_critical_ = is_ack_critical_ || !probe.is_routine;
  last_probe_reply_time_ = runtime_.GetNow();
  if (is_opener_) {
    is_failing_at_peer_ = probe.is_failing;
    NotifyHealthChange();
  }
  // The responder learns about its remote hops only from the opener's next probe.
  if (!is_opener_ || (!had_inbound_hops && !identity_.route.empty())) {
    SendProbe();
  }
}

void Circuit::ScheduleAck(Lane lane, const PacketFrames& frames, ReportUrgency urgency) {
  if (!frames.IsAckEliciting()) {
    return;
  }
  const Instant now = runtime_.GetNow();
  Instant deadline = now;
  if (IsPaced(lane)) {
    const size_t count = received_[GetIndex(lane)].GetUnacknowledgedCount();
    const Duration min_interval = std::clamp<Duration>(GetRtt() / 8, 2ms, kBulkAckDelay / 2);
    const bool is_due = count >= kMaxBulkPacketsPerAck ||
                        (count >= kBulkPacketsPerAck && now - last_ack_sent_time_ >= min_interval);
    const Duration max_delay = urgency == ReportUrgency::kLazy ? kLazyBulkAckDelay : kBulkAckDelay;
    deadline += is_due ? 0ms : max_delay;
  } else if (lane == Lane::kInteractive) {
    deadline += frames.repair ? kRepairAckDelay : kInteractiveAckDelay;
  } else if (!frames.stream_frames.empty()) {
    deadline += kUrgentAckDelay;
  }
  ack_deadline_ = std::min(ack_deadline_, deadline);
  if (deadline == now) {
    Activate(Lane::kUrgent);
  } else {
    send_timer_.ArmNoLaterThan(ack_deadline_);
  }
}

void Circuit::HandleAck(const AckFrame& ack, Instant receive_time) {
  const Instant now = runtime_.GetNow();
  SentPackets& sent = sent_[GetIndex(ack.lane)];
  const auto result = sent.HandleAck(now, ack, owner_.GetStreams());
  if (!result) {
    owner_.HandleProtocolViolation("acknowledgment of a packet that was not sent");
    return;
  }
  const Duration queue_delay = DecodeDelay(ack.queue_delay);
  if (result->highest_send_time) {
    rtt_.AddSample(now, ack.lane, *result->highest_send_time,
                   receive_time - *result->highest_send_time - ack.ack_delay, queue_delay);
  }
  const size_t lost_bytes = DetectLosses(ack.lane);
  large_delivery_time_ = std::max(large_delivery_time_, result->newest_large_send_time);
  // A relay that resumes delivers old acknowledgments, which say nothing about the route now.
  if (now - result->newest_acked_send_time < std::max(kMinStaleAge, 2 * GetHealthTimeout())) {
    needs_setup_ = false;
    health_.HandleAck(
        now, result->max_acked_size,
        std::ranges::any_of(sent_, [](const auto& lane) { return lane.GetBytesInFlight() > 0; }),
        std::ranges::any_of(sent_, &SentPackets::HasDataPacketInFlight));
    NotifyHealthChange();
  }
  if (ack.lane == Lane::kBulk && result->highest_send_time) {
    controller_->HandleAck(
        {.now = now,
         .send_time = *result->highest_send_time,
         .rtt = rtt_.GetBulk().GetLatest(),
         .queue_delay = queue_delay,
         .delivery_rate = result->delivery_rate,
         .acked_bytes = result->acked_bytes,
         .lost_bytes = lost_bytes + std::exchange(unreported_lost_bytes_, 0),
         .bytes_in_flight = sent.GetBytesInFlight(),
         .is_controller_limited = last_controller_limited_time_ >= *result->highest_send_time});
  } else if (ack.lane == Lane::kLargeMessage) {
    GetLargeMessageState().window.HandleAck(result->acked_bytes, sent.GetBytesInFlight(),
                                            queue_delay);
  } else if (ack.lane == Lane::kInteractive) {
    interactive_delivery_rate_.Add(now, static_cast<double>(result->acked_bytes));
  }
  if (ack.lane != Lane::kUrgent && owner_.HasStreamData(*this, ack.lane)) {
    Activate(ack.lane);
  }
  ArmRecoveryTimer();
}

void Circuit::HandleNotice(CircuitNotice::Reason reason) {
  if (reason == CircuitNotice::Reason::kTooLarge) {
    telemetry_.ResetMaxDatagramSize();
  } else if (reason == CircuitNotice::Reason::kRefused ||
             reason == CircuitNotice::Reason::kDraining) {
    is_refused_ = true;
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

SentPackets::Timing Circuit::GetTiming(Lane lane) const {
  SentPackets::Timing timing = rtt_.GetTiming(runtime_.GetNow(), lane);
  if (lane == Lane::kBulk) {
    timing.max_age = rtt_.GetMaxBulkAge(owner_.GetAlternativeBulkRtt(*this));
    timing.max_ack_delay = bulk_ack_policy_.GetMaxAckDelay(runtime_.GetNow());
  } else if (!IsPaced(lane)) {
    // A flood's queue grows as fast as time passes, so it has doubled since it was measured.
    timing.rtt_upper_bound += 2 * next_hop_->GetPeerFloodDelay();
  }
  timing.max_ack_delay += owner_.GetLimits().retransmission_margin;
  return timing;
}

Duration Circuit::GetHealthTimeout() const {
  const bool has_bulk = sent_[GetIndex(Lane::kBulk)].GetBytesInFlight() > 0 ||
                        sent_[GetIndex(Lane::kLargeMessage)].GetBytesInFlight() > 0;
  return std::max(kMinHealthTimeout,
                  GetTiming(Lane::kInteractive).rtt_upper_bound +
                      (has_bulk ? bulk_ack_policy_.GetMaxAckDelay(runtime_.GetNow()) + kBulkAckDelay
                                : kInteractiveAckDelay) +
                      owner_.GetLimits().health_margin);
}

Instant Circuit::GetHealthDeadline() const { return health_.GetDeadline(GetHealthTimeout()); }

size_t Circuit::DetectLosses(Lane lane) {
  const SentPackets::LossResult result =
      sent_[GetIndex(lane)].DetectLosses(runtime_.GetNow(), GetTiming(lane), owner_.GetStreams());
  context_.counters.packets_lost += result.lost_count;
  lost_packet_count_ += result.has_timed_out ? 0 : static_cast<int64_t>(result.lost_count);
  if (result.has_timed_out) {
    owner_.GetPeerLoad().ChargeRetry();
  }
  if (result.has_timed_out && !IsPaced(lane)) {
    copy_until_ = runtime_.GetNow() + GetRtt();
  }
  if (result.has_timed_out && IsPaced(lane)) {
    owner_.HandleBulkTimeout(*this);
    if (health_.IsInDoubt()) {
      controller_->HandleTimeout();
    }
  }
  if (result.lost_count > 0 && owner_.HasStreamData(*this, lane)) {
    Activate(lane);
  }
  return result.lost_bytes;
}

void Circuit::DeclareAllLost() {
  for (SentPackets& sent : sent_) {
    sent.DeclareAllLost(owner_.GetStreams());
  }
}

// Sending does not move the timer, so it may fire early.
void Circuit::ArmRecoveryTimer() {
  Instant deadline = GetHealthDeadline();
  for (const Lane lane : kLanes) {
    if (sent_[GetIndex(lane)].GetBytesInFlight() > 0) {
      const Instant loss_time = sent_[GetIndex(lane)].GetLossDeadline(GetTiming(lane));
      deadline = std::min(deadline, lane == Lane::kBulk ? RoundUpToTick(loss_time) : loss_time);
    }
  }
  recovery_timer_.ArmAt(deadline);
}

void Circuit::HandleRecoveryTimer() {
  const Instant now = runtime_.GetNow();
  if (const Instant retry_time = owner_.GetPeerLoad().GetRetryTime(); now < retry_time) {
    recovery_timer_.ArmAt(retry_time);
    return;
  }
  if (now >= GetHealthDeadline()) {
    owner_.GetPeerLoad().ChargeRetry();
    health_.HandleTimeout(now);
    needs_setup_ = is_opener_;
    if (health_.IsFailing()) {
      // A later hop may have stopped carrying the size that its last probe showed.
      telemetry_.ResetMaxDatagramSize();
    }
    if (!awaits_opener_) {
      SendProbe();
    }
    NotifyHealthChange();
  }
  DetectLosses(Lane::kUrgent);
  DetectLosses(Lane::kInteractive);
  DetectLosses(Lane::kLargeMessage);
  unreported_lost_bytes_ += DetectLosses(Lane::kBulk);
  ArmRecoveryTimer();
}

void Circuit::NotifyHealthChange() {
  const std::pair health(GetState(), IsInDoubt());
  const CircuitState previous_state = notified_health_.first;
  if (std::exchange(notified_health_, health) == health) {
    return;
  }
  if (health.first != previous_state && health.first >= CircuitState::kFailing) {
    DeclareAllLost();
  }
  if (!is_opener_ && previous_state == CircuitState::kFailing) {
    SendProbe();  // Tells the opener that this direction works again.
  }
  owner_.HandleHealthChange(*this);
}

CircuitState Circuit::GetState() const {
  if (is_refused_) {
    return CircuitState::kRefused;
  }
  if (!IsAlive()) {
    return CircuitState::kFailing;
  }
  return IsConfirmed() ? CircuitState::kWorking : CircuitState::kConnecting;
}

// The links recognize a longer path within seconds, long before the lowest sample expires.
Duration Circuit::GetMinRtt() const {
  const RttEstimator& rtt = rtt_.GetInteractive();
  return std::max(rtt_.GetMinRtt(), rtt.HasSample()
                                        ? std::min(telemetry_.GetBaseRtt(), rtt.GetLatest())
                                        : Duration());
}

Duration Circuit::GetRelayWait() const {
  if (identity_.route.empty() || !rtt_.GetInteractive().HasSample()) {
    return {};
  }
  const Duration network_rtt = GetMinRtt() + telemetry_.GetNetworkQueueDelay();
  return std::max(Duration(), std::min(rtt_.GetInteractive().GetLatest(), GetRtt()) - network_rtt);
}

CircuitMetrics Circuit::GetMetrics() const {
  PacketCounts inbound;
  PacketCounts outbound{.lost_count = lost_packet_count_};
  for (const Lane lane : kLanes) {
    inbound.sent_count += static_cast<int64_t>(received_[GetIndex(lane)].GetNextExpected());
    outbound.sent_count += static_cast<int64_t>(sent_[GetIndex(lane)].GetNextNumber());
  }
  inbound.lost_count = inbound.sent_count - received_packet_count_;
  return {.number = identity_.number,
          .route = identity_.route,
          .state = GetState(),
          .is_in_doubt = IsInDoubt(),
          .base_rtt = rtt_.GetInteractive().HasSample() ? GetMinRtt() : Duration(),
          .smoothed_rtt = rtt_.GetInteractive().HasSample() ? GetRtt() : Duration(),
          .latest_rtt =
              rtt_.GetInteractive().HasSample() ? rtt_.GetInteractive().GetLatest() : Duration(),
          .outbound_hops = telemetry_.GetOutboundHops(),
          .inbound_hops = telemetry_.GetInboundHops(),
          .last_probe_reply_time = last_probe_reply_time_,
          .bulk_bytes_delivered =
              GetDeliveredBytes(Lane::kBulk) + GetDeliveredBytes(Lane::kLargeMessage),
          .bulk_bytes_received = bulk_bytes_received_,
          .interactive_bytes = GetDeliveredBytes(Lane::kInteractive) + interactive_bytes_received_,
          .sent_bulk_weight = owner_.GetBulkWeight(*this),
          .received_bulk_weight = DecodeWeight(received_weight_code_),
          .inbound_packets = inbound,
          .outbound_packets = outbound};
}

}  // namespace vantage
