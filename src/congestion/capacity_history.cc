#include "congestion/capacity_history.h"

#include <algorithm>
#include <cmath>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

constexpr double kDroppedCapacityRatio = 0.7;
constexpr double kMaxCapacityDecay = 0.97;
constexpr double kVariationGain = 0.25;
// One step of the capacity must not count as a lasting variation.
constexpr double kMaxVariation = 0.25;
constexpr double kMaxVaryingRatio = 5;

}  // namespace

void CapacityHistory::AddMeasurement(Bandwidth capacity) {
  latest_change_ = std::abs(std::log(capacity / latest_));
  latest_ = capacity;
  max_ = HasRepeated() ? std::max(capacity, max_ * kMaxCapacityDecay) : max_;
  exact_repeat_count_ = latest_change_ < kCapacityError ? exact_repeat_count_ + 1 : 0;
}

void CapacityHistory::UpdateVariation() {
  variation_ += kVariationGain * (std::min(latest_change_, kMaxVariation) - variation_);
}

bool CapacityHistory::IsSettled() const {
  return exact_repeat_count_ > 0 && latest_ > max_ * kDroppedCapacityRatio;
}

bool CapacityHistory::CanReach(Bandwidth rate) const { return rate < latest_ * kMaxVaryingRatio; }

}  // namespace vantage
