#include "congestion/feedback_sampler.h"

#include <algorithm>

namespace vantage {
namespace {

// The lowest delay of a few pacing batches is free of the queue that each builds itself.
constexpr Duration kGroupDuration = 4ms;
constexpr Duration kMinWindowDuration = 30ms;
constexpr uint64_t kMinWindowBytes = 6000;
constexpr size_t kMaxWindowSize = 48;
// A link that stays in debt for longer is overloaded, not bursting.
constexpr Duration kMaxBurstDuration = 150ms;

}  // namespace

std::optional<PathSample> FeedbackSampler::AddFeedback(const PacketFeedback& feedback,
                                                       Duration jitter) {
  const bool is_starved =
      window_.empty() ||
      feedback.sample.send_time - window_.back().sample.send_time > kMaxBurstDuration;
  if (feedback.is_lost || feedback.mark.is_in_pulse ||
      (feedback.mark.is_behind_burst && !is_starved)) {
    return std::nullopt;
  }
  const Instant arrival_time = feedback.sample.GetArrivalTime();
  if (!group_best_ || feedback.queue_delay <= group_best_->queue_delay) {
    group_best_ = feedback;
  }
  if (std::chrono::abs(arrival_time - group_start_) < kGroupDuration) {
    return std::nullopt;
  }
  group_start_ = arrival_time;
  const PacketFeedback best = *group_best_;
  group_best_.reset();
  return FinishGroup(best, jitter);
}

PathSample FeedbackSampler::FinishGroup(const PacketFeedback& best, Duration jitter) {
  PathSample sample{.send_time = best.sample.send_time,
                    .preceding_bytes = best.preceding_bytes,
                    .queue_delay = best.queue_delay};
  if (!window_.empty()) {
    sample.interval = best.sample.send_time - window_.back().sample.send_time;
    sample.arrival_interval =
        std::max(Duration(), best.sample.GetArrivalTime() - window_.back().sample.GetArrivalTime());
  }
  window_.push_back(best);

  const auto is_long_enough = [&](const PacketFeedback& start) {
    return best.sample.GetArrivalTime() - start.sample.GetArrivalTime() >=
               kMinWindowDuration + (8 * jitter) &&
           best.preceding_bytes - start.preceding_bytes >= kMinWindowBytes &&
           best.sample.send_time > start.sample.send_time;
  };
  while (window_.size() > kMaxWindowSize || (window_.size() > 2 && is_long_enough(window_[1]))) {
    window_.erase(window_.begin());
  }
  sample.window_queue_delay =
      std::ranges::min(window_, {}, &PacketFeedback::queue_delay).queue_delay;

  const PacketFeedback& start = window_.front();
  if (is_long_enough(start)) {
    const auto byte_count = static_cast<double>(best.preceding_bytes - start.preceding_bytes);
    sample.send_rate =
        Bandwidth::FromBytes(byte_count, best.sample.send_time - start.sample.send_time);
    sample.arrival_rate = Bandwidth::FromBytes(
        byte_count, best.sample.GetArrivalTime() - start.sample.GetArrivalTime());
  }
  return sample;
}

}  // namespace vantage
