#include "link/link_path.h"

#include <algorithm>

#include "base/prefetch.h"
#include "link/tcp_fallback.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

constexpr size_t kMaxUnreportedCount = 1 << 16;
constexpr size_t kBlackHoleLossCount = 7;
constexpr Duration kOverflowDelay = 50ms;
// More loss is probably the downlink's own overflow, which a higher rate limit would prolong.
constexpr double kMaxCompensatedLoss = 0.03;
// Beyond its own length, an incast is remembered for a round trip and the gap between two requests.
constexpr Duration kIncastMemory = 500ms;
// Several reports of a busy link.
constexpr Duration kRateCapWaitLifetime = 100ms;
// Round trips have shown a longer queue by then, and a failover must not wait for it.
constexpr Duration kMaxIncastDelay = 400ms;
// Urgent packets may take this part of the link's receive rate beyond its DeliveryWindow. Without
// acknowledgments and limits, the senders behind a relay would resend and keep opening streams.
constexpr double kFeedbackFraction = 0.25;
// From this rate, a system call per packet would cost more than wrong trains do.
constexpr Bandwidth kMinUnconditionalGsoRate = Bandwidth::FromMbps(300);
// A policer drops without a queue.
constexpr Duration kMaxPolicerDelay = 10ms;
// Over TCP, a later packet has probably waited for a retransmission.
constexpr Duration kMaxUnblockedDelay = 15ms;
// A tunnel counts as full for this long after it has refused a packet.
constexpr Duration kFullTunnelMemory = 500ms;
// What a tunnel that is not full is assumed to carry, unless it carries half of that already.
constexpr Bandwidth kMinTunnelRate = Bandwidth::FromMbps(20);
// A relayed circuit under its share may exceed its rate by this factor. Small packets need much of
// that for their headers and copies.
constexpr double kCircuitHeadroom = 4;

}  // namespace

LinkPath::LinkPath(LinkContext& context, LinkId link_id, uint64_t first_sequence, bool is_tcp)
    : context_(context),
      link_id_(link_id),
      is_tcp_(is_tcp),
      pacer_(context.runtime),
      first_unreported_(first_sequence) {}

bool LinkPath::TryUseGso(Priority priority) {
  // Repair packets and copies help only if the packets of a flight are lost independently.
  if (priority != Priority::kBulk && HasBatchLoss()) {
    return false;
  }
  const Instant now = context_.runtime.GetNow();
  if (HasGsoFailed() && (priority != Priority::kBulk || !gso_fallback_.TryJoinTrial(now))) {
    return false;
  }
  const bool is_unconditional = context_.load.GetLoad(now).is_shared || pacer_.HasLongTurns() ||
                                context_.uplink.GetTick().IsLong() ||
                                context_.runtime.GetBatchGrid().IsActive() ||
                                pacer_.GetController().GetRate() > kMinUnconditionalGsoRate;
  is_next_policy_gso_ = !is_unconditional && priority == Priority::kBulk && !HasBatchLoss() &&
                        pacer_.FillsNarrowestHop() && gso_policy_.TryUseGso(now);
  is_next_gso_ = is_unconditional || is_next_policy_gso_;
  return is_next_gso_;
}

void LinkPath::HandlePacketSent(Priority priority, ReportUrgency urgency, size_t datagram_size,
                                size_t ip_size) {
  const Instant now = context_.runtime.GetNow();
  if (sent_packets_.size() == kMaxUnreportedCount) {
    DropOldestPacket();
  }
  // The reply took their place, so the controller must see no drop in rate.
  sent_bytes_ += pacer_.TakeSkippedBytes();
  PushGrowing(
      sent_packets_,
      {now, sent_bytes_, static_cast<uint16_t>(datagram_size), static_cast<uint16_t>(ip_size),
       pacer_.HandlePacketSent(now, priority, ip_size), std::exchange(is_next_gso_, false),
       std::exchange(is_next_policy_gso_, false), urgency >= ReportUrgency::kPrompt,
       static_cast<uint16_t>(context_.uplink.GetBurstDelay() / 1us)});
  if (priority == Priority::kUrgent && datagram_size >= kLargePacketSize) {
    large_urgent_end_ = GetNextSequence();
  }
  sent_bytes_ += ip_size;
  unreported_bytes_ += static_cast<uint32_t>(ip_size);
  send_rate_.Add(now, static_cast<double>(ip_size));
}

