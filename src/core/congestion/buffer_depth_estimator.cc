#include "congestion/buffer_depth_estimator.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Less than a full packet takes on the fastest supported link.
constexpr Duration kClumpGap = 35us;
constexpr double kMaxDelayStep = 1.06;
// A queue above the depth disproves it once it has stood this long.
constexpr Duration kDeepQueueTime = 40ms;
constexpr Duration kMinDepth = 400us;
constexpr Duration kDepthLifetime = 5min;
// The additional loss near the maximum delay that the test looks for.
constexpr double kOverflowLossRate = 0.1;
// A lower fraction dilutes the evidence with packets that still fitted.
constexpr double kHighDelayFraction = 0.9;
// Random loss passes it in about one of e^kDetectionThreshold runs of the test, and a fast link
// starts hundreds of runs per second.
constexpr double kDetectionThreshold = 12;
constexpr double kDecay = 1 - (1.0 / 4096);
// For HasHeldLongBatch(). A stalled host delays fewer packets without clumping them.
constexpr Duration kLongBatchDelay = 4500us;
constexpr int kMinLongDelayCount = 32;

}  // namespace

void BufferDepthEstimator::AddFeedback(const PacketFeedback& feedback) {
  const Instant time = feedback.sample.send_time;
  // The maximum forgets outliers, such as a stalled host.
  if (time - aging_time_ > 1s) {
    aging_time_ = time;
    max_delay_ = std::max(depth_.value_or(kMinDepth), Scale(max_delay_, 0.75));
    if (time - detection_time_ > kDepthLifetime) {
      depth_.reset();
    }
  }
  // Packets that arrive together were held by a stalled host, not by the buffer. Their
  // delivery still counts, or only losses would follow such a delay.
  const Instant arrival_time = feedback.sample.GetArrivalTime();
  const bool is_clumped = !feedback.is_lost && arrival_time - previous_arrival_time_ < kClumpGap;
  if (previous_delay_) {
    if (!is_clumped) {
      AddDelay(time, *previous_delay_);
    }
    AddOutcome(time, *previous_delay_, feedback.is_lost);
  }
  previous_delay_ =
      feedback.is_lost || is_clumped ? std::nullopt : std::optional(feedback.queue_delay);
  previous_arrival_time_ = feedback.is_lost ? previous_arrival_time_ : arrival_time;
}

bool BufferDepthEstimator::HasHeldLongBatch() const {
  return long_delay_count_ == kMinLongDelayCount;
}

void BufferDepthEstimator::AddDelay(Instant time, Duration delay) {
  long_delay_count_ += delay > kLongBatchDelay && !HasHeldLongBatch() ? 1 : 0;
  // The maximum rises in steps, so that a few outliers move it little.
  max_delay_ = std::max(max_delay_, std::min(delay, Scale(max_delay_, kMaxDelayStep)));
  if (!depth_ || delay < (2 * *depth_) + 2ms) {
    deep_since_ = kDistantFuture;
    return;
  }
  deep_since_ = std::min(deep_since_, time);
  if (time - deep_since_ > kDeepQueueTime) {
    depth_.reset();
  }
}

void BufferDepthEstimator::AddOutcome(Instant time, Duration preceding_delay, bool is_lost) {
  if (preceding_delay < Scale(max_delay_, kHighDelayFraction)) {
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
