#include "overload/admission_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kAveragingTime = 500ms;
// The mean size of a stream is that of at least this many.
constexpr double kMinSizeSampleCount = 8;
// It includes the bytes of streams that were open already, and few admissions renew it slowly. So
// in an overload it is at most this multiple of the recent mean, and this much of the capacity.
constexpr double kMaxRecentSizeRatio = 2;
constexpr Duration kMaxStreamTime = 1s;
// The recent bytes may lack the message of a stream that has just been admitted.
constexpr double kMaxPendingBytes = 64 * 1024;
constexpr Duration kMaxPendingTime = 250ms;
// One stream decays to this in about a second.
constexpr double kMinRecentStreamCount = 0.1;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.01);

// Poisson arrivals of 10 KB replies at 70% utilization queue this much once in a million.
constexpr double kOverloadQueueBytes = 200'000;
constexpr Duration kBinDuration = 50ms;
// A burst that is shorter than one interval exceeds the service rate in at most two.
constexpr int kExcessIntervalCount = 3;
// A burst's queue can stay level for an interval, while packets are resent.
constexpr double kMinExcessLoad = 1.05;
// Beyond this wait an interval is one bin instead of two, since each adds so much more.
constexpr Duration kUrgentWait = 1s;
// Bounds any queue, such as that of repeated bursts, once it has lasted longer than a failover.
constexpr Duration kMaxWait = 2s;
constexpr Duration kMinBusyTime = 3s;
// A full FIFO hides the growth of an incast, and may hold less than kOverloadQueueBytes. A burst
// keeps this wait in it for less than the duration.
constexpr Duration kLongIncastWait = 150ms;
constexpr Duration kMaxLongIncastDuration = 1200ms;
// At the onset, a responder's refusals would wait in the queue too. Openers pause, so the streams
// that still arrive are served, unless the wait reaches the second value.
constexpr Duration kGraceDuration = 700ms;
constexpr Duration kMaxGraceWait = 1800ms;
// One read of a full socket can hold seconds of work, which shows only when its replies are
// written.
constexpr Duration kMaxCpuGraceWait = 800ms;
// Draining ends below the first wait. The second shows that the limit was far too high.
constexpr Duration kDrainedWait = 20ms;
constexpr Duration kRelapseWait = 100ms;
// An overload ends when demand falls below this fraction of the capacity.
constexpr double kExitLoad = 0.9;
// After a pause the demand reads too low, because openers report refusals with their next stream.
constexpr Duration kSettlingTime = 1500ms;
constexpr double kSettlingExitLoad = 0.5;

// The limit's initial and highest values, relative to the capacity.
constexpr double kInitialLimit = 0.85;
constexpr double kMaxLimit = 1.2;
// Beyond that, it rises to at most this multiple of the carried rate. A limit that is not used
// forms no queue however high it is, and would end the overload without evidence.
constexpr double kMaxCarriedRatio = 2;
// Requests take precedence over bulk, so the limit is at least this fraction of the rate at which
// all priorities have passed without a queue. The rest covers headers and repair packets.
constexpr double kMinTotalFraction = 0.6;
// With random arrivals, the initial limit aims at this fraction of the target delay.
constexpr double kInitialDelayFraction = 0.65;
// Their delay in one period is mostly chance, and a limit that followed it would lengthen the tail.
// So near the target this replaces Parameters::increase_gain, and decreases are as small.
constexpr double kChanceGain = 0.06;
// Near the capacity they never queue for less than the target divided by this.
constexpr int kIdleDelayDivisor = 8;
// Openers that take turns form no queue until the link is full, so an accelerated increase would
// overshoot. It restarts at this fraction of the capacity.
constexpr double kRandomAccelerationLimit = 0.65;
// A decrease goes to the carried rate, within these fractions of the limit.
constexpr double kMaxDecrease = 0.82;
constexpr double kDecrease = 0.9;
// A limit near the capacity forms a queue at least this often.
constexpr Duration kMaxQueueInterval = 1s;
// After this long without one, the capacity has risen.
constexpr Duration kObsoleteCapacityTime = 1500ms;
constexpr Duration kUsualAveragingTime = 2s;
// A capacity under the first multiple of the usual rate has dropped, since it would have queued
// that. At the second multiple, the limit admits the usual streams.
constexpr double kMaxDroppedCapacityRatio = 1.25;
constexpr double kRestoredLimitRatio = 1.4;
constexpr double kUsualDelayTolerance = 1.3;
// Covers the wait for a reply's last packet and for its acknowledgment.
constexpr Duration kFeedbackDelay = 70ms;

