#include "stream/retry_detector.h"

#include <algorithm>

namespace vantage {
namespace {

// With Poisson arrivals, the mean interval then has a standard deviation of 9%.
constexpr int kMaxSampleCount = 64;
// About eight standard deviations.
constexpr int kRateChangeFactor = 2;
// An overload that has doubled by itself is admitted for up to this long.
constexpr Duration kMaxRetryInterval = 10s;

}  // namespace

bool RetryDetector::AddArrival(Instant now, Duration interval, bool is_refusing) {
  if (state_ == State::kPool && now < retry_end_time_) {
    ResetRate();
  }
  sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
  mean_interval_ += (interval - mean_interval_) / sample_count_;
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
  start_time_ = now;
  start_interval_ = max_interval_ = mean_interval_;
}

bool RetryDetector::HasRateRisen() const {
  return sample_count_ == kMaxSampleCount && kRateChangeFactor * mean_interval_ < max_interval_;
}

}  // namespace vantage