size_t LinkPath::GetMaxRunLength() {
  const Instant now = context_.runtime.GetNow();
  return window_.IsActive(now) || HasGsoFailed() || sent_packets_.empty() ||
                 !sent_packets_.back().is_gso
             ? 0
             : std::min(pacer_.GetMaxRunLength(now), kMaxUnreportedCount - sent_packets_.size());
}

void LinkPath::HandleRunSent(size_t packet_count, size_t datagram_size, size_t ip_size) {
  const Instant now = context_.runtime.GetNow();
  for (size_t index = 0; index < packet_count; ++index) {
    PushGrowing(sent_packets_, {now, sent_bytes_, static_cast<uint16_t>(datagram_size),
                                static_cast<uint16_t>(ip_size), pacer_.HandleRunPacketSent(ip_size),
                                /*is_gso=*/true, /*is_policy_gso=*/false});
    sent_bytes_ += ip_size;
  }
  const size_t total_size = packet_count * ip_size;
  pacer_.FinishRun(now, total_size);
  unreported_bytes_ += static_cast<uint32_t>(total_size);
  send_rate_.Add(now, static_cast<double>(total_size));
}

void LinkPath::PrefetchState() const {
  report_builder_.PrefetchState();
  PrefetchFront(sent_packets_);
  pacer_.GetController().PrefetchState();
}

void LinkPath::DropOldestPacket() {
  unreported_bytes_ -= sent_packets_.front().ip_size;
  sent_packets_.pop_front();
  ++first_unreported_;
}

Instant LinkPath::GetOldestUnreportedTime() const {
  return sent_packets_.empty() ? kDistantFuture : sent_packets_.front().send_time;
}

Instant LinkPath::GetOldestElicitingTime() const {
  const auto packet = std::ranges::find_if(sent_packets_, &SentPacket::is_eliciting);
  return packet == sent_packets_.end() ? kDistantFuture : packet->send_time;
}

Instant LinkPath::GetWindowReleaseTime(Priority priority) const {
  const Instant now = context_.runtime.GetNow();
  const double feedback_bytes =
      priority == Priority::kUrgent && window_.IsActive(now)
          ? kFeedbackFraction * receive_rate_.GetRate(now).GetBytesIn(model_.GetRtt().GetLatest())
          : 0;
  return window_.GetReleaseTime(priority, unreported_bytes_ - feedback_bytes);
}