struct Parameters {
  // The fraction of the target delay that one increase beyond the capacity queues in a period.
  double increase_gain = 0.25;
  // Openers send this many times the streams that fit, so that TryAdmit() finds one when it has
  // room.
  double open_margin = 1.5;
  // The lowest limit, relative to the capacity. Delay that remains there has another cause, such as
  // other programs' traffic.
  double min_limit = 0.45;
  // Above the lowest limit, no stream is admitted behind this multiple of the target delay.
  int late_factor = 2;
  // The increase accelerates only below this fraction of the target delay, or after
  // kMaxQueueInterval.
  double max_acceleration_delay = 1;
  // Below this fraction of the capacity it accelerates too.
  double fast_recovery_limit = 0;
  // Admissions may run ahead of their pace by this much more.
  Duration burst_duration{};
  // A shorter or younger queue is no overload.
  Duration min_wait = AdmissionController::kLongQueueWait;
  Duration min_busy_time{};
  // A queue that lasts this long is an overload, however its streams seem to arrive.
  Duration max_busy_time = 4s;
  // While limiting. Streams that have partly arrived make the mean of a few too noisy.
  double min_size_sample_count = kMinSizeSampleCount;
  // Each sample of a queue extends the pause by at most this much.
  Duration max_pause = kUrgentWait;
  // The arrivals must explain this much of a hidden queue. Redundancy can fill it at a cold start.
  double min_computed_bytes = 0;
  // Each interval must add this fraction of the queue. Inexact ages spread a burst over several.
  double min_interval_growth = 0;
  // The overload lasts this long after a pause. A full FIFO has hidden the demand until then.
  Duration demand_report_time{};
};

// By Bottleneck. A stream that has arrived has used the downlink and some of the CPU already. The
// delay of a CPU rises gradually with its load, which allows larger steps, and a full socket hides
// its arrivals.
constexpr std::array<Parameters, 4> kParameters = {{{.fast_recovery_limit = 0.7},
                                                    {},
                                                    {.open_margin = 1,
                                                     .min_size_sample_count = 128,
                                                     .max_pause = 300ms,
                                                     .min_computed_bytes = 70'000,
                                                     .min_interval_growth = 0.04,
                                                     .demand_report_time = 700ms},
                                                    {.increase_gain = 0.5,
                                                     .open_margin = 1.05,
                                                     .min_limit = 0.3,
                                                     .late_factor = 3,
                                                     .max_acceleration_delay = 0.1,
                                                     .fast_recovery_limit = 1,
                                                     .burst_duration = 15ms,
                                                     .min_wait = 100ms,
                                                     .min_busy_time = 400ms,
                                                     .max_busy_time = 600ms}}};

const Parameters& GetParameters(Bottleneck bottleneck) {
  return kParameters[static_cast<size_t>(bottleneck)];
}

// Above the standing queue of bulk, and a small part of the half round trip that P4 allows. On a
// long path the queue overshoots it several times before the limit reacts.
Duration GetTargetDelay(Duration rtt) { return std::clamp<Duration>(rtt / 8, 5ms, 20ms); }

double GetDecay(Duration elapsed) {
  return std::exp(-std::max(0.0, ToSeconds(elapsed)) / ToSeconds(kAveragingTime));
}

}  // namespace

