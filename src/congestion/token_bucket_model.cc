#include "congestion/token_bucket_model.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Long enough for the headroom to refill a bucket by a few trains.
constexpr Duration kTrainRateInterval = 3s;
constexpr Duration kSendRateAveragingTime = 60ms;
// The depth is this multiple of the largest burst, which may not have met a full bucket.
constexpr double kDepthPerBurst = 2;
// A depth that is too low costs packets at a policer, but only a short queue at a shaper.
constexpr double kMinPolicerDepth = 300'000;
constexpr double kMinShaperDepth = 60'000;
constexpr Duration kMaxDepthDuration = 2s;
// At the capacity. More than jitter can hide, and more than a policer queues.
constexpr Duration kLongBurstDuration = 80ms;
constexpr Duration kMinShaperDelay = 20ms;
// A capacity that varies smoothly has fallen less when its queue is first seen.
constexpr double kAbruptRatio = 0.55;
constexpr Duration kAbruptQueueMemory = 60s;
// While tokens hide an excess, it is limited to what would queue this much in one loop delay.
constexpr Duration kHiddenProbeQueue = 2ms;
// The relative excess over the fill rate with which GetMaxGrowth() empties a full bucket.
constexpr double kMaxOvershoot = 0.6;
// About the time in which a startup multiplies the rate by e.
constexpr Duration kStartupBurstDuration = 100ms;
constexpr Duration kMaxStartupDepthDuration = 50ms;

}  // namespace

void TokenBucketModel::AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                                 Bandwidth train_rate) {
  if (now - interval_start_ > kTrainRateInterval) {
    depth_ = has_passed_long_burst_ || train_rate_ > capacity * kMinBurstRatio ? depth_ : 0;
    measured_depth_ = std::min(measured_depth_, depth_);
    previous_train_rate_ = std::exchange(train_rate_, {});
    interval_start_ = now;
  }
  has_queue_ = false;
  train_rate_ = std::max(train_rate_, train_rate);
  send_rate_ += Bandwidth::FromBytes(sample.byte_count - send_rate_.GetBytesIn(sample.interval),
                                     std::max(kSendRateAveragingTime, sample.interval));
  fill_rate_ = capacity * (1 + kCapacityError);
  tokens_ = std::min(tokens_ + fill_rate_.GetBytesIn(sample.interval) - sample.byte_count, depth_);
}

void TokenBucketModel::AddQueuedSample(Instant now, const PathSample& sample) {
  if (!std::exchange(has_queue_, true) && sample.arrival_rate < sample.send_rate * kAbruptRatio) {
    abrupt_queue_time_ = now;
  }
  has_held_long_queue_ = has_held_long_queue_ || sample.standing_delay > kMinShaperDelay;
}

// The spent tokens are the area between a rising send rate and `fill_rate_`. The part of that
// triangle above `capacity` came out of the real bucket.
double TokenBucketModel::EstimateBurst(Bandwidth capacity) const {
  if (send_rate_ <= std::max(capacity, fill_rate_)) {
    return 0;
  }
  const double height_fraction = std::min(1.0, (send_rate_ - capacity) / (send_rate_ - fill_rate_));
  return ((depth_ / kDepthPerBurst) - tokens_) * height_fraction * height_fraction;
}

void TokenBucketModel::HandleEmptyBucket(Bandwidth capacity, Bandwidth min_train_rate,
                                         bool has_repeated) {
  double burst = EstimateBurst(capacity);
  if (!std::exchange(has_run_empty_, true)) {
    // Noise can interrupt a startup, which clears the count of its tokens.
    burst = std::max(burst, (send_rate_ - capacity).GetBytesIn(kStartupBurstDuration));
  }
  // Jitter that reorders packets hides a bucket from trains.
  if (has_repeated && std::min(burst, -tokens_) > capacity.GetBytesIn(kLongBurstDuration)) {
    has_passed_long_burst_ = true;
  }
  if (has_passed_long_burst_ || GetMaxTrainRate() > min_train_rate) {
    const double min_depth = has_held_long_queue_ ? kMinShaperDepth : kMinPolicerDepth;
    measured_depth_ = std::min(std::max(measured_depth_, kDepthPerBurst * burst),
                               capacity.GetBytesIn(kMaxDepthDuration));
    depth_ = std::max(measured_depth_, min_depth);
  }
  tokens_ = 0;
}

void TokenBucketModel::ClearDepth() {
  depth_ = measured_depth_ = tokens_ = 0;
  has_passed_long_burst_ = false;
}

bool TokenBucketModel::IsPolicer(bool assumes_overflow) const {
  return HasDepth() && !has_held_long_queue_ && (has_overflowed_ || assumes_overflow);
}

bool TokenBucketModel::HasRunEmptyAbruptly() const {
  return interval_start_ - abrupt_queue_time_ < kAbruptQueueMemory;
}

bool TokenBucketModel::HidesExcess(double excess, Duration loop_delay) const {
  return tokens_ > 0 &&
         excess > kCapacityError + (ToSeconds(kHiddenProbeQueue) / ToSeconds(loop_delay));
}

double TokenBucketModel::GetMaxGrowth(Bandwidth rate) const {
  return kMaxOvershoot * kMaxOvershoot * rate.ToBytesPerSecond() /
         (2 * std::max(measured_depth_, 1.0));
}

bool TokenBucketModel::AllowsStartup(Bandwidth rate) const {
  return measured_depth_ < rate.GetBytesIn(kMaxStartupDepthDuration);
}

}  // namespace vantage
