#pragma once

#include "base/units.h"

namespace vantage {

// Measurements that differ by less than this fraction are of the same capacity.
inline constexpr double kCapacityTolerance = 0.04;

// Tells from a bottleneck's successive capacity measurements whether the capacity is constant, has
// dropped or varies.
class CapacityHistory {
 public:
  explicit CapacityHistory(Bandwidth initial_capacity) : latest_(initial_capacity) {}

  void AddMeasurement(Bandwidth capacity);
  // Adds the latest change to the variation. Call only if both measurements were of the whole
  // bottleneck, because a share of one always varies.
  void UpdateVariation();

  Bandwidth GetLatest() const { return latest_; }
  bool HasRepeated() const { return latest_change_ < kCapacityTolerance; }
  // How many measurements in a row were within kCapacityError of the previous one.
  int GetExactRepeatCount() const { return exact_repeat_count_; }
  // The capacity has repeated exactly, and is not well below an earlier one to which it may return.
  bool IsSettled() const;
  // The mean relative change between measurements.
  double GetVariation() const { return variation_; }
  bool IsVarying() const { return variation_ > kCapacityTolerance; }
  // A varying capacity may at times be as high as `rate`.
  bool CanReach(Bandwidth rate) const;

 private:
  Bandwidth latest_;
  // The highest measurement that was repeated, slowly decaying.
  Bandwidth max_;
  double latest_change_ = 0;
  double variation_ = 0;
  int exact_repeat_count_ = 0;
};

}  // namespace vantage
