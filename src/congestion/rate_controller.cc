#include "congestion/rate_controller.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Drain.

// The fraction of the queue that is removed per loop delay.
constexpr double kDrainGain = 0.6;
// Senders that are not dominant drain as if their loop delay were at least this, so that their
// shares do not depend on their round trips.
constexpr Duration kSharedLoopDelay = 150ms;
// Of the capacity. Feedback must continue while a long queue drains.
constexpr double kMinRateFraction = 0.2;
// The time constant with which the capacity follows the arrival rate.
constexpr Duration kCapacityAveragingTime = 120ms;
constexpr double kAveragingTimePerJitter = 20;
// A queue that exceeds the threshold by kCollapseDelay, and whose packets arrive at under
// kCollapseRatio of their sending rate, shows a drop in capacity. Averaging would only add to it.
constexpr Duration kCollapseDelay = 8ms;
constexpr double kCollapseRatio = 0.8;
// A sender that has carried less than this fraction of its rate starts from the arrival rate.
constexpr double kMinCarriedFraction = 0.8;
// A queue that ends within this fraction of the loop delay was not drained by the lower rate.
constexpr double kSpuriousFraction = 0.75;
// In seconds per second.
constexpr double kDelayFloorRise = 0.002;

// Cruise.

// A sender is dominant if it has this fraction of the bottleneck's service rate.
constexpr double kMinDominance = 0.75;
// It stays dominant down to this fraction, because the service rate lags a falling capacity.
constexpr double kMinLastingDominance = 0.55;
// The headroom of other senders at kReferenceRate per stream, and its rise per factor of e.
constexpr double kSharedHeadroom = 0.03;
constexpr double kSharedHeadroomSlope = 0.02;
constexpr double kMaxSharedHeadroom = 0.07;
constexpr Bandwidth kReferenceRate = Bandwidth::FromMbps(4);
// A dominant sender cruises kCruiseGrowth times as long each time that the capacity repeats within
// kCapacityTolerance, or within kLossTolerance if loss measured it.
constexpr Duration kMinCruiseDuration = 250ms;
constexpr Duration kMaxCruiseDuration = 6s;
constexpr double kCruiseGrowth = 4;
constexpr double kCapacityTolerance = 0.04;
constexpr double kLossTolerance = 0.15;
// Probing empties a token bucket, and requests then wait or lose packets for about 0.3 s. At this
// interval that affects 1% of them.
constexpr Duration kBucketCruiseDuration = 30s;
// A capacity under this fraction of an earlier one may return to it, and is probed as usual.
constexpr double kDroppedCapacityRatio = 0.7;
constexpr double kMaxCapacityDecay = 0.97;

// A capacity that varies between measurements gets more headroom and faster growth. Beyond
// kMaxBucketVariation, the variation explains trains of up to kMaxVaryingRatio times the capacity.
constexpr double kVariationGain = 0.25;
constexpr double kMaxVariation = 0.25;
constexpr double kHeadroomPerVariation = 0.3;
constexpr double kGrowthPerVariation = 2;
constexpr double kMaxBucketVariation = 0.12;
constexpr double kMaxVaryingRatio = 5;

// Probe. Growth is relative, per second.

// The queue that a dominant sender's growth builds in one loop delay.
constexpr Duration kProbeQueue = 1ms;
constexpr double kMaxDominantGrowth = 0.04;
// While tokens hide an excess, it is limited to what would queue this much in one loop delay.
constexpr Duration kHiddenProbeQueue = 2ms;
// The growth of other senders at kReferenceRate per stream. Slower ones grow faster.
constexpr double kSharedGrowth = 0.15;
constexpr double kSharedGrowthExponent = 0.4;
constexpr double kMaxSharedGrowth = 0.4;
// An excess over the capacity that has built no queue grows by a factor of e in this many loop
// delays, except within kBandwidthTolerance of the bottleneck bandwidth.
constexpr double kAccelerationLoopCount = 3;
constexpr double kMaxAcceleratedExcess = 0.4;
constexpr double kBandwidthTolerance = 0.12;
// A share of a bottleneck varies by this much in an ordinary cycle.
constexpr double kSharedExcessMargin = 0.15;
constexpr double kMaxSharedAcceleration = 0.5;
// Startup resumes at this multiple of the capacity, or below this fraction of the bottleneck
// bandwidth.
constexpr double kObsoleteCapacityRatio = 1.5;
constexpr double kSpareBandwidthRatio = 0.7;
// A sender that has not been dominant for kDominanceMemory first probes for longer than a cycle.
constexpr Duration kSharedProbeDuration = 2s;
constexpr Duration kDominanceMemory = 5s;