void AdmissionController::AddArrival(Instant now, const Arrival& arrival, const Sample& sample) {
  RecordArrivals(now - arrival.age, {static_cast<float>(arrival.opened_count),
                                     static_cast<float>(sample.totals.demanded_bytes -
                                                        previous_totals_.demanded_bytes)});
  UpdateAverages(now, sample);
  // While the queue drains, openers hide their demand, and its last value stands.
  offered_count_ += IsDraining(now) ? 0 : arrival.opened_count + arrival.refused_count;
  idle_delay_ = busy_start_time_ == kDistantFuture ? sample.delay : idle_delay_;
  busy_start_time_ = sample.service_rate ? std::min(busy_start_time_, now) : kDistantFuture;
  if (bottleneck_ == Bottleneck::kDownlink) {
    TrackIncast(now, sample);
  }
  const Bandwidth service_rate = std::max(kMinRate, sample.service_rate.value_or(capacity_));
  if (uses_queue_time_) {
    ApplyQueueTimeRule(now, sample, service_rate);
    return;
  }
  if (state_ == State::kOpen) {
    if (sample.service_rate) {
      DetectOverload(now, arrival, sample, service_rate);
    }
    return;
  }
  const double max_bytes =
      state_ == State::kDraining
          ? std::max(kLongQueueBytes / 4, service_rate.GetBytesIn(kDrainedWait))
          : std::max(kLongQueueBytes, service_rate.GetBytesIn(kRelapseWait));
  if (sample.service_rate && sample.queued_bytes > max_bytes) {
    StartDraining(now, sample, service_rate, sample.queued_bytes);
  } else if (sample.is_queue_hidden && IsDraining(now)) {
    return;
  } else if (ExceedsCapacity(now)) {
    state_ = State::kLimiting;
    drain_end_time_ = std::min(drain_end_time_, now);
    AdaptLimit(now, sample);
  } else {
    state_ = State::kOpen;
    drain_end_time_ = kDistantPast;
  }
}

void AdmissionController::ApplyQueueTimeRule(Instant now, const Sample& sample,
                                             Bandwidth service_rate) {
  constexpr Duration kInterval = 250ms;
  const bool is_long =
      sample.service_rate && service_rate.GetTransferTime(sample.queued_bytes) > kLongQueueWait;
  long_wait_start_time_ = is_long ? std::min(long_wait_start_time_, now) : kDistantFuture;
  if (long_wait_start_time_ < now - kInterval) {
    limit_ = capacity_ = service_rate;
    StartDraining(now, sample, service_rate, sample.queued_bytes);
  } else if (!IsDraining(now)) {
    state_ = State::kOpen;
  }
}

void AdmissionController::TrackIncast(Instant now, const Sample& sample) {
  // A long incast can go unrecognized for a window.
  if (!sample.service_rate && sample.delay >= kRelapseWait) {
    return;
  }
  empty_time_ = sample.service_rate ? empty_time_ : now;
  const bool is_long =
      sample.service_rate && sample.queued_bytes > sample.service_rate->GetBytesIn(kLongIncastWait);
  long_incast_start_time_ = is_long ? std::min(long_incast_start_time_, now) : kDistantFuture;
}

