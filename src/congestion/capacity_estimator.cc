#include "congestion/capacity_estimator.h"

#include <algorithm>
#include <cmath>

#include "congestion/competing_rate.h"
#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// A busy link serves packets at the rate that trains measure, within their noise.
constexpr double kMinBusyLoad = 0.78;
// The averaged rate of a transfer that filled the link a second ago.
constexpr double kMinJoinLoad = 0.6;
// On a full link this queues 2 ms per 100 ms of round trip, like a pulse.
constexpr double kJoinFraction = 0.02;
// A standby starts from this rate after a failover, and each slower pulse would add to the stall.
constexpr Bandwidth kMinJoinRate = Bandwidth::FromMbps(0.5);
// Separate bottlenecks keep shorter queues, so a longer common one is the access link's.
constexpr Duration kMaxCoincidentDelay = 15ms;
// Links that share a bottleneck elsewhere rarely keep a longer queue.
constexpr Duration kMinTokenBucketDelay = 3ms;
// The error that is attributed to base delays rises by this much per unit of time, up to the bound.
constexpr double kFloorRise = 0.001;
constexpr Duration kMaxDelayFloor = 4ms;
// The fraction of a queue that is drained per loop delay, and the most of the limit that this
// takes.
constexpr double kDrainGain = 0.4;
constexpr double kMaxDrainFraction = 0.5;
// After a busy period the estimate stays fixed for a time, which doubles whenever the next busy
// period confirms it.
constexpr Duration kMinHoldTime = 600ms;
constexpr Duration kMaxHoldTime = 3200ms;
// While the links' peak rate agrees with it.
constexpr Duration kPinnedHoldTime = 8s;
// Rates that differ by less than this fraction count as the same.
constexpr double kMaxNoise = 0.15;
// The queue that growth builds before the sender learns that it has passed the capacity.
constexpr Duration kGrowthQueue = 1ms;
constexpr double kMaxSlowGrowthPerSecond = 0.03;
constexpr double kUnconfirmedGrowthFactor = 4;
constexpr double kMaxLead = 1.15;
constexpr double kMaxGrowthPerSecond = 2;
// Beside other programs' traffic, the rate of all links together exceeds what the access link has
// served by at most this factor.
constexpr double kMaxCompetingLead = 1.1;
// Per second, while that rate is out of reach: the capacity itself may have dropped.
constexpr double kUndisturbedCapacityDecay = 0.1;
// The common delay of many links is a quantile, which the hosts' noise moves more than a minimum.
// Each false queue lowers the estimate by the headroom. Such slow links tolerate 3 to 6 ms.
constexpr Duration kManyLinksBusyDelay = 2ms;
// Bridges the windows whose reports are late or lost.
constexpr Duration kManyLinksMemory = 2s;
constexpr Bandwidth kMinCapacity = Bandwidth::FromMbps(0.25);

}  // namespace

void CapacityEstimator::AddWindow(Instant now, const Window& window) {
  competition_.AddSample(now, window.send_time, window.common_delay);
  UpdateCompetingRate(window);
  many_links_until_ = window.has_many_links ? now + kManyLinksMemory : many_links_until_;
  const bool has_many_links = HasManyLinks(now);
  if (competition_.IsCompeting() && !has_many_links) {
    // The rate of Vantage's own packets says nothing about the capacity.
    capacity_.reset();
    busy_window_count_ = 0;
    return;
  }
  const Bandwidth rate = std::max(window.rate, kMinCapacity);
  // Under the limit a real queue empties. What remains is an error in the links' base delays.
  delay_floor_ += Scale(window.duration, capacity_ && window.is_limit_in_use ? kFloorRise : 0);
  delay_floor_ = std::min({delay_floor_, window.common_delay, kMaxDelayFloor});
  const Duration excess = window.common_delay - delay_floor_ -
                          (has_many_links ? kManyLinksBusyDelay : kBusyDelay) -
                          (capacity_.value_or(rate).GetTransferTime(kFullPacketSize) / 2);
  if (window.is_overflowing && excess > Duration::zero() && excess < kMaxCoincidentDelay) {
    token_bucket_.HandleOverflow(now);
  }
  const Bandwidth min_busy_rate = std::max(peak_rate_, window.peak_rate) * kMinBusyLoad;
  if (excess >= kMinTokenBucketDelay && window.is_rate_exact && window.rate <= min_busy_rate) {
    token_bucket_.AddSlowWindow(now, window.rate);
  }
  // Far below the peak rate, a short queue on every link is a coincidence of separate bottlenecks.
  const bool is_coincidence =
      rate < min_busy_rate && excess < kMaxCoincidentDelay && !IsPoliced(now);
  if (window.is_overflowing || (excess > Duration::zero() && !is_coincidence)) {
    token_bucket_.AddBusyWindow(now, rate);
  }
  if (excess <= Duration::zero() || is_coincidence) {
    busy_window_count_ = 0;
    drain_fraction_ = 0;
    AddUnsampledInterval(now, window);
    return;
  }
  // One window can be a stalled host or another program's burst.
  if (++busy_window_count_ < (capacity_ || IsPoliced(now) ? 2 : 4)) {
    return;
  }
  MeasureCapacity(rate, window.duration);
  token_bucket_.AddWindow(now, rate, window.duration, window.peak_rate);
  drain_fraction_ = std::min(
      kMaxDrainFraction, kDrainGain * ToSeconds(excess) / ToSeconds(window.loop_delay + excess));
  last_busy_time_ = now;
  carried_rate_ = std::min(carried_rate_, measured_capacity_);
}

