#include "transport/admission_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kAveragingTime = 500ms;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.01);
// An overload ends when demand falls below this fraction of the capacity.
constexpr double kExitLoad = 0.9;

// The limit's range and initial value, relative to the capacity. Delay that remains at the lowest
// limit has another cause, such as other programs' traffic.
constexpr double kMinLimit = 0.45;
constexpr double kInitialLimit = 0.85;
constexpr double kMaxLimit = 1.2;
// The fraction of the target delay that one increase beyond the capacity queues in a period.
constexpr double kIncreaseGain = 0.25;
constexpr double kDecrease = 0.9;
// Covers the wait for a reply's last packet and for its acknowledgment.
constexpr Duration kFeedbackDelay = 70ms;

// Above the standing queue of bulk, and a small part of the half round trip that P4 allows. On a
// long path the queue overshoots it several times before the limit reacts.
Duration GetTargetDelay(Duration rtt) { return std::clamp<Duration>(rtt / 8, 5ms, 20ms); }

}  // namespace

void AdmissionLimiter::AddOfferedStreams(Instant now, double offered_count,
                                         const InteractiveLoad& load) {
  const double exponent = ToSeconds(now - sample_time_) / ToSeconds(kAveragingTime);
  const double decay = std::exp(-exponent);
  // The new bytes count as spread evenly since the previous sample.
  const double weight = exponent > 0 ? -std::expm1(-exponent) / exponent : 1;
  const auto carried_bytes = static_cast<double>(load.carried_bytes - previous_load_.carried_bytes);
  const double written_bytes = carried_bytes + static_cast<double>(load.backlog_bytes) -
                               static_cast<double>(previous_load_.backlog_bytes);
  // The bytes of a queue may be counted long after their streams, so neither is forgotten
  // meanwhile.
  const auto [size_decay, size_weight] =
      is_draining_ ? std::pair(1., 1.) : std::pair(decay, weight);
  averages_ = {
      .offered_count = (averages_.offered_count * decay) + offered_count,
      .admitted_count = averages_.admitted_count * size_decay,
      .written_bytes = (averages_.written_bytes * size_decay) + (written_bytes * size_weight),
      .carried_bytes = (averages_.carried_bytes * decay) + (carried_bytes * weight)};
  sample_time_ = now;
  previous_load_ = load;
}

void AdmissionLimiter::Start(Instant now, Bandwidth capacity) {
  is_started_ = is_draining_ = true;
  capacity_ = std::max(kMinRate, capacity);
  limit_ = capacity_ * kInitialLimit;
  step_factor_ = 1;
  last_queue_time_ = now;
  period_ = {.start_time = now};
}

bool AdmissionLimiter::IsOverloaded(Instant now) const {
  if (!is_started_) {
    return false;
  }
  const double decay = std::exp(-ToSeconds(now - sample_time_) / ToSeconds(kAveragingTime));
  return averages_.offered_count * decay * GetMeanStreamSize() >
         capacity_.GetBytesIn(kAveragingTime) * kExitLoad;
}

void AdmissionLimiter::AdaptLimit(Instant now, Duration network_delay, Duration rtt) {
  is_draining_ = false;
  period_.delay_sum += network_delay;
  ++period_.sample_count;
  const Duration period = GetPeriod(rtt);
  if (now - period_.start_time < period) {
    return;
  }
  const Duration target = GetTargetDelay(rtt);
  const bool is_beyond_capacity =
      limit_ >= capacity_ * kMaxLimit && last_queue_time_ < period_.start_time;
  step_factor_ = is_beyond_capacity ? 2 * step_factor_ : 1;
  if (period_.delay_sum / period_.sample_count > target) {
    last_queue_time_ = now;
    limit_ = std::max(std::min(limit_ * kDecrease, GetCarriedRate()), capacity_ * kMinLimit);
  } else if (limit_ < capacity_ * kMaxLimit || is_beyond_capacity) {
    limit_ *=
        1 + std::min(1.0, step_factor_ * kIncreaseGain * ToSeconds(target) / ToSeconds(period));
    // The margin keeps the limit at its bound despite rounding.
    capacity_ =
        std::max({capacity_, std::min(limit_, GetCarriedRate()), limit_ / (kMaxLimit * 1.01)});
  }
  period_ = {.start_time = now};
}

// A stream is charged when it is admitted, since its application may write much later.
bool AdmissionLimiter::TryReserve(Instant now, uint64_t queued_bytes, Duration rtt) {
  const Duration stream_time = limit_.GetTransferTime(GetMeanStreamSize());
  const Duration max_wait = (GetTargetDelay(rtt) + stream_time) / 2;
  const bool has_queue = limit_.GetTransferTime(static_cast<double>(queued_bytes)) > max_wait;
  last_queue_time_ = has_queue ? now : last_queue_time_;
  if (has_queue || finish_time_ - now > max_wait) {
    return false;
  }
  finish_time_ = std::max(finish_time_, now) + stream_time;
  return true;
}

Duration AdmissionLimiter::GetPeriod(Duration rtt) { return rtt + kFeedbackDelay; }

Bandwidth AdmissionLimiter::GetCarriedRate() const {
  return std::max(kMinRate, Bandwidth::FromBytes(averages_.carried_bytes, kAveragingTime));
}

double AdmissionLimiter::GetAdmissibleFraction() const {
  if (!is_started_ || is_draining_) {
    return is_draining_ ? 0 : 1;
  }
  const double max_bytes = limit_.GetBytesIn(kAveragingTime);
  return max_bytes / std::max(max_bytes, averages_.offered_count * GetMeanStreamSize());
}

double AdmissionLimiter::GetMeanStreamSize() const {
  return std::max(0.0, averages_.written_bytes) / std::max(1.0, averages_.admitted_count);
}

}  // namespace vantage
