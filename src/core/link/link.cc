#include "link/link.h"

#include <algorithm>
#include <utility>

#include "crypto/packet_protector.h"
#include "link/tcp_fallback.h"
#include "wire/circuit_packet.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

// Longer than the transport holds an acknowledgment, so that the report normally rides on one.
constexpr Duration kPromptReportDelay = 24ms;
constexpr Duration kLazyReportDelay = 100ms;
// Unreported packets that make a report due lazily, and at once.
constexpr size_t kLazyReportCount = 8;
constexpr size_t kImmediateReportCount = 128;

constexpr Duration kDelayJump = 4ms;
// More than the batches of a few senders queue.
constexpr Duration kBatchDelayJump = 20ms;

// A peer that does not answer a probe counts as silent once it has sent nothing for this long.
constexpr Duration kMinSilenceTime = 300ms;
// A request of 20 KB with its repair packets.
constexpr size_t kMaxFirstFlightCount = 32;
// A packet that arrives this long after its successors would only make a dead peer seem alive.
constexpr Duration kMaxReorderTime = 2s;
// A quarter of the range of a compact sequence number.
constexpr uint64_t kMaxLaneLag = uint64_t{1} << (kCompactSequenceBits - 2);
constexpr Duration kMinProbeInterval = 150ms;
// Bulk stops when a report is overdue by this much, which bounds what an outage leaves in flight.
constexpr Duration kStallMargin = 50ms;
// One reply of 20 KB with its repair packets, in base-sized datagrams.
constexpr int64_t kUnvalidatedAllowance = 48 * 1024;

constexpr Duration kJitterProbeInterval = 16ms;

constexpr size_t kMinBulkPayloadSize = CircuitHeader::kMaxMinimalSize + kPacketTagSize;

// A probe of the jitter cannot carry its urgency, which would make it a compact packet.
ReportUrgency SelectUrgency(const LinkHeader& header, size_t payload_size, bool is_immediate) {
  if (is_immediate) {
    return ReportUrgency::kImmediate;
  }
  const bool is_jitter_probe =
      header.payload_kind == PayloadKind::kCircuitBulk && payload_size == 0;
  return is_jitter_probe ? ReportUrgency::kLazy : header.urgency;
}

LinkMac DeriveMac(const Secret& secret, bool is_initiator_sending) {
  return LinkMac(DeriveSecret(secret, is_initiator_sending ? "link initiator" : "link responder"));
}

}  // namespace

Link::Link(LinkContext& context, Owner& owner, Parameters parameters)
    : context_(context),
      owner_(owner),
      id_(parameters.id),
      address_(parameters.address),
      peer_certificate_(std::move(parameters.peer_certificate)),
      peer_setup_key_(parameters.peer_setup_key),
      send_mac_(DeriveMac(parameters.secret, !parameters.hello.empty())),
      receive_mac_(DeriveMac(parameters.secret, parameters.hello.empty())),
      hello_(std::move(parameters.hello)),
      // Below half the range, so that the peer expands the first truncated number correctly.
      path_(context, id_, context.runtime.GetRandom()() >> (65 - kSequenceBits)),
      last_receive_time_(context.runtime.GetNow()),
      report_timer_(context.runtime, [this] { HandleReportTimer(); }),
      liveness_timer_(context.runtime, [this] { HandleLivenessTimer(); }),
      calibration_timer_(context.runtime, [this] { HandleCalibrationTimer(); }) {
  StartAddressValidation();
}

void Link::StartAddressValidation() {
  validation_sequence_ = path_.GetNextSequence();
  unvalidated_allowance_ = kUnvalidatedAllowance;
}

// `packet` excludes the tag. The end-to-end tag stands in for the ciphertext of large data packets.
LinkTag Link::ComputeTag(const LinkMac& mac, uint64_t sequence, const LinkHeader& header,
                         ByteView packet, size_t payload_size) {
  const size_t header_size = header.GetEncodedSize();
  const bool skips_ciphertext = header.payload_kind == PayloadKind::kCircuitBulk ||
                                (header.payload_kind == PayloadKind::kCircuit &&
                                 HasMinimalInteractiveHeader(packet.subspan(header_size)));
  if (!skips_ciphertext || payload_size < kMinBulkPayloadSize) {
    return mac.ComputeTag(sequence, packet);
  }
  return mac.ComputeTag(sequence, packet.first(header_size + CircuitHeader::kMaxMinimalSize),
                        packet.subspan(header_size + payload_size - kPacketTagSize));
}

