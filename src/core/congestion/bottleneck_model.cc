#include "congestion/bottleneck_model.h"

#include <algorithm>
#include <utility>

#include "wire/priority.h"

namespace vantage {
namespace {

// Above the hosts' noise.
constexpr Duration kMinQueueDelay = 2ms;
// Flights that collide overflow a buffer for less than this.
constexpr Duration kMinPeriodDuration = 200ms;
constexpr int kMinPacketCount = 16;
// An outage or a burst of random loss is one run.
constexpr int kMinLossRunCount = 3;
constexpr double kMinLossFraction = 0.25;
// Full packets differ by their headers and reports.
constexpr size_t kSizeTolerance = 100;
// Spans the next period of a link that sends about one request a second.
constexpr Duration kLifetime = 2s;
constexpr Duration kMemory = 60s;
// A buffer that is shallow, or that others fill, overflows in episodes, which an average
// understates.
constexpr double kShallowOverflowRate = 0.05;
constexpr double kPolicerOverflowRate = 0.01;
constexpr double kCompetingOverflowRate = 0.04;

// A link with few packets takes the swings of a shared queue for jitter of the same height.
bool HasQueued(const PacketFeedback& feedback) {
  const UnfilteredQueueDelay& unfiltered = feedback.unfiltered_delay;
  return feedback.queue_delay >= kMinQueueDelay ||
         unfiltered.delay >= std::max(kMaxShallowDepth, unfiltered.jitter.value_or(Duration())) / 2;
}

}  // namespace

PathProperties BottleneckModel::GetOutboundProperties() const {
  const bool passes_no_pair = delays_.GetBandwidthEstimator(Direction::kOutbound).PassesNoPair();
  return {.base_rtt = delays_.GetBaseRtt().value_or(rtt_.GetSmoothed()),
          .jitter = delays_.GetJitter(Direction::kOutbound),
          .bandwidth = GetBandwidth(Direction::kOutbound),
          .buffer_depth = passes_no_pair ? kMinBufferDepth : buffer_.GetDepth(),
          .has_held_long_batch = buffer_.HasHeldLongBatch()};
}

void BottleneckModel::AddOutcome(const PacketFeedback& feedback, bool may_be_random,
                                 bool is_adjacent) {
  if (may_be_random) {
    random_loss_.AddPacket(feedback.is_lost, is_adjacent);
  }
  buffer_.AddFeedback(feedback);
}

LossStatistics BottleneckModel::GetRepairedLoss(bool passes_bursts, bool is_competing) const {
  double overflow_rate = is_competing ? kCompetingOverflowRate : 0;
  if (buffer_.GetDepth() && !is_competing) {
    overflow_rate = passes_bursts ? kPolicerOverflowRate : kShallowOverflowRate;
  }
  const LossStatistics measured = random_loss_.GetStatistics();
  return {std::min(1.0, measured.rate + overflow_rate),
          std::min(1.0, measured.continuation + overflow_rate),
          measured.prior_rate + overflow_rate};
}

void BottleneckModel::DetectFullBuffer(Instant now, const PacketFeedback& feedback) {
  if (!feedback.is_lost) {
    is_behind_queue_ = feedback.queue_delay >= kMaxShallowDepth && now < full_until_ + kMemory;
    const Duration delay = feedback.unfiltered_delay.delay;
    latest_delay_ = delay;
    if (!HasQueued(feedback) || feedback.queue_delay > kCollapseDelay) {
      period_ = {};
      return;
    }
    // A full buffer delays all packets about equally.
    if (delay < period_.max_delay / 2 || delay / 2 > period_.min_delay) {
      period_ = {};
    }
    period_.min_delay = std::min(period_.min_delay, delay);
    period_.max_delay = std::max(period_.max_delay, delay);
  }
  period_.start_time = std::min(period_.start_time, feedback.sample.send_time);
  // Small packets fit a nearly full buffer, and also pass a route that drops all large ones.
  const size_t size = feedback.sample.size;
  if (size < kLargePacketSize || (!feedback.is_lost && period_.lost_count > 0 &&
                                  size + kSizeTolerance < period_.min_lost_size)) {
    return;
  }
  ++period_.packet_count;
  const bool follows_loss = std::exchange(period_.was_last_packet_lost, feedback.is_lost);
  if (feedback.is_lost) {
    ++period_.lost_count;
    period_.min_lost_size = std::min(period_.min_lost_size, size);
    return;
  }
  period_.loss_run_count += follows_loss ? 1 : 0;
  if (period_.packet_count < kMinPacketCount || period_.loss_run_count < kMinLossRunCount ||
      feedback.sample.send_time - period_.start_time <= kMinPeriodDuration) {
    return;
  }
  if (period_.lost_count > period_.packet_count * kMinLossFraction) {
    if (!IsBufferFull(now) &&
        random_loss_.GetStatistics().rate > LossEstimator().GetStatistics().rate) {
      ResetLoss();  // It has counted the overflow so far as random loss.
    }
    full_until_ = now + kLifetime;
    full_delay_ = period_.max_delay;
  }
  period_ = {};
}

}  // namespace vantage
