#include "congestion/capacity_history.h"

#include <algorithm>
#include <cmath>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

constexpr double kCarriedDecayPerSecond = 0.01;
constexpr Duration kMinCycleDuration = 500ms;
constexpr double kMaxCorrection = 0.12;
constexpr double kVariationGain = 0.25;
// One step of the capacity must not count as a lasting variation.
constexpr double kMaxVariation = 0.25;
constexpr double kMaxVaryingRatio = 3;

}  // namespace

void CapacityHistory::AddSample(const PathSample& sample) {
  cycle_bytes_ += sample.byte_count;
  cycle_duration_ += sample.arrival_interval;
}

void CapacityHistory::AddCarriedRate(Bandwidth rate, double seconds) {
  max_carried_rate_ = std::max(rate, max_carried_rate_ * (1 - (kCarriedDecayPerSecond * seconds)));
}

void CapacityHistory::FinishCycle() {
  cycle_rate_ = cycle_duration_ > kMinCycleDuration
                    ? Bandwidth::FromBytes(cycle_bytes_, cycle_duration_)
                    : Bandwidth();
  cycle_bytes_ = 0;
  cycle_duration_ = {};
}

Bandwidth CapacityHistory::CorrectMeasurement(Bandwidth capacity) const {
  return cycle_rate_ < capacity * (1 + kMaxCorrection) ? std::max(capacity, cycle_rate_) : capacity;
}

void CapacityHistory::AddMeasurement(Bandwidth capacity) {
  cycle_rate_ = {};
  latest_change_ = std::abs(std::log(capacity / latest_));
  latest_ = capacity;
  ++measurement_count_;
  exact_repeat_count_ = latest_change_ < kCapacityError ? exact_repeat_count_ + 1 : 0;
}

void CapacityHistory::UpdateVariation() {
  variation_ += kVariationGain * (std::min(latest_change_, kMaxVariation) - variation_);
}

bool CapacityHistory::HasDropped() const {
  return latest_ < max_carried_rate_ * kDroppedCapacityRatio && measurement_count_ > 0;
}

bool CapacityHistory::CanReach(Bandwidth rate) const {
  return rate < std::max(latest_, max_carried_rate_) * kMaxVaryingRatio;
}

}  // namespace vantage
