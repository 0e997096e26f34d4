#pragma once

#include "congestion/feedback_sampler.h"

namespace vantage {

// Measurements that differ by less than this fraction are of the same capacity.
inline constexpr double kCapacityTolerance = 0.04;
// A capacity under this fraction of the highest recent sustained rate has dropped.
inline constexpr double kDroppedCapacityRatio = 0.6;

// Tells from a bottleneck's successive capacity measurements whether the capacity is constant, has
// dropped or varies.
class CapacityHistory {
 public:
  explicit CapacityHistory(Bandwidth initial_capacity) : latest_(initial_capacity) {}

  void AddSample(const PathSample& sample);
  // The bottleneck has carried `rate` for `seconds`, without a queue or tokens.
  void AddCarriedRate(Bandwidth rate, double seconds);
  // A queue has appeared.
  void FinishCycle();
  // A short drain measures imprecisely. But the mean rate from one queue to the next has passed
  // without tokens, so it is a lower bound on `capacity`, unless that has dropped.
  Bandwidth CorrectMeasurement(Bandwidth capacity) const;
  void AddMeasurement(Bandwidth capacity);
  // Adds the latest change to the variation. Call only if both measurements were of the whole
  // bottleneck, because a share of one always varies.
  void UpdateVariation();

  Bandwidth GetLatest() const { return latest_; }
  int64_t GetMeasurementCount() const { return measurement_count_; }
  bool HasRepeated() const { return latest_change_ < kCapacityTolerance; }
  // How many measurements in a row were within kCapacityError of the previous one.
  int GetExactRepeatCount() const { return exact_repeat_count_; }
  // The capacity is well below an earlier one, to which it may return.
  bool HasDropped() const;
  // The mean relative change between measurements.
  double GetVariation() const { return variation_; }
  bool IsVarying() const { return variation_ > kCapacityTolerance; }
  // A varying capacity may at times be as high as `rate`.
  bool CanReach(Bandwidth rate) const;

 private:
  Bandwidth latest_;
  // Decays slowly.
  Bandwidth max_carried_rate_;
  double cycle_bytes_ = 0;
  Duration cycle_duration_{};
  // Of the cycle that the current queue has ended.
  Bandwidth cycle_rate_;
  double latest_change_ = 0;
  double variation_ = 0;
  int exact_repeat_count_ = 0;
  int64_t measurement_count_ = 0;
};

}  // namespace vantage
