#include "congestion/tcp_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kMinInterval = 40ms;
// A longer gap between two samples, in intervals, had no bulk.
constexpr int kMaxGap = 4;
constexpr Duration kTargetDelay = 8ms;
// A slow connection's round trip includes the wait for a delayed acknowledgment.
constexpr double kAckedBytes = 3000;
// The queue is removed over this many intervals, two of which pass before any effect shows.
constexpr double kDrainIntervalCount = 5;
constexpr double kMaxDecrease = 0.2;
// Per interval. It doubles after each kAccelerationCount intervals without a queue.
constexpr double kIncrease = 0.015;
constexpr double kAccelerationCount = 5;
// A cap of this multiple of the delivery rate is removed.
constexpr double kUnusedCapRatio = 1.5;
// A queue that outlasts either of these is not the connection's own.
constexpr double kMinRateFraction = 0.55;
constexpr int kMaxQueueIntervalCount = 40;
constexpr Duration kCompetitionDuration = 10s;

}  // namespace

Bandwidth TcpRateLimiter::AddSample(Instant now, const Sample& sample) {
  const Duration interval = std::max(sample.min_rtt, kMinInterval);
  const bool has_paused = now > sample_time_ + (kMaxGap * interval);
  const Instant previous_time = std::exchange(sample_time_, now);
  const uint64_t byte_count =
      sample.delivered_bytes - std::exchange(delivered_bytes_, sample.delivered_bytes);
  next_sample_time_ = now + interval;
  if (has_paused || byte_count == 0 || byte_count > sample.delivered_bytes) {
    queue_start_time_ = kDistantFuture;
    return cap_;
  }
  const Bandwidth rate = Bandwidth::FromBytes(static_cast<double>(byte_count), now - previous_time);
  // A lower rate may be a pause of the kernel's controller, and counts less.
  delivery_rate_ += (rate - delivery_rate_) * (rate > delivery_rate_ ? 0.5 : 0.25);
  const Duration queue = sample.rtt - sample.min_rtt - delivery_rate_.GetTransferTime(kAckedBytes);
  if (queue > kTargetDelay && now >= competition_end_time_) {
    HandleQueue(now, queue, interval);
    return cap_;
  }
  queue_start_time_ = kDistantFuture;
  empty_count_ = queue < kTargetDelay / 2 ? empty_count_ + 1 : 0;
  cap_ =
      cap_ > delivery_rate_ * kUnusedCapRatio
          ? Bandwidth::Unlimited()
          : cap_ * (1 + (kIncrease * std::exp2(std::min(5.0, empty_count_ / kAccelerationCount))));
  return cap_;
}

void TcpRateLimiter::HandleQueue(Instant now, Duration queue, Duration interval) {
  empty_count_ = 0;
  if (queue_start_time_ == kDistantFuture) {
    queue_start_time_ = now;
    queue_start_rate_ = delivery_rate_;
  }
  const double decrease = ToSeconds(queue) / (kDrainIntervalCount * ToSeconds(interval));
  cap_ = delivery_rate_ * (1 - std::min(decrease, kMaxDecrease));
  if (cap_ < queue_start_rate_ * kMinRateFraction ||
      now > queue_start_time_ + (kMaxQueueIntervalCount * interval)) {
    cap_ = Bandwidth::Unlimited();
    competition_end_time_ = now + kCompetitionDuration;
  }
}

}  // namespace vantage
