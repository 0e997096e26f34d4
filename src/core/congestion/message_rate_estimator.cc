#include "congestion/message_rate_estimator.h"

#include <algorithm>

namespace vantage {
namespace {

// The sampler's window for this part of the jitter still fits into a message of 250 KB.
constexpr double kJitterFraction = 0.25;
// A queue has grown if packets took this much longer to arrive than to leave.
constexpr double kMinQueueGrowth = 0.15;
// Rates within this fraction count as equal.
constexpr double kRateTolerance = 0.1;
constexpr Duration kMaxRateMemory = 60s;
// Under less jitter than this, trains find the limit without building a queue.
constexpr Duration kMinProbingJitter = 1ms;
constexpr double kStartupGain = 2;
constexpr double kProbeGain = 1.25;
constexpr Duration kProbeInterval = 10s;

}  // namespace

void MessageRateEstimator::AddFeedback(PacketFeedback feedback, Duration jitter,
                                       bool is_queue_expected) {
  feedback.mark = {};  // A message is a burst, whose packets must all count.
  const std::optional<PathSample> sample =
      sampler_.AddFeedback(feedback, Scale(jitter, kJitterFraction));
  if (!sample) {
    return;
  }
  const Instant time = feedback.sample.send_time;
  const Bandwidth arrival_rate = std::min(sample->send_rate, sample->arrival_rate);
  if (feedback.queue_delay > Duration::zero() && !is_queue_expected &&
      sample->send_rate > arrival_rate * (1 + kMinQueueGrowth)) {
    // The condition selects samples whose error makes them too low.
    max_rate_ = std::max(arrival_rate, max_rate_ * (1 - kRateTolerance));
    max_rate_time_ = saturation_time_ = time;
  } else if (arrival_rate > max_rate_ * (1 - kRateTolerance)) {
    max_rate_ = std::max(arrival_rate, max_rate_);
    max_rate_time_ = time;
  } else if (time - max_rate_time_ > kMaxRateMemory) {
    max_rate_ = arrival_rate;
  }
  const bool is_probing = jitter >= kMinProbingJitter && time - saturation_time_ > kProbeInterval;
  const double gain = saturation_time_ == kDistantPast ? kStartupGain : kProbeGain;
  rate_ = max_rate_ * (is_probing ? gain : 1);
}

}  // namespace vantage
