#include <algorithm>
#include <utility>

#include "transport/circuit.h"

namespace vantage {
namespace {

constexpr size_t kMaxAckSize = 110;
constexpr size_t kMaxQueuedCopyCount = 256;
// Under bursty loss, copies that leave apart are less likely to share a burst.
constexpr double kBurstyContinuation = 0.15;
constexpr Duration kBurstyRepetitionGap = 2ms;
// The interactive window of a relayed circuit allows this wait inside the relays.
constexpr Duration kMaxRelayWait = 40ms;
constexpr double kMinInteractiveWindow = 32 * 1024;
// While the wait is shorter, the window holds a dozen replies and leads the delivery rate.
constexpr double kInitialInteractiveWindow = 128'000;
constexpr double kInteractiveWindowGain = 1.3;

// At a lower loss rate a block of bulk would get no repair packet.
constexpr double kMinBulkRepairLoss = 0.0005;

// Moves the first of `copies` that fits `max_size` to `writer`. Returns false if there is none.
bool WriteCopy(RingQueue<Bytes>& copies, size_t max_size, ByteWriter& writer) {
  // The MTU may have shrunk. An empty packet would make the scheduler forget the waiting data.
  while (!copies.empty() && copies.front().size() > max_size) {
    copies.pop_front();
  }
  if (copies.empty()) {
    return false;
  }
  writer.WriteBytes(copies.front());
  copies.pop_front();
  ShrinkIfSparse(copies);
  return true;
}

}  // namespace

bool Circuit::HasPacket(Lane lane) {
  const Instant now = runtime_.GetNow();
  switch (lane) {
    case Lane::kUrgent:
      return is_probe_due_ || is_ping_due_ || is_large_ping_due_ || ack_deadline_ <= now ||
             repetitions_.GetDueTime() <= now || !copies_[GetIndex(lane)].empty() ||
             owner_.HasStreamData(*this, lane);
    case Lane::kInteractive:
      return repair_encoder_.HasRepair() || repair_encoder_.GetOpenSourceCount() > 0 ||
             HasInteractiveData();
    case Lane::kLargeMessage:
      if (large_messages_ && large_messages_->repair_encoder.HasRepair()) {
        return true;
      }
      return owner_.HasStreamData(*this, lane)
                 ? CanSendLargeMessage()
                 : large_messages_ && large_messages_->repair_encoder.GetOpenSourceCount() > 0;
    case Lane::kBulk:
      return owner_.HasStreamData(*this, lane) && CanSendBulk();
  }
  return false;
}

bool Circuit::HasInteractiveData() {
  return (!copies_[GetIndex(Lane::kInteractive)].empty() ||
          owner_.HasStreamData(*this, Lane::kInteractive)) &&
         !IsInteractiveWindowFull();
}

bool Circuit::IsInteractiveWindowFull() const {
  const auto in_flight =
      static_cast<double>(sent_[GetIndex(Lane::kInteractive)].GetBytesInFlight());
  return !identity_.route.empty() && in_flight >= kMinInteractiveWindow &&
         in_flight >= GetInteractiveWindow();
}

// A relay's queue can outgrow the timeout before any round trip shows it, and retransmissions would
// then flood it at the first hop's rate. So the window applies even while no wait is seen.
double Circuit::GetInteractiveWindow() const {
  const Duration relay_wait = GetRelayWait();
  const Duration duration = GetRtt() - relay_wait + kMaxRelayWait;
  const Bandwidth delivery_rate = interactive_delivery_rate_.GetRate(runtime_.GetNow());
  if (relay_wait >= kMaxRelayWait) {
    return delivery_rate.GetBytesIn(duration);
  }
  const RouteMetrics& hops = telemetry_.GetOutboundHops();
  const Bandwidth spare_rate =
      hops.empty() ? Bandwidth()
                   : std::ranges::min(hops, {}, &HopMetrics::available_rate).available_rate;
  return std::max(
      kInitialInteractiveWindow,
      std::max(delivery_rate * kInteractiveWindowGain, spare_rate).GetBytesIn(duration));
}

bool Circuit::CanSendBulk() {
  const Instant now = runtime_.GetNow();
  const Bandwidth rate = controller_->GetPacingRate();
  const int burst_length = context_.load.GetLoad(now).is_shared ? 5 : 2;
  bulk_budget_.Refill(
      now, rate, rate.GetBytesIn(2 * GetPacingCredit(runtime_)) + (burst_length * kFullPacketSize));
  const Instant release_time = bulk_budget_.GetReleaseTime();
  const bool is_window_open =
      sent_[GetIndex(Lane::kBulk)].GetBytesInFlight() < controller_->GetWindow();
  if (is_window_open && release_time <= now) {
    return true;
  }
  last_controller_limited_time_ = now;
  if (is_window_open) {
    ArmPacingTimer(release_time);
  }
  return false;
}

bool Circuit::CanSendLargeMessage() {
  if (identity_.route.empty()) {
    return true;
  }
  const Instant now = runtime_.GetNow();
  const Instant release_time = GetLargeMessageState().window.GetReleaseTime(
      now, telemetry_.GetOutboundHops(), sent_[GetIndex(Lane::kLargeMessage)].GetBytesInFlight());
  if (release_time > now && release_time != kDistantFuture) {
    ArmPacingTimer(release_time);
  }
  return release_time <= now;
}

void Circuit::ArmPacingTimer(Instant release_time) {
  bulk_release_time_ = std::min(bulk_release_time_, RoundUpToTick(release_time));
  send_timer_.ArmNoLaterThan(bulk_release_time_);
}

void Circuit::HandleSendTimer() {
  const Instant now = runtime_.GetNow();
  const Instant repetition_time = repetitions_.GetDueTime();
  if (std::min(ack_deadline_, repetition_time) <= now) {
    Activate(Lane::kUrgent);
  }
  if (bulk_release_time_ <= now) {
    bulk_release_time_ = kDistantFuture;
    for (const Lane lane : {Lane::kLargeMessage, Lane::kBulk}) {
      if (owner_.HasStreamData(*this, lane)) {
        Activate(lane);
      }
    }
  }
  for (const Instant deadline : {ack_deadline_, repetition_time, bulk_release_time_}) {
    send_timer_.ArmNoLaterThan(deadline > now ? deadline : kDistantFuture);
  }
}

void Circuit::SendCopy(Lane lane, ByteView stream_frames) {
  if (RingQueue<Bytes>& copies = copies_[GetIndex(lane)]; copies.size() < kMaxQueuedCopyCount) {
    PushGrowing(copies, CopyBytes(stream_frames));
    Activate(lane);
  }
}

void Circuit::SendProbe() {
  is_probe_due_ = true;
  last_probe_time_ = runtime_.GetNow();
  Activate(Lane::kUrgent);
}

void Circuit::SendPing() {
  is_ping_due_ = true;
  Activate(Lane::kUrgent);
}

void Circuit::SendLargePing() {
  is_large_ping_due_ = true;
  Activate(Lane::kUrgent);
}

void Circuit::SendClose() {
  std::array<uint8_t, kBaseDatagramSize - Link::kOverhead> buffer{};
  OutgoingPayload payload{ByteWriter(buffer)};
  Draft draft = StartPacket(BuildHeader(Lane::kUrgent), payload);
  WriteCloseFrame(draft.frames);
  FinishPacket(draft, payload);
  next_hop_->SendPayload(payload.kind, payload.writer.GetWritten());
}

void Circuit::WritePacket(Lane lane, OutgoingPayload& payload) {
  if (lane == Lane::kBulk) {
    WriteBulkPacket(payload);
  } else if (lane == Lane::kInteractive) {
    WriteCodedPacket(lane, repair_encoder_, HasInteractiveData(), payload);
  } else if (lane == Lane::kLargeMessage) {
    WriteLargeMessagePacket(payload);
  } else if (repetitions_.GetDueTime() <= runtime_.GetNow()) {
    repetitions_.WriteCopy(runtime_.GetNow(), payload);
    send_timer_.ArmNoLaterThan(repetitions_.GetDueTime());
  } else if (is_probe_due_ && !owner_.HasStreamData(*this, lane)) {
    WriteProbePacket(payload);
  } else if (is_large_ping_due_) {
    WriteLargePingPacket(payload);
  } else {
    WriteUrgentPacket(payload);
  }
}

void Circuit::WriteUrgentPacket(OutgoingPayload& payload) {
  Draft draft = StartPacket(BuildHeader(Lane::kUrgent), payload);
  const bool is_ack_critical = is_ack_critical_;
  if (copies_[GetIndex(Lane::kUrgent)].empty()) {
    WriteAcks(draft.frames);
    if (std::exchange(is_ping_due_, false)) {
      WritePingFrame(draft.frames);
      draft.is_tracked = true;
    }
  }
  const size_t control_size = draft.frames.GetSize();
  WriteStreamFrames(draft, 0);
  const bool is_cleanup =
      !draft.record.empty() && std::ranges::all_of(draft.record, &SentFrame::is_cleanup);
  FinishPacket(draft, payload);
  if (is_ack_critical || (draft.frames.GetSize() > control_size && !is_cleanup)) {
    ScheduleRepetition(payload);
  }
}

void Circuit::WriteLargePingPacket(OutgoingPayload& payload) {
  is_large_ping_due_ = false;
  Draft draft = StartPacket(BuildHeader(Lane::kUrgent), payload);
  WritePingFrame(draft.frames);
  WritePadding(std::min(kLargePacketSize, draft.frames.GetRemainingSize()), draft.frames);
  draft.is_tracked = true;
  FinishPacket(draft, payload);
}

void Circuit::WriteProbePacket(OutgoingPayload& payload) {
  is_probe_due_ = false;
  CircuitHeader header = BuildHeader(Lane::kUrgent);
  HopMetrics hop = next_hop_->GetOutboundMetrics();
  // The interactive window moves a relay's queue to this node.
  if (GetRelayWait() > kMaxRelayWait / 4) {
    hop.relay_wait = owner_.GetInteractiveWait();
  }
  header.hops = RouteMetrics{hop};
  if (is_opener_) {
    header.setup = GetSetup();
  }
  Draft draft = StartPacket(header, payload);
  const bool is_routine =
      !owner_.GetLimits().repeats_routine_probes && !health_.IsInDoubt() && !is_ack_critical_;
  WriteAcks(draft.frames);
  WriteProbeFrame({telemetry_.GetInboundHops(), owner_.GetPlan(), health_.IsFailing(), is_routine},
                  draft.frames);
  if (health_.NeedsLargeProbe()) {
    const size_t packet_size = GetBasePacketSize();
    const size_t unpadded_size = payload.writer.GetSize() + draft.frames.GetSize() + kPacketTagSize;
    WritePadding(packet_size - std::min(packet_size, unpadded_size), draft.frames);
  }
  draft.is_tracked = true;
  FinishPacket(draft, payload);
  // A queue that has just formed puts all its circuits in doubt, and their copies would keep it
  // full.
  if (!is_routine && !health_.IsFailing() && !next_hop_->HasLongQueue() &&
      (health_.IsInDoubt() || !IsConfirmed() || !is_opener_)) {
    ScheduleRepetition(payload);
  }
}

void Circuit::WriteCodedPacket(Lane lane, RepairEncoder& encoder, bool has_data,
                               OutgoingPayload& payload) {
  if (encoder.GetOpenSourceCount() > 0 && (encoder.IsFull() || !has_data)) {
    encoder.CloseBlock(GetOutboundLoss());
  }
  Draft draft = StartPacket(BuildHeader(lane), payload);
  size_t protected_count = 0;
  if (encoder.HasRepair()) {
    protected_count = encoder.WriteRepair(draft.frames.GetRemainingSize(), draft.frames);
  }
  if (protected_count == 0 && has_data) {
    if (!IsPaced(lane) && copies_[GetIndex(lane)].empty()) {
      WriteAcks(draft.frames);
    }
    const bool ends_message = WriteStreamFrames(draft, RepairEncoder::kOverhead);
    if (context_.tuning.erasure_coding && draft.frames.GetSize() > 0) {
      encoder.AddSource(draft.frames.GetWritten(), ends_message);
      protected_count = encoder.GetOpenSourceCount();
    }
  }
  FinishPacket(draft, payload);
  // A paced block can take so long that a retransmission arrives before its repair packets.
  sent_[GetIndex(lane)].PostponeLoss(protected_count, runtime_.GetNow(),
                                     IsPaced(lane) ? GetRtt() : 1h);
}

void Circuit::WriteLargeMessagePacket(OutgoingPayload& payload) {
  LargeMessageState& state = GetLargeMessageState();
  WriteCodedPacket(Lane::kLargeMessage, state.repair_encoder,
                   owner_.HasStreamData(*this, Lane::kLargeMessage), payload);
  const size_t size = payload.writer.GetSize();
  state.window.HandlePacketSent(size);
  context_.own_bulk_send_rate.Add(runtime_.GetNow(), static_cast<double>(size));
}

bool Circuit::ShouldRepairBulk() const {
  if (bulk_repair_ &&
      (bulk_repair_->encoder.HasRepair() || bulk_repair_->encoder.GetOpenSourceCount() > 0)) {
    return true;
  }
  return owner_.GetStreams().IsBulkLatencySensitive() &&
         GetOutboundLoss().rate > kMinBulkRepairLoss;
}

void Circuit::WriteBulkPacket(OutgoingPayload& payload) {
  if (ShouldRepairBulk()) {
    WriteCodedPacket(Lane::kBulk, GetBulkRepairState().encoder, /*has_data=*/true, payload);
  } else {
    Draft draft = StartPacket(BuildHeader(Lane::kBulk), payload);
    owner_.WriteStreamFrames(Lane::kBulk, draft.frames.GetRemainingSize(), draft.frames,
                             draft.record);
    draft.is_tracked = true;
    FinishPacket(draft, payload);
  }
  payload.urgency = bulk_ack_policy_.SelectUrgency(runtime_.GetNow(), payload.writer.GetSize());
  const auto size = static_cast<double>(payload.writer.GetSize());
  bulk_budget_.Consume(size);
  context_.own_bulk_send_rate.Add(runtime_.GetNow(), size);
}

void Circuit::ScheduleRepetition(const OutgoingPayload& payload) {
  const LossStatistics loss = GetOutboundLoss();
  const size_t count = context_.tuning.erasure_coding && owner_.GetPeerLoad().TryChargeCopy()
                           ? std::min(GetCopyCount(loss), owner_.GetLimits().max_copy_count)
                           : 0;
  const Duration gap = loss.continuation > kBurstyContinuation ? kBurstyRepetitionGap : 0ms;
  const Instant now = runtime_.GetNow();
  if (repetitions_.AddPacket(now, payload, count, gap) && gap > Duration::zero()) {
    send_timer_.ArmNoLaterThan(now + gap);
    sent_[GetIndex(Lane::kUrgent)].PostponeLoss(1, now + (static_cast<int64_t>(count) * gap));
  }
}

void Circuit::WriteAcks(ByteWriter& writer) {
  for (const Lane lane : kLanes) {
    if (ReceivedPackets& received = received_[GetIndex(lane)];
        received.GetUnacknowledgedCount() > 0) {
      WriteAckFrame(received.TakeAck(runtime_.GetNow(), lane), kMaxAckSize, writer);
      last_ack_sent_time_ = runtime_.GetNow();
    }
  }
  owner_.WriteAdmissionFrame(writer);
  if (std::exchange(ack_deadline_, kDistantFuture) != kDistantFuture) {
    send_timer_.ArmAt(std::min(repetitions_.GetDueTime(), bulk_release_time_));
  }
  is_ack_critical_ = false;
}

bool Circuit::WriteStreamFrames(Draft& draft, size_t reserved_size) {
  const Lane lane = draft.lane;
  const size_t max_size = draft.frames.GetRemainingSize() - reserved_size;
  const size_t initial_size = draft.frames.GetSize();
  bool ends_message = false;
  const bool has_copy =
      !IsPaced(lane) && WriteCopy(copies_[GetIndex(lane)], max_size, draft.frames);
  if (!has_copy && owner_.HasStreamData(*this, lane)) {
    ends_message = owner_.WriteStreamFrames(lane, max_size, draft.frames, draft.record);
  }
  draft.is_tracked = draft.is_tracked || draft.frames.GetSize() > initial_size;
  return ends_message;
}

CircuitSetup Circuit::GetSetup() const {
  return {.opener = keys_.opener,
          .relays = identity_.route,
          .responder = keys_.responder,
          .circuit_number = identity_.number,
          .key_hint = keys_.key_hint,
          .initiation = keys_.handshake_message,
          .token = keys_.token};
}

CircuitHeader Circuit::BuildHeader(Lane lane) const {
  CircuitHeader header;
  header.circuit_id = identity_.id;
  header.lane = lane;
  static const uint8_t kUnitWeight = EncodeWeight(1);
  header.weight =
      lane == Lane::kBulk ? weight_encoder_.Encode(owner_.GetBulkWeight(*this)) : kUnitWeight;
  header.packet_number = static_cast<uint32_t>(sent_[GetIndex(lane)].GetNextNumber());
  if (!is_opener_) {
    header.handshake_response = keys_.handshake_message;
  } else if (needs_setup_ || !keys_.final_secret) {
    header.setup = GetSetup();
  }
  return header;
}

size_t Circuit::GetBasePacketSize() const {
  return kBaseDatagramSize - Link::kOverhead -
         (identity_.route.size() * CircuitHeader::kHopMetricsSize);
}

size_t Circuit::GetMaxPacketSize() const {
  const size_t datagram_size =
      std::min(next_hop_->GetMaxDatagramSize(), telemetry_.GetMaxDatagramSize());
  // With no smaller size to fall back to, data must fit wherever a padded probe does.
  return datagram_size > kBaseDatagramSize ? datagram_size - Link::kOverhead : GetBasePacketSize();
}

size_t Circuit::GetMaxStreamFramesSize(Lane lane) const {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  ByteWriter writer(buffer);
  WriteCircuitHeader(BuildHeader(lane), writer);
  return GetMaxPacketSize() - writer.GetSize() - kPacketTagSize - RepairEncoder::kOverhead;
}

Circuit::Draft Circuit::StartPacket(const CircuitHeader& header, OutgoingPayload& payload) {
  const size_t max_size = std::min(GetMaxPacketSize(), payload.writer.GetRemainingSize());
  WriteCircuitHeader(header, payload.writer);
  if (IsPaced(header.lane) && !header.HasOptionalParts()) {
    payload.kind = PayloadKind::kCircuitBulk;
  }
  const size_t max_plaintext_size = max_size - payload.writer.GetSize() - kPacketTagSize;
  return {header.lane, ByteWriter(payload.writer.GetUnwritten().first(max_plaintext_size))};
}

void Circuit::FinishPacket(Draft& draft, OutgoingPayload& payload) {
  if (draft.frames.GetSize() == 0) {
    payload.writer = ByteWriter(MutableByteView());
    return;
  }
  SentPackets& sent = sent_[GetIndex(draft.lane)];
  protection_.Seal(draft.lane, sent.GetNextNumber(),
                   payload.writer.Reserve(draft.frames.GetSize() + kPacketTagSize));

  const Instant now = runtime_.GetNow();
  const size_t size = payload.writer.GetSize();
  const bool was_idle = sent.GetBytesInFlight() == 0;
  sent.AddPacket(now, size, draft.is_tracked, std::move(draft.record));
  // A packet that draws no acknowledgment should not draw a link report either.
  payload.urgency =
      draft.is_tracked || IsPaced(draft.lane) ? ReportUrgency::kPrompt : ReportUrgency::kNone;
  if (draft.is_tracked) {
    health_.HandlePacketSent(now, size);
    if (was_idle || !recovery_timer_.IsArmed()) {
      ArmRecoveryTimer();
    }
  }
}

LossStatistics Circuit::GetOutboundLoss() const {
  if (owner_.IsCongested()) {
    return {};
  }
  return telemetry_.GetOutboundLoss(next_hop_->GetOutboundLoss());
}

}  // namespace vantage