// Hundreds of links that compete separately keep the queue full after the other traffic has ended.
// So they stay under one limit, which then drains it.
void CapacityEstimator::UpdateCompetingRate(const Window& window) {
  if (!competition_.IsCompeting()) {
    competing_rate_ = {};
    undisturbed_capacity_ =
        IsBusy() ? std::max(undisturbed_capacity_, measured_capacity_) : measured_capacity_;
    return;
  }
  const Bandwidth fair_rate =
      std::max(undisturbed_capacity_, window.peak_rate) * CompetingRate::kMaxFraction;
  competing_rate_ = std::min(fair_rate, measured_capacity_ * kMaxCompetingLead);
  if (competing_rate_ < fair_rate) {
    undisturbed_capacity_ *= 1 - (kUndisturbedCapacityDecay * ToSeconds(window.duration));
  }
}

void CapacityEstimator::MeasureCapacity(Bandwidth rate, Duration duration) {
  const bool has_changed = !capacity_ || std::abs((rate / measured_capacity_) - 1) > kMaxNoise;
  if (has_changed) {
    hold_time_ = kMinHoldTime;
  } else if (*capacity_ > measured_capacity_) {
    hold_time_ = std::min(2 * hold_time_, kMaxHoldTime);
  }
  const double retained = !capacity_ ? 0 : (has_changed ? 0.3 : 0.85);
  busy_bytes_ = (busy_bytes_ * retained) + rate.GetBytesIn(duration);
  busy_duration_ = Scale(busy_duration_, retained) + duration;
  capacity_ = measured_capacity_ = Bandwidth::FromBytes(busy_bytes_, busy_duration_);
}

// Packet trains are an independent measurement, which costs no queue.
Duration CapacityEstimator::GetHoldTime() const {
  const double ratio = capacity_ ? peak_rate_ / measured_capacity_ : 0;
  if (ratio > 1 + kMaxNoise) {
    return ratio * kMinBusyLoad > 1 ? kMinHoldTime : hold_time_;
  }
  return ratio > 1 - kMaxNoise ? kPinnedHoldTime : hold_time_;
}

void CapacityEstimator::AddUnsampledInterval(Instant now, const Window& window) {
  token_bucket_.AddWindow(now, window.rate, window.duration, window.peak_rate);
  if (IsPoliced(now) && capacity_) {
    peak_rate_ = measured_capacity_;
  } else if (window.peak_rate > Bandwidth()) {
    peak_rate_ += (window.peak_rate - peak_rate_) * std::min(1.0, 3 * ToSeconds(window.duration));
  }
  carried_rate_ += (window.rate - carried_rate_) * std::min(1.0, 6 * ToSeconds(window.duration));
  if (!capacity_ || !window.is_limit_in_use || now - last_busy_time_ < GetHoldTime()) {
    return;
  }
  drain_fraction_ = 0;
  if (*capacity_ >= token_bucket_.GetFillRate(now).value_or(Bandwidth::Unlimited())) {
    return;
  }
  if (*capacity_ >= peak_rate_ * kMinBusyLoad) {
    *capacity_ *= ComputeGrowthFactor(window, *capacity_);
  } else if (HasManyLinks(now)) {
    // Their own rates add up to several times the capacity, so they must never be without a limit.
    capacity_ = peak_rate_ * kMinBusyLoad;
  } else if (!token_bucket_.ConfirmCapacity(now, measured_capacity_)) {
    token_bucket_.HandleDiscardedCapacity(measured_capacity_);
    capacity_.reset();  // The links' own pulses will find the new capacity sooner.
  }
}

double CapacityEstimator::ComputeGrowthFactor(const Window& window, Bandwidth capacity) const {
  const double loop_delay = ToSeconds(window.loop_delay);
  const bool is_confirmed = hold_time_ > kMinHoldTime || GetHoldTime() > kMinHoldTime;
  const double slow_growth =
      std::min(kMaxSlowGrowthPerSecond, 2 * ToSeconds(kGrowthQueue) / (loop_delay * loop_delay)) *
      (is_confirmed ? 1 : kUnconfirmedGrowthFactor);
  // A measurement that the traffic has exceeded without a queue is evidently obsolete.
  const double obsolescence = std::max(0.0, (carried_rate_ / measured_capacity_) - 1.03);
  const double growth =
      std::min(kMaxGrowthPerSecond, slow_growth + (0.7 * obsolescence / (loop_delay + 0.05)));
  // The estimate stays within reach of what has been carried.
  return capacity < carried_rate_ * (kMaxLead + obsolescence)
             ? 1 + (growth * ToSeconds(std::min<Duration>(window.duration, 200ms)))
             : 1;
}

Bandwidth CapacityEstimator::GetJoinLimit(Bandwidth rate) const {
  const bool may_be_full =
      !capacity_ && peak_rate_ > Bandwidth() && rate > peak_rate_ * kMinJoinLoad;
  return may_be_full ? std::max(rate * kJoinFraction, kMinJoinRate) : Bandwidth::Unlimited();
}

Bandwidth CapacityEstimator::GetLimit(double headroom) const {
  return capacity_ ? std::max(*capacity_ * (1 - headroom - drain_fraction_), competing_rate_)
                   : Bandwidth::Unlimited();
}

}  // namespace vantage