// Compete.

// Every sender drains a queue above kMaxQueueThreshold, and has reacted within the timeout.
constexpr Duration kMinCompetitionDelay = 5ms;
constexpr Duration kCompetitionTimeout = 700ms;
// Longer than TCP leaves a short buffer empty after a loss.
constexpr Duration kCompetitionExitDelay = 350ms;
// Senders keep this fraction of their earlier rates, so together they cannot keep the queue full.
constexpr double kCompetingFraction = 0.56;
// A sender that started behind the queue has no earlier rate. It grows to the same fraction of the
// service rate, but only while the queue is longer than this and does not shrink.
constexpr Duration kLongQueueDelay = 20ms;
constexpr double kCompetingGrowth = 0.5;
constexpr double kOverflowFactor = 0.65;
constexpr Duration kCarriedAveragingTime = 300ms;
// TCP can take a sender's share over several seconds before it builds a long queue.
constexpr double kCarriedDecayPerSecond = 0.1;

// Returns the time that `sample` covers. A longer gap is a pause of the sender.
double GetSampledSeconds(const PathSample& sample) {
  return ToSeconds(std::min<Duration>(sample.interval, 200ms));
}

}  // namespace

void RateController::SetState(Instant now, State state) {
  state_ = state;
  state_start_time_ = now;
}

void RateController::Restart(Instant now, Bandwidth rate) {
  SetState(now, State::kStartup);
  SetRate(rate);
}

void RateController::RaiseRate(Bandwidth rate) {
  if (state_ == State::kStartup || state_ == State::kProbe) {
    SetRate(std::max(rate_, rate));
  }
}

void RateController::LimitRate(Instant now, Bandwidth max_rate) {
  if (state_ == State::kCruise && rate_ > max_rate) {
    SetState(now, State::kProbe);
  }
  SetRate(std::min(rate_, max_rate));
}

void RateController::FinishStartup(Instant now) {
  if (HasTokenBucket()) {
    capacity_ = std::max(capacity_, rate_);
  } else {
    capacity_ = rate_;
    bucket_.ClearExcess();
    is_dominant_ = rate_ > conditions_.bandwidth.mean.value_or(rate_) * kMinDominance;
  }
  SetState(now, State::kProbe);
}

void RateController::HandleSample(Instant now, PathSample sample, const Conditions& conditions) {
  conditions_ = conditions;
  SubtractDelayFloor(now, sample);
  if (state_ == State::kCompete) {
    UpdateCompetition(now, sample);
  } else if (state_ == State::kDrain) {
    UpdateDrain(now, sample);
  } else if (sample.standing_delay > conditions.threshold && sample.arrival_rate > Bandwidth()) {
    StartDrain(now, sample);
    UpdateDrain(now, sample);
  } else {
    UpdateWithoutQueue(now, sample);
  }
}

// A delay too short for kCompete would otherwise lower the rate without end.
void RateController::SubtractDelayFloor(Instant now, PathSample& sample) {
  if (state_ == State::kDrain &&
      sample.queue_delay < kMinCompetitionDelay + conditions_.threshold &&
      now - state_start_time_ > kCompetitionTimeout + conditions_.loop_delay) {
    delay_floor_ += FromSeconds(kDelayFloorRise * GetSampledSeconds(sample));
  }
  delay_floor_ = std::min(delay_floor_, sample.queue_delay);
  sample.queue_delay -= delay_floor_;
  sample.standing_delay -= delay_floor_;
}

Bandwidth RateController::GetServiceRate() const {
  const Bandwidth mean = conditions_.bandwidth.mean.value_or(capacity_);
  return std::min(mean, conditions_.bandwidth.queued.value_or(mean));
}