void AdmissionController::UpdateAverages(Instant now, const Sample& sample) {
  const Sample::Totals& totals = sample.totals;
  const Duration elapsed = now - sample_time_;
  const double decay = GetDecay(elapsed);
  // The new bytes count as spread evenly since the previous sample.
  const double weight =
      elapsed > 1us ? (1 - decay) * ToSeconds(kAveragingTime) / ToSeconds(elapsed) : 1;
  averages_.carried_bytes = (averages_.carried_bytes * decay) +
                            ((totals.carried_bytes - previous_totals_.carried_bytes) * weight);
  const double min_sample_count = state_ == State::kLimiting
                                      ? GetParameters(bottleneck_).min_size_sample_count
                                      : kMinSizeSampleCount;
  const bool is_onset_hidden =
      state_ == State::kOpen && sample.is_queue_hidden && sample.service_rate;
  // The bytes of a queue may be counted long after their streams, so neither decays meanwhile.
  const double size_decay =
      state_ == State::kDraining || is_onset_hidden
          ? 1
          : std::clamp(min_sample_count / std::max(1.0, averages_.stream_count), decay, 1.0);
  for (const auto field : {&Sample::Totals::stream_count, &Sample::Totals::demanded_bytes}) {
    averages_.*field = (averages_.*field * size_decay) + totals.*field - previous_totals_.*field;
    recent_.*field =
        (recent_.*field * decay) + ((totals.*field - previous_totals_.*field) * weight);
  }
  last_stream_time_ = totals.stream_count > previous_totals_.stream_count ? now : last_stream_time_;
  if (state_ != State::kOpen && !IsDraining(now)) {
    ForgetEndedLoad(now, sample);
  }
  offered_count_ *= GetDecay(now - std::max(sample_time_, drain_end_time_));
  if (state_ == State::kOpen && !sample.service_rate && sample.delay < kLongQueueWait) {
    const double gain = 1 - std::exp(-ToSeconds(elapsed) / ToSeconds(kUsualAveragingTime));
    usual_rate_ += (GetCarriedRate() - usual_rate_) * gain;
    usual_offered_count_ += (offered_count_ - usual_offered_count_) * gain;
    usual_delay_ += Scale(sample.delay - usual_delay_, gain);
  }
  sample_time_ = now;
  previous_totals_ = totals;
}

void AdmissionController::ForgetEndedLoad(Instant now, const Sample& sample) {
  const double max_bytes =
      (kMaxRecentSizeRatio * std::max(recent_.demanded_bytes, averages_.carried_bytes)) +
      (now - last_stream_time_ < kMaxPendingTime ? kMaxPendingBytes : 0);
  if (recent_.stream_count > kMinRecentStreamCount) {
    averages_.demanded_bytes =
        std::min(averages_.demanded_bytes,
                 max_bytes * std::max(1.0, averages_.stream_count) / recent_.stream_count);
  }
  if (sample.open_stream_rate < open_stream_rate_ && open_stream_rate_ > drain_rate_) {
    const Bandwidth freed_rate =
        std::exchange(open_stream_rate_, sample.open_stream_rate) - sample.open_stream_rate;
    capacity_ += freed_rate;
    limit_ += freed_rate * GetParameters(bottleneck_).min_limit;
  }
}

void AdmissionController::RecordArrivals(Instant open_time, const Bin& arrivals) {
  const int64_t index = open_time.time_since_epoch() / kBinDuration;
  newest_bin_index_ = std::max(newest_bin_index_, index - std::ssize(arrival_bins_));
  while (newest_bin_index_ < index) {
    arrival_bins_[static_cast<size_t>(++newest_bin_index_) % arrival_bins_.size()] = {};
  }
  if (index > newest_bin_index_ - std::ssize(arrival_bins_)) {
    Bin& bin = arrival_bins_[static_cast<size_t>(index) % arrival_bins_.size()];
    bin = {bin.stream_count + arrivals.stream_count, bin.byte_count + arrivals.byte_count};
  }
}

AdmissionController::Bin AdmissionController::SumArrivals(int64_t end_index, int bin_count) const {
  const int64_t oldest_index = newest_bin_index_ + 1 - std::ssize(arrival_bins_);
  Bin sum;
  for (int64_t index = std::max(end_index - bin_count, oldest_index); index < end_index; ++index) {
    const Bin& bin = arrival_bins_[static_cast<size_t>(index) % arrival_bins_.size()];
    sum = {sum.stream_count + bin.stream_count, sum.byte_count + bin.byte_count};
  }
  return sum;
}

