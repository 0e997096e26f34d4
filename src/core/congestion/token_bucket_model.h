#pragma once

#include "congestion/feedback_sampler.h"

namespace vantage {

// Models a bottleneck as a token bucket that fills at its measured capacity. A shaper or a policer
// carries any rate until its tokens are spent, so only bytes beyond them show that the capacity has
// risen. The model counts the most tokens that there can be, unless trains rule a bucket out.
class TokenBucketModel {
 public:
  // For each sample without a queue.
  void AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                 const BottleneckBandwidth& bandwidth);
  // For each sample with a queue.
  void AddQueuedSample(Instant now, const PathSample& sample);
  void HandleOverflow() { has_overflowed_ = true; }
  // A queue has followed `burst_size` bytes beyond the capacity. There is a bucket if that is not
  // zero, or if trains have recently passed above `min_train_rate`.
  void HandleEmptyBucket(Bandwidth min_train_rate, double burst_size);
  void ClearExcess() { tokens_ = std::max(tokens_, 0.0); }
  // The capacity varies, which explains fast trains and bursts without a bucket.
  void ClearDepth();

  // Trains or a burst have shown a bucket.
  bool HasDepth() const { return has_fast_trains_ || max_burst_size_ > 0; }
  // In bytes. Negative tokens are a queue that the model predicts and that no sample has shown.
  double GetTokens() const { return tokens_; }
  // The most that the depth is likely to be.
  double GetMaxDepth() const { return max_depth_; }
  // Since the tokens were at their maximum.
  double GetSpentTokens() const { return max_tokens_ - tokens_; }
  // More was spent than there can be, or well over what any burst has had.
  bool IsProbablyEmpty() const;
  // The highest mean rate of trains in the last few seconds.
  Bandwidth GetMaxTrainRate() const { return std::max(train_rate_, previous_train_rate_); }
  // The empty bucket drops packets instead of queueing them.
  bool IsPolicer() const;
  // A queue has recently begun with a step in the arrival rate, which no train predicts.
  bool HasRunEmptyAbruptly() const;

 private:
  double max_burst_size_ = 0;
  double max_depth_ = 0;
  double tokens_ = 0;
  // Since the bucket was last empty.
  double max_tokens_ = 0;
  Bandwidth recent_train_rate_;
  // The maxima since `interval_start_`, and in the interval before.
  Bandwidth train_rate_;
  Bandwidth previous_train_rate_;
  Bandwidth train_rate_bound_ = Bandwidth::Unlimited();
  Instant interval_start_ = kDistantPast;
  Instant abrupt_queue_time_ = kDistantPast;
  bool has_fast_trains_ = false;
  bool has_queue_ = false;
  bool has_held_long_queue_ = false;
  bool has_overflowed_ = false;
};

// Trains pass a bucket that has tokens at over this multiple of its fill rate.
inline constexpr double kMinBurstRatio = 1.25;

}  // namespace vantage