double RateController::GetHeadroom() const {
  if (is_dominant_) {
    return std::max(conditions_.headroom, kHeadroomPerVariation * capacity_variation_);
  }
  // A faster sender yields more in each cycle, and grows more slowly, so the shares converge.
  const double scale = std::log(capacity_ / (kReferenceRate * conditions_.weight));
  return std::clamp(kSharedHeadroom + (kSharedHeadroomSlope * scale), kCapacityError,
                    kMaxSharedHeadroom);
}

void RateController::UpdateWithoutQueue(Instant now, const PathSample& sample) {
  const double seconds = GetSampledSeconds(sample);
  carried_rate_ +=
      (sample.send_rate - carried_rate_) * (seconds / ToSeconds(kCarriedAveragingTime));
  max_carried_rate_ =
      std::max(carried_rate_, max_carried_rate_ * (1 - (kCarriedDecayPerSecond * seconds)));
  bucket_.AddSample(now, sample, capacity_, conditions_.bandwidth.mean.value_or(Bandwidth()));

  if (state_ == State::kCruise) {
    bucket_.ClearExcess();
    SetRate(capacity_ * (1 - GetHeadroom()));
    if (now >= cruise_end_time_) {
      SetState(now, State::kProbe);
    }
  } else if (state_ == State::kProbe && conditions_.is_rate_in_use) {
    SetRate(rate_ * (1 + (ComputeGrowth() * seconds)));
  }
  if (state_ != State::kStartup && HasSpareCapacity(now)) {
    bucket_.ClearDepth();
    SetState(now, State::kStartup);
  }
}

double RateController::ComputeGrowth() const {
  const double loop_delay = ToSeconds(conditions_.loop_delay);
  const double excess = (rate_ / capacity_) - 1;
  const auto compute_acceleration = [&](double margin) {
    return std::clamp(excess - margin, 0.0, kMaxAcceleratedExcess) /
           (kAccelerationLoopCount * loop_delay);
  };
  if (!is_dominant_) {
    const double scale =
        std::pow(kReferenceRate * conditions_.weight / rate_, kSharedGrowthExponent);
    return std::min(kMaxSharedGrowth, kSharedGrowth * scale) +
           std::min(kMaxSharedAcceleration, compute_acceleration(kSharedExcessMargin));
  }
  const double max_hidden_excess =
      kCapacityError + (4 * capacity_variation_) + (ToSeconds(kHiddenProbeQueue) / loop_delay);
  if (bucket_.GetTokens() > 0 &&
      std::min(rate_, carried_rate_ * (1 + kCapacityError)) > capacity_ * (1 + max_hidden_excess)) {
    return 0;
  }
  const bool has_capacity_risen =
      -bucket_.GetTokens() >
          capacity_.GetBytesIn((2 * conditions_.threshold) + conditions_.jitter) &&
      !rate_.IsNear(conditions_.bandwidth.mean.value_or(Bandwidth::Unlimited()),
                    kBandwidthTolerance);
  return std::min(kMaxDominantGrowth, 2 * ToSeconds(kProbeQueue) / (loop_delay * loop_delay)) +
         (kGrowthPerVariation * std::max(0.0, capacity_variation_ - kCapacityError)) +
         (has_capacity_risen ? compute_acceleration(0) : 0);
}

bool RateController::HasSpareCapacity(Instant now) const {
  const bool was_dominant = is_dominant_ || now - last_dominant_time_ < kDominanceMemory;
  if (now - state_start_time_ < (was_dominant ? conditions_.loop_delay : kSharedProbeDuration)) {
    return false;
  }
  return std::min(rate_, carried_rate_) > capacity_ * kObsoleteCapacityRatio ||
         (!HasTokenBucket() && conditions_.bandwidth.mean > rate_ / kSpareBandwidthRatio);
}

void RateController::StartDrain(Instant now, const PathSample& sample) {
  before_drain_ = {state_, rate_, capacity_, is_dominant_};
  if (state_ == State::kStartup || carried_rate_ < rate_ * kMinCarriedFraction) {
    capacity_ = std::min(rate_, sample.arrival_rate);
  } else if (state_ == State::kProbe) {
    const Bandwidth sampled_rate =
        rate_ / (1 + (ComputeGrowth() * ToSeconds(conditions_.loop_delay)));
    capacity_ = is_dominant_ ? std::max(capacity_, std::min(sampled_rate, sample.arrival_rate))
                             : sampled_rate;
  }
  is_dominant_ = false;
  has_overflowed_ = false;
  peak_delay_ = {};
  last_shrink_time_ = now;
  SetState(now, State::kDrain);
}

