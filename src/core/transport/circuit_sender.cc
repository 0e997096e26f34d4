#include <algorithm>
#include <ranges>
#include <utility>

#include "transport/circuit.h"

namespace vantage {
namespace {

// Under bursty loss, copies that leave apart are less likely to share a burst.
constexpr double kBurstyContinuation = 0.15;
constexpr Duration kBurstyRepetitionGap = 2ms;
// The interactive window of a relayed circuit allows this wait inside the relays.
constexpr Duration kMaxRelayWait = 40ms;
constexpr double kMinInteractiveWindow = 32 * 1024;
// While the wait is shorter, the window holds a dozen replies and leads the delivery rate.
constexpr double kInitialInteractiveWindow = 128'000;
constexpr double kInteractiveWindowGain = 1.3;

// IP bytes per stream byte of a large message: without loss, and more per unit of the loss rate.
constexpr double kHeaderOverhead = 1.08;
constexpr double kRepairPerLoss = 4;

// Up to this interactive fraction of the rate, one more packet per reply takes under 1% of it.
constexpr double kMaxCheapRepairLoad = 0.07;

// At a lower loss rate a block of bulk would get no repair packet.
constexpr double kMinBulkRepairLoss = 0.0005;

// A long queue makes all its circuits time out repeatedly, and their padded probes alone would keep
// it full. So the next one waits until the link has reported the previous one.
bool IsProbeDeferred(const Circuit& circuit) {
  const Link* link = circuit.GetNextHop().GetActiveLink();
  return circuit.IsSuspected() && circuit.NeedsLargeProbe() && link != nullptr &&
         link->GetPath().IsLargeUrgentPacketQueued();
}

size_t ChargeCopies(Instant now, Neighbor& next_hop, size_t copy_count, size_t payload_size) {
  return next_hop.GetActiveLink() == nullptr
             ? 0
             : next_hop.GetPacer().ChargeCopies(now, copy_count,
                                                payload_size + Link::kOverhead + kIpv4Overhead);
}

}  // namespace

bool Circuit::HasPacket(Priority priority) {
  const Instant now = runtime_.GetNow();
  switch (priority) {
    case Priority::kUrgent:
      return is_admission_frame_due_ || (is_probe_due_ && !IsProbeDeferred(*this)) ||
             is_ping_due_ || large_ping_size_ > 0 || acks_.GetDeadline() <= now ||
             repetitions_.GetDueTime() <= now || redundancy_.HasCopy(priority) ||
             owner_.HasStreamData(*this, priority);
    case Priority::kInteractive:
      return redundancy_.HasRepair(priority) || HasInteractiveData() ||
             (redundancy_.HasOpenBlock(priority) && !ExpectsCopies());
    case Priority::kLargeMessage:
      if (redundancy_.HasRepair(priority)) {
        return true;
      }
      return owner_.HasStreamData(*this, priority) ? CanSendLargeMessage()
                                                   : redundancy_.HasOpenBlock(priority);
    case Priority::kBulk:
      return owner_.HasStreamData(*this, priority) && CanSendBulk();
  }
  return false;
}

bool Circuit::HasWaitingData(Priority priority) {
  return (!IsPaced(priority) && redundancy_.HasCopy(priority)) ||
         owner_.HasStreamData(*this, priority);
}

bool Circuit::HasInteractiveData() {
  return HasWaitingData(Priority::kInteractive) && !IsInteractiveWindowFull();
}

// Copies arrive one at a time. A block for each would need several repair packets per copy.
bool Circuit::ExpectsCopies() {
  return owner_.GetStreams().HasData(Priority::kInteractive) &&
         !owner_.HasStreamData(*this, Priority::kInteractive);
}

bool Circuit::IsInteractiveWindowFull() const {
  const auto in_flight =
      static_cast<double>(recovery_.GetSent(Priority::kInteractive).GetBytesInFlight());
  return !identity_.route.empty() && in_flight >= kMinInteractiveWindow &&
         in_flight >= GetInteractiveWindow();
}

// A relay's queue can outgrow the timeout before any round trip shows it, and retransmissions would
// then flood it at the first hop's rate. So the window applies even while no wait is seen.
double Circuit::GetInteractiveWindow() const {
  const Duration relay_wait = GetRelayWait();
  const Duration duration = GetRtt() - relay_wait + kMaxRelayWait;
  const Bandwidth delivery_rate = interactive_delivery_rate_.GetRate(runtime_.GetNow());
  // A tunnel's retransmissions and the queue of its node's bulk look like such a wait.
  if (relay_wait >= kMaxRelayWait && !next_hop_->IsOverTcp()) {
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
  // A node with many links sends larger bursts: see LinkPacer::SetManyPeers().
  int burst_length = context_.load.GetLoad(runtime_.GetNow()).is_shared ? 5 : 2;
  if (runtime_.GetBatchGrid().IsActive() || context_.uplink.GetTick().IsLong()) {
    burst_length = kMaxBatchLength;
  }
  burst_length = std::max(burst_length, context_.turn_length - 1);
  return CheckReleaseTime(
      bulk_pacer_.GetReleaseTime(runtime_, GetBytesInFlight(Priority::kBulk), burst_length));
}

bool Circuit::CanSendLargeMessage() {
  return identity_.route.empty() || CheckReleaseTime(large_message_window_.GetReleaseTime(
                                        runtime_.GetNow(), telemetry_.GetOutboundHops(),
                                        GetBytesInFlight(Priority::kLargeMessage)));
}

double Circuit::GetLargeMessageBacklog() const {
  const auto size = static_cast<double>(owner_.GetStreams().GetLargeMessageBacklogBytes());
  return std::min(size * (kHeaderOverhead + (kRepairPerLoss * GetOutboundLoss().rate)),
                  large_message_window_.GetMaxBacklog());
}

std::optional<Duration> Circuit::EstimateMessageTime(uint64_t size) const {
  const RouteMetrics& hops = telemetry_.GetOutboundHops();
  if (hops.empty() && !identity_.route.empty()) {
    return std::nullopt;
  }
  Bandwidth rate = next_hop_->GetLargeMessageCapacity();
  for (const HopMetrics& hop : hops | std::views::drop(1)) {
    rate = std::min(rate, hop.allowed_rate);
  }
  return (GetMinRtt() / 2) +
         std::max(rate, RateController::kMinRate).GetTransferTime(static_cast<double>(size));
}

Bandwidth Circuit::GetFairRate() const {
  const Instant now = runtime_.GetNow();
  Bandwidth rate = context_.uplink.IsLimiting(now) ? context_.uplink.GetFairRate(now) : Bandwidth();
  // Large messages alone can make the uplink's shaper wait.
  if (rate < RateController::kMinRate) {
    rate = Bandwidth::Unlimited();
  }
  if (const Link* link = next_hop_->GetActiveLink()) {
    rate = std::min(rate, link->GetPath().GetPacer().GetFairRate(now, next_hop_->GetBulkWeight()));
  }
  for (const HopMetrics& hop : telemetry_.GetOutboundHops() | std::views::drop(1)) {
    rate = std::min(rate, hop.available_rate);
  }
  return std::max(rate, RateController::kMinRate);
}

bool Circuit::CheckReleaseTime(Instant release_time) {
  if (release_time <= runtime_.GetNow()) {
    return true;
  }
  if (release_time != kDistantFuture) {
    bulk_release_time_ = std::min(bulk_release_time_, RoundUpToTick(release_time));
    send_timer_.ArmNoLaterThan(bulk_release_time_);
  }
  return false;
}

void Circuit::HandleSendTimer() {
  const Instant now = runtime_.GetNow();
  const Instant repetition_time = repetitions_.GetDueTime();
  if (std::min(acks_.GetDeadline(), repetition_time) <= now) {
    Activate(Priority::kUrgent);
  }
  if (bulk_release_time_ <= now) {
    bulk_release_time_ = kDistantFuture;
    for (const Priority priority : {Priority::kLargeMessage, Priority::kBulk}) {
      if (owner_.HasStreamData(*this, priority)) {
        Activate(priority);
      }
    }
  }
  for (const Instant deadline : {acks_.GetDeadline(), repetition_time, bulk_release_time_}) {
    send_timer_.ArmNoLaterThan(deadline > now ? deadline : kDistantFuture);
  }
}

void Circuit::SendCopy(Priority priority, ByteView stream_frames) {
  if (redundancy_.AddCopy(runtime_.GetNow(), priority, stream_frames)) {
    Activate(priority);
  }
}

void Circuit::SendProbe() {
  is_probe_due_ = true;
  is_routine_answer_ = false;
  last_probe_time_ = runtime_.GetNow();
  Activate(Priority::kUrgent);
}

void Circuit::SendPing() {
  is_ping_due_ = true;
  Activate(Priority::kUrgent);
}

void Circuit::SendAdmissionFrame() {
  is_admission_frame_due_ = true;
  Activate(Priority::kUrgent);
}

void Circuit::SendLargePing(size_t size) {
  large_ping_size_ = std::max(large_ping_size_, static_cast<uint16_t>(size));
  Activate(Priority::kUrgent);
}

void Circuit::SendClose() {
  std::array<uint8_t, kBaseDatagramSize - Link::kOverhead> buffer{};
  OutgoingPayload payload{ByteWriter(buffer)};
  PacketBuilder builder = StartPacket(BuildHeader(Priority::kUrgent), payload);
  WriteCloseFrame(builder.frames);
  FinishPacket(builder, payload);
  next_hop_->SendPayload(payload.kind, payload.writer.GetWritten());
}

void Circuit::WritePacket(Priority priority, OutgoingPayload& payload) {
  if (priority == Priority::kBulk) {
    WriteBulkPacket(payload);
  } else if (priority == Priority::kInteractive) {
    WriteCodedPacket(priority, HasInteractiveData(), payload);
  } else if (priority == Priority::kLargeMessage) {
    WriteLargeMessagePacket(payload);
  } else if (repetitions_.GetDueTime() <= runtime_.GetNow()) {
    repetitions_.WriteCopy(runtime_.GetNow(), payload);
    // A copy often arrives after the answer to its original, and would draw a report by itself.
    if (identity_.route.empty() || owner_.GetLimits().is_responder_shared) {
      payload.urgency = ReportUrgency::kNone;
    }
    send_timer_.ArmNoLaterThan(repetitions_.GetDueTime());
  } else if (is_probe_due_ && !IsProbeDeferred(*this) && !owner_.HasStreamData(*this, priority)) {
    WriteProbePacket(payload);
  } else if (large_ping_size_ > 0) {
    WriteLargePingPacket(payload);
  } else {
    WriteUrgentPacket(payload);
  }
}

void Circuit::WriteUrgentPacket(OutgoingPayload& payload) {
  const CircuitHeader header = BuildHeader(Priority::kUrgent);
  PacketBuilder builder = StartPacket(header, payload);
  const bool is_ack_critical = acks_.IsCritical();
  // Over TCP it would also wait behind this node's own bulk.
  const bool can_ack_wait = acks_.HasOnlyBulk() && !is_ack_critical && !header.HasOptionalParts() &&
                            next_hop_->GetRetransmissionDelay() == Duration::zero();
  if (!redundancy_.HasCopy(Priority::kUrgent)) {
    WriteAcks(builder.frames);
    if (std::exchange(is_ping_due_, false)) {
      WritePingFrame(builder.frames);
      builder.is_tracked = true;
    }
  }
  const size_t control_size = builder.frames.GetSize();
  WriteStreamFrames(builder, 0);
  const bool needs_copies =
      builder.record.empty() || std::ranges::any_of(builder.record, &SentFrame::NeedsCopies);
  FinishPacket(builder, payload);
  if (can_ack_wait && !builder.is_tracked) {
    payload.kind = PayloadKind::kCircuitBulk;
  }
  if (is_ack_critical || (builder.frames.GetSize() > control_size && needs_copies)) {
    ScheduleRepetition(payload);
  }
}

void Circuit::WriteLargePingPacket(OutgoingPayload& payload) {
  PacketBuilder builder = StartPacket(BuildHeader(Priority::kUrgent), payload);
  WritePingFrame(builder.frames);
  PadPacket(std::exchange(large_ping_size_, 0), builder, payload);
  builder.is_tracked = true;
  FinishPacket(builder, payload);
}

// No request waits for the setup of a session that has only bulk, or for its working circuits. A
// circuit that it opens later may be part of a failover.
bool Circuit::IsProbeRoutine() const {
  return !IsSuspected() && !acks_.IsCritical() &&
         (is_routine_answer_ || !owner_.GetLimits().repeats_routine_probes ||
          (is_opener_ && (IsConfirmed() || !keys_.final_secret) &&
           owner_.GetStreams().HasOnlyPinnedBulk()));
}

void Circuit::WriteProbePacket(OutgoingPayload& payload) {
  is_probe_due_ = false;
  CircuitHeader header = BuildHeader(Priority::kUrgent);
  HopMetrics hop = next_hop_->GetOutboundMetrics();
  // The interactive window moves a relay's queue to this node.
  if (GetRelayWait() > kMaxRelayWait / 4) {
    hop.relay_wait = owner_.GetInteractiveWait();
  }
  hop.relay_wait = std::max(hop.relay_wait, redundancy_.GetCopyWait(runtime_.GetNow()));
  header.hops = RouteMetrics{hop};
  if (is_opener_) {
    header.setup = GetSetup();
  }
  PacketBuilder builder = StartPacket(header, payload);
  const bool is_routine = IsProbeRoutine();
  WriteAcks(builder.frames);
  WriteProbeFrame({telemetry_.GetInboundHops(), owner_.GetPlan(), IsFailingOutbound(), is_routine,
                   owner_.ListFailingCircuits(*this)},
                  builder.frames);
  if (NeedsLargeProbe()) {
    PadPacket(kBaseDatagramSize, builder, payload);
  }
  builder.is_tracked = true;
  FinishPacket(builder, payload);
  // A queue that has just formed makes all its circuits suspected, and their copies would keep it
  // full.
  if (!is_routine && !IsFailingOutbound() && !next_hop_->HasLongQueue() &&
      (IsSuspected() || !IsConfirmed() || !is_opener_)) {
    ScheduleRepetition(payload);
  }
}

void Circuit::WriteCodedPacket(Priority priority, bool has_data, OutgoingPayload& payload) {
  RepairEncoder& encoder = redundancy_.GetEncoder(priority);
  if (encoder.GetOpenSourceCount() > 0 && (encoder.IsFull() || !has_data)) {
    encoder.CloseBlock(GetOutboundLoss(), GetRepairBandwidthDelayProduct());
  }
  PacketBuilder builder = StartPacket(BuildHeader(priority), payload);
  size_t protected_count = 0;
  if (encoder.HasRepair()) {
    protected_count = encoder.WriteRepair(builder.frames.GetRemainingSize(), builder.frames);
  }
  if (protected_count == 0 && has_data) {
    if (!IsPaced(priority) && !redundancy_.HasCopy(priority)) {
      WriteAcks(builder.frames);
    }
    const bool ends_message = WriteStreamFrames(builder, RepairEncoder::kOverhead);
    // A relay must forward each packet at once.
    payload.is_reply_fragment = !ends_message && !builder.record.empty() && !IsPaced(priority) &&
                                !is_opener_ && identity_.route.empty();
    if (context_.tuning.erasure_coding && builder.frames.GetSize() > 0) {
      encoder.AddSource(builder.frames.GetWritten(), ends_message);
      protected_count = encoder.GetOpenSourceCount();
    }
  }
  FinishPacket(builder, payload);
  // A paced block can take so long that a retransmission arrives before its repair packets.
  recovery_.GetSent(priority).PostponeLoss(protected_count, runtime_.GetNow(),
                                           IsPaced(priority) ? GetRtt() : 1h);
}

void Circuit::WriteLargeMessagePacket(OutgoingPayload& payload) {
  WriteCodedPacket(Priority::kLargeMessage, owner_.HasStreamData(*this, Priority::kLargeMessage),
                   payload);
  const size_t size = payload.writer.GetSize();
  large_message_window_.HandlePacketSent(size);
  context_.own_bulk_send_rate.Add(runtime_.GetNow(), static_cast<double>(size));
}

bool Circuit::ShouldRepairBulk() const {
  if (redundancy_.HasRepair(Priority::kBulk) || redundancy_.HasOpenBlock(Priority::kBulk)) {
    return true;
  }
  return owner_.GetStreams().IsBulkLatencySensitive() &&
         GetOutboundLoss().rate > kMinBulkRepairLoss;
}

void Circuit::WriteBulkPacket(OutgoingPayload& payload) {
  if (ShouldRepairBulk()) {
    WriteCodedPacket(Priority::kBulk, /*has_data=*/true, payload);
  } else {
    PacketBuilder builder = StartPacket(BuildHeader(Priority::kBulk), payload);
    owner_.WriteStreamFrames(Priority::kBulk, builder.frames.GetRemainingSize(), builder.frames,
                             builder.record);
    builder.is_tracked = true;
    FinishPacket(builder, payload);
  }
  payload.urgency = RecordBulkSent(payload.writer.GetSize());
}

ReportUrgency Circuit::RecordBulkSent(size_t size) {
  bulk_pacer_.HandlePacketSent(size);
  context_.own_bulk_send_rate.Add(runtime_.GetNow(), static_cast<double>(size));
  return recovery_.SelectBulkUrgency(runtime_.GetNow(), size, context_.uplink.GetTick().IsLong());
}

void Circuit::ScheduleRepetition(const OutgoingPayload& payload) {
  const LossStatistics loss = GetOutboundLoss();
  const size_t needed_count =
      context_.tuning.erasure_coding && owner_.GetPeerLoad().TryChargeCopy()
          ? std::min(GetCopyCount(loss, payload.writer.GetSize(), GetRepairBandwidthDelayProduct()),
                     owner_.GetLimits().max_copy_count)
          : 0;
  const Duration gap = loss.continuation > kBurstyContinuation ? kBurstyRepetitionGap : 0ms;
  const Instant now = runtime_.GetNow();
  const size_t count = ChargeCopies(now, *next_hop_, needed_count, payload.writer.GetSize());
  if (repetitions_.AddPacket(now, payload, count, gap) && gap > Duration::zero()) {
    send_timer_.ArmNoLaterThan(now + gap);
    recovery_.GetSent(Priority::kUrgent).PostponeLoss(1, now + (static_cast<int64_t>(count) * gap));
  }
}

void Circuit::WriteAcks(ByteWriter& writer) {
  if (acks_.GetDeadline() != kDistantFuture) {
    send_timer_.ArmAt(std::min(repetitions_.GetDueTime(), bulk_release_time_));
  }
  acks_.WriteAcks(runtime_.GetNow(), writer);
  owner_.WriteAdmissionFrame(writer);
  is_admission_frame_due_ = false;
}

bool Circuit::WriteStreamFrames(PacketBuilder& builder, size_t reserved_size) {
  const Priority priority = builder.priority;
  const size_t max_size = builder.frames.GetRemainingSize() - reserved_size;
  const size_t initial_size = builder.frames.GetSize();
  bool ends_message = false;
  const bool has_copy =
      !IsPaced(priority) && redundancy_.WriteCopy(priority, max_size, builder.frames);
  if (!has_copy && owner_.HasStreamData(*this, priority)) {
    ends_message = owner_.WriteStreamFrames(priority, max_size, builder.frames, builder.record);
  }
  builder.is_tracked = builder.is_tracked || builder.frames.GetSize() > initial_size;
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

CircuitHeader Circuit::BuildHeader(Priority priority) const {
  CircuitHeader header;
  header.circuit_id = identity_.id;
  header.priority = priority;
  static const uint8_t kUnitWeight = EncodeWeight(1);
  // Only relays read the weight. Without one, the header has no field for their queueing delay.
  if (!identity_.route.empty()) {
    header.weight = priority == Priority::kBulk
                        ? std::max<uint8_t>(1, weight_encoder_.Encode(owner_.GetBulkWeight(*this)))
                        : kUnitWeight;
  }
  header.packet_number = static_cast<uint32_t>(recovery_.GetSent(priority).GetNextNumber());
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

size_t Circuit::GetMaxPacketSize(size_t link_overhead) const {
  const size_t datagram_size =
      std::min(next_hop_->GetMaxDatagramSize(), telemetry_.GetMaxDatagramSize());
  // With no smaller size to fall back to, data must fit wherever a padded probe does.
  return datagram_size > kBaseDatagramSize ? datagram_size - link_overhead : GetBasePacketSize();
}

size_t Circuit::GetMaxStreamFramesSize(Priority priority) const {
  std::array<uint8_t, kMaxDatagramSize> buffer;
  ByteWriter writer(buffer);
  WriteCircuitHeader(BuildHeader(priority), writer);
  return GetMaxPacketSize(Link::kOverhead) - writer.GetSize() - kPacketTagSize -
         RepairEncoder::kOverhead;
}

Circuit::PacketBuilder Circuit::StartPacket(const CircuitHeader& header, OutgoingPayload& payload) {
  const bool is_compact = IsPaced(header.priority) && !header.HasOptionalParts();
  const size_t max_size =
      std::min(GetMaxPacketSize(is_compact ? Link::kCompactOverhead : Link::kOverhead),
               payload.writer.GetRemainingSize());
  WriteCircuitHeader(header, payload.writer);
  if (is_compact) {
    payload.kind = PayloadKind::kCircuitBulk;
  }
  const size_t max_plaintext_size = max_size - payload.writer.GetSize() - kPacketTagSize;
  return {header.priority, ByteWriter(payload.writer.GetUnwritten().first(max_plaintext_size))};
}

void Circuit::PadPacket(size_t padding_size, PacketBuilder& builder,
                        const OutgoingPayload& payload) const {
  const size_t max_size = GetBasePacketSize();
  const size_t unpadded_size = payload.writer.GetSize() + builder.frames.GetSize() + kPacketTagSize;
  WritePadding(std::min(padding_size, max_size - std::min(max_size, unpadded_size)),
               builder.frames);
}

void Circuit::FinishPacket(PacketBuilder& builder, OutgoingPayload& payload) {
  if (builder.frames.GetSize() == 0) {
    payload.writer = ByteWriter(MutableByteView());
    return;
  }
  SentPackets& sent = recovery_.GetSent(builder.priority);
  protection_.GetSealingProtector().Seal(
      builder.priority, sent.GetNextNumber(), {},
      payload.writer.Reserve(builder.frames.GetSize() + kPacketTagSize));

  const Instant now = runtime_.GetNow();
  const size_t size = payload.writer.GetSize();
  payload.is_relayed = !identity_.route.empty();
  const bool was_idle = sent.GetBytesInFlight() == 0;
  sent.AddPacket(now, size, builder.frames.GetSize(), builder.is_tracked,
                 std::move(builder.record));
  // A packet that draws no acknowledgment should not draw a link report either.
  payload.urgency = builder.is_tracked || IsPaced(builder.priority) ? ReportUrgency::kPrompt
                                                                    : ReportUrgency::kNone;
  if (builder.is_tracked) {
    HandleTrackedPacketSent(size, was_idle);
  }
}

void Circuit::HandleTrackedPacketSent(size_t size, bool was_idle) {
  recovery_.GetHealth().HandlePacketSent(runtime_.GetNow(), size);
  if (was_idle || !recovery_timer_.IsArmed()) {
    ArmRecoveryTimer();
  }
}

double Circuit::GetRepairBandwidthDelayProduct() const {
  // A shared office is short of CPU time and uplink, however fast the route is.
  if (owner_.GetLimits().is_responder_shared) {
    return 0;
  }
  const auto get_rate = [](const HopMetrics& hop) {
    return std::max(hop.allowed_rate, hop.available_rate);
  };
  Bandwidth rate = get_rate(next_hop_->GetOutboundMetrics());
  for (const HopMetrics& hop : telemetry_.GetOutboundHops() | std::views::drop(1)) {
    rate = std::min(rate, get_rate(hop));
  }
  const bool is_loaded =
      interactive_delivery_rate_.GetRate(runtime_.GetNow()) >= rate * kMaxCheapRepairLoad;
  return is_loaded ? 0 : rate.GetBytesIn(GetMinRtt());
}

LossStatistics Circuit::GetOutboundLoss() const {
  const LossStatistics loss = telemetry_.GetOutboundLoss(next_hop_->GetOutboundLoss());
  return owner_.AllowsRedundancy(loss) ? loss : LossStatistics();
}

}  // namespace vantage
