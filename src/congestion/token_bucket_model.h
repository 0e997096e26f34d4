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
  // The bucket ran empty and then served `capacity`. It has a depth if trains have recently passed
  // above `min_train_rate`. `has_repeated` is true if the model had assumed the same capacity.
  void HandleEmptyBucket(Bandwidth capacity, Bandwidth min_train_rate, bool has_repeated);
  void ClearExcess() { tokens_ = std::max(tokens_, 0.0); }
  void ClearDepth() { depth_ = tokens_ = 0; }

  bool HasDepth() const { return depth_ > 0; }
  // In bytes. Negative tokens are a queue that the model predicts and that no sample has shown.
  double GetTokens() const { return tokens_; }
  // The highest `train_rate` of the last few seconds.
  Bandwidth GetMaxTrainRate() const { return std::max(train_rate_, previous_train_rate_); }

 private:
  double depth_ = 0;
  double tokens_ = 0;
  // The maxima since `interval_start_`, and in the interval before.
  Bandwidth train_rate_;
  Bandwidth previous_train_rate_;
  Instant interval_start_ = kDistantPast;
};

// Trains pass a bucket that has tokens at over this multiple of its fill rate.
inline constexpr double kMinBurstRatio = 1.25;

}  // namespace vantage
