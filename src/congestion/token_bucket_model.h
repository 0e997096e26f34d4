#pragma once

#include "congestion/feedback_sampler.h"

namespace vantage {

// Models a bottleneck as a token bucket that fills at its measured capacity. A plain link has depth
// zero. A shaper or a policer carries any rate until its tokens are spent, so only bytes beyond
// them show that the capacity has risen.
class TokenBucketModel {
 public:
  // For each sample without a queue. `train_rate` is the rate at which trains now pass.
  void AddSample(Instant now, const PathSample& sample, Bandwidth capacity, Bandwidth train_rate);
  // For each sample with a queue.
  void AddQueuedSample(Instant now, const PathSample& sample);
  void HandleOverflow() { has_overflowed_ = true; }
  // The bucket ran empty and then served `capacity`. `has_repeated` is true if the model had
  // assumed the same capacity. The bucket has a depth if trains have recently passed above
  // `min_train_rate`, or if a long burst has passed although the capacity has repeated.
  void HandleEmptyBucket(Bandwidth capacity, Bandwidth min_train_rate, bool has_repeated);
  void ClearExcess() { tokens_ = std::max(tokens_, 0.0); }
  void ClearDepth();

  bool HasDepth() const { return depth_ > 0; }
  // In bytes. Negative tokens are a queue that the model predicts and that no sample has shown.
  double GetTokens() const { return tokens_; }
  // The highest `train_rate` of the last few seconds.
  Bandwidth GetMaxTrainRate() const { return std::max(train_rate_, previous_train_rate_); }
  // The empty bucket drops packets instead of queueing them. `assumes_overflow` stands for a call
  // of HandleOverflow().
  bool IsPolicer(bool assumes_overflow) const;
  // A queue has recently begun with a step in the arrival rate, which no train predicts.
  bool HasRunEmptyAbruptly() const;
  // Tokens remain, and the relative `excess` over the capacity is enough to test it.
  bool HidesExcess(double excess, Duration loop_delay) const;
  // The relative growth per second at which a sender of `rate` passes the fill rate only slightly
  // before a full bucket runs empty.
  double GetMaxGrowth(Bandwidth rate) const;
  // The bucket holds so little at `rate` that it adds little to the overshoot of a startup.
  bool AllowsStartup(Bandwidth rate) const;

 private:
  double EstimateBurst(Bandwidth capacity) const;

  double depth_ = 0;
  // The part of `depth_` that bursts have shown.
  double measured_depth_ = 0;
  double tokens_ = 0;
  Bandwidth fill_rate_;
  Bandwidth send_rate_;
  // The maxima since `interval_start_`, and in the interval before.
  Bandwidth train_rate_;
  Bandwidth previous_train_rate_;
  Instant interval_start_ = kDistantPast;
  Instant abrupt_queue_time_ = kDistantPast;
  bool has_run_empty_ = false;
  bool has_queue_ = false;
  bool has_passed_long_burst_ = false;
  bool has_held_long_queue_ = false;
  bool has_overflowed_ = false;
};

// Trains pass a bucket that has tokens at over this multiple of its fill rate.
inline constexpr double kMinBurstRatio = 1.25;

}  // namespace vantage
