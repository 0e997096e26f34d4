#pragma once

#include "congestion/feedback_sampler.h"

namespace vantage {

// Measurements that differ by less than this fraction are of the same capacity.
inline constexpr double kCapacityTolerance = 0.04;
// A capacity under this fraction of the highest recent sustained rate has dropped.
inline constexpr double kDroppedCapacityRatio = 0.6;
// Trains pass a bucket that has tokens at over this multiple of its fill rate.
inline constexpr double kMinBurstRatio = 1.25;

// What successive measurements say about a bottleneck's capacity: whether it is constant, has
// dropped or varies, and whether it is the fill rate of a token bucket.
//
// A shaper or a policer carries any rate until its tokens are spent, so only bytes beyond them show
// that the capacity has risen. The model counts the most tokens that there can be, unless trains
// rule a bucket out.
class CapacityModel {
 public:
  explicit CapacityModel(Bandwidth initial_capacity) : latest_(initial_capacity) {}

  // The bottleneck has carried `rate` for `seconds`, without a queue or tokens.
  void AddCarriedRate(Bandwidth rate, double seconds);
  void AddMeasurement(Bandwidth capacity);
  // Adds the latest change to the variation. Call only if both measurements were of the whole
  // bottleneck, because a share of one always varies.
  void UpdateVariation();

  Bandwidth GetLatest() const { return latest_; }
  Bandwidth GetMaxCarriedRate() const { return max_carried_rate_; }
  int64_t GetMeasurementCount() const { return measurement_count_; }
  bool HasRepeated() const { return latest_change_ < kCapacityTolerance; }
  // How many measurements in a row were within kCapacityError of the previous one.
  int GetExactRepeatCount() const { return exact_repeat_count_; }
  // The capacity is well below an earlier one, to which it may return.
  bool HasDropped() const;
  // The mean relative change between measurements.
  double GetVariation() const { return variation_; }
  bool IsVarying() const { return variation_ > kCapacityTolerance; }
  // A varying capacity may at times be as high as the recent trains' rate.
  bool CanReachTrainRate() const;

  // For each sample without a queue.
  void AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                 const BottleneckBandwidth& bandwidth);
  // For each sample with a queue.
  void AddQueuedSample(const PathSample& sample);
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

 private:
  Bandwidth latest_;
  // Decays slowly.
  Bandwidth max_carried_rate_;
  double latest_change_ = 0;
  double variation_ = 0;
  int exact_repeat_count_ = 0;
  int64_t measurement_count_ = 0;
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
  bool has_fast_trains_ = false;
  bool has_held_long_queue_ = false;
  bool has_overflowed_ = false;
};

}  // namespace vantage
