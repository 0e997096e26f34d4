#include "congestion/buffer_depth_estimator.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

constexpr Duration kMaxShallowDepth = 16ms;
constexpr Duration kMinDepth = 400us;
constexpr Duration kDepthLifetime = 5min;
// The additional loss near the maximum delay that the test looks for.
constexpr double kOverflowLossRate = 0.12;
constexpr double kDetectionThreshold = 10;
constexpr double kDecay = 1 - (1.0 / 4096);

}  // namespace

void BufferDepthEstimator::AddFeedback(const PacketFeedback& feedback) {
  const Instant time = feedback.sample.send_time;
  // The maximum forgets outliers, such as a stalled host.
  if (time - aging_time_ > 1s) {
    aging_time_ = time;
    max_delay_ = std::max(depth_.value_or(kMinDepth), Scale(max_delay_, 0.9));
    if (time - detection_time_ > kDepthLifetime) {
      depth_.reset();
    }
  }
  if (previous_delay_) {
    AddOutcome(time, *previous_delay_, feedback.is_lost);
  }
  previous_delay_ = feedback.is_lost ? std::nullopt : std::optional(feedback.queue_delay);
  if (previous_delay_ > Scale(max_delay_, 1.5)) {
    log_likelihood_ratio_ = 0;
  }
  max_delay_ = std::max(max_delay_, previous_delay_.value_or(Duration()));
  if (depth_ && max_delay_ > (2 * *depth_) + 2ms) {
    depth_.reset();
  }
}

void BufferDepthEstimator::AddOutcome(Instant time, Duration preceding_delay, bool is_lost) {
  if (preceding_delay < Scale(max_delay_, 0.7)) {
    low_delay_count_ = (low_delay_count_ * kDecay) + 1;
    low_delay_loss_count_ = (low_delay_loss_count_ * kDecay) + (is_lost ? 1 : 0);
    return;
  }
  const double random_rate = std::min(0.5, (low_delay_loss_count_ / low_delay_count_) + 0.005);
  // The second term approximates log((1 - overflow - random) / (1 - random)).
  log_likelihood_ratio_ =
      std::max(0.0, log_likelihood_ratio_ + (is_lost ? std::log1p(kOverflowLossRate / random_rate)
                                                     : -kOverflowLossRate / (1 - random_rate)));
  if (log_likelihood_ratio_ > kDetectionThreshold) {
    log_likelihood_ratio_ = 0;
    if (max_delay_ < kMaxShallowDepth) {
      depth_ = max_delay_;
      detection_time_ = time;
    }
  }
}

}  // namespace vantage