void AdmissionController::DetectOverload(Instant now, const Arrival& arrival, const Sample& sample,
                                         Bandwidth service_rate) {
  const int64_t end_index = (now - arrival.age).time_since_epoch() / kBinDuration;
  const auto compute_excess_bytes = [&](int skipped_count, int bin_count) {
    const Bin sum = SumArrivals(end_index - skipped_count, bin_count);
    // A burst on an open stream inflates the mean size, and retransmissions inflate the bytes.
    const double byte_count = sum.stream_count * GetMeanStreamSize();
    return (sample.is_queue_hidden
                ? byte_count
                : std::min<double>(byte_count, sum.byte_count / kMinExcessLoad)) -
           service_rate.GetBytesIn(bin_count * kBinDuration);
  };
  // The length of a FIFO is the largest excess of any period that ends now (Reich's formula).
  double computed_bytes = 0;
  // A downlink's service rate says nothing about the time before its queue.
  const int64_t max_count =
      std::min<int64_t>(std::ssize(arrival_bins_) - 1, ((now - empty_time_) / kBinDuration) + 2);
  for (int count = 1; sample.is_queue_hidden && count <= max_count; ++count) {
    computed_bytes = std::max(computed_bytes, compute_excess_bytes(0, count));
  }
  // A route's pacer exceeds its rate at first, which moves a part of the queue into the network.
  const double network_bytes =
      bottleneck_ == Bottleneck::kRoute
          ? std::clamp(service_rate.GetBytesIn(sample.delay - idle_delay_), 0.0, kLongQueueBytes)
          : 0;
  const double queued_bytes = std::max(sample.queued_bytes + network_bytes, computed_bytes);
  const Duration wait = service_rate.GetTransferTime(queued_bytes);
  const int bins_per_interval = wait > kUrgentWait ? 1 : 2;
  const Parameters& parameters = GetParameters(bottleneck_);
  const Duration busy_time = now - busy_start_time_ + wait;
  const bool is_standing = now - long_incast_start_time_ > kMaxLongIncastDuration;
  const bool is_short = busy_time < parameters.min_busy_time || wait < parameters.min_wait ||
                        (queued_bytes < kOverloadQueueBytes && !is_standing);
  if ((is_short && !arrival.is_overflowing) || (arrival.follows_stall && wait < kMaxWait)) {
    return;
  }
  const bool has_outlasted_burst = is_standing || arrival.is_sustained || arrival.is_overflowing ||
                                   busy_time > parameters.max_busy_time;
  const auto has_excess = [&](int bin_count) {
    for (int interval = 0; interval < kExcessIntervalCount; ++interval) {
      if (compute_excess_bytes(interval * bin_count, bin_count) <=
          parameters.min_interval_growth * queued_bytes) {
        return false;
      }
    }
    return true;
  };
  // A mild overload often has a short interval without excess.
  const bool is_growing = computed_bytes >= parameters.min_computed_bytes &&
                          (has_excess(bins_per_interval) || has_excess(3) || has_excess(4));
  if (!has_outlasted_burst && !is_growing) {
    return;
  }
  const int bin_count = kExcessIntervalCount * bins_per_interval;
  const double recent_count = SumArrivals(end_index, bin_count).stream_count *
                              ToSeconds(kAveragingTime) / ToSeconds(bin_count * kBinDuration);
  offered_count_ = std::max(offered_count_, recent_count);
  limit_ = capacity_ = service_rate;
  StartDraining(now, sample, service_rate, queued_bytes);
}