// No packet is empty, so the token is no packet's tag.
PreemptionToken Link::ComputePreemptionToken(Direction direction) const {
  const LinkTag tag =
      (direction == Direction::kOutbound ? send_mac_ : receive_mac_).ComputeTag(0, {});
  return ByteReader(tag).ReadU64();
}

Instant Link::GetReleaseTime(Priority priority) {
  const Instant now = context_.runtime.GetNow();
  UpdateTransport();
  if (IsDown() && !IsPaced(priority)) {
    // A packet that waited here could never time out. Probes keep to the allowance.
    return now;
  }
  if (validation_sequence_ && !IsAwaitingPeer() && unvalidated_allowance_ <= 0) {
    return kDistantFuture;
  }
  if (IsPaced(priority) && IsHoldingBulk()) {
    return kDistantFuture;
  }
  if (tunnel_ != 0) {
    return GetTunnelReleaseTime(priority);
  }
  if (!context_.tuning.link_control) {
    return now;
  }
  const Instant window_time = GetWindowReleaseTime(priority);
  return window_time > now ? window_time : path_.GetPacer().GetReleaseTime(now, priority);
}

// The window waits only for a report that is due. Behind a silent peer, requests must leave and
// time out, so that their circuits fail over.
Instant Link::GetWindowReleaseTime(Priority priority) const {
  if (unanswered_since_ == kDistantFuture) {
    return kDistantPast;
  }
  const Instant silence_time =
      IsPaced(priority) ? kDistantFuture
                        : std::max(GetProbeDeadline(), last_receive_time_ + kMinSilenceTime);
  return std::min(path_.GetWindowReleaseTime(priority), silence_time);
}

bool Link::IsHoldingBulk() const {
  const Instant now = context_.runtime.GetNow();
  const Instant deadline = GetReportDeadline() + kStallMargin;
  // Round trips omit the wait in the peer's socket, so each report of a late peer seems overdue.
  return !is_up_ || (now > deadline && now > deadline + owner_.GetPeerLoad().GetInputWaitMargin());
}

bool Link::IsPeerSilent() const {
  return context_.runtime.GetNow() - last_receive_time_ > kMinSilenceTime &&
         (probe_count_ > 0 || IsTunnelReportOverdue());
}

// Retransmissions from thousands of nodes would keep an overloaded office from recovering. While
// the peer is silent they are dropped here, except for one now and then; the link's probes go on.
bool Link::IsSuppressingPackets() const {
  return IsPeerSilent() && context_.runtime.GetNow() < suppression_end_;
}

size_t Link::SendPacket(PacketSource& source) {
  const bool is_suppressed = IsSuppressingPackets() || IsDroppedAtTunnel(source.GetPriority());
  // Any one packet of a first flight may be the first to arrive.
  if (IsAwaitingPeer() && !IsDown() && !is_suppressed) {
    SendHello();
  }
  const size_t max_datagram_size = path_.GetMtu().GetMaxDatagramSize();
  OutgoingPayload payload = StartPacket(
      max_datagram_size - (IsPaced(source.GetPriority()) ? kCompactOverhead : kOverhead));
  if (source.GetPriority() == Priority::kLargeMessage) {
    payload.lead_time = path_.GetPacer().GetLargeMessagePacer().GetLeadTime();
  } else if (source.GetPriority() == Priority::kBulk) {
    payload.preemption_end_time = path_.GetPacer().GetPreemptionEndTime();
  }
  source.WritePacket(payload);
  if (payload.writer.GetSize() == 0) {
    return 0;
  }
  if (IsAwaitingPeer() && probe_count_ <= 1 && payload.kind == PayloadKind::kCircuit &&
      first_flight_.size() < kMaxFirstFlightCount) {
    first_flight_.push_back(CopyBytes(payload.writer.GetWritten()));
  }
  if (is_suppressed || (IsDown() && validation_sequence_ && unvalidated_allowance_ <= 0)) {
    return payload.writer.GetSize();
  }
  if (IsPeerSilent()) {
    suppression_end_ = context_.runtime.GetNow() +
                       context_.runtime.GetRandom().DrawInterval(GetLimits().silent_send_interval);
  }
  // A message that carries a due report is usually a reply, which ends the exchange.
  if (payload.kind == PayloadKind::kMessage && is_up_ && report_timer_.IsArmed()) {
    payload.urgency = ReportUrgency::kNone;
  }
  const bool avoids_gso = !path_.TryUseGso(source.GetPriority());
  if (std::exchange(has_avoided_gso_, avoids_gso) || avoids_gso) {
    context_.sink.EndGsoBatch();
  }
  return FinishPacket(source.GetPriority(), payload, max_datagram_size);
}

