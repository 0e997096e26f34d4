#include "congestion/tcp_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kMinInterval = 40ms;
// Their lowest round trip is free of bursts and of most jitter.
constexpr int kSamplesPerInterval = 4;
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
// A cap of this multiple of the delivery rate is not in use, and grows no further.
constexpr double kUnusedCapRatio = 1.5;
// The kernel's controller first finds the capacity alone.
constexpr int kStartupIntervalCount = 25;
constexpr double kMeanGain = 0.1;
constexpr double kPeakDecay = 0.9997;
// A queue that outlasts either of these is not the connection's own.
constexpr double kMinRateFraction = 0.72;
constexpr int kMaxQueueIntervalCount = 40;
constexpr Duration kCompetitionDuration = 10s;
// A buffer overflows if it has this queue and drops this much. The rate then keeps to a multiple of
// the delivery rate: a BBR that its sender limits stays in startup, and sends at 2.9 times that.
constexpr Duration kOverflowDelay = 50ms;
constexpr uint64_t kDeliveredPerOverflowLoss = 8;
constexpr Duration kOverflowMemory = 3s;
constexpr double kMaxOverflowRatio = 1.15;

}  // namespace

Bandwidth TcpRateLimiter::AddSample(Instant now, const Sample& sample) {
  UpdateCap(now, sample);
  // One sample can include the wait for a retransmission.
  const Duration rtt = std::min(sample.rtt, std::exchange(previous_rtt_, sample.rtt));
  drain_.AddSample(now, rtt - sample.min_rtt, delivery_rate_);
  if (const std::optional<Bandwidth> cap = drain_.GetCap()) {
    // The queue has shown the capacity, so the startup is over.
    interval_count_ = kStartupIntervalCount;
    cap_ = drain_.GetShare();
    queue_count_ = empty_count_ = 0;
    return *cap;
  }
  cap_ = drain_.IsQueueForeign(now) ? Bandwidth::Unlimited() : cap_;
  return now < overflow_end_time_ ? std::min(cap_, delivery_rate_ * kMaxOverflowRatio) : cap_;
}

void TcpRateLimiter::UpdateCap(Instant now, const Sample& sample) {
  const Duration interval = std::max(sample.min_rtt, kMinInterval);
  next_sample_time_ = now + (interval / kSamplesPerInterval);
  lowest_rtt_ = std::min(lowest_rtt_, sample.rtt);
  if (now < sample_time_ + interval) {
    return;
  }
  const Duration rtt = std::exchange(lowest_rtt_, Duration::max());
  base_rtt_ = rtt > Duration::zero() ? std::min(base_rtt_, rtt) : base_rtt_;
  const Instant previous_time = std::exchange(sample_time_, now);
  const uint64_t byte_count =
      sample.delivered_bytes - std::exchange(delivered_bytes_, sample.delivered_bytes);
  const uint64_t lost_count =
      sample.retransmitted_bytes - std::exchange(retransmitted_bytes_, sample.retransmitted_bytes);
  if (now > previous_time + (kMaxGap * interval) || byte_count == 0 ||
      byte_count > sample.delivered_bytes) {
    queue_count_ = 0;
    return;
  }
  MeasureRate(Bandwidth::FromBytes(static_cast<double>(byte_count), now - previous_time));
  if (rtt > sample.min_rtt + kOverflowDelay &&
      lost_count * kDeliveredPerOverflowLoss > byte_count) {
    overflow_end_time_ = now + kOverflowMemory;
  }
  interval_count_ = std::min(interval_count_ + 1, kStartupIntervalCount);
  const Duration queue =
      rtt - std::min(base_rtt_, rtt) - delivery_rate_.GetTransferTime(kAckedBytes);
  if (queue > kTargetDelay && interval_count_ == kStartupIntervalCount &&
      now >= competition_end_time_ && !drain_.GetCap() && !drain_.IsQueueForeign(now)) {
    HandleQueue(now, queue, interval);
    return;
  }
  queue_count_ = 0;
  empty_count_ = queue < kTargetDelay / 2 ? empty_count_ + 1 : 0;
  const double increase = kIncrease * std::exp2(std::min(5.0, empty_count_ / kAccelerationCount));
  cap_ = cap_ > delivery_rate_ * kUnusedCapRatio ? std::max(cap_, drain_.GetResumeRate(now))
                                                 : cap_ * (1 + increase);
}

void TcpRateLimiter::MeasureRate(Bandwidth rate) {
  delivery_rate_ = interval_count_ == 0 ? rate : delivery_rate_;
  // A lower rate may be a pause of the kernel's controller, and counts less.
  delivery_rate_ += (rate - delivery_rate_) * (rate > delivery_rate_ ? 0.5 : 0.25);
  mean_rate_ += (rate - mean_rate_) * kMeanGain;
  peak_rate_ = std::max(mean_rate_, peak_rate_ * kPeakDecay);
}

void TcpRateLimiter::HandleQueue(Instant now, Duration queue, Duration interval) {
  empty_count_ = 0;
  const double decrease = ToSeconds(queue) / (kDrainIntervalCount * ToSeconds(interval));
  cap_ = delivery_rate_ * (1 - std::min(decrease, kMaxDecrease));
  if (++queue_count_ > kMaxQueueIntervalCount || mean_rate_ < peak_rate_ * kMinRateFraction) {
    cap_ = std::max(peak_rate_, drain_.GetResumeRate(now));
    competition_end_time_ = now + kCompetitionDuration;
    peak_rate_ = mean_rate_;
    // One early sample may have had little jitter, or the route may have changed.
    base_rtt_ += queue / 2;
  }
}

}  // namespace vantage