std::optional<uint64_t> LinkPath::HandleReport(const DelayReport& report, double bulk_weight) {
  const uint64_t first =
      ExpandTruncatedNumber(report.first_sequence, kSequenceBits, first_unreported_);
  const uint64_t end = first + report.offsets.size();
  if (end <= first_unreported_ || end > GetNextSequence() || report.offsets.empty() ||
      report.offsets.back() == DelayReport::kMissing) {
    return std::nullopt;
  }
  // The fate of packets in a report that was lost stays unknown.
  while (first_unreported_ < first) {
    DropOldestPacket();
    was_previous_delivered_ = false;
  }
  LinkController& controller = pacer_.GetController();
  controller.SetPath(model_.GetOutboundProperties());
  const Instant now = context_.runtime.GetNow();
  if (report.incast_delay > Duration::zero()) {
    peer_incast_delay_ = std::min(report.incast_delay, kMaxIncastDelay);
    peer_incast_end_time_ = now + peer_incast_delay_ + kIncastMemory;
  }
  pacer_.SetInteractiveLimit(report.interactive_limit);
  pacer_.SetManyPeers(context_.load.GetLoad(now).is_shared);
  pacer_.SetTurnLength(context_.turn_length);
  pacer_.SetTick(context_.uplink.GetTick());
  pacer_.SetUplinkShared(context_.uplink.IsShapingManyLinks(now));
  pacer_.SetBatching(context_.load.GetBulkThrottle().IsBatching());
  const Bandwidth uplink_capacity =
      context_.uplink.GetEstimator().GetCapacity().value_or(Bandwidth::Unlimited());
  if (is_peer_busy_ && pacer_.IsSendingBulk(now)) {
    // Trains pass the shaper of an access link at its line rate.
    context_.turn_length_selector.AddBusyPeer(
        now,
        std::min({GetBottleneckBandwidth(Direction::kOutbound), uplink_capacity, report.capacity}));
  }
  pacer_.GetLargeMessagePacer().SetAccessLinks(
      {.uplink_capacity = uplink_capacity,
       .downlink_capacity = report.capacity,
       .is_uplink_limiting = context_.uplink.IsLimiting(now)});
  // Requests that have exceeded the capacity without a queue show that it has risen.
  controller.SetAccessCapacities(std::max(context_.uplink.GetEstimator().GetConfirmedCapacity(now),
                                          context_.uplink.GetInteractiveShaper(now).GetRate()),
                                 report.capacity);
  controller.SetOwnQueue(report.incast_delay > Duration::zero() ||
                         context_.uplink.GetEstimator().HasOwnQueue());
  controller.SetDemand(pacer_.GetUtilization(now), bulk_weight);
  controller.SetReceiverBusy(is_peer_busy_ && pacer_.HasLongTurns());
  controller.SetReceiverLimit(now, report.rate_limit);

  // The two directions' delays add up to a round trip, which resolves the timestamps' wrap-around.
  const Duration inbound_delay = model_.GetDelays().GetLatestDelay(Direction::kInbound);
  const Duration base_delay = ExpandTimestampDifference(report.base_delay_ticks, -inbound_delay);
  const SampledLink link = DescribeForUplink();
  const bool is_black_hole = ShowsBlackHole(report, first);
  // The packets of a turn have one send time.
  std::pair<Instant, Duration> host_delay(kDistantPast, {});
  while (first_unreported_ < end) {
    if (const Instant send_time = sent_packets_.front().send_time; send_time != host_delay.first) {
      host_delay = {send_time, context_.sink.GetSendDelay(send_time)};
    }
    const uint16_t offset = report.offsets[first_unreported_ - first];
    HandleFeedback(sent_packets_.front(), link, is_black_hole, host_delay.second,
                   offset == DelayReport::kMissing
                       ? std::nullopt
                       : std::optional(base_delay + (offset * DelayReport::kOffsetUnit)));
    DropOldestPacket();
  }
  ShrinkIfSparse(sent_packets_);
  model_.GetRtt().AddSample(model_.GetDelays().GetLatestDelay(Direction::kOutbound) +
                            inbound_delay);
  return end - 1;
}

SampledLink LinkPath::DescribeForUplink() {
  const Instant now = context_.runtime.GetNow();
  const LinkController& controller = pacer_.GetController();
  BottleneckBandwidth bandwidth = controller.GetPath().bandwidth;
  // The meter lags a link that ramps up, and the allowed rate overstates one that is held
  // elsewhere.
  Bandwidth rate = pacer_.IsRateLimited(now) ? controller.GetRate() : send_rate_.GetRate(now);
  if (bandwidth.mean && pacer_.GetLargeMessagePacer().HasOnlyLargeMessages(now)) {
    const Bandwidth capacity = pacer_.GetLargeMessageCapacity();
    // The uplink's provisional limit must not hold them to trains that jitter has stretched.
    bandwidth.mean = std::max(*bandwidth.mean, capacity);
    // Their queue in a full downlink must not be taken for the uplink's.
    rate = controller.GetReceiverLimit() < capacity ? std::max(rate, capacity) : rate;
  }
  return {link_id_, pacer_.IsSendingBulk(now) ? rate : Bandwidth(), bandwidth.mean, bandwidth};
}

