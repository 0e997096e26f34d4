#include "congestion/token_bucket_model.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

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
// A capacity that varies smoothly has fallen less when its queue is first seen.
constexpr double kAbruptRatio = 0.55;
constexpr Duration kAbruptQueueMemory = 60s;

}  // namespace

void TokenBucketModel::AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                                 const BottleneckBandwidth& bandwidth) {
  if (now - interval_start_ > kTrainRateInterval) {
    has_fast_trains_ = has_fast_trains_ && train_rate_ > capacity * kMinBurstRatio;
    if (std::exchange(train_rate_bound_, {}) < capacity * kMinBurstRatio) {
      max_burst_size_ = 0;
    }
    previous_train_rate_ = std::exchange(train_rate_, {});
    interval_start_ = now;
  }
  has_queue_ = false;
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

void TokenBucketModel::AddQueuedSample(Instant now, const PathSample& sample) {
  if (!std::exchange(has_queue_, true) && sample.arrival_rate < sample.send_rate * kAbruptRatio) {
    abrupt_queue_time_ = now;
  }
  has_held_long_queue_ = has_held_long_queue_ || sample.standing_delay > kMinShaperDelay;
}

void TokenBucketModel::HandleEmptyBucket(Bandwidth min_train_rate, double burst_size) {
  // A few fast trains some time ago, which a late host delivered in one piece, show no bucket.
  has_fast_trains_ = has_fast_trains_ || recent_train_rate_ > min_train_rate;
  max_burst_size_ = std::max(max_burst_size_, burst_size);
  tokens_ = max_tokens_ = 0;
}

void TokenBucketModel::ClearDepth() {
  max_burst_size_ = 0;
  has_fast_trains_ = false;
}

bool TokenBucketModel::IsProbablyEmpty() const {
  return tokens_ < 0 || GetSpentTokens() > kDepthPerBurst * max_burst_size_;
}

bool TokenBucketModel::IsPolicer() const {
  return HasDepth() && !has_held_long_queue_ && has_overflowed_;
}

bool TokenBucketModel::HasRunEmptyAbruptly() const {
  return interval_start_ - abrupt_queue_time_ < kAbruptQueueMemory;
}

}  // namespace vantage
