#include "congestion/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr double kCarriedDecayPerSecond = 0.01;
constexpr double kVariationGain = 0.25;
// One step of the capacity must not count as a lasting variation.
constexpr double kMaxVariation = 0.25;
constexpr double kMaxVaryingRatio = 3;
// Long enough for the headroom to refill a bucket by a few trains.
constexpr Duration kTrainRateInterval = 3s;
constexpr Duration kTrainRateAveragingTime = 200ms;
// The assumed depth is this multiple of the largest burst, which may not have met a full bucket.
constexpr double kDepthPerBurst = 2;
constexpr double kMinDepth = 600'000;
// Trains rule a bucket out unless they may have passed at this multiple of the capacity.
constexpr double kMinHiddenBurstRatio = 2;
// More than a policer queues.
constexpr Duration kMinShaperDelay = 20ms;

}  // namespace

void CapacityModel::AddCarriedRate(Bandwidth rate, double seconds) {
  max_carried_rate_ = std::max(rate, max_carried_rate_ * (1 - (kCarriedDecayPerSecond * seconds)));
}

void CapacityModel::AddMeasurement(Bandwidth capacity) {
  latest_change_ = std::abs(std::log(capacity / latest_));
  latest_ = capacity;
  ++measurement_count_;
  exact_repeat_count_ = latest_change_ < kCapacityError ? exact_repeat_count_ + 1 : 0;
}

void CapacityModel::UpdateVariation() {
  variation_ += kVariationGain * (std::min(latest_change_, kMaxVariation) - variation_);
}

bool CapacityModel::HasDropped() const {
  return latest_ < max_carried_rate_ * kDroppedCapacityRatio && measurement_count_ > 0;
}

bool CapacityModel::CanReachTrainRate() const {
  return GetMaxTrainRate() < std::max(latest_, max_carried_rate_) * kMaxVaryingRatio;
}

void CapacityModel::AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                              const BottleneckBandwidth& bandwidth) {
  if (now - interval_start_ > kTrainRateInterval) {
    has_fast_trains_ = has_fast_trains_ && train_rate_ > capacity * kMinBurstRatio;
    if (std::exchange(train_rate_bound_, {}) < capacity * kMinBurstRatio) {
      max_burst_size_ = 0;
    }
    previous_train_rate_ = std::exchange(train_rate_, {});
    interval_start_ = now;
  }
  train_rate_ = std::max(train_rate_, bandwidth.mean.value_or(Bandwidth()));
  recent_train_rate_ += (bandwidth.mean.value_or(Bandwidth()) - recent_train_rate_) *
                        (sample.GetActiveSeconds() / ToSeconds(kTrainRateAveragingTime));
  train_rate_bound_ = std::max(train_rate_bound_, bandwidth.upper_bound);
  const bool may_have_depth = HasDepth() || bandwidth.upper_bound > capacity * kMinHiddenBurstRatio;
  max_depth_ = may_have_depth ? std::max(kMinDepth, kDepthPerBurst * max_burst_size_) : 0;
  const Bandwidth fill_rate = capacity * (1 + kCapacityError);
  tokens_ =
      std::min(tokens_ + fill_rate.GetBytesIn(sample.interval) - sample.byte_count, max_depth_);
  max_tokens_ = std::max(max_tokens_, tokens_);
}

void CapacityModel::AddQueuedSample(const PathSample& sample) {
  has_held_long_queue_ = has_held_long_queue_ || sample.standing_delay > kMinShaperDelay;
}

void CapacityModel::HandleEmptyBucket(Bandwidth min_train_rate, double burst_size) {
  // A few fast trains some time ago, which a late host delivered in one piece, show no bucket.
  has_fast_trains_ = has_fast_trains_ || recent_train_rate_ > min_train_rate;
  max_burst_size_ = std::max(max_burst_size_, burst_size);
  tokens_ = max_tokens_ = 0;
}

void CapacityModel::ClearDepth() {
  max_burst_size_ = 0;
  has_fast_trains_ = false;
}

bool CapacityModel::IsProbablyEmpty() const {
  return tokens_ < 0 || GetSpentTokens() > kDepthPerBurst * max_burst_size_;
}

bool CapacityModel::IsPolicer() const {
  return HasDepth() && !has_held_long_queue_ && has_overflowed_;
}

}  // namespace vantage