void RateController::UpdateDrain(Instant now, const PathSample& sample) {
  if (sample.queue_delay < conditions_.threshold / 2) {
    FinishDrain(now);
    return;
  }
  const Duration averaging_time =
      std::max(kCapacityAveragingTime + Scale(conditions_.jitter, kAveragingTimePerJitter),
               2 * sample.arrival_interval);
  capacity_ += Bandwidth::FromBytes(
      sample.byte_count - capacity_.GetBytesIn(sample.arrival_interval), averaging_time);
  if (sample.standing_delay > conditions_.threshold + kCollapseDelay &&
      sample.arrival_rate < sample.send_rate * kCollapseRatio) {
    capacity_ = std::min(capacity_, sample.arrival_rate);
  }
  capacity_ = std::max(capacity_, kMinRate);
  is_dominant_ =
      capacity_ > GetServiceRate() * (is_dominant_ ? kMinLastingDominance : kMinDominance);

  const Duration loop_delay =
      is_dominant_ ? conditions_.loop_delay : std::max(conditions_.loop_delay, kSharedLoopDelay);
  const double drain_fraction =
      kDrainGain * ToSeconds(sample.queue_delay) / ToSeconds(loop_delay + (sample.queue_delay / 2));
  SetRate(capacity_ * std::max(kMinRateFraction, 1 - GetHeadroom() - drain_fraction));

  TrackShrinking(now, sample);
  if (sample.standing_delay > kMinCompetitionDelay &&
      now - last_shrink_time_ > kCompetitionTimeout + conditions_.loop_delay + sample.queue_delay) {
    SetState(now, State::kCompete);
    SetRate(std::max(rate_, GetCompetingFloor()));
    last_long_queue_time_ = now;
  }
}

void RateController::FinishDrain(Instant now) {
  const Snapshot& before = before_drain_;
  const bool is_brief = !has_overflowed_ &&
                        now - state_start_time_ < Scale(conditions_.loop_delay, kSpuriousFraction);
  const bool was_expected = before.rate > capacity_ * (1 - kCapacityError) &&
                            capacity_.IsNear(measured_capacity_, kCapacityError);
  // A burst or a stalled host caused the queue. But senders that share a bottleneck must all yield,
  // also when those with shorter round trips have already drained it.
  if (is_brief && !was_expected &&
      (before.state == State::kStartup ? !is_dominant_ : before.is_dominant)) {
    SetState(now, before.state);
    SetRate(before.rate);
    capacity_ = before.capacity;
    is_dominant_ = before.is_dominant;
    bucket_.ClearExcess();
  } else {
    StartCruise(now);
  }
}

void RateController::StartCruise(Instant now) {
  const double change = std::abs(std::log(capacity_ / measured_capacity_));
  const bool has_repeated = change < kCapacityTolerance;
  measured_capacity_ = capacity_;
  max_capacity_ =
      has_repeated ? std::max(capacity_, max_capacity_ * kMaxCapacityDecay) : max_capacity_;
  // Jitter can spoil the service rate. A share of a bottleneck rarely repeats this exactly.
  exact_repetition_count_ = change < kCapacityError ? exact_repetition_count_ + 1 : 0;
  is_dominant_ = is_dominant_ || (conditions_.is_aggregate && exact_repetition_count_ >= 2);
  if (is_dominant_) {
    if (now - last_dominant_time_ < 2 * kMaxCruiseDuration) {
      capacity_variation_ +=
          kVariationGain * (std::min(change, kMaxVariation) - capacity_variation_);
    }
    last_dominant_time_ = now;
  }
  UpdateBucketModel(has_repeated);

  if (!is_dominant_) {
    cruise_duration_ = {};
    cruise_end_time_ = now;
  } else if (!has_repeated || before_drain_.state != State::kCruise) {
    const bool is_known_bucket = HasTokenBucket() && exact_repetition_count_ > 0 &&
                                 capacity_ > max_capacity_ * kDroppedCapacityRatio;
    cruise_duration_ = std::clamp(Scale(cruise_duration_, has_repeated ? kCruiseGrowth : 0),
                                  kMinCruiseDuration, kMaxCruiseDuration);
    cruise_end_time_ = now + (is_known_bucket ? kBucketCruiseDuration : cruise_duration_);
  }
  SetState(now, State::kCruise);
  SetRate(capacity_ * (1 - GetHeadroom()));
}