OutgoingPayload Link::StartPacket(size_t max_payload_size) {
  UpdateTransport();
  return {ByteWriter(context_.sink.GetBuffer().subspan(LinkHeader::kSize, max_payload_size))};
}

LinkHeader Link::BuildHeader(Priority priority, const OutgoingPayload& payload, bool has_report) {
  const Instant now = context_.runtime.GetNow();
  const bool is_own_batch =
      priority == Priority::kBulk && context_.load.GetBulkThrottle().IsBatching();
  return {.payload_kind = payload.kind,
          .urgency = payload.urgency,
          .is_reply_fragment = payload.is_reply_fragment,
          .has_report = has_report,
          .is_competing =
              context_.tuning.link_control && path_.GetPacer().GetController().IsCompeting(),
          .is_batched = payload.is_batched || is_own_batch,
          .link_id = id_,
          .sequence = static_cast<uint32_t>(path_.GetNextSequence()),
          .timestamp = ToTimestamp(now),
          .demand = demand_encoder_.Encode(
              path_.GetPacer().IsRateLimited(now) ? owner_.GetDemandWeight() : 0),
          .is_large_message = priority == Priority::kLargeMessage,
          .has_large_backlog = path_.GetPacer().HasLargeBacklog(now),
          .is_preempting = path_.GetPacer().IsPreempting(),
          .load = context_.load.GetLoad(now)};
}

size_t Link::FinishPacket(Priority priority, const OutgoingPayload& payload,
                          size_t max_datagram_size) {
  const Instant now = context_.runtime.GetNow();
  const uint64_t sequence = path_.GetNextSequence();
  const size_t payload_size = payload.writer.GetSize();
  const bool has_report = path_.GetUnreportedCount() > 0 &&
                          kOverhead + payload_size + path_.GetReportSize() <= max_datagram_size;

  const LinkHeader header = BuildHeader(priority, payload, has_report);
  ByteWriter writer(context_.sink.GetBuffer());
  WriteLinkHeader(header, writer);
  const MutableByteView payload_bytes = writer.Reserve(payload_size);
  if (header.IsCompact()) {  // StartPacket() has left room for a full header.
    std::ranges::copy(payload.writer.GetWritten(), payload_bytes.begin());
  }
  if (has_report) {
    WriteDelayReport(path_.TakeReport(), writer);
    report_timer_.Cancel();
    ScheduleReport(ReportUrgency::kPrompt);  // For the packets behind a gap.
  }
  const LinkTag tag = ComputeTag(send_mac_, sequence, header, writer.GetWritten(), payload_size);
  writer.WriteBytes(ByteView(tag).first(GetTagSize(header)));

  if (context_.tuning.hop_repair && payload.is_relayed && priority == Priority::kInteractive &&
      !path_.IsTcp()) {
    hop_repair_.AddPacket(sequence, payload.writer.GetWritten());
  }
  const size_t ip_size = TransmitPacket(priority, payload.kind, writer.GetSize());
  path_.HandlePacketSent(priority, payload.urgency, writer.GetSize(), ip_size);
  unvalidated_allowance_ -= static_cast<int64_t>(ip_size);
  if (payload.urgency >= ReportUrgency::kPrompt) {
    last_eliciting_sequence_ = sequence;
    unanswered_since_ = std::min(unanswered_since_, now);
    if (!liveness_timer_.IsArmed()) {
      liveness_timer_.ArmAt(std::max(GetProbeDeadline(), now + (IsDown() ? 1s : 0s)));
    }
  }
  return ip_size;
}

void Link::SendControlPacket(ReportUrgency urgency, PayloadKind kind, size_t padded_size) {
  const size_t max_datagram_size = padded_size > 0 ? padded_size : kBaseDatagramSize;
  OutgoingPayload payload = StartPacket(max_datagram_size - kOverhead);
  payload.kind = kind;
  payload.urgency = urgency;
  if (padded_size > 0) {
    std::ranges::fill(payload.writer.Reserve(payload.writer.GetRemainingSize()), 0);
  }
  if (path_.HasGsoFailed()) {
    context_.sink.EndGsoBatch();
    has_avoided_gso_ = true;
  }
  FinishPacket(Priority::kUrgent, payload, max_datagram_size);
}

