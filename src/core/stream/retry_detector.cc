#include "stream/retry_detector.h"

#include <algorithm>

namespace vantage {
namespace {

// The mean interval covers this many batches. With Poisson arrivals, its standard deviation is 9%.
constexpr int kMinSampleCount = 64;
// About eight standard deviations.
constexpr int kRateChangeFactor = 2;
// An arrival within this fraction of the mean interval belongs to the previous one's batch. Poisson
// arrivals then look like batches of up to the second value.
constexpr double kMaxBatchInterval = 0.125;
constexpr double kMaxChanceBatchSize = 1.3;
constexpr double kMaxBatchSize = 64;
// An overload that has doubled by itself is admitted for up to this long.
constexpr Duration kMaxRetryInterval = 10s;

}  // namespace

bool RetryDetector::AddArrival(Instant now, Duration interval, bool is_refusing) {
  if (state_ == State::kPool && now < retry_end_time_) {
    ResetRate();
  }
  sample_count_ = std::min(sample_count_ + 1, static_cast<int>(kMinSampleCount * batch_size_));
  mean_interval_ += (interval - mean_interval_) / sample_count_;
  const bool is_leading = interval > Scale(mean_interval_, kMaxBatchInterval);
  leading_fraction_ += ((is_leading ? 1 : 0) - leading_fraction_) / sample_count_;
  if (!is_refusing || state_ == State::kPoolExceeded) {
    return false;
  }
  max_interval_ = std::max(max_interval_, mean_interval_);
  if (HasRateRisen()) {
    state_ = State::kPool;
    ResetRate();
    // The clients' retry interval is at most the duration of the refusals.
    retry_end_time_ = now + std::min(now - start_time_, kMaxRetryInterval);
    return true;
  }
  // The last client of a pool may have started.
  return mean_interval_ > kRateChangeFactor * start_interval_;
}

void RetryDetector::HandleOverloadStart(Instant now, bool is_pool_exceeded) {
  if (state_ != State::kPoolExceeded) {
    state_ = is_pool_exceeded ? State::kPoolExceeded : State::kNoRetries;
  }
  // Retries arrive in batches too, so only the first overload shows those of the demand.
  if (start_time_ == kDistantPast) {
    batch_size_ = 1 / std::clamp(leading_fraction_ * kMaxChanceBatchSize, 1 / kMaxBatchSize, 1.0);
  }
  start_time_ = now;
  start_interval_ = max_interval_ = mean_interval_;
}

bool RetryDetector::HasRateRisen() const {
  return sample_count_ >= kMinSampleCount && kRateChangeFactor * mean_interval_ < max_interval_;
}

}  // namespace vantage
