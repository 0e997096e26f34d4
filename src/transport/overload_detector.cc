#include "transport/overload_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kAveragingTime = 500ms;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.01);

// Poisson arrivals of 10 KB replies at 70% utilization queue the former once in a thousand, and the
// latter once in a million.
constexpr uint64_t kLongQueueBytes = 100'000;
constexpr uint64_t kOverloadQueueBytes = 200'000;
constexpr Duration kLongQueueWait = 50ms;
// A burst that is shorter than one interval grows the queue in at most two.
constexpr Duration kGrowthInterval = 100ms;
constexpr int kOverloadGrowthCount = 3;
// Refusals would wait in a longer queue of the network, which congestion control is draining.
constexpr Duration kMaxRefusalDelay = 50ms;
constexpr int kDelayedGrowthCount = 7;
// A sender that shares a downlink with many others holds only its part of the backlog, which grows
// slowly and unevenly. It takes a smaller backlog behind a lasting network queue for an overload.
constexpr uint64_t kFloodQueueBytes = 50'000;
constexpr Duration kFloodDelay = 100ms;
constexpr int kOverloadFloodCount = 4;
// Bounds any queue, such as that of repeated bursts, once it has lasted longer than a failover.
constexpr Duration kMaxWait = 2s;
constexpr Duration kMinBusyTime = 3s;
// An overload ends when demand falls below this fraction of the capacity.
constexpr double kExitLoad = 0.9;
// Redundancy that is sized for the overflow of an overload could keep that queue full afterwards.
constexpr Duration kOverflowMemory = 5s;

// The limit's range and initial value, relative to the capacity. Delay that remains at the lowest
// limit has another cause, such as other programs' traffic.
constexpr double kMinLimit = 0.4;
constexpr double kInitialLimit = 0.85;
constexpr double kMaxLimit = 1.2;
// The fraction of the target delay that one increase beyond the capacity queues in a period.
constexpr double kIncreaseGain = 0.25;
constexpr double kDecrease = 0.9;
// A queue that drains this much faster than before shows that the earlier rate is obsolete.
constexpr double kRecoveryRatio = 4;
// Added to a round trip, the time until a change of the limit shows in the delay.
constexpr Duration kFeedbackDelay = 70ms;

// Above the standing queue of bulk, and a small part of the half round trip that P4 allows.
Duration GetTargetDelay(Duration rtt) { return std::max<Duration>(5ms, rtt / 8); }

}  // namespace

bool OverloadDetector::AdmitStream(Instant now, const Sample& sample) {
  is_overloaded_ = IsOverloaded(now) || (is_overloaded_ && IsQueueLong(sample.queued_bytes));
  UpdateAverages(now, sample);
  if (!is_overloaded_) {
    DetectOverload(now, sample);
  }
  if (now - busy_start_time_ > kMinBusyTime && GetWait(sample.queued_bytes) > kMaxWait) {
    return false;
  }
  if (is_overloaded_) {
    AdaptLimit(now, sample);
    // A stream is charged when it is admitted, since its application may write much later.
    const Duration stream_time = limit_.GetTransferTime(GetMeanStreamSize());
    const Duration max_wait = (GetTargetDelay(sample.rtt) + stream_time) / 2;
    const bool has_queue =
        limit_.GetTransferTime(static_cast<double>(sample.queued_bytes)) > max_wait;
    last_queue_time_ = has_queue ? now : last_queue_time_;
    if (has_queue || finish_time_ - now > max_wait) {
      return false;
    }
    finish_time_ = std::max(finish_time_, now) + stream_time;
  }
  ++averages_.admitted_count;
  return true;
}

bool OverloadDetector::IsOverloaded(Instant now) const {
  const double decay = std::exp(-ToSeconds(now - sample_time_) / ToSeconds(kAveragingTime));
  return is_overloaded_ && averages_.offered_count * decay * GetMeanStreamSize() >
                               capacity_.GetBytesIn(kAveragingTime) * kExitLoad;
}

bool OverloadDetector::IsCongested(Instant now, uint64_t queued_bytes) const {
  return IsQueueLong(queued_bytes) ||
         (now - last_queue_time_ < kOverflowMemory && previous_.network_delay > kMaxRefusalDelay);
}

Duration OverloadDetector::GetWait(uint64_t queued_bytes) const {
  return GetSendRate().GetTransferTime(static_cast<double>(queued_bytes));
}

bool OverloadDetector::IsQueueLong(uint64_t queued_bytes) const {
  return queued_bytes > kLongQueueBytes && GetWait(queued_bytes) > kLongQueueWait;
}

double OverloadDetector::GetMeanStreamSize() const {
  return std::max(0.0, averages_.written_bytes) / std::max(1.0, averages_.admitted_count);
}

Bandwidth OverloadDetector::GetSendRate() const {
  return std::max(kMinRate, Bandwidth::FromBytes(averages_.sent_bytes, kAveragingTime));
}

