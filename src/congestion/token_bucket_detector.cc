#include "congestion/token_bucket_detector.h"

#include <algorithm>
#include <utility>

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

// Only emptying a bucket tests its rate, and requests lose packets or wait meanwhile. That takes
// about a second, so at this interval it affects under 1% of them.
constexpr Duration kFillRateLifetime = 2min;
// Trains pass a bucket at line rate. Noise and cross traffic explain a smaller ratio.
constexpr double kMinLineRateRatio = 2;
// The rates that other programs leave over vary by more.
constexpr double kAgreementTolerance = 0.02;
// A full bucket raises the mean rate over kSustainedTime by less than this ratio. A link that has
// carried more has slowed down, and may recover.
constexpr Duration kSustainedTime = 3s;
constexpr double kMaxSustainedRatio = 1.25;

}  // namespace

void TokenBucketDetector::AddWindow(Instant now, Bandwidth rate, Duration duration,
                                    Bandwidth peak_rate) {
  const auto get_gain = [&](Duration time) {
    return std::min(1.0, ToSeconds(duration) / ToSeconds(time));
  };
  sustained_rate_ += (rate - sustained_rate_) * get_gain(kSustainedTime);
  max_sustained_rate_ =
      std::max(sustained_rate_, max_sustained_rate_ * (1 - get_gain(kFillRateLifetime)));
  line_rate_ = peak_rate > Bandwidth() ? peak_rate : line_rate_;
  if (GetFillRate(now)) {
    MarkDetected(now);
  }
}

void TokenBucketDetector::AddBusyWindow(Instant now, Bandwidth rate) {
  if (rate.IsNear(std::exchange(busy_rate_, rate), kAgreementTolerance)) {
    fill_rate_ = rate;
    fill_rate_expiry_ = now + kFillRateLifetime;
  }
}

void TokenBucketDetector::AddSlowWindow(Instant now, Bandwidth rate) {
  if (!rate.IsNear(steady_rate_, kSteadyTolerance)) {
    steady_count_ = 0;
    steady_rate_ = rate;
    steady_since_ = now;
  } else if (++steady_count_ >= kMinSteadyCount && now - steady_since_ > kMinSteadyTime) {
    MarkDetected(now);
  }
}

bool TokenBucketDetector::ConfirmCapacity(Instant now, Bandwidth capacity) {
  const bool is_repeated = capacity.IsNear(discarded_capacity_, kRepeatTolerance);
  if (is_repeated) {
    MarkDetected(now);
  }
  return is_repeated && IsDetected(now);
}

bool TokenBucketDetector::IsDetected(Instant now) const {
  const Bandwidth rate = now < fill_rate_expiry_ ? fill_rate_ : busy_rate_;
  return now < detected_until_ && max_sustained_rate_ < rate * kMaxSustainedRatio;
}

std::optional<Bandwidth> TokenBucketDetector::GetFillRate(Instant now) const {
  const bool is_certain =
      IsDetected(now) && now < fill_rate_expiry_ && line_rate_ > fill_rate_ * kMinLineRateRatio;
  return is_certain ? std::optional(fill_rate_) : std::nullopt;
}

void TokenBucketDetector::MarkDetected(Instant now) { detected_until_ = now + kDetectionLifetime; }

}  // namespace vantage