void Link::SendHello() {
  std::ranges::copy(hello_, context_.sink.GetBuffer().begin());
  context_.SendDatagram(address_, Priority::kUrgent, hello_.size());
}

void Link::SendProbe() {
  last_probe_time_ = context_.runtime.GetNow();
  if (IsAwaitingPeer()) {
    SendHello();
  }
  // A new route may drop the address that the peer dialled, so the host chooses the source of every
  // second unanswered probe. The peer follows one that arrives.
  was_probe_unpinned_ = probe_count_ > 0 && !was_probe_unpinned_;
  const IpAddress local =
      std::exchange(address_.local, was_probe_unpinned_ ? IpAddress() : address_.local);
  SendControlPacket(ReportUrgency::kImmediate);
  address_.local = local;
}

std::optional<IncomingPayload> Link::HandleDatagram(Instant receive_time,
                                                    const AddressPair& address,
                                                    const LinkHeader& header,
                                                    MutableByteView datagram) {
  const size_t tag_size = GetTagSize(header);
  if (datagram.size() < header.GetEncodedSize() + tag_size) {
    return std::nullopt;
  }
  const MutableByteView packet = datagram.first(datagram.size() - tag_size);
  const MutableByteView body = packet.subspan(header.GetEncodedSize());
  DelayReport report;
  const std::optional<size_t> payload_size =
      header.has_report ? ParseTrailingDelayReport(body, report) : body.size();
  const uint64_t expected_sequence = replay_window_.GetNextExpected();
  // One lane of a tunnel can lag the other by more than the replay window.
  uint64_t& lane_end =
      lane_sequence_ends_[header.payload_kind == PayloadKind::kCircuitBulk ? 1 : 0];
  const uint64_t sequence = ExpandTruncatedNumber(
      header.sequence, header.GetSequenceBits(),
      address.tunnel != 0 ? std::max(lane_end + kMaxLaneLag, expected_sequence) - kMaxLaneLag
                          : expected_sequence);
  const bool is_fresh =
      replay_window_.IsFresh(sequence) || (address.tunnel != 0 && sequence >= lane_end);
  const bool is_stale =
      sequence < expected_sequence && receive_time - last_in_order_time_ > kMaxReorderTime;
  if (!payload_size || is_stale || !is_fresh) {
    return std::nullopt;
  }
  const LinkTag tag = ComputeTag(receive_mac_, sequence, header, packet, *payload_size);
  if (!IsEqualConstantTime(datagram.last(tag_size), ByteView(tag).first(tag_size))) {
    return std::nullopt;
  }
  replay_window_.Insert(sequence);
  lane_end = std::max(lane_end, sequence + 1);
  last_receive_time_ = context_.runtime.GetNow();
  hello_ = {};
  first_flight_ = std::vector<Bytes>();

  const bool has_moved = sequence >= expected_sequence && address.remote != address_.remote;
  if (sequence >= expected_sequence) {
    address_ = address;
    last_in_order_time_ = receive_time;
  }
  if (has_moved) {
    StartAddressValidation();
  }
  UpdateTransport();
  path_.GetMtu().HandlePacketReceived(datagram.size(),
                                      header.payload_kind == PayloadKind::kPadding);
  const Duration queue_delay =
      path_.HandlePacketReceived(receive_time, header, sequence,
                                 GetIpSize(address.remote, datagram.size()), address.tunnel != 0);
  // After a drop in capacity, every millisecond that the sender does not know queues many more.
  const bool has_delay_jumped =
      header.urgency == ReportUrgency::kPrompt && header.demand != 0 &&
      sequence >= expected_sequence &&
      queue_delay > alarm_delay_ +
                        (context_.runtime.GetBatchGrid().IsActive() ? kBatchDelayJump : kDelayJump);
  alarm_delay_ = has_delay_jumped ? queue_delay : std::min(alarm_delay_, queue_delay);
  // A packet that is missing beside an interactive one may be in the sender's HopRepair. Behind a
  // long queue it is not resent, and more reports would only add to the load.
  const bool is_interactive = header.payload_kind == PayloadKind::kCircuit;
  const bool needs_repair =
      (std::exchange(was_last_packet_interactive_, is_interactive) || is_interactive) &&
      sequence > expected_sequence && queue_delay < kLongQueueDelay && context_.tuning.hop_repair &&
      !path_.IsTcp() && !header.load.is_shared && !context_.load.GetLoad(receive_time).is_shared;
  ScheduleReport(SelectUrgency(header, *payload_size, has_delay_jumped || needs_repair));
  if (header.has_report) {
    HandleReport(report);
  }
  ReportUdpLosses();
  const Duration own_queue_delay = header.is_competing ? Duration() : queue_delay;
  const LinkController& controller = path_.GetPacer().GetController();
  owner_.GetPeerLoad().SetQueueDelay(
      own_queue_delay + (controller.IsCompeting() ? Duration() : controller.GetQueueDelay()));
  if (has_moved) {
    SendControlPacket(ReportUrgency::kImmediate, PayloadKind::kAddressChange);
  } else if (!is_up_ && last_receive_time_ - last_probe_time_ > kMinProbeInterval) {
    SendProbe();
  }
  return IncomingPayload{header.payload_kind, header.urgency,  body.first(*payload_size),
                         receive_time,        own_queue_delay, header.is_batched};
}

