#include "congestion/feedback_sampler.h"

#include <algorithm>

namespace vantage {
namespace {

// The lowest delay of a few pacing batches is free of the queue that each builds itself.
constexpr Duration kGroupDuration = 4ms;
constexpr Duration kSampleWindow = 20ms;
// One of this many batches usually meets no batch of another sender.
constexpr int kWindowBatchCount = 4;
constexpr double kDelayWindowPerJitter = 1.5;
constexpr double kWindowPerJitter = 10;
constexpr uint64_t kMinWindowBytes = 6000;
// Probes and bursts leave gaps without samples. Under jitter, two groups are often both late.
constexpr int kMinJitterGroupCount = 4;
constexpr size_t kMaxWindowSize = 160;
// A link that stays in debt for longer is overloaded, not bursting.
constexpr Duration kMaxBurstDuration = 150ms;

}  // namespace

std::optional<PathSample> FeedbackSampler::AddFeedback(const PacketFeedback& feedback,
                                                       Duration jitter, Duration batch_period) {
  const bool is_starved =
      window_.empty() ||
      feedback.sample.send_time - window_.back().sample.send_time > kMaxBurstDuration;
  if (feedback.is_lost || feedback.mark.is_in_probe ||
      (feedback.mark.is_behind_burst && !is_starved)) {
    return std::nullopt;
  }
  const Instant arrival_time = feedback.sample.GetArrivalTime();
  if (!group_best_ || feedback.queue_delay <= group_best_->queue_delay) {
    group_best_ = feedback;
  }
  if (arrival_time - group_start_ < std::max(kGroupDuration, batch_period) &&
      group_start_ - arrival_time < 1s) {
    return std::nullopt;
  }
  group_start_ = arrival_time;
  const PacketFeedback best = *group_best_;
  group_best_.reset();
  return FinishGroup(best, jitter, batch_period);
}

PathSample FeedbackSampler::FinishGroup(const PacketFeedback& best, Duration jitter,
                                        Duration batch_period) {
  const Duration sample_window = std::max(kSampleWindow, kWindowBatchCount * batch_period);
  const PacketFeedback& previous = window_.empty() ? best : window_.back();
  PathSample sample{
      .byte_count = static_cast<double>(best.preceding_bytes - previous.preceding_bytes),
      .interval = best.sample.send_time - previous.sample.send_time,
      .arrival_interval = best.sample.GetArrivalTime() - previous.sample.GetArrivalTime(),
      .queue_delay = std::min(best.queue_delay, previous.queue_delay)};
  window_.push_back(best);

  const auto spans = [&](const PacketFeedback& start, Duration duration) {
    return best.sample.GetArrivalTime() - start.sample.GetArrivalTime() >= duration &&
           best.preceding_bytes - start.preceding_bytes >= kMinWindowBytes &&
           best.sample.send_time > start.sample.send_time;
  };
  const int min_group_count = jitter > 1ms ? kMinJitterGroupCount : 2;
  const Duration rate_window = sample_window + Scale(jitter, kWindowPerJitter);
  while (window_.size() > kMaxWindowSize ||
         (std::ssize(window_) > min_group_count && spans(window_[1], rate_window))) {
    window_.erase(window_.begin());
  }
  sample.standing_delay = sample.queue_delay;
  for (auto earlier = window_.rbegin(); earlier != window_.rend(); ++earlier) {
    sample.standing_delay = std::min(sample.standing_delay, earlier->queue_delay);
    if (earlier - window_.rbegin() + 1 >= min_group_count &&
        spans(*earlier, sample_window + Scale(jitter, kDelayWindowPerJitter))) {
      break;
    }
  }

  const PacketFeedback& start = window_.front();
  if (spans(start, rate_window)) {
    const auto byte_count = static_cast<double>(best.preceding_bytes - start.preceding_bytes);
    sample.send_rate =
        Bandwidth::FromBytes(byte_count, best.sample.send_time - start.sample.send_time);
    sample.arrival_rate = Bandwidth::FromBytes(
        byte_count, best.sample.GetArrivalTime() - start.sample.GetArrivalTime());
  }
  return sample;
}

}  // namespace vantage
