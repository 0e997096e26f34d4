#include "congestion/policer_memory.h"

#include <algorithm>

namespace vantage {
namespace {

// Each test of a policer's limit loses packets, so a confirmed limit is kept five times as long.
constexpr Duration kMinPolicedDuration = 2s;
constexpr Duration kMaxPolicedDuration = 60s;
constexpr int kPolicedDurationGrowth = 5;
constexpr Duration kBucketMemory = 20s;
// An overflow confirms the previous limit if the share after it is within these ratios of that.
constexpr double kMinConfirmingRatio = 0.8;
constexpr double kMaxConfirmingRatio = 1.1;

}  // namespace

void PolicerMemory::HandlePolicing(Instant now, Bandwidth share, RandomSource& random) {
  const double ratio = share / policed_rate_;
  const bool is_confirmed =
      now > policed_until_ && ratio > kMinConfirmingRatio && ratio < kMaxConfirmingRatio;
  policed_duration_ =
      is_confirmed ? std::min(policed_duration_ * kPolicedDurationGrowth, kMaxPolicedDuration)
                   : kMinPolicedDuration;
  // A short overflow understates the rate, and the previous limit held without loss.
  policed_rate_ = is_confirmed ? std::max(policed_rate_, share) : share;
  policed_until_ = now + random.DrawInterval(policed_duration_, 0.25);
  if (is_confirmed) {
    bucket_rate_ = policed_rate_;
    bucket_until_ = policed_until_ + kMinPolicedDuration;
  }
}

void PolicerMemory::HandleEmptyBucket(Instant now, Bandwidth rate) {
  bucket_rate_ = rate;
  bucket_until_ = now + kBucketMemory;
}

Bandwidth PolicerMemory::GetRateLimit(Instant now) const {
  return now < policed_until_ ? policed_rate_ : Bandwidth::Unlimited();
}

std::optional<Bandwidth> PolicerMemory::GetBucketRate(Instant now) const {
  return now < bucket_until_ ? std::optional(bucket_rate_) : std::nullopt;
}

}  // namespace vantage
