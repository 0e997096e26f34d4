#include "congestion/downlink_allocator.h"

#include <algorithm>
#include <vector>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// A window spans several pacing batches, and enough packets to measure a rate within a tenth.
constexpr Duration kMinWindowDuration = 20ms;
constexpr Duration kMaxWindowDuration = 200ms;
constexpr double kMinWindowBytes = 10 * kFullPacketSize;
constexpr Duration kDemandTimeout = 250ms;

// Interactive bursts from one link queue behind another link's bulk and drain only through the
// headroom, so it grows with their load.
constexpr double kMinHeadroom = 0.015;
constexpr double kHeadroomPerLoad = 1.3;
constexpr double kMaxHeadroom = 0.06;
// A link that has this much of the downlink drains its own bursts, by pausing its bulk.
constexpr double kRepayingFraction = 0.3;
constexpr double kPolicedHeadroom = 0.05;
constexpr Duration kSharedHoldTime = 3s;
constexpr double kMinSharedLoad = 0.012;

// What a sender may ask for: this multiple of its rate, and at least kMinDemand.
constexpr double kMaxGrowth = 3;
constexpr Bandwidth kMinDemand = Bandwidth::FromMbps(2);

// At 3% random loss, this many packets rarely have this fraction of gaps.
constexpr double kGapAveragingCount = 200;
constexpr double kMaxRandomGapFraction = 0.075;

// A link has a bottleneck elsewhere if its delay usually exceeds the common one by this much.
constexpr Duration kRemoteQueueDelay = 500us;
constexpr double kRemoteEvidenceThreshold = 0.5;
constexpr Duration kRemoteEvidenceTime = 500ms;

}  // namespace

bool DownlinkAllocator::Sender::IsLimitedElsewhere(Instant now) const {
  return remote_bottleneck_ > kRemoteEvidenceThreshold || now - last_demand_time_ > kDemandTimeout;
}