bool LinkPath::ShowsBlackHole(const DelayReport& report, uint64_t first_sequence) const {
  size_t lost_count = 0;
  for (size_t index = first_unreported_ - first_sequence; index < report.offsets.size(); ++index) {
    if (sent_packets_[first_sequence + index - first_unreported_].datagram_size >=
        kLargePacketSize) {
      if (report.offsets[index] != DelayReport::kMissing) {
        return false;
      }
      ++lost_count;
    }
  }
  return lost_count >= kBlackHoleLossCount;
}

// A packet that is reported as lost has only been overtaken on the other lane.
void LinkPath::HandleTcpFeedback(const SentPacket& packet, std::optional<Duration> delay) {
  const Instant now = context_.runtime.GetNow();
  if (!delay) {
    return;
  }
  mtu_.HandleFeedback(now, packet.send_time, packet.datagram_size, false);
  PacketFeedback feedback{.sample = {packet.send_time, *delay, packet.ip_size},
                          .mark = packet.mark};
  feedback.queue_delay =
      model_.GetDelays().AddSample(now, Direction::kOutbound, feedback.sample, false, false);
  feedback.unfiltered_delay =
      model_.GetDelays().GetLatestUnfilteredQueueDelay(Direction::kOutbound);
  // The shaper must see that the uplink's queue is this link's too, or the UDP links alone would
  // yield to it. A bottleneck bandwidth of zero keeps the link from being a reference link.
  if (!context_.tcp->IsDialling() && feedback.unfiltered_delay.delay < kMaxUnblockedDelay) {
    context_.uplink.HandleFeedback(now, {.id = link_id_, .bottleneck_bandwidth = Bandwidth()},
                                   feedback);
  }
}

void LinkPath::HandleFeedback(const SentPacket& packet, const SampledLink& link, bool is_black_hole,
                              Duration host_delay, std::optional<Duration> delay) {
  if (is_tcp_) {
    HandleTcpFeedback(packet, delay);
    return;
  }
  const Instant now = context_.runtime.GetNow();
  if (gso_fallback_.AddFeedback(packet.send_time, packet.datagram_size, packet.is_gso, !delay)) {
    model_.ResetLoss();
  }
  if (!delay && packet.is_gso && HasGsoFailed()) {
    was_previous_delivered_ = false;
    return;
  }
  // Such a loss says nothing about congestion, and would leave the rate near its minimum.
  const bool is_too_large = !delay && (is_black_hole || mtu_.IsTooLarge(packet.datagram_size));
  if (!delay && !is_too_large && pacer_.GetController().GetQueueDelay() < kMaxPolicerDelay) {
    ++unqueued_loss_counts_[static_cast<size_t>(Direction::kOutbound)];
  }
  // Overflow in an incast or behind a long queue ends with it. MTU probes, and redundancy sized for
  // it, would keep the queue full.
  const bool is_overflowing = IsOverflowing();
  if (delay || !(is_overflowing || window_.IsActive(now))) {
    mtu_.HandleFeedback(now, packet.send_time, packet.datagram_size, !delay);
  }
  PacketFeedback feedback{.sample = {packet.send_time, delay.value_or(Duration()), packet.ip_size},
                          .is_lost = !delay,
                          .preceding_bytes = packet.preceding_bytes,
                          .mark = packet.mark,
                          .burst_delay = packet.burst_delay_us * 1us};
  const bool is_queue_expected = pacer_.GetLargeMessagePacer().ExpectsQueue(packet.send_time);
  feedback.mark.is_behind_burst |= is_queue_expected;
  if (delay) {
    feedback.queue_delay =
        model_.GetDelays().AddSample(now, Direction::kOutbound, feedback.sample,
                                     was_previous_delivered_, !was_previous_delivered_);
    feedback.unfiltered_delay =
        model_.GetDelays().GetLatestUnfilteredQueueDelay(Direction::kOutbound);
    feedback.SubtractHostDelay(host_delay);
  }
  was_previous_delivered_ = delay.has_value();
  // Redundancy for the flights that collide in a deep buffer would make more of them collide.
  const bool is_behind_queue = model_.IsBehindQueue() && !pacer_.GetController().IsCompeting();
  model_.DetectFullBuffer(now, feedback);
  if (!is_too_large || HasFullBuffer()) {
    const Duration gap = packet.send_time - std::exchange(previous_send_time_, packet.send_time);
    if (batch_loss_.AddPacket(packet.send_time, packet.datagram_size, feedback.is_lost)) {
      model_.ResetLoss();
    }
    // Bulk keeps its batches, each of which is one sample of the loss that single packets see.
    const bool continues_batch = HasBatchLoss() && gap == 0s && !packet.mark.is_interactive;
    model_.AddOutcome(feedback, !is_overflowing && !is_behind_queue && !continues_batch,
                      link.bottleneck_bandwidth.value_or(Bandwidth::Unlimited()).GetBytesIn(gap) <=
                          packet.ip_size);
    window_.HandleFeedback(now, feedback, unreported_bytes_, pacer_.GetController().HasOwnQueue(),
                           HasFullBuffer());
    gso_policy_.AddFeedback(feedback, packet.is_policy_gso, pacer_);
    pacer_.GetController().HandleFeedback(now, feedback);
    pacer_.GetLargeMessagePacer().HandleFeedback(feedback, pacer_.GetController());
    if (!is_queue_expected) {
      context_.uplink.HandleFeedback(now, link, feedback);
    }
  }
}