void Link::ScheduleReport(ReportUrgency urgency) {
  const Instant now = context_.runtime.GetNow();
  const size_t count = path_.GetUnreportedCount();
  if (path_.GetReportBuilder().IsEmpty()) {
    return;
  }
  // An overloaded node's acknowledgments wait in the scheduler, and can carry the report.
  if (context_.load.IsLate(now)) {
    urgency = std::min(urgency, ReportUrgency::kLazy);
  }
  if (urgency == ReportUrgency::kImmediate || count >= kImmediateReportCount) {
    report_timer_.ArmNoLaterThan(now);
  } else if (const BatchGrid& grid = context_.runtime.GetBatchGrid();
             urgency == ReportUrgency::kPrompt && grid.IsActive() &&
             !(was_last_packet_interactive_ && context_.load.HasManyLinks())) {
    // An acknowledgment of bulk that leaves at the feedback time carries the report. That time may
    // precede the acknowledgment of a request that has waited in the socket of a large office.
    report_timer_.ArmNoLaterThan(
        std::max(now, grid.GetFeedbackTime(last_in_order_time_ + kPromptReportDelay)) +
        kPacingTick);
  } else if (urgency == ReportUrgency::kPrompt) {
    report_timer_.ArmNoLaterThan(now + kPromptReportDelay);
  } else if (urgency == ReportUrgency::kLazy || count >= kLazyReportCount) {
    report_timer_.ArmNoLaterThan(now + kLazyReportDelay + (2 * context_.shedder.GetAckDelay(now)));
  }
}

void Link::HandleReportTimer() {
  ReportBuilder& builder = path_.GetReportBuilder();
  builder.DetectLosses(context_.runtime.GetNow());
  if (builder.GetPacketCount() > 0) {
    SendControlPacket(ReportUrgency::kNone);
  } else {
    report_timer_.ArmAt(builder.GetLossDeadline());
  }
}

void Link::HandleReport(const DelayReport& report) {
  const std::optional<uint64_t> sequence = path_.HandleReport(report, owner_.GetDemandWeight());
  if (!sequence) {
    return;
  }
  if (validation_sequence_ && *sequence >= *validation_sequence_) {
    validation_sequence_.reset();
    has_been_up_ = true;
    is_unknown_at_peer_ = false;
  }
  if (tunnel_ != 0 && !validation_sequence_) {
    context_.tcp->GetTunnels().ConfirmMember(tunnel_);
  }
  probe_count_ = 0;
  has_lost_tunnel_ = false;
  ResendLostPayloads(report, *sequence);
  if (*sequence >= last_eliciting_sequence_) {
    unanswered_since_ = kDistantFuture;
    liveness_timer_.Cancel();
  } else {
    unanswered_since_ = path_.GetOldestElicitingTime();
    liveness_timer_.ArmAt(GetProbeDeadline());
  }
  if (has_been_up_ && IsWorthCalibrating()) {
    calibration_timer_.ArmNoLaterThan(
        std::max(path_.GetMtu().GetProbeTime(), context_.runtime.GetNow() + kJitterProbeInterval));
  }
  UpdateState();
  owner_.HandleLinkFeedback();
}

