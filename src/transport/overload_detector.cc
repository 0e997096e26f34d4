#include "transport/overload_detector.h"

#include <algorithm>

#include "transport/overload_thresholds.h"

namespace vantage {
namespace {

// Poisson arrivals of 10 KB replies at 70% utilization queue this much once in a thousand.
constexpr uint64_t kLongQueueBytes = 100'000;
// A burst's queue can stay level for an interval, while the shaper pauses or packets are resent.
constexpr double kMinFinalGrowth = 1.04;
// Refusals would wait in a longer queue of the network, which congestion control is draining.
constexpr Duration kMaxRefusalDelay = 50ms;
constexpr int kDelayedGrowthCount = 7;
// Bounds any queue, such as that of repeated bursts, once it has lasted longer than a failover.
constexpr Duration kMaxWait = 2s;
constexpr Duration kMinBusyTime = 3s;
// Redundancy that is sized for the overflow of an overload could keep that queue full afterwards.
constexpr Duration kOverflowMemory = 5s;
// A queue that drains this much faster than before shows that the earlier rate is obsolete.
constexpr double kRecoveryRatio = 4;
// Openers send this many times the streams that fit, so that pacing finds one when it has room.
constexpr double kOpenMargin = 1.5;

}  // namespace

bool OverloadDetector::AdmitStream(Instant now, const Sample& sample) {
  // An opener that has been refusing streams itself has hidden its demand until now.
  if (sample.offered_count == 1 && !IsOverloaded(now) && !IsQueueLong(sample.queued_bytes)) {
    limiter_.Stop();
  }
  limiter_.AddOfferedStreams(now, sample.offered_count, sample.load);
  UpdateBusyTime(now, sample);
  if (!limiter_.IsStarted()) {
    DetectOverload(now, sample);
  }
  if (now - busy_start_time_ > kMinBusyTime && GetWait(sample.queued_bytes) > kMaxWait) {
    return false;
  }
  if (limiter_.IsStarted()) {
    if (is_draining_) {
      HandleDraining(now, sample);
    } else {
      limiter_.AdaptLimit(now, sample.network_delay, sample.rtt);
    }
    if (!limiter_.TryReserve(now, sample.queued_bytes, sample.rtt)) {
      return false;
    }
  }
  limiter_.AddAdmittedStream();
  return true;
}

double OverloadDetector::GetOpenFraction(Instant now, uint64_t queued_bytes) const {
  if (!limiter_.IsDraining()) {
    return IsOverloaded(now) ? std::min(1.0, kOpenMargin * limiter_.GetAdmissibleFraction()) : 1;
  }
  // Only a new stream ends the limiter's draining, so without one a later backlog is unrelated.
  const bool outlasts_round_trip =
      now - limiter_.GetLastQueueTime() < kMaxWait &&
      GetCapacity().GetTransferTime(static_cast<double>(queued_bytes)) >
          AdmissionLimiter::GetPeriod(previous_.rtt);
  return outlasts_round_trip ? 0 : 1;
}

bool OverloadDetector::IsCongested(Instant now, uint64_t queued_bytes) const {
  return IsQueueLong(queued_bytes) || (now - limiter_.GetLastQueueTime() < kOverflowMemory &&
                                       previous_.network_delay > kMaxRefusalDelay);
}

Duration OverloadDetector::GetWait(uint64_t queued_bytes) const {
  return limiter_.GetCarriedRate().GetTransferTime(static_cast<double>(queued_bytes));
}

bool OverloadDetector::IsQueueLong(uint64_t queued_bytes) const {
  return queued_bytes > kLongQueueBytes && GetWait(queued_bytes) > kLongQueueWait;
}

void OverloadDetector::UpdateBusyTime(Instant now, const Sample& sample) {
  const uint64_t carried_bytes = sample.load.carried_bytes - previous_.load.carried_bytes;
  // Bytes also leave the queue when their stream is reset or becomes bulk.
  if (carried_bytes >= previous_.queued_bytes ||
      carried_bytes + sample.load.backlog_bytes < previous_.load.backlog_bytes) {
    busy_start_time_ = now;
  }
  previous_ = sample;
}

void OverloadDetector::DetectOverload(Instant now, const Sample& sample) {
  if (now - interval_.time < kGrowthInterval) {
    return;
  }
  growth_ = growth_count_ == 0 ? interval_ : growth_;
  // Chance growth of a short queue must not add to that of a burst.
  const bool has_grown =
      sample.queued_bytes > interval_.queued_bytes && IsQueueLong(2 * sample.queued_bytes);
  growth_count_ = has_grown ? growth_count_ + 1 : 0;
  const bool is_level = static_cast<double>(sample.queued_bytes) <
                        static_cast<double>(interval_.queued_bytes) * kMinFinalGrowth;
  interval_ = {now, sample.load.carried_bytes, sample.queued_bytes};
  const int min_count =
      sample.network_delay < kMaxRefusalDelay ? kOverloadGrowthCount : kDelayedGrowthCount;
  if (growth_count_ < min_count || is_level || sample.queued_bytes < kOverloadQueueBytes ||
      !IsQueueLong(sample.queued_bytes)) {
    return;
  }
  growth_count_ = 0;
  is_draining_ = true;
  MeasureCapacity(now, sample.load);
  growth_ = interval_;
}

void OverloadDetector::HandleDraining(Instant now, const Sample& sample) {
  if (now - interval_.time < AdmissionLimiter::GetPeriod(sample.rtt)) {
    return;
  }
  is_draining_ =
      sample.queued_bytes > kLongQueueBytes / 4 || sample.network_delay > kMaxRefusalDelay;
  if (static_cast<double>(sample.load.carried_bytes - interval_.carried_bytes) >
      kRecoveryRatio * GetCapacity().GetBytesIn(now - interval_.time)) {
    growth_ = interval_;
  }
  MeasureCapacity(now, sample.load);
  interval_ = {now, sample.load.carried_bytes, sample.queued_bytes};
}

void OverloadDetector::MeasureCapacity(Instant now, const InteractiveLoad& load) {
  limiter_.Start(
      now, Bandwidth::FromBytes(static_cast<double>(load.carried_bytes - growth_.carried_bytes),
                                now - growth_.time));
}

}  // namespace vantage