void OverloadDetector::UpdateAverages(Instant now, const Sample& sample) {
  const InteractiveLoad& load = sample.load;
  const double exponent = ToSeconds(now - sample_time_) / ToSeconds(kAveragingTime);
  const double decay = std::exp(-exponent);
  // The new bytes count as spread evenly since the previous sample.
  const double weight = exponent > 0 ? -std::expm1(-exponent) / exponent : 1;
  const auto sent_bytes = static_cast<double>(load.sent_bytes - previous_.load.sent_bytes);
  const double written_bytes = sent_bytes + static_cast<double>(load.backlog_bytes) -
                               static_cast<double>(previous_.load.backlog_bytes);
  averages_ = {.offered_count = (averages_.offered_count * decay) + 1,
               .admitted_count = averages_.admitted_count * decay,
               .written_bytes = (averages_.written_bytes * decay) + (written_bytes * weight),
               .sent_bytes = (averages_.sent_bytes * decay) + (sent_bytes * weight)};
  sample_time_ = now;
  // Bytes also leave the queue when their stream is reset or becomes bulk.
  if (sent_bytes >= static_cast<double>(previous_.queued_bytes) || written_bytes < 0) {
    busy_start_time_ = now;
  }
  previous_ = sample;
}

void OverloadDetector::DetectOverload(Instant now, const Sample& sample) {
  if (now - interval_.time < kGrowthInterval) {
    return;
  }
  growth_ = growth_count_ == 0 && flood_count_ == 0 ? interval_ : growth_;
  // The backlog of a burst falls below its first value.
  flood_start_bytes_ = flood_count_ == 0 ? sample.queued_bytes : flood_start_bytes_;
  const bool is_flooded = sample.network_delay > kFloodDelay &&
                          sample.queued_bytes >= std::max(kFloodQueueBytes, flood_start_bytes_);
  flood_count_ = is_flooded ? flood_count_ + 1 : 0;
  // Chance growth of a short queue must not add to that of a burst.
  const bool has_grown =
      sample.queued_bytes > interval_.queued_bytes && IsQueueLong(2 * sample.queued_bytes);
  growth_count_ = has_grown ? growth_count_ + 1 : 0;
  interval_ = {now, sample.load.sent_bytes, sample.queued_bytes};
  const int min_count =
      sample.network_delay < kMaxRefusalDelay ? kOverloadGrowthCount : kDelayedGrowthCount;
  const bool has_kept_growing = growth_count_ >= min_count &&
                                sample.queued_bytes >= kOverloadQueueBytes &&
                                IsQueueLong(sample.queued_bytes);
  if (!has_kept_growing && flood_count_ < kOverloadFloodCount) {
    return;
  }
  is_overloaded_ = true;
  growth_count_ = 0;
  flood_count_ = 0;
  is_draining_ = true;
  MeasureCapacity(now, sample.load);
  growth_ = interval_;
}

void OverloadDetector::MeasureCapacity(Instant now, const InteractiveLoad& load) {
  capacity_ = std::max(
      kMinRate, Bandwidth::FromBytes(static_cast<double>(load.sent_bytes - growth_.sent_bytes),
                                     now - growth_.time));
  limit_ = capacity_ * kInitialLimit;
}

void OverloadDetector::AdaptLimit(Instant now, const Sample& sample) {
  network_delay_sum_ += sample.network_delay;
  ++sample_count_;
  const Duration period = sample.rtt + kFeedbackDelay;
  if (now - interval_.time < period) {
    return;
  }
  const Duration target = GetTargetDelay(sample.rtt);
  const Duration delay = std::exchange(network_delay_sum_, {}) / std::exchange(sample_count_, 0);
  const bool is_beyond_capacity =
      limit_ >= capacity_ * kMaxLimit && last_queue_time_ < interval_.time;
  step_factor_ = is_beyond_capacity ? 2 * step_factor_ : 1;
  last_queue_time_ = delay > target ? now : last_queue_time_;
  if (is_draining_) {
    is_draining_ = sample.queued_bytes > kLongQueueBytes / 4 || delay > kMaxRefusalDelay;
    if (static_cast<double>(sample.load.sent_bytes - interval_.sent_bytes) >
        kRecoveryRatio * capacity_.GetBytesIn(now - interval_.time)) {
      growth_ = interval_;
    }
    MeasureCapacity(now, sample.load);
  } else if (delay > target) {
    limit_ = std::max(std::min(limit_ * kDecrease, GetSendRate()), capacity_ * kMinLimit);
  } else if (limit_ < capacity_ * kMaxLimit || is_beyond_capacity) {
    limit_ *=
        1 + std::min(1.0, step_factor_ * kIncreaseGain * ToSeconds(target) / ToSeconds(period));
    // The margin keeps the limit at its bound despite rounding.
    capacity_ = std::max({capacity_, std::min(limit_, GetSendRate()), limit_ / (kMaxLimit * 1.01)});
  }
  interval_ = {now, sample.load.sent_bytes, sample.queued_bytes};
}

}  // namespace vantage
