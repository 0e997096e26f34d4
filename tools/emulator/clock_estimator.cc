#include "emulator/clock_estimator.h"

#include <algorithm>

namespace vantage::testbed {
namespace {

constexpr size_t kMaxSampleCount = 128;
// Over a shorter baseline, transit noise exceeds the drift that it would reveal.
constexpr Duration kMinDriftBaseline = 3s;
// The largest frequency correction that the kernel applies to a clock.
constexpr double kMaxDrift = 500e-6;

}  // namespace

void ClockEstimator::AddExchange(Instant sent, Instant reference, Instant received) {
  const Duration round_trip = received - sent;
  const Instant midpoint = sent + round_trip / 2;
  samples_.push_back({.time = midpoint, .offset = reference - midpoint, .round_trip = round_trip});
  if (samples_.size() > kMaxSampleCount) {
    samples_.pop_front();
  }
  const auto middle = samples_.begin() + std::ssize(samples_) / 2;
  const Sample older = *std::ranges::min_element(samples_.begin(), middle, {}, &Sample::round_trip);
  const Sample newer = *std::ranges::min_element(middle, samples_.end(), {}, &Sample::round_trip);
  if (newer.time - older.time >= kMinDriftBaseline) {
    drift_ = std::clamp(ToSeconds(newer.offset - older.offset) / ToSeconds(newer.time - older.time),
                        -kMaxDrift, kMaxDrift);
  }
  anchor_ = newer;
}

Duration ClockEstimator::GetOffset(Instant now) const {
  return anchor_.offset + Scale(now - anchor_.time, drift_);
}

}  // namespace vantage::testbed
