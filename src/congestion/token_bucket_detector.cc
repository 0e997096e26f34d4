#include "congestion/token_bucket_detector.h"

#include <cmath>

namespace vantage {
namespace {

// Under its limit a bucket gives no new evidence, so a detection is kept this long.
constexpr Duration kDetectionLifetime = 30s;
// A node's share of a bottleneck elsewhere can be steady too, but not this steady for this long.
constexpr double kSteadyTolerance = 0.01;
constexpr int kMinSteadyCount = 6;
constexpr Duration kMinSteadyTime = 300ms;
// Between two measurements of the capacity.
constexpr double kRepeatTolerance = 0.05;

}  // namespace

void TokenBucketDetector::AddSlowWindow(Instant now, Bandwidth rate) {
  if (std::abs((rate / steady_rate_) - 1) > kSteadyTolerance) {
    steady_count_ = 0;
    steady_rate_ = rate;
    steady_since_ = now;
  } else if (++steady_count_ >= kMinSteadyCount && now - steady_since_ > kMinSteadyTime) {
    MarkDetected(now);
  }
}

bool TokenBucketDetector::ConfirmCapacity(Instant now, Bandwidth capacity) {
  const bool is_repeated = std::abs((capacity / discarded_capacity_) - 1) < kRepeatTolerance;
  if (is_repeated) {
    MarkDetected(now);
  }
  return is_repeated;
}

void TokenBucketDetector::MarkDetected(Instant now) { detected_until_ = now + kDetectionLifetime; }

}  // namespace vantage