void RateController::UpdateBucketModel(bool has_repeated) {
  // A policer queues no train, so its service rate is not measured.
  const bool is_policed = is_dominant_ && GetServiceRate() > capacity_ * 2;
  const Bandwidth fill_rate = is_policed ? capacity_ : std::max(capacity_, GetServiceRate());
  // Other senders' packets enter a queued train, and so make the service rate too low.
  bucket_.HandleEmptyBucket(capacity_, fill_rate * (is_dominant_ ? kMinBurstRatio : 2),
                            has_repeated);
  if (capacity_variation_ > kMaxBucketVariation &&
      bucket_.GetMaxTrainRate() < capacity_ * kMaxVaryingRatio) {
    bucket_.ClearDepth();
  }
}

void RateController::TrackShrinking(Instant now, const PathSample& sample) {
  // TCP's sawtooth in a short buffer shrinks too, but never reaches a new minimum.
  const bool needs_new_minimum =
      state_ == State::kDrain && sample.standing_delay <= kLongQueueDelay &&
      now - state_start_time_ >= conditions_.loop_delay + kCompetitionTimeout;
  if (sample.queue_delay < peak_delay_ - std::min<Duration>(peak_delay_ / 5, 50ms) - kProbeQueue) {
    peak_delay_ = sample.queue_delay;
    last_shrink_time_ = now;
  } else if (!needs_new_minimum) {
    peak_delay_ = std::max(peak_delay_, sample.standing_delay);
  }
}

Bandwidth RateController::GetCompetingFloor() const {
  return std::min(max_carried_rate_, conditions_.bandwidth.upper_bound) * kCompetingFraction;
}

void RateController::UpdateCompetition(Instant now, const PathSample& sample) {
  TrackShrinking(now, sample);
  if (sample.queue_delay > kMinCompetitionDelay) {
    last_long_queue_time_ = now;
  } else if (now - last_long_queue_time_ > kCompetitionExitDelay) {
    capacity_ = rate_;
    bucket_.ClearDepth();
    SetState(now, State::kStartup);
    return;
  }
  const Bandwidth max_rate = sample.standing_delay > kLongQueueDelay
                                 ? GetServiceRate() * kCompetingFraction
                                 : GetCompetingFloor();
  if (rate_ < max_rate && conditions_.is_rate_in_use &&
      now - std::max(last_shrink_time_, state_start_time_) > kCompetitionTimeout) {
    SetRate(rate_ * (1 + (kCompetingGrowth * GetSampledSeconds(sample))));
  }
}

void RateController::HandleExcessLoss(Instant now, Bandwidth delivered_rate) {
  delivered_rate = std::max(delivered_rate, kMinRate);
  if (state_ == State::kCompete) {
    // Overflow cuts all competing senders at once, and none grows while the queue then shrinks.
    const Bandwidth min_rate =
        std::min(delivered_rate * (1 - kCapacityTolerance), GetCompetingFloor());
    SetRate(std::max(rate_ * kOverflowFactor, min_rate));
    last_shrink_time_ = now;
  } else if (state_ == State::kDrain) {
    has_overflowed_ = true;
    capacity_ = std::min(capacity_, delivered_rate);
  } else {
    before_drain_ = {state_, rate_, capacity_, is_dominant_};
    capacity_ = std::min(rate_, delivered_rate);
    is_dominant_ = state_ == State::kStartup || !conditions_.bandwidth.queued ||
                   capacity_ > GetServiceRate() * kMinDominance ||
                   capacity_.IsNear(measured_capacity_, kLossTolerance);
    StartCruise(now);
  }
}

}  // namespace vantage
