#include "congestion/token_bucket_model.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Long enough for the headroom to refill a bucket by a few trains.
constexpr Duration kTrainRateInterval = 3s;
// The depth that is assumed until the path passes a larger burst, and the largest that is learned.
constexpr double kInitialDepth = 300'000;
constexpr Duration kMaxDepthDuration = 2s;

}  // namespace

void TokenBucketModel::AddSample(Instant now, const PathSample& sample, Bandwidth capacity,
                                 Bandwidth train_rate) {
  if (now - interval_start_ > kTrainRateInterval) {
    depth_ = train_rate_ > capacity * kMinBurstRatio ? depth_ : 0;
    previous_train_rate_ = std::exchange(train_rate_, {});
    interval_start_ = now;
  }
  train_rate_ = std::max(train_rate_, train_rate);
  const double refill = (capacity * (1 + kCapacityError)).GetBytesIn(sample.interval);
  tokens_ = std::min(tokens_ + refill - sample.byte_count, depth_);
}

void TokenBucketModel::HandleEmptyBucket(Bandwidth capacity, Bandwidth min_train_rate,
                                         bool has_repeated) {
  if (GetMaxTrainRate() > min_train_rate) {
    const double burst = has_repeated ? depth_ - (2 * tokens_) : 0;
    depth_ =
        std::max({depth_, kInitialDepth, std::min(burst, capacity.GetBytesIn(kMaxDepthDuration))});
  }
  tokens_ = 0;
}

}  // namespace vantage