void AdmissionController::StartDraining(Instant now, const Sample& sample, Bandwidth service_rate,
                                        double queued_bytes) {
  const Duration wait = service_rate.GetTransferTime(queued_bytes);
  if (wait >= (bottleneck_ == Bottleneck::kCpu ? kMaxCpuGraceWait : kMaxGraceWait)) {
    grace_end_time_ = kDistantPast;
  } else if (state_ == State::kOpen) {
    grace_end_time_ = now + kGraceDuration;
  }
  was_below_usual_rate_ =
      service_rate < usual_rate_ || (was_below_usual_rate_ && state_ != State::kOpen);
  if (std::exchange(state_, State::kDraining) != State::kDraining) {
    drain_limit_fraction_ = std::min(kInitialLimit, limit_ / capacity_);
  }
  limit_ = service_rate * drain_limit_fraction_;
  if (sample.has_random_arrivals) {
    // The utilization at which an M/D/1 queue has that delay (Pollaczek-Khinchine).
    const double target_bytes =
        2 * kInitialDelayFraction * service_rate.GetBytesIn(GetTargetDelay(sample.rtt));
    limit_ = std::min(limit_, service_rate * (target_bytes / (target_bytes + GetMeanStreamSize())));
  }
  drain_rate_ = capacity_ = service_rate;
  open_stream_rate_ = sample.open_stream_rate;
  step_factor_ = 1;
  previous_total_rate_ = {};
  drain_end_time_ =
      std::max(drain_end_time_, now + std::min(wait, GetParameters(bottleneck_).max_pause));
  last_queue_time_ = last_overflow_time_ = now;
  StartPeriod(now, sample);
  delay_sum_ = {};
  delay_count_ = 0;
}

void AdmissionController::StartPeriod(Instant now, const Sample& sample) {
  period_start_time_ = now;
  period_start_bytes_ = sample.total_bytes;
}

void AdmissionController::AdaptLimit(Instant now, const Sample& sample) {
  last_overflow_time_ = sample.delay > kLongQueueWait ? now : kDistantPast;
  // The time until a change of the limit shows in the delay.
  const Duration period = sample.rtt + kFeedbackDelay;
  if (now < drain_end_time_ + period) {
    StartPeriod(now, sample);
    return;
  }
  delay_sum_ += sample.delay;
  ++delay_count_;
  if (now - period_start_time_ < period) {
    return;
  }
  const Duration target = GetPeriodTargetDelay(now, sample);
  const bool is_beyond_capacity =
      limit_ >= capacity_ * kMaxLimit && last_queue_time_ < period_start_time_;
  const Parameters& parameters = GetParameters(bottleneck_);
  const Duration delay = delay_sum_ / delay_count_;
  const double max_delay_fraction =
      now - last_queue_time_ > kMaxQueueInterval ? 1 : parameters.max_acceleration_delay;
  const Duration recent_delay = std::max(delay, previous_delay_);
  const bool may_drop_have_ended = MayDropHaveEnded(recent_delay, target);
  const bool is_far_below_capacity =
      may_drop_have_ended || limit_ < capacity_ * parameters.fast_recovery_limit ||
      (sample.has_random_arrivals && recent_delay < target / kIdleDelayDivisor) ||
      (now - last_queue_time_ > kObsoleteCapacityTime &&
       recent_delay < target / (sample.has_random_arrivals ? 2 : kIdleDelayDivisor));
  step_factor_ =
      (is_beyond_capacity || is_far_below_capacity) && delay < Scale(target, max_delay_fraction)
          ? 2 * step_factor_
          : 1;
  delay_sum_ = {};
  delay_count_ = 0;
  const Duration stream_time = limit_.GetTransferTime(GetMeanStreamSize());
  // With less than a third of a stream in the queue, the delay is that of others.
  const bool has_queue = delay > std::max(target, stream_time / 3);
  const bool has_random_arrivals = sample.has_random_arrivals && !may_drop_have_ended;
  const bool is_chance_delay =
      has_random_arrivals && std::max(delay, previous_delay_) > target / 4 && delay < 5 * target;
  // The queue of a burst shows only in the next period.
  const Bandwidth total_rate = has_queue
                                   ? Bandwidth()
                                   : Bandwidth::FromBytes(sample.total_bytes - period_start_bytes_,
                                                          now - period_start_time_);
  const Bandwidth proven_rate =
      std::min(total_rate, std::exchange(previous_total_rate_, total_rate));
  const bool is_queue_draining = std::exchange(previous_delay_, delay) - delay > period / 2;
  if (has_queue && is_queue_draining) {
    last_queue_time_ = now;
  } else if (has_queue) {
    last_queue_time_ = now;
    const Bandwidth lower_limit =
        is_chance_delay
            ? limit_ * (1 - (2 * kChanceGain * ToSeconds(delay - target) / ToSeconds(period)))
            : std::clamp(GetCarriedRate(), limit_ * kMaxDecrease, limit_ * kDecrease);
    limit_ = std::max(lower_limit, capacity_ * parameters.min_limit);
  } else if (limit_ < capacity_ * kMaxLimit || is_beyond_capacity) {
    const Duration step = std::max(target, stream_time);
    const double gain = is_chance_delay ? kChanceGain : parameters.increase_gain;
    const double growth = std::min(1.0, step_factor_ * gain * ToSeconds(step) / ToSeconds(period));
    RaiseLimit(growth, sample, has_random_arrivals);
    limit_ = std::max(limit_, std::max(proven_rate, GetCarriedRate()) * kMinTotalFraction);
    // The margin keeps the limit at its bound despite rounding.
    capacity_ =
        std::max({capacity_, std::min(limit_, GetCarriedRate()), limit_ / (kMaxLimit * 1.01)});
  }
  StartPeriod(now, sample);
}