Duration LinkPath::HandlePacketReceived(Instant receive_time, const LinkHeader& header,
                                        uint64_t sequence, size_t ip_size, bool is_from_tcp) {
  const Instant now = context_.runtime.GetNow();
  const Duration delay =
      ExpandTimestampDifference(ToTimestamp(receive_time) - header.timestamp,
                                model_.GetDelays().GetLatestDelay(Direction::kInbound));
  const bool follows_loss = report_builder_.AddPacket(receive_time, sequence, delay);
  if (header.load.lateness >= kOverflowDelay) {
    peer_overflow_end_time_ = now + header.load.lateness + kIncastMemory;
  }
  is_peer_busy_ = header.load.lateness > Duration::zero();
  last_batch_time_ = header.is_batched ? now : last_batch_time_;
  receive_rate_.Add(now, static_cast<double>(ip_size));

  const uint64_t expected = highest_received_ ? *highest_received_ + 1 : sequence;
  if (sequence >= expected) {
    highest_received_ = sequence;
  }

  const DelaySample sample{Instant(header.timestamp * kTimestampTick), delay, ip_size};
  if (is_tcp_ || is_from_tcp) {
    if (is_tcp_) {
      model_.GetDelays().AddSample(now, Direction::kInbound, sample, false, false);
    }
    return {};
  }
  const Duration queue_delay = model_.GetDelays().AddSample(now, Direction::kInbound, sample,
                                                            sequence == expected, follows_loss);
  inbound_queue_delay_ += (queue_delay - inbound_queue_delay_) / 8;

  if (header.demand != 0 && header.demand != demand_code_) {
    demand_code_ = header.demand;
    demand_weight_ = DecodeWeight(header.demand);
  }
  // Without a base, the first packets of a link would always show an empty queue.
  if (const std::optional<Duration> base_rtt = model_.GetDelays().GetBaseRtt()) {
    context_.downlink.HandlePacket(
        now, downlink_share_,
        {.link = link_id_,
         .send_time = sample.send_time,
         .arrival_time = receive_time,
         .size = ip_size,
         .queue_delay = queue_delay,
         .unfiltered_delay = model_.GetDelays().GetLatestUnfilteredQueueDelay(Direction::kInbound),
         .base_rtt = *base_rtt,
         .bandwidth = model_.GetBandwidth(Direction::kInbound),
         .demand_weight = header.demand != 0 ? demand_weight_ : 0,
         .follows_loss = follows_loss,
         .is_bulk = header.payload_kind == PayloadKind::kCircuitBulk &&
                    header.urgency != ReportUrgency::kNone && !header.is_large_message,
         .is_large_message = header.is_large_message,
         .has_large_backlog = header.has_large_backlog,
         .is_preempting = header.is_preempting});
  }
  return queue_delay;
}

