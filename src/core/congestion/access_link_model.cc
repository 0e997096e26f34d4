#include "congestion/access_link_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/token_bucket.h"

namespace vantage {
namespace {

using State = RateController::State;

// The common delay of many links is a quantile, which the hosts' noise moves more than a minimum.
constexpr Duration kManyLinksBusyDelay = 2ms;
// Bridges the windows whose reports are late or lost.
constexpr Duration kManyLinksMemory = 2s;
constexpr Duration kRateAveragingTime = 150ms;
constexpr double kMinSaturation = 0.9;
// The limit grows only while less than this fraction of it is unused.
constexpr double kAccessSlack = 0.05;
// For this long after a drop, a downlink's senders leave more unused, because the deduction for
// their requests still includes the backlog. The limit would stay low although the drop has ended.
constexpr Duration kDropMemory = 10s;
constexpr double kSlackAfterDrop = 0.25;
// A packet waits for this part of another link's packet on average.
constexpr double kThresholdPackets = 0.5;
// The provisional limit, as a multiple of the fastest trains' rate. It grows from the first value
// to the second while it is binding, and ends until the load falls under kMinProvisionalLoad.
constexpr double kMinProvisionalGain = 0.95;
constexpr double kMaxProvisionalGain = 1.08;
constexpr double kProvisionalGrowth = 0.1;
constexpr double kMinProvisionalLoad = 0.8;
// The conservative limit starts at this multiple of the typical bandwidth, or without one at the
// initial rate. Its growth per second is linear until it has passed the error of trains, then
// cubic.
constexpr double kConservativeGain = 0.8;
constexpr Bandwidth kConservativeInitialRate = Bandwidth::FromMbps(4);
constexpr double kConservativeGrowth = 0.18;
constexpr Duration kLinearGrowthDuration = 3s;
constexpr double kMinConservativeLoad = 0.68;
// Within twice this fraction of the capacity, probing slows by the factor.
constexpr double kConservativeHeadroom = 0.03;
constexpr double kConservativeGrowthFactor = 0.1;
constexpr double kTypicalRetention = 0.94;
constexpr Duration kMaxBandwidthMemory = 20s;
// The node's rate is within these multiples of the queue's if it fills that alone. Above them, the
// trains have measured narrower hops of their links.
constexpr double kMinOwnLoad = 0.75;
constexpr double kMaxOwnLoad = 1.5;
// After this long above them, trains say nothing more about the queue, below kCollapseDelay.
constexpr Duration kMaxExcessDuration = 400ms;
constexpr Duration kConfirmationLifetime = 2s;
constexpr Duration kSustainedAveragingTime = 2s;
constexpr Duration kPeakMemory = 50s;
constexpr Duration kOwnQueueMemory = 30s;
// Relative, per second.
constexpr double kRampGrowth = 0.7;
// For this long after an own queue, a link's queued rate is obsolete if the queue's rate is under
// kObsoleteQueuedRatio times it.
constexpr Duration kQueueRateLifetime = 500ms;
constexpr double kObsoleteQueuedRatio = 0.8;

// Each of many links sends few trains, so its average can predate a drop in capacity.
BottleneckBandwidth LimitQueuedRate(BottleneckBandwidth bandwidth,
                                    std::optional<Bandwidth> queue_rate) {
  if (queue_rate && bandwidth.queued > *queue_rate / kObsoleteQueuedRatio) {
    bandwidth.queued = queue_rate;
  }
  return bandwidth;
}

}  // namespace

void AccessLinkModel::AddWindow(Instant now, const Window& window, const CommonDelay& delay) {
  many_links_until_ = delay.HasManyLinks() ? now + kManyLinksMemory : many_links_until_;
  UpdateBandwidth(now, window, delay);
  const Bandwidth rate = Bandwidth::FromBytes(window.byte_count, window.duration);
  mean_rate_ += (rate - mean_rate_) *
                std::min(1.0, ToSeconds(window.duration) / ToSeconds(kRateAveragingTime));
  UpdateProvisionalDuration(window);

  // At the known capacity, a queue needs no second link to confirm it.
  const bool is_attributed =
      delay.IsConclusive() || (delay.HasSample() && (IsSaturated() || IsBusy()));
  const Duration queue_delay = is_attributed ? delay.GetDelay() : Duration();
  // What was sent took longer to arrive by as much as the queue grew.
  const Duration growth = queue_delay - previous_.queue_delay;
  const Duration other_duration =
      std::max(window.duration + (window.is_at_receiver ? -growth : growth), window.duration / 4);
  PathSample sample{.byte_count = window.byte_count,
                    .interval = window.is_at_receiver ? other_duration : window.duration,
                    .arrival_interval = window.is_at_receiver ? window.duration : other_duration,
                    .queue_delay = queue_delay,
                    .standing_delay = std::min(queue_delay, previous_.queue_delay)};
  sample.send_rate = Bandwidth::FromBytes(sample.byte_count, sample.interval);
  sample.arrival_rate = Bandwidth::FromBytes(sample.byte_count, sample.arrival_interval);
  previous_ = sample;
  has_own_queue_ = sample.standing_delay > kStandingDelay && window.queue_rate &&
                   mean_rate_ > *window.queue_rate * kMinOwnLoad &&
                   mean_rate_ < *window.queue_rate * kMaxOwnLoad &&
                   excess_duration_ < kMaxExcessDuration;
  // The rate that a node yields to another program passes that of narrower hops on its way down.
  if (sample.standing_delay <= kStandingDelay || sample.standing_delay > kCollapseDelay) {
    excess_duration_ = {};
  } else if (window.queue_rate && rate > *window.queue_rate * kMaxOwnLoad) {
    excess_duration_ += window.duration;
  }
  own_queue_time_ = has_own_queue_ && delay.IsConclusive() ? now : own_queue_time_;
  const bool limits_many_links = !window.is_at_receiver && HasManyLinks(now) && GetCapacity();
  many_links_limit_time_ =
      limits_many_links && window.is_limit_binding ? now : many_links_limit_time_;
  const Duration idle_time = window.duration - GetLimit().GetTransferTime(window.byte_count);
  UpdateConfirmation(now, window, delay.HasBulk());

  // Many links that have filled the uplink have untested rates, which may all rise at once.
  const bool has_filled_uplink =
      !window.is_at_receiver && HasManyLinks(now) && now - own_queue_time_ < kOwnQueueMemory;

  // Without a limit in force, the next queue is measured from the traffic alone.
  if (!GetCapacity() && !IsBusy() && controller_.GetState() != State::kCompete) {
    controller_.Restart(now, Bandwidth::Unlimited());
    if (has_filled_uplink) {
      // Replies that coincide in one window pass a shaper at several times its capacity.
      controller_.LimitRate(now, ramp_limit_);
    }
  }
  const Bandwidth capacity = GetCapacity().value_or(std::max(rate, RateController::kMinRate));
  if (window.is_at_receiver && (has_own_queue_ || GetCapacity()) &&
      sample.standing_delay > kCollapseDelay) {
    downlink_drop_time_ = now;
  }
  const double slack = now - downlink_drop_time_ < kDropMemory ? kSlackAfterDrop : kAccessSlack;
  const bool is_near_capacity = controller_.GetRate().IsNear(capacity, 2 * kConservativeHeadroom);
  const bool has_recent_queue = HasManyLinks(now) && now - own_queue_time_ < kQueueRateLifetime;
  controller_.HandleSample(
      now, sample,
      {.loop_delay = window.loop_delay,
       .threshold = (HasManyLinks(now) && !is_conservative_ ? kManyLinksBusyDelay : kBusyDelay) +
                    capacity.GetTransferTime(kThresholdPackets * kFullPacketSize),
       .headroom = std::max(window.headroom, is_conservative_ ? kConservativeHeadroom : 0),
       .is_rate_in_use =
           window.is_limit_binding || mean_rate_ > controller_.GetRate() * (1 - slack),
       .growth_factor = is_near_capacity && is_conservative_ ? kConservativeGrowthFactor : 1,
       .bandwidth = has_recent_queue ? LimitQueuedRate(bandwidth_, window.queue_rate) : bandwidth_,
       .is_own_queue = has_own_queue_,
       .is_aggregate = true,
       .has_many_links = HasManyLinks(now),
       .has_pause = limits_many_links && idle_time > std::max(kPacingTick, sample.standing_delay),
       .sustained_rate = sustained_rate_});
  const bool is_ramp_untested = has_filled_uplink && !window.is_limit_binding;
  UpdateRampLimit(now, is_ramp_untested ? Duration() : window.duration);
}

void AccessLinkModel::UpdateBandwidth(Instant now, const Window& window, const CommonDelay& delay) {
  // Without bulk, trains must still show that a light load has not built another program's queue.
  if (delay.GetBandwidth().mean && (delay.HasBulk() || delay.GetDelay() > kStandingDelay ||
                                    (window.is_at_receiver && window.is_limit_binding))) {
    bandwidth_ = delay.GetBandwidth();
  }
  if (controller_.GetState() == State::kCompete && delay.GetBandwidth().mean) {
    bandwidth_ = {.mean = delay.GetMaxBandwidth()};  // The busiest link may have a narrower hop.
  }
  // Two neighbours' queues can coincide. The rate of a link is not the access link's if another is
  // faster, or if all together have been.
  if (max_bandwidth_ > Bandwidth() && sustained_rate_ > max_bandwidth_ * kMinBurstRatio) {
    above_trains_time_ = now;
  }
  if ((!window.is_at_receiver && bandwidth_.mean < max_bandwidth_ / kMinBurstRatio) ||
      now - above_trains_time_ < kPeakMemory) {
    bandwidth_.forecast.reset();
  }
  max_bandwidth_ = std::max(
      delay.GetMaxBandwidth(),
      max_bandwidth_ * (1 - (ToSeconds(window.duration) / ToSeconds(kMaxBandwidthMemory))));
  if (const std::optional<Bandwidth> mean = delay.GetBandwidth().mean; mean && delay.HasBulk()) {
    typical_bandwidth_.Add(kBurstAllowance, mean->GetTransferTime(kBurstAllowance),
                           kTypicalRetention);
    if (is_conservative_ && controller_.GetState() != State::kCompete) {
      bandwidth_.mean = std::min(*mean, typical_bandwidth_.GetRate());
    }
  }
}

void AccessLinkModel::UpdateProvisionalDuration(const Window& window) {
  if (is_conservative_) {
    // A single train waits for a low limit too, but does not test it.
    const bool is_tested =
        window.is_limit_binding && mean_rate_ > GetProvisionalLimit() * kMinConservativeLoad;
    provisional_duration_ =
        GetCapacity() ? Duration() : provisional_duration_ + (is_tested ? window.duration : 0s);
  } else if (window.is_limit_binding) {
    provisional_duration_ += window.duration;
  } else if (mean_rate_ < max_bandwidth_ * kMinProvisionalLoad) {
    provisional_duration_ = {};
  }
}

void AccessLinkModel::UpdateConfirmation(Instant now, const Window& window, bool has_bulk) {
  const Bandwidth rate = Bandwidth::FromBytes(window.byte_count, window.duration);
  sustained_rate_ += (rate - sustained_rate_) *
                     std::min(1.0, ToSeconds(window.duration) / ToSeconds(kSustainedAveragingTime));
  peak_rate_ = std::max(sustained_rate_,
                        peak_rate_ * (1 - (ToSeconds(window.duration) / ToSeconds(kPeakMemory))));
  // After a dip, bulk fills the obsolete limit too, but builds no queue.
  const bool has_dropped = controller_.GetCapacity() < peak_rate_ * kDroppedCapacityRatio;
  if (has_own_queue_ || (has_bulk && IsSaturated() && (!has_dropped || IsBusy()))) {
    confirmation_time_ = now;
  }
}

void AccessLinkModel::SetConservative(bool is_conservative) {
  if (std::exchange(is_conservative_, is_conservative) != is_conservative) {
    provisional_duration_ = {};
    earlier_rate_ = sustained_rate_;
  }
}

bool AccessLinkModel::DiscardDrop(Instant now) {
  if (GetCapacity().value_or(ramp_limit_) >= peak_rate_ * kDroppedCapacityRatio) {
    return false;
  }
  controller_ = {};
  controller_.Restart(now, Bandwidth::Unlimited());
  shallow_capacity_.reset();
  own_queue_time_ = many_links_limit_time_ = kDistantPast;
  ramp_limit_ = Bandwidth::Unlimited();
  return true;
}

void AccessLinkModel::UpdateRampLimit(Instant now, Duration duration) {
  if (now - std::max(own_queue_time_, many_links_limit_time_) > kOwnQueueMemory) {
    ramp_limit_ = Bandwidth::Unlimited();
  } else if (GetCapacity()) {
    ramp_limit_ = std::max(GetLimit(), controller_.GetCapacity());
  } else if (ramp_limit_ < Bandwidth::Unlimited()) {
    ramp_limit_ *= 1 + (kRampGrowth * ToSeconds(duration));
  }
}

std::optional<Bandwidth> AccessLinkModel::GetCapacity() const {
  if (shallow_capacity_) {
    return shallow_capacity_;
  }
  const bool is_known = controller_.IsDominant() && controller_.GetState() != State::kStartup;
  return is_known ? std::optional(controller_.GetCapacity()) : std::nullopt;
}

Bandwidth AccessLinkModel::GetConfirmedCapacity(Instant now) const {
  const Bandwidth capacity = GetCapacity().value_or(Bandwidth::Unlimited());
  const bool is_confirmed = now - confirmation_time_ < kConfirmationLifetime ||
                            max_bandwidth_ < capacity * kMinBurstRatio;
  return is_confirmed ? capacity : Bandwidth::Unlimited();
}

Bandwidth AccessLinkModel::GetLimit() const {
  if (shallow_capacity_) {
    return *shallow_capacity_ * (1 - kBucketHeadroom);
  }
  return GetCapacity() ? controller_.GetRate() : Bandwidth::Unlimited();
}

Bandwidth AccessLinkModel::GetProvisionalLimit() const {
  // Each competing link may take half of the bottleneck, so together they would keep it full.
  if (controller_.GetState() == State::kCompete) {
    return controller_.GetRate();
  }
  if (is_conservative_ && !GetCapacity()) {
    const Bandwidth start_rate = typical_bandwidth_.byte_count > 0
                                     ? typical_bandwidth_.GetRate() * kConservativeGain
                                     : kConservativeInitialRate;
    const double late_seconds =
        std::max(0.0, ToSeconds(provisional_duration_ - kLinearGrowthDuration));
    const double growth =
        (kConservativeGrowth * ToSeconds(provisional_duration_)) + std::pow(late_seconds, 3);
    return std::max(peak_rate_, earlier_rate_ + (start_rate * (1 + growth)));
  }
  const double gain = kMinProvisionalGain + (kProvisionalGrowth * ToSeconds(provisional_duration_));
  const bool applies =
      !GetCapacity() && max_bandwidth_ > RateController::kInitialRate && gain < kMaxProvisionalGain;
  return std::min(ramp_limit_, applies ? max_bandwidth_ * gain : GetLimit());
}

bool AccessLinkModel::HasTokenBucket() const {
  return controller_.HasTokenBucket() ||
         (shallow_capacity_ && bandwidth_.mean > *shallow_capacity_ * kMinBurstRatio);
}

bool AccessLinkModel::IsSaturated() const { return mean_rate_ > GetLimit() * kMinSaturation; }

}  // namespace vantage