// A payload is resent once, and never into a queue that may have dropped it.
void Link::ResendLostPayloads(const DelayReport& report, uint64_t last_sequence) {
  const size_t max_datagram_size = path_.GetMtu().GetMaxDatagramSize();
  for (const Bytes& lost_payload : hop_repair_.TakeLostPayloads(report, last_sequence)) {
    const size_t datagram_size = kOverhead + lost_payload.size();
    if (datagram_size <= max_datagram_size && !path_.IsOverflowing() &&
        owner_.GetPeerLoad().TryChargeCopy() &&
        context_.try_charge_resend(kIpv4Overhead + datagram_size)) {
      OutgoingPayload payload = StartPacket(lost_payload.size());
      payload.writer.WriteBytes(lost_payload);
      context_.sink.EndGsoBatch();
      has_avoided_gso_ = true;
      FinishPacket(Priority::kInteractive, payload, max_datagram_size);
    }
  }
}

// The answer is not authenticated, and may come from another member that has taken over the peer's
// address. A report of any later packet refutes it.
void Link::HandleUnknownAtPeer() {
  is_unknown_at_peer_ = true;
  StartAddressValidation();
  UpdateState();
}

Instant Link::GetReportDeadline() const {
  return unanswered_since_ + path_.GetRtt().GetUpperBound() + kPromptReportDelay +
         GetRetransmissionDelay();
}

Instant Link::GetProbeDeadline() const { return GetReportDeadline() + GetLimits().liveness_margin; }

void Link::HandleLivenessTimer() {
  const Instant now = context_.runtime.GetNow();
  const LinkLimits limits = GetLimits();
  const Instant deadline = std::max(GetProbeDeadline(), owner_.GetPeerLoad().GetRetryTime());
  if (now < deadline) {
    liveness_timer_.ArmAt(deadline);
    return;
  }
  if (is_unknown_at_peer_) {
    return;
  }
  if (context_.shedder.IsDroppingInput(now)) {
    liveness_timer_.ArmAfter(LoadShedder::kTimeoutDelay);
    return;
  }
  owner_.GetPeerLoad().ChargeRetry();
  probe_count_ = std::min(probe_count_ + 1, kMaxProbeCount + 1);
  if ((probe_count_ > 1 || IsOverTcp()) && CanDialTcp()) {
    context_.tcp->HandleSilence(address_.remote);
  }
  SendProbe();
  if (IsDown()) {
    // The next packet that the link sends restarts the timer.
    liveness_timer_.Cancel();
    UpdateState();
    owner_.HandleLinkFeedback();
  } else {
    liveness_timer_.ArmAfter(context_.runtime.GetRandom().DrawInterval(
        std::max(kMinProbeInterval, path_.GetRtt().GetUpperBound()) +
            (probe_count_ * limits.probe_backoff),
        0.2));
  }
}

// A shared office has thousands of links that carry a few requests a minute.
bool Link::IsWorthCalibrating() const {
  return path_.GetSentBytes() >= GetLimits().min_calibrated_bytes || path_.GetMtu().IsBelowBase();
}

// Spaced probes show the jitter of the idle path, which load would hide. MTU probes follow.
void Link::HandleCalibrationTimer() {
  const Instant now = context_.runtime.GetNow();
  if (!is_up_) {
    return;
  }
  if (context_.shedder.IsDroppingInput(now)) {
    calibration_timer_.ArmAfter(LoadShedder::kTimeoutDelay);
    return;
  }
  if (jitter_probe_count_ < GetLimits().jitter_probe_count) {
    ++jitter_probe_count_;
    // This kind lets the peer read it late, with its bulk.
    SendControlPacket(ReportUrgency::kNone, PayloadKind::kCircuitBulk);
    calibration_timer_.ArmLazilyAt(
        now + context_.runtime.GetRandom().DrawInterval(kJitterProbeInterval, 0.4));
    return;
  }
  MtuDiscovery& mtu = path_.GetMtu();
  if (now >= mtu.GetProbeTime()) {
    const size_t upper_limit = static_cast<size_t>(kFullPacketSize) - GetIpSize(address_.remote, 0);
    const std::vector<size_t> sizes =
        mtu.TakeProbeSizes(now, upper_limit, path_.GetRtt().GetUpperBound() + kLazyReportDelay);
    for (const size_t size : sizes) {
      SendControlPacket(ReportUrgency::kNone, PayloadKind::kPadding, size);
    }
    if (!sizes.empty()) {
      SendControlPacket(ReportUrgency::kPrompt);
    }
  }
  calibration_timer_.ArmAt(mtu.GetProbeTime());
}

void Link::UpdateState() {
  const bool is_up = has_been_up_ && !IsDown();
  if (is_up != is_up_) {
    is_up_ = is_up;
    owner_.HandleLinkStateChange(*this);
  }
}

}  // namespace vantage