void LinkPath::SetRateCapWait(Duration wait) {
  rate_cap_wait_ = wait;
  rate_cap_wait_expiry_ = context_.runtime.GetNow() + kRateCapWaitLifetime;
}

void LinkPath::AddRelayedPacket(size_t size, Bandwidth circuit_rate) {
  const Bandwidth share = context_.downlink.GetIncastMonitor().GetSenderLimit();
  circuit_share_rate_.Add(
      context_.runtime.GetNow(),
      static_cast<double>(size) * (share / std::max(share / kCircuitHeadroom, circuit_rate)));
}

Duration LinkPath::GetReportedIncastDelay() const {
  const Instant now = context_.runtime.GetNow();
  return std::max(context_.downlink.GetIncastMonitor().GetIncastDelay(now),
                  now < rate_cap_wait_expiry_ ? rate_cap_wait_ : Duration());
}

size_t LinkPath::GetReportSize() const {
  return DelayReport::GetEncodedSize(GetUnreportedCount(), GetReportedIncastDelay(),
                                     context_.downlink.GetIncastMonitor().GetSenderLimit());
}

DelayReport LinkPath::TakeReport() {
  DelayReport report = report_builder_.TakeReport(context_.runtime.GetNow());
  for (const uint16_t offset : report.offsets) {
    const bool is_lost = offset == DelayReport::kMissing && !is_tcp_;
    inbound_loss_.AddPacket(is_lost);
    if (is_lost && inbound_queue_delay_ < kMaxPolicerDelay) {
      ++unqueued_loss_counts_[static_cast<size_t>(Direction::kInbound)];
    }
  }
  // Packets lost on the way never load the downlink.
  report.rate_limit = context_.downlink.GetRateLimit(context_.runtime.GetNow(), downlink_share_) /
                      (1 - std::min(kMaxCompensatedLoss, inbound_loss_.GetStatistics().rate));
  report.rate_limit =
      std::min(report.rate_limit,
               context_.load.GetBulkThrottle().GetReceiveLimit(
                   context_.runtime.GetNow(), receive_rate_.GetRate(context_.runtime.GetNow()),
                   context_.downlink.GetSenderCount()));
  report.capacity = context_.downlink.GetEstimator().GetCapacity().value_or(Bandwidth::Unlimited());
  report.interactive_limit = std::max(context_.downlink.GetIncastMonitor().GetSenderLimit(),
                                      circuit_share_rate_.GetRate(context_.runtime.GetNow()));
  report.incast_delay = GetReportedIncastDelay();
  return report;
}

Duration LinkPath::GetPeerIncastDelay() const {
  return context_.runtime.GetNow() < peer_incast_end_time_ ? peer_incast_delay_ : Duration();
}

Bandwidth LinkPath::GetBottleneckBandwidth(Direction direction) const {
  return model_.GetBandwidth(direction).mean.value_or(Bandwidth());
}

LossStatistics LinkPath::GetOutboundLoss() const {
  if (is_tcp_) {
    return {};
  }
  const LinkController& controller = pacer_.GetController();
  return model_.GetRepairedLoss(controller.PassesBursts(), controller.IsCompeting());
}

bool LinkPath::HasLongQueue() const {
  const LinkController& controller = pacer_.GetController();
  return controller.GetQueueDelay() >= kOverflowDelay && !controller.IsCompeting();
}