void AdmissionController::RaiseLimit(double growth, const Sample& sample,
                                     bool has_random_arrivals) {
  const Bandwidth previous_limit = limit_;
  // The gaps of hundreds of openers last seconds, in which a higher limit is not used yet.
  const Bandwidth max_unused_limit =
      capacity_ * (sample.open_gap > kAveragingTime ? kRandomAccelerationLimit : kMaxLimit);
  limit_ = std::min(limit_ * (1 + growth),
                    std::max({limit_, max_unused_limit, GetCarriedRate() * kMaxCarriedRatio}));
  if (const Bandwidth threshold = capacity_ * kRandomAccelerationLimit;
      has_random_arrivals && step_factor_ > 1 && previous_limit < threshold && limit_ > threshold) {
    limit_ = threshold;
    step_factor_ = 1;
  }
}

// A stream is charged when it is admitted, since its application may write much later.
bool AdmissionController::TryAdmit(Instant now, const Sample& sample, bool is_within_share) {
  if (state_ == State::kOpen) {
    return is_within_share || now - busy_start_time_ < kMinBusyTime ||
           GetCarriedRate().GetTransferTime(sample.queued_bytes) < kMaxWait;
  }
  const Duration stream_time = limit_.GetTransferTime(GetMeanStreamSize());
  const Duration max_wait = (GetTargetDelay(sample.rtt) + stream_time) / 2;
  const bool has_queue =
      state_ == State::kDraining ||
      (!sample.is_queue_hidden && limit_.GetTransferTime(sample.queued_bytes) > max_wait);
  last_queue_time_ = has_queue ? now : last_queue_time_;
  const Parameters& parameters = GetParameters(bottleneck_);
  const bool is_late = limit_ > capacity_ * parameters.min_limit &&
                       sample.delay > parameters.late_factor * GetTargetDelay(sample.rtt);
  const Instant max_start_time = now + max_wait + parameters.burst_duration;
  if (!is_within_share && (has_queue || is_late || finish_time_ > max_start_time)) {
    return false;
  }
  finish_time_ = std::clamp(finish_time_, now, max_start_time + stream_time) + stream_time;
  return true;
}

bool AdmissionController::IsOverloaded(Instant now) const {
  return state_ != State::kOpen && (IsDraining(now) || ExceedsCapacity(now));
}

