#include "congestion/message_rate_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

// A group spans several pacing batches, and enough packets that jitter gives the rate a standard
// error of at most kMaxRateError.
constexpr Duration kMinGroupDuration = 8ms;
constexpr int kMinGroupSize = 8;
constexpr double kMaxRateError = 0.04;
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

void MessageRateEstimator::AddFeedback(const PacketFeedback& feedback, Duration jitter,
                                       bool is_queue_expected) {
  if (feedback.is_lost) {
    return;
  }
  const DelaySample& sample = feedback.sample;
  if (sample.send_time - std::exchange(last_send_time_, sample.send_time) > kMinGroupDuration) {
    previous_ = current_ = {};
  }
  // The difference of two means of uniformly distributed delays has this standard deviation.
  const Duration error = Scale(jitter, 1 / std::sqrt(6.0 * std::max(1, current_.packet_count)));
  if (current_.packet_count >= kMinGroupSize &&
      sample.send_time - current_.start_time >=
          std::max(kMinGroupDuration, Scale(error, 1 / kMaxRateError))) {
    if (previous_.packet_count > 0) {
      CompareGroups(feedback.queue_delay > Duration::zero() && !is_queue_expected, jitter);
    }
    previous_ = std::exchange(current_, {});
  }
  if (current_.packet_count++ == 0) {
    current_.start_time = sample.send_time;
    current_.first_delay = sample.delay;
  }
  current_.send_offset_sum += sample.send_time - current_.start_time;
  current_.delay_offset_sum += sample.delay - current_.first_delay;
  current_.byte_count += sample.size;
}

void MessageRateEstimator::CompareGroups(bool is_queued, Duration jitter) {
  const Instant time = current_.GetMeanSendTime();
  const Duration send_interval = time - previous_.GetMeanSendTime();
  const Duration growth = std::max(current_.GetMeanDelay() - previous_.GetMeanDelay(), Duration());
  const Bandwidth arrival_rate = Bandwidth::FromBytes(
      (previous_.byte_count + current_.byte_count) / 2.0, send_interval + growth);

  if (is_queued && growth > Scale(send_interval, kMinQueueGrowth)) {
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
