#include "congestion/downlink_allocator.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "congestion/delay_sample.h"
#include "wire/preemption.h"

namespace vantage {
namespace {

// Enough packets to measure a rate within a tenth.
constexpr double kMinWindowBytes = 10 * kFullPacketSize;
constexpr Duration kDemandTimeout = 250ms;

// Interactive bursts from one link queue behind another link's bulk and drain only through the
// headroom, so it grows with their load.
constexpr double kHeadroomPerLoad = 1.3;
constexpr double kMaxHeadroom = 0.06;
// A link that has this much of the downlink drains its own bursts, by pausing its bulk.
constexpr double kRepayingFraction = 0.3;
constexpr double kPolicedHeadroom = 0.05;

// Large messages that have lasted this long without such a gap, as a display's do, are deducted
// even if they preempt. They then need no further preemption.
constexpr Duration kMinSteadyTime = 1s;
constexpr Duration kMaxFrameGap = 100ms;
// In bulk streams.
constexpr double kLargeBacklogWeight = 64;
// What a sender may ask for: this multiple of its rate, and at least kMinDemand.
constexpr double kMaxGrowth = 3;
constexpr Bandwidth kMinDemand = Bandwidth::FromMbps(2);

// A link has a bottleneck elsewhere if its delay exceeds the common one by this much in
// kRemoteWindowCount windows. The memory outlasts the link's longest cruise at a plain bottleneck.
constexpr Duration kRemoteQueueDelay = 1ms;
constexpr int kRemoteWindowCount = 3;
constexpr Duration kRemoteBottleneckMemory = 8s;

// IP bytes per stream byte of a reply, with headers and repair packets.
constexpr double kReplyOverhead = 1.4;
// A reply that takes less time on the downlink is not worth a reservation.
constexpr Duration kMinReservedTime = 1500us;
// Nor is one beside less bulk than this fraction of the capacity, or beside so many senders that
// each has no packet to skip.
constexpr double kMinReservedLoad = 0.4;
constexpr size_t kMaxReservedSenderCount = 6;
// A link that has this fraction of the bulk makes room for its own replies.
constexpr double kSelfReservingFraction = 0.7;
// Beyond this fraction of the capacity, requests may be an overload, and will be refused.
constexpr double kMaxReservedLoad = 0.3;
// The gap starts this long before the reply is expected, which also drains the bulk's own queue.
constexpr Duration kReservationLead = 5ms;
// The budget already excludes the replies, so this part of the skipped bytes is returned to a link.
// Behind a token bucket all are, because its tokens absorb a reply that is larger than predicted.
constexpr double kReservationRefund = 0.7;

}  // namespace

bool DownlinkAllocator::Sender::IsLimitedElsewhere(Instant now) const {
  return now < remote_bottleneck_until_ || now - last_demand_time_ > kDemandTimeout;
}

void DownlinkAllocator::HandlePacket(Instant now, Sender& sender, const Packet& packet) {
  const auto size = static_cast<double>(packet.size);
  receive_rate_.Add(now, size);
  if (packet.is_large_message && now - std::exchange(sender.last_large_time_, now) > kMaxFrameGap) {
    sender.large_run_start_ = now;
  }
  const bool is_deducted =
      !packet.is_bulk && (!packet.is_preempting || now - sender.large_run_start_ > kMinSteadyTime);
  if (packet.is_preempting) {
    CreditPreemptedSenders(now, sender, size);
  }
  if (packet.is_bulk || is_deducted) {
    (packet.is_bulk ? sender.bulk_rate_ : sender.interactive_rate_).Add(now, size);
  }
  shallow_estimator_.AddPacket(
      {packet.link, packet.arrival_time, packet.size, packet.queue_delay, packet.follows_loss});
  queue_rate_.AddPacket(now, packet.link,
                        {packet.send_time, packet.arrival_time - packet.send_time, packet.size},
                        packet.queue_delay);
  sender.link_ = packet.link;
  sender.base_rtt_ = packet.base_rtt;
  if (packet.has_large_backlog) {
    sender.bulk_rate_.Add(now, size);
  }
  const double weight = packet.has_large_backlog ? kLargeBacklogWeight : packet.demand_weight;
  if (weight > 0) {
    sender.weight_ = weight;
    sender.last_demand_time_ = now;
  }
  if (packet.is_bulk || weight > 0) {
    sender.last_bulk_time_ = now;
    if (!sender.is_linked()) {
      sender.max_share_ = Bandwidth::Unlimited();
      sender.grant_ = sender.bulk_rate_.GetRate(now);
      senders_.push_back(sender);
    }
  }
  if (sender.is_linked()) {
    sender.window_min_delay_ = std::min(sender.window_min_delay_, packet.queue_delay);
  }
  if (is_deducted) {
    interactive_rate_.Add(now, size);
  }
  if (!packet.is_bulk && !packet.is_large_message) {
    incast_monitor_.AddPacket(now, sender.incast_state_, packet.size, packet.queue_delay,
                              queue_rate_.LimitBandwidth(now, packet.bandwidth.mean),
                              packet.follows_loss);
    const double bulk_fraction =
        sender.bulk_rate_.GetRate(now) / estimator_.GetCapacity().value_or(Bandwidth::Unlimited());
    unmanaged_rate_.Add(now, size * std::max(0.0, 1 - (bulk_fraction / kRepayingFraction)));
  }
  mean_rtt_ += Scale(packet.base_rtt - mean_rtt_, size / 2e5);

  window_bytes_ += size;
  window_delay_.Add({packet.link, sender.is_linked() ? sender.recent_rate_ : Bandwidth(),
                     packet.bandwidth.mean, packet.bandwidth},
                    packet.queue_delay, packet.unfiltered_delay);
  const Duration duration = packet.arrival_time - window_start_;
  if (duration >= kMaxWindowDuration ||
      (duration >= kMinWindowDuration && window_bytes_ >= kMinWindowBytes &&
       (window_delay_.IsConclusive() || estimator_.IsSaturated()))) {
    FinishWindow(now, packet.arrival_time);
  }
}

// Their grants must outlast the gap, which is no sign of lower demand.
void DownlinkAllocator::CreditPreemptedSenders(Instant now, const Sender& preempting_sender,
                                               double size) {
  auto others =
      senders_ | std::views::take(size_t{SenderList::static_capacity}) |
      std::views::filter([&](const Sender& other) { return &other != &preempting_sender; });
  Bandwidth total_rate = RateController::kMinRate;
  for (const Sender& sender : others) {
    total_rate += sender.recent_rate_;
  }
  for (Sender& sender : others) {
    sender.bulk_rate_.Add(now, size * (sender.recent_rate_ / total_rate));
  }
}

std::vector<DownlinkAllocator::BulkUsage> DownlinkAllocator::ListBulkUsage(Instant now,
                                                                           size_t max_count) const {
  std::vector<BulkUsage> usages;
  for (const Sender& sender : senders_) {
    if (usages.size() == max_count) {
      return {};
    }
    if (now - sender.last_bulk_time_ <= kDemandTimeout) {
      usages.push_back({sender.link_, sender.bulk_rate_.GetRate(now), sender.weight_});
    }
  }
  return usages;
}

double DownlinkAllocator::GetUnmanagedLoad(Instant now) const {
  return unmanaged_rate_.GetRate(now) / estimator_.GetLimit();
}

void DownlinkAllocator::FinishWindow(Instant now, Instant end_time) {
  const Duration duration = end_time - window_start_;
  const Duration common_delay = window_delay_.GetDelay();
  incast_monitor_.SetDownlinkLimit(estimator_.GetLimit());
  incast_monitor_.FinishWindow(now, common_delay, estimator_.HasOwnQueue() && !senders_.empty());
  shallow_estimator_.UpdateCapacity(now, window_delay_.GetBandwidth());
  estimator_.SetShallowCapacity(shallow_estimator_.GetCapacity());
  // A policer passes a burst only if headroom has refilled its bucket.
  const double headroom = std::clamp(
      kMinHeadroom + (kHeadroomPerLoad * GetUnmanagedLoad(now)),
      estimator_.HasTokenBucket() ? std::min(kMaxHeadroom, kPolicedHeadroom) : 0, kMaxHeadroom);
  preemptions_.AdvanceTo(now);
  if (!preemptions_.ExpectsQueue(end_time)) {
    estimator_.AddWindow(
        now,
        {.duration = std::min<Duration>(duration, 10s),
         .byte_count = window_bytes_,
         .is_at_receiver = true,
         .loop_delay = mean_rtt_ + 30ms,
         .headroom = headroom,
         .is_limit_binding = incast_monitor_.GetSenderLimit() < Bandwidth::Unlimited(),
         .queue_rate = queue_rate_.GetRate(now)},
        window_bytes_ >= kMinWindowBytes ? window_delay_ : CommonDelay());
  }

  const bool is_local = window_delay_.IsConclusive() || estimator_.IsSaturated();
  const Duration remote_delay = (is_local ? 2 * common_delay : Duration()) + kRemoteQueueDelay +
                                estimator_.GetLimit().GetTransferTime(kFullPacketSize);
  for (Sender& sender : senders_) {
    if (sender.window_min_delay_ != Duration::max()) {
      sender.remote_queue_count_ =
          sender.window_min_delay_ > remote_delay ? sender.remote_queue_count_ + 1 : 0;
    }
    if (sender.remote_queue_count_ >= kRemoteWindowCount) {
      sender.remote_bottleneck_until_ = now + kRemoteBottleneckMemory;
    } else if (sender.recent_rate_ > sender.max_share_) {
      sender.remote_bottleneck_until_ = kDistantPast;
    }
    sender.window_min_delay_ = Duration::max();
    sender.recent_rate_ = sender.bulk_rate_.GetRate(now);
  }
  senders_.remove_if(
      [&](const Sender& sender) { return now - sender.last_bulk_time_ > kDemandTimeout; });
  sender_count_ = senders_.size();
  AllocateRateLimits(now);

  window_start_ = end_time;
  window_bytes_ = 0;
  window_delay_ = {};
}

// A sender below its share reserves only what it could reach in a round trip or two, so that the
// others keep the rest busy meanwhile.
void DownlinkAllocator::ComputeFairShares(Instant now, Bandwidth budget) {
  std::vector<Sender*> senders;
  double total_weight = 0;
  for (Sender& sender : senders_) {
    const Bandwidth rate = sender.bulk_rate_.GetRate(now);
    sender.share_ =
        sender.IsLimitedElsewhere(now) ? rate * 1.03 : std::max(rate * kMaxGrowth, kMinDemand);
    senders.push_back(&sender);
    total_weight += sender.weight_;
  }
  std::ranges::stable_sort(senders, {},
                           [](const Sender* sender) { return sender->share_ / sender->weight_; });
  for (Sender* sender : senders) {
    sender->max_share_ = budget * (sender->weight_ / std::max(total_weight, sender->weight_));
    sender->share_ = std::min(sender->share_, sender->max_share_);
    fair_rate_ = sender->max_share_ / sender->weight_;
    budget -= sender->share_;
    total_weight -= sender->weight_;
  }
}

// A grant falls to the weighted max-min fair share at once, but rises only into capacity that the
// other senders have already vacated. Otherwise a near sender would speed up before a far one
// slows.
void DownlinkAllocator::AllocateRateLimits(Instant now) {
  const std::optional<Bandwidth> capacity = estimator_.GetCapacity();
  if (!capacity) {
    for (Sender& sender : senders_) {
      sender.grant_ = sender.bulk_rate_.GetRate(now);
    }
    return;
  }
  const Bandwidth limit = estimator_.GetLimit();
  const Bandwidth budget = std::max(limit - interactive_rate_.GetRate(now), limit / 8);
  ComputeFairShares(now, budget);

  spare_rate_ = budget;
  Bandwidth total_shortfall;
  for (Sender& sender : senders_) {
    const Bandwidth rate = sender.bulk_rate_.GetRate(now);
    sender.grant_ = std::min(sender.grant_, sender.share_);
    // A few percent above the grant is measurement noise.
    spare_rate_ -= std::max(sender.grant_, rate * 0.97);
    total_shortfall += sender.share_ - sender.grant_;
  }
  spare_rate_ = std::max(spare_rate_, Bandwidth());
  if (total_shortfall > Bandwidth()) {
    const double fraction = std::min(1.0, spare_rate_ / total_shortfall);
    for (Sender& sender : senders_) {
      sender.grant_ += (sender.share_ - sender.grant_) * fraction;
    }
    spare_rate_ -= total_shortfall * fraction;
  }
}

std::vector<std::pair<uint32_t, Reservation>> DownlinkAllocator::ReserveReply(Instant now,
                                                                              uint32_t reply_link,
                                                                              double size,
                                                                              Duration delay) {
  const Bandwidth capacity = estimator_.GetCapacity().value_or(Bandwidth::Unlimited());
  const double byte_count = std::min<double>(size * kReplyOverhead, UINT16_MAX);
  if (!is_enabled_ || capacity.GetTransferTime(byte_count) < kMinReservedTime) {
    return {};
  }
  Bandwidth total_rate;
  Bandwidth reply_link_rate;
  size_t sender_count = 0;
  for (const Sender& sender : senders_) {
    if (++sender_count > kMaxReservedSenderCount) {
      return {};
    }
    total_rate += sender.grant_;
    reply_link_rate = sender.link_ == reply_link ? sender.grant_ : reply_link_rate;
  }
  if (total_rate < capacity * kMinReservedLoad ||
      reply_link_rate > total_rate * kSelfReservingFraction) {
    return {};
  }
  reservation_budget_.Refill(now, capacity * kMaxReservedLoad, kBurstAllowance);
  if (reservation_budget_.GetTokens() <= 0) {
    return {};
  }
  reservation_budget_.Consume(byte_count);
  std::vector<std::pair<uint32_t, Reservation>> reservations;
  for (Sender& sender : senders_) {
    const double part = byte_count * (sender.grant_ / total_rate);
    if (sender.link_ != reply_link && part >= kFullPacketSize / 2) {
      sender.reserved_rate_.Add(now, part);
      reservations.emplace_back(
          sender.link_,
          Reservation{static_cast<uint16_t>(part),
                      std::max(delay - sender.base_rtt_ - kReservationLead, Duration())});
    }
  }
  return reservations;
}

Bandwidth DownlinkAllocator::GetRateLimit(Instant now, const Sender& sender) const {
  const std::optional<Bandwidth> capacity = estimator_.GetCapacity();
  if (!is_enabled_ || !capacity || now < sender.remote_bottleneck_until_) {
    return Bandwidth::Unlimited();
  }
  const Bandwidth rate = sender.bulk_rate_.GetRate(now);
  const Bandwidth interactive_rate =
      sender.interactive_rate_.GetRate(now) +
      (sender.reserved_rate_.GetRate(now) * (estimator_.HasTokenBucket() ? 1 : kReservationRefund));
  if (!sender.is_linked()) {
    return interactive_rate + (spare_rate_ / 2) + (*capacity / 64);
  }
  // A sender that is limited elsewhere must stay free to find out when that ends.
  const Bandwidth rate_limit = sender.IsLimitedElsewhere(now) ? rate * 1.25 : sender.grant_;
  return interactive_rate +
         std::min(sender.max_share_,
                  std::max(rate_limit + (spare_rate_ / 2), std::min(kMinDemand, *capacity / 64)));
}

}  // namespace vantage
