#include "congestion/capacity_estimator.h"

#include <algorithm>
#include <cmath>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// Below every link controller's target, so that the access link's limit takes over from them.
constexpr Duration kBusyDelay = 400us;
// A witness has fewer packets, so its minimum is higher by a pacing batch or so.
constexpr Duration kWitnessTolerance = 1500us;
constexpr double kDrainGain = 0.4;
constexpr double kMaxDrainFraction = 0.5;
// After a busy period the estimate stays fixed for a time, which doubles whenever the next busy
// period confirms it.
constexpr Duration kMinHoldTime = 400ms;
constexpr Duration kMaxHoldTime = 3200ms;
constexpr double kConfirmationTolerance = 0.04;
// The queue that growth builds before the sender learns that it has passed the capacity.
constexpr Duration kGrowthQueue = 1ms;
constexpr double kMaxSlowGrowthPerSecond = 0.06;
constexpr double kMaxGrowthPerSecond = 2;
constexpr Bandwidth kMinCapacity = Bandwidth::FromMbps(0.25);

}  // namespace

void CommonDelay::Add(uint32_t link, Duration delay, bool is_witness) {
  min_delay = std::min(min_delay, delay);
  min_witness_delay = is_witness ? std::min(min_witness_delay, delay) : min_witness_delay;
  has_several_links = has_several_links || (first_link != 0 && link != first_link);
  first_link = first_link != 0 ? first_link : link;
}

void CommonDelay::Merge(const CommonDelay& other) {
  if (other.first_link != 0) {
    Add(other.first_link, other.min_delay, false);
    min_witness_delay = std::min(min_witness_delay, other.min_witness_delay);
    has_several_links = has_several_links || other.has_several_links;
  }
}

bool CommonDelay::IsConclusive() const {
  return has_several_links &&
         (min_delay < kBusyDelay || min_witness_delay < Scale(min_delay, 1.3) + kWitnessTolerance);
}

void CapacityEstimator::AddWindow(Instant now, const Window& window) {
  competition_.AddSample(now, window.send_time, window.common_delay);
  if (competition_.IsCompeting()) {
    // The rate of Vantage's own packets says nothing about the capacity.
    capacity_.reset();
    busy_window_count_ = 0;
    return;
  }
  const Bandwidth rate = std::max(window.rate, kMinCapacity);
  const Duration excess = window.common_delay - kBusyDelay -
                          (capacity_.value_or(rate).GetTransferTime(kFullPacketSize) / 2);
  if (excess <= Duration::zero()) {
    busy_window_count_ = 0;
    drain_fraction_ = 0;
    AddUnsampledInterval(now, window);
    return;
  }
  // One window can be a stalled host or another program's burst.
  if (++busy_window_count_ < (capacity_ ? 2 : 4)) {
    return;
  }
  if (capacity_ && std::abs((rate / measured_capacity_) - 1) > 2 * kConfirmationTolerance) {
    hold_time_ = kMinHoldTime;
  } else if (capacity_ && *capacity_ > measured_capacity_) {
    const bool is_confirmed = std::abs((rate / measured_capacity_) - 1) < kConfirmationTolerance;
    hold_time_ = std::clamp(hold_time_ * (is_confirmed ? 2 : 1), kMinHoldTime, kMaxHoldTime);
    capacity_ = is_confirmed ? measured_capacity_ : *capacity_;
  }
  const bool is_far = !capacity_ || std::abs((rate / *capacity_) - 1) > 0.25;
  measured_capacity_ = capacity_ ? *capacity_ + ((rate - *capacity_) * (is_far ? 0.5 : 0.3)) : rate;
  capacity_ = measured_capacity_;
  drain_fraction_ = std::min(
      kMaxDrainFraction, kDrainGain * ToSeconds(excess) / ToSeconds(window.loop_delay + excess));
  last_busy_time_ = now;
}

void CapacityEstimator::AddUnsampledInterval(Instant now, const Window& window) {
  if (!capacity_ || !window.is_limit_in_use ||
      now - last_busy_time_ < std::max(hold_time_, kMinHoldTime)) {
    return;
  }
  drain_fraction_ = 0;
  const double loop_delay = ToSeconds(window.loop_delay);
  const double slow_growth =
      std::min(kMaxSlowGrowthPerSecond, 2 * ToSeconds(kGrowthQueue) / (loop_delay * loop_delay));
  // Well above the last measurement, that measurement is evidently obsolete.
  const double obsolescence = std::max(0.0, (*capacity_ / measured_capacity_) - 1.06);
  const double growth =
      std::min(kMaxGrowthPerSecond, slow_growth + (0.7 * obsolescence / (loop_delay + 0.05)));
  *capacity_ *= 1 + (growth * ToSeconds(std::min<Duration>(window.duration, 200ms)));
  capacity_ = std::min(*capacity_, Bandwidth::Unlimited());
}

Bandwidth CapacityEstimator::GetLimit(double headroom) const {
  return capacity_ ? *capacity_ * (1 - headroom - drain_fraction_) : Bandwidth::Unlimited();
}

}  // namespace vantage