bool LinkPath::IsOverflowing() const {
  const Instant now = context_.runtime.GetNow();
  return now < std::max(peer_incast_end_time_, peer_overflow_end_time_) ||
         context_.uplink.WasOverloaded(now) || HasLongQueue() || HasFullBuffer();
}

bool LinkPath::IsLargeUrgentPacketQueued() const {
  return window_.IsActive(context_.runtime.GetNow()) && first_unreported_ < large_urgent_end_;
}

SendLimit LinkPath::GetSendLimit() const {
  const Instant now = context_.runtime.GetNow();
  const LinkController& controller = pacer_.GetController();
  if (is_tcp_) {
    return now < full_tunnel_time_ + kFullTunnelMemory ? SendLimit::kPath : SendLimit::kNone;
  }
  if (controller.IsCompeting()) {
    return SendLimit::kCompetingTraffic;
  }
  if (pacer_.IsRateLimited(now)) {
    return controller.IsAtReceiverLimit() ? SendLimit::kPeerDownlink : SendLimit::kPath;
  }
  return pacer_.IsSendingBulk(now) && context_.uplink.IsLimiting(now) ? SendLimit::kOwnUplink
                                                                      : SendLimit::kNone;
}

HopMetrics LinkPath::GetOutboundMetrics(double bulk_weight) const {
  const Instant now = context_.runtime.GetNow();
  const LinkController& controller = pacer_.GetController();
  const Bandwidth send_rate = send_rate_.GetRate(now);

  Bandwidth available_rate = send_rate / (bulk_weight + 1);
  Bandwidth allowed_rate = controller.GetRate();
  if (is_tcp_) {
    const bool is_full = GetSendLimit() != SendLimit::kNone;
    allowed_rate =
        is_full ? std::max(send_rate, allowed_rate / 10) : std::max(send_rate * 2, kMinTunnelRate);
    available_rate = std::max(available_rate, allowed_rate - send_rate);
  } else if (GetSendLimit() == SendLimit::kNone) {
    const Bandwidth capacity =
        std::min(std::max(GetBottleneckBandwidth(Direction::kOutbound), controller.GetRate()),
                 controller.GetReceiverLimit());
    Bandwidth spare_rate = capacity - send_rate;
    if (const auto uplink_capacity = context_.uplink.GetEstimator().GetCapacity()) {
      spare_rate =
          std::min(spare_rate, std::max(*uplink_capacity - context_.uplink.GetSendRate(now),
                                        context_.uplink.GetFairRate(now)));
    }
    available_rate = std::max(available_rate, spare_rate);
  }
  return {.base_rtt = GetBaseRtt(),
          .queue_delay = controller.GetQueueDelay(),
          .loss = GetOutboundLoss(),
          .allowed_rate = allowed_rate,
          .available_rate = available_rate,
          .max_datagram_size = static_cast<uint16_t>(
              mtu_.GetInsufficientSize().value_or(mtu_.GetMaxDatagramSize()))};
}

LinkMetrics LinkPath::GetMetrics(double bulk_weight) const {
  const Instant now = context_.runtime.GetNow();
  return {.smoothed_rtt = model_.GetRtt().GetSmoothed(),
          .jitter = model_.GetDelays().GetJitter(Direction::kOutbound) +
                    model_.GetDelays().GetJitter(Direction::kInbound),
          .outbound = GetOutboundMetrics(bulk_weight),
          .inbound_queue_delay = inbound_queue_delay_,
          .inbound_loss = inbound_loss_.GetStatistics(),
          .inbound_bottleneck_bandwidth = GetBottleneckBandwidth(Direction::kInbound),
          .send_rate = send_rate_.GetRate(now),
          .receive_rate = receive_rate_.GetRate(now),
          .send_limit = GetSendLimit(),
          .is_tcp = is_tcp_,
          .receives_batches = now - last_batch_time_ < 1s};
}

}  // namespace vantage
