#include "congestion/headroom_limit.h"

namespace vantage {
namespace {

// About twice the error of the measurement, which lasts longer under jitter.
constexpr double kHeadroom = 0.025;
constexpr Duration kMeasurementTime = 400ms;
constexpr int kMeasurementTimePerJitter = 40;
// The queue empties briefly at each calibration. A longer gap would understate the capacity.
constexpr Duration kMaxGap = 200ms;
// Below this fraction of the peak rate, others may be using the hop and would take the headroom.
constexpr double kMinDominance = 0.8;
// The peak rate is noisy, so only this much above the capacity does it show a change.
constexpr double kRiseRatio = 1.17;
// A smaller rise of the capacity goes unused for this long at most.
constexpr Duration kHoldTime = 10s;

// Headroom costs goodput, which is worthwhile only if the queue is this part of the round trip.
// Otherwise it is kept just long enough to reveal a token bucket.
constexpr double kMinQueueFraction = 0.018;
constexpr Duration kTestTime = 1500ms;
constexpr Duration kTestInterval = 60s;

// Measuring empties a token bucket, so that requests wait or lose packets meanwhile.
constexpr Duration kTokenBucketHoldTime = 40s;

}  // namespace

void HeadroomLimit::AddSample(Instant now, const PathSample& sample, bool is_full,
                              Duration target_delay, const PathProperties& path) {
  const Bandwidth peak_rate = path.mean_peak_rate.value_or(Bandwidth::Unlimited());
  if (IsActive(now) && !is_token_bucket_ &&
      peak_rate > capacity_ * (kRiseRatio + GetPeakRateError(path.jitter))) {
    end_time_ = now;
    has_peak_rate_risen_ = true;
  }
  // If the peak rate does not stay high, its rise was noise, and the next one may be real.
  if (IsActive(now) && is_token_bucket_ && now > end_time_ - kTokenBucketHoldTime + kTestTime &&
      peak_rate < capacity_ / kMinDominance) {
    is_token_bucket_ = has_peak_rate_risen_ = false;
    end_time_ = std::min(end_time_, now + kHoldTime);
  }
  const std::optional<Bandwidth> capacity =
      is_full && !IsActive(now) ? MeasureCapacity(sample, path.jitter) : std::nullopt;
  if (!capacity) {
    return;
  }
  // Headroom refills a token bucket, which then passes trains faster although its rate is the same.
  is_token_bucket_ = has_peak_rate_risen_ && capacity->IsNear(capacity_, 2 * kHeadroom);
  has_peak_rate_risen_ = is_token_bucket_;
  const bool is_worthwhile = target_delay + path.jitter > Scale(path.base_rtt, kMinQueueFraction);
  if (is_token_bucket_) {
    end_time_ = now + kTokenBucketHoldTime;
  } else if (*capacity > peak_rate * kMinDominance &&
             (is_worthwhile || now - end_time_ > kTestInterval)) {
    end_time_ = now + (is_worthwhile ? kHoldTime : kTestTime);
  }
  capacity_ = *capacity;
}

std::optional<Bandwidth> HeadroomLimit::MeasureCapacity(const PathSample& sample, Duration jitter) {
  if (!first_ || sample.send_time - last_full_time_ > kMaxGap) {
    first_ = sample;
  }
  last_full_time_ = sample.send_time;
  const Duration duration =
      sample.send_time + sample.queue_delay - (first_->send_time + first_->queue_delay);
  if (duration < kMeasurementTime + (kMeasurementTimePerJitter * jitter)) {
    return std::nullopt;
  }
  const auto byte_count = static_cast<double>(sample.preceding_bytes - first_->preceding_bytes);
  first_.reset();
  return Bandwidth::FromBytes(byte_count, duration);
}

Bandwidth HeadroomLimit::GetRate(Instant now) const {
  return IsActive(now) ? capacity_ * (1 - kHeadroom) : Bandwidth::Unlimited();
}

}  // namespace vantage