OpenLimitFrame AdmissionController::GetOpenLimit(Instant now) const {
  OpenLimitFrame limit{
      .bottleneck = bottleneck_,
      .capacity = state_ == State::kOpen ? GetCarriedRate() : capacity_ + open_stream_rate_};
  if (IsOverloaded(now)) {
    const Bandwidth open_rate = limit_ * GetParameters(bottleneck_).open_margin;
    limit.open_fraction = open_rate / std::max(open_rate, GetOfferedRate(now));
    limit.pause = std::max(drain_end_time_ - now, Duration());
  }
  return limit;
}

// Redundancy that is sized for the overflow of an overload could keep that queue full afterwards.
bool AdmissionController::IsCongested(Instant now, double queued_bytes) const {
  return now - last_overflow_time_ < kUrgentWait ||
         (queued_bytes > kLongQueueBytes &&
          GetCarriedRate().GetTransferTime(queued_bytes) > kLongQueueWait);
}

bool AdmissionController::HasCapacityDropped() const {
  return drain_rate_ < usual_rate_ * kMaxDroppedCapacityRatio &&
         limit_ < usual_rate_ * kRestoredLimitRatio;
}

// Bulk that refills a downlink after a dip brings the usual delay back. If that is above the
// target, it would hold the limit down for as long as the bulk lasts.
Duration AdmissionController::GetPeriodTargetDelay(Instant now, const Sample& sample) const {
  const Bandwidth total_rate =
      Bandwidth::FromBytes(sample.total_bytes - period_start_bytes_, now - period_start_time_);
  const bool is_refilled = bottleneck_ == Bottleneck::kDownlink && HasCapacityDropped() &&
                           total_rate > std::max(drain_rate_, GetCarriedRate());
  return std::max(GetTargetDelay(sample.rtt),
                  is_refilled ? Scale(usual_delay_, kUsualDelayTolerance) : Duration());
}

bool AdmissionController::MayDropHaveEnded(Duration delay, Duration target_delay) const {
  return HasCapacityDropped() &&
         delay < std::min(target_delay, Scale(usual_delay_, kUsualDelayTolerance) +
                                            (target_delay / kIdleDelayDivisor));
}

// The offered rate cannot show this. It charges the bytes of open streams, such as a display's, to
// the admitted streams, so each refusal inflates it.
bool AdmissionController::HasRouteRecovered() const {
  const double load_ratio = std::max(1.0, offered_count_ / std::max(1.0, usual_offered_count_));
  return bottleneck_ == Bottleneck::kRoute && was_below_usual_rate_ &&
         capacity_ > usual_rate_ * load_ratio * kMaxDroppedCapacityRatio &&
         GetCarriedRate() < usual_rate_ * kMaxDroppedCapacityRatio;
}

bool AdmissionController::ExceedsCapacity(Instant now) const {
  if (now < drain_end_time_ + GetParameters(bottleneck_).demand_report_time && !IsDraining(now)) {
    return true;
  }
  const bool is_settling = now < drain_end_time_ + kSettlingTime;
  return !HasRouteRecovered() &&
         GetOfferedRate(now) > capacity_ * (is_settling ? kSettlingExitLoad : kExitLoad);
}

double AdmissionController::GetMeanStreamSize() const {
  const double size =
      std::max(0.0, averages_.demanded_bytes) / std::max(1.0, averages_.stream_count);
  return state_ == State::kOpen ? size : std::min(size, capacity_.GetBytesIn(kMaxStreamTime));
}

Bandwidth AdmissionController::GetOfferedRate(Instant now) const {
  const double count = offered_count_ * GetDecay(now - std::max(sample_time_, drain_end_time_));
  return Bandwidth::FromBytes(count * GetMeanStreamSize(), kAveragingTime);
}

Bandwidth AdmissionController::GetCarriedRate() const {
  return std::max(kMinRate, Bandwidth::FromBytes(averages_.carried_bytes, kAveragingTime));
}

}  // namespace vantage