void DownlinkAllocator::HandlePacket(Instant now, Sender& sender, const Packet& packet) {
  const auto size = static_cast<double>(packet.size);
  receive_rate_.Add(now, size);
  (packet.is_bulk ? sender.bulk_rate_ : sender.interactive_rate_).Add(now, size);
  if (packet.demand_weight > 0) {
    sender.weight_ = packet.demand_weight;
    sender.last_demand_time_ = now;
  }
  if (packet.is_bulk || packet.demand_weight > 0) {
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
  if (!packet.is_bulk) {
    interactive_rate_.Add(now, size);
    flood_monitor_.AddPacket(sender.flood_state_, packet.size, packet.queue_delay,
                             packet.peak_rate);
    const double bulk_fraction =
        sender.bulk_rate_.GetRate(now) / estimator_.GetCapacity().value_or(Bandwidth::Unlimited());
    unmanaged_rate_.Add(now, size * std::max(0.0, 1 - (bulk_fraction / kRepayingFraction)));
  }
  mean_rtt_ += Scale(packet.base_rtt - mean_rtt_, size / 2e5);

  gap_fraction_ += ((packet.follows_loss ? 1 : 0) - gap_fraction_) / kGapAveragingCount;

  window_bytes_ += size;
  window_delay_.Add(
      {packet.link, sender.is_linked() ? sender.recent_rate_ : Bandwidth(), packet.peak_rate},
      packet.queue_delay, packet.gross_delay);
  const Duration duration = packet.arrival_time - window_start_;
  if (duration >= kMaxWindowDuration ||
      (duration >= kMinWindowDuration && window_bytes_ >= kMinWindowBytes &&
       window_delay_.IsConclusive())) {
    FinishWindow(now, packet.arrival_time);
  }
}

void DownlinkAllocator::FinishWindow(Instant now, Instant end_time) {
  const Duration duration = end_time - window_start_;
  const Duration common_delay = window_delay_.GetDelay();
  flood_monitor_.FinishWindow(now, common_delay);
  const CapacityEstimator::Window window{.send_time = now - mean_rtt_ - common_delay,
                                         .duration = duration,
                                         .common_delay = common_delay,
                                         .peak_rate = window_delay_.GetPeakRate(),
                                         .has_many_links = window_delay_.HasManyLinks(),
                                         .rate = Bandwidth::FromBytes(window_bytes_, duration),
                                         .loop_delay = mean_rtt_ + 30ms,
                                         .is_limit_in_use = is_limit_in_use_,
                                         .is_overflowing = gap_fraction_ > kMaxRandomGapFraction,
                                         .is_rate_exact = true};
  if (window_delay_.IsConclusive() && window_bytes_ >= kMinWindowBytes) {
    estimator_.AddWindow(now, window);
  } else {
    estimator_.AddUnsampledInterval(now, window);
  }

  const double gain = std::min(1.0, ToSeconds(duration) / ToSeconds(kRemoteEvidenceTime));
  for (Sender& sender : senders_) {
    if (sender.window_min_delay_ != Duration::max() && !estimator_.IsBusy()) {
      const bool is_remote = sender.window_min_delay_ > window.common_delay + kRemoteQueueDelay;
      sender.remote_bottleneck_ += gain * ((is_remote ? 1 : 0) - sender.remote_bottleneck_);
    }
    sender.window_min_delay_ = Duration::max();
    sender.recent_rate_ = sender.bulk_rate_.GetRate(now);
  }
  senders_.remove_if(
      [&](const Sender& sender) { return now - sender.last_bulk_time_ > kDemandTimeout; });
  AllocateCeilings(now);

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
void DownlinkAllocator::AllocateCeilings(Instant now) {
  const std::optional<Bandwidth> capacity = estimator_.GetCapacity();
  if (!capacity) {
    for (Sender& sender : senders_) {
      sender.grant_ = sender.bulk_rate_.GetRate(now);
    }
    return;
  }
  const double interactive_load = unmanaged_rate_.GetRate(now) / *capacity;
  // A policer passes a burst only if headroom has refilled its bucket.
  const Bandwidth limit = estimator_.GetLimit(
      estimator_.IsPoliced(now)
          ? kPolicedHeadroom
          : std::min(kMaxHeadroom, kMinHeadroom + (kHeadroomPerLoad * interactive_load)));
  const Bandwidth budget = std::max(limit - interactive_rate_.GetRate(now), limit / 8);
  ComputeFairShares(now, budget);
  if (interactive_load > kMinSharedLoad ||
      (!senders_.empty() && std::next(senders_.begin()) != senders_.end())) {
    shared_until_ = now + kSharedHoldTime;
  }

  spare_rate_ = budget;
  Bandwidth total_shortfall;
  is_limit_in_use_ = receive_rate_.GetRate(now) > limit * 0.8;
  for (Sender& sender : senders_) {
    const Bandwidth rate = sender.bulk_rate_.GetRate(now);
    sender.grant_ = std::min(sender.grant_, sender.share_);
    // A few percent above the grant is measurement noise.
    spare_rate_ -= std::max(sender.grant_, rate * 0.97);
    total_shortfall += sender.share_ - sender.grant_;
    is_limit_in_use_ = is_limit_in_use_ || rate > sender.max_share_ * 0.9;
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

Bandwidth DownlinkAllocator::GetCeiling(Instant now, const Sender& sender) const {
  const std::optional<Bandwidth> capacity = estimator_.GetCapacity();
  if (!is_enabled_ || !capacity) {
    const bool is_joining = is_enabled_ && !sender.is_linked() && !senders_.empty();
    return is_joining ? estimator_.GetJoinLimit(GetReceiveRate(now)) : Bandwidth::Unlimited();
  }
  const Bandwidth rate = sender.bulk_rate_.GetRate(now);
  const Bandwidth interactive_rate = sender.interactive_rate_.GetRate(now);
  if (!sender.is_linked()) {
    return interactive_rate + (spare_rate_ / 2) + (*capacity / 64);
  }
  // A link that is alone on the downlink keeps the queue empty by itself, and needs no headroom.
  // It would keep a token bucket empty too.
  if (now > shared_until_ && sender.max_share_ < Bandwidth::Unlimited() &&
      !estimator_.IsTokenBucket(now)) {
    return Bandwidth::Unlimited();
  }
  // A sender that is limited elsewhere must stay free to find out when that ends.
  const Bandwidth ceiling = sender.IsLimitedElsewhere(now) ? rate * 1.25 : sender.grant_;
  return interactive_rate +
         std::min(sender.max_share_,
                  std::max(ceiling + (spare_rate_ / 2), std::min(kMinDemand, *capacity / 64)));
}

}  // namespace vantage
