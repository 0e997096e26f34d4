#include "congestion/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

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
// A queue that exceeds the threshold by kCollapseMargin, and whose packets arrive at under
// kCollapseRatio of their sending rate, shows a drop in capacity. Averaging would only add to it.
constexpr Duration kCollapseMargin = 8ms;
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
// A dominant sender cruises kCruiseGrowth times as long each time that the capacity repeats.
constexpr Duration kMinCruiseDuration = 250ms;
constexpr Duration kMaxCruiseDuration = 6s;
// For an access link below its earlier capacity. Trains of narrower links do not show its return.
constexpr Duration kMaxDroppedCruiseDuration = 500ms;
constexpr double kCruiseGrowth = 4;
// The relative error of a capacity that loss has measured.
constexpr double kLossTolerance = 0.15;
// Each probe of a policer costs requests packets for about 0.3 s, which is 1% of this interval.
constexpr Duration kPolicerCruiseDuration = 30s;

// A plain link passes less than this time's capacity beyond it, in one burst and in a whole probe.
constexpr Duration kMinDepthDuration = 5ms;
constexpr Duration kLongBurstDuration = 80ms;

// A capacity that varies between measurements gets more headroom and faster growth. Beyond
// kMaxSteadyVariation, that explains fast trains and a rise better than a token bucket does.
constexpr double kHeadroomPerVariation = 0.3;
constexpr double kGrowthPerVariation = 2;
constexpr double kMaxSteadyVariation = 0.07;

// Probe. Growth is relative, per second.

// The queue that a dominant sender's growth builds in one loop delay.
constexpr Duration kProbeQueue = 1ms;
constexpr double kMaxDominantGrowth = 0.04;
// For an access link whose capacity has repeated. Its queue shows late, and delays every link.
constexpr double kMaxRepeatedGrowth = 0.015;
// The same until a queue confirms the capacity. Startup resumes at this multiple of it.
constexpr double kUnconfirmedGrowthGain = 4;
constexpr double kMaxUnconfirmedRatio = 1.2;
// While tokens hide an excess that would queue this much in a loop delay, it grows slowly.
constexpr Duration kHiddenProbeQueue = 2ms;
constexpr double kHiddenGrowth = 0.01;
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
// The multiple behind a token bucket, where startup's bursts overshoot less than acceleration does.
constexpr double kObsoleteFillRatio = 1.1;
// A sender that has shared a queue and not been dominant lately first probes for over a cycle.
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
constexpr Duration kDeepQueueDelay = 20ms;
constexpr double kCompetingGrowth = 0.5;
constexpr double kOverflowFactor = 0.65;
constexpr Duration kCarriedAveragingTime = 300ms;
// TCP can take a sender's share over several seconds before it builds a long queue.
constexpr double kCarriedDecayPerSecond = 0.1;

}  // namespace

void RateController::SetState(Instant now, State state) {
  state_ = state;
  state_start_time_ = now;
}

void RateController::Restart(Instant now, Bandwidth rate) {
  // A pause has refilled the bucket, which would pass any search for a higher capacity.
  if (rate < rate_ && HasTokenBucket() && max_capacity_ == Bandwidth::Unlimited()) {
    max_capacity_ = std::max(capacity_, rate_);
  }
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

void RateController::HandleQueuedBurst(Bandwidth service_rate, double burst_size) {
  max_capacity_ = std::max(service_rate, is_dominant_ ? capacity_ : Bandwidth());
  SetRate(std::min(rate_, max_capacity_ * (1 - kStartupMargin)));
  const bool is_long =
      burst_size > max_capacity_.GetBytesIn(kMinDepthDuration + (2 * conditions_.jitter));
  model_.HandleEmptyBucket(max_capacity_ * 2, is_long ? burst_size : 0);
  if (model_.HasDepth()) {
    capacity_ = max_capacity_;
    confidence_ = Confidence::kUnconfirmed;
  }
}

void RateController::FinishStartup(Instant now) {
  if (HasTokenBucket()) {
    capacity_ = std::max(capacity_, rate_);
    is_dominant_ = is_dominant_ || rate_ > max_capacity_ * kMinDominance;
  } else {
    capacity_ = rate_;
    model_.ClearExcess();
    is_dominant_ = rate_ > GetBottleneckBandwidth() * kMinDominance;
    if (is_dominant_ && !model_.HasDepth() && conditions_.bandwidth.upper_bound > rate_ * 2) {
      confidence_ = Confidence::kUnconfirmed;
    }
  }
  SetState(now, State::kProbe);
}

void RateController::HandleSample(Instant now, PathSample sample, const Conditions& conditions) {
  conditions_ = conditions;
  SubtractDelayFloor(now, sample);
  const Duration step = sample.queue_delay - std::exchange(previous_delay_, sample.queue_delay);
  max_delay_step_ =
      sample.queue_delay < conditions.threshold ? Duration() : std::max(max_delay_step_, step);
  if (conditions.is_own_queue && sample.standing_delay > kRateDropDelay) {
    // A rate from before a drop in capacity is no share to compete for.
    max_carried_rate_ = std::min(max_carried_rate_, std::max(capacity_, sample.arrival_rate));
  }
  if (state_ == State::kCompete && conditions.is_own_queue) {
    StartDrain(now, sample);
  }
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
    delay_floor_ += FromSeconds(kDelayFloorRise * sample.GetActiveSeconds());
  }
  delay_floor_ = std::min(delay_floor_, sample.queue_delay);
  sample.queue_delay -= delay_floor_;
  sample.standing_delay -= delay_floor_;
}

Bandwidth RateController::GetBottleneckBandwidth() const {
  return std::min(max_capacity_, conditions_.bandwidth.mean.value_or(rate_));
}

Bandwidth RateController::GetServiceRate() const {
  const Bandwidth mean = conditions_.bandwidth.mean.value_or(capacity_);
  const auto forecast = model_.IsVarying() ? conditions_.bandwidth.forecast : std::nullopt;
  return std::min({mean, conditions_.bandwidth.queued.value_or(mean), forecast.value_or(mean)});
}

bool RateController::NeedsForecast() const {
  return is_dominant_ && conditions_.loop_delay < kForecastHorizon && model_.IsVarying() &&
         model_.CanReachTrainRate();
}

std::optional<Bandwidth> RateController::GetForecast() const {
  return NeedsForecast() ? conditions_.bandwidth.forecast : std::nullopt;
}

double RateController::GetHeadroom() const {
  if (is_dominant_) {
    return std::max(conditions_.headroom, kHeadroomPerVariation * model_.GetVariation());
  }
  // A faster sender yields more in each cycle, and grows more slowly, so the shares converge.
  const double scale = std::log(capacity_ / (kReferenceRate * conditions_.weight));
  return std::clamp(kSharedHeadroom + (kSharedHeadroomSlope * scale), kCapacityError,
                    kMaxSharedHeadroom);
}

void RateController::UpdateWithoutQueue(Instant now, const PathSample& sample) {
  const double seconds = sample.GetActiveSeconds();
  carried_rate_ +=
      (sample.send_rate - carried_rate_) * (seconds / ToSeconds(kCarriedAveragingTime));
  max_carried_rate_ =
      std::max(carried_rate_, max_carried_rate_ * (1 - (kCarriedDecayPerSecond * seconds)));
  if (state_ != State::kStartup) {
    model_.AddCarriedRate(std::min(capacity_, carried_rate_), seconds);
  } else if (conditions_.is_aggregate) {
    model_.AddCarriedRate(conditions_.sustained_rate, seconds);
  }
  model_.AddSample(now, sample, capacity_, conditions_.bandwidth);

  // An aggregate has the forecast of its busiest link. Only queues show that it applies to all.
  if (const std::optional<Bandwidth> forecast = GetForecast();
      forecast && (!conditions_.is_aggregate || now - last_dominant_time_ < kDominanceMemory)) {
    capacity_ = std::max(*forecast, kMinRate);
    SetRate(capacity_ * (1 - GetHeadroom()));
    return;
  }
  if (state_ == State::kCruise) {
    model_.ClearExcess();
    SetRate(capacity_ * (1 - GetHeadroom()));
    if (now >= cruise_end_time_) {
      SetRate(is_dominant_ && HasTokenBucket() ? capacity_ : rate_);
      SetState(now, State::kProbe);
    }
  } else if (state_ == State::kProbe && conditions_.is_rate_in_use) {
    SetRate(rate_ * (1 + (ComputeGrowth() * conditions_.growth_factor * seconds)));
  } else if (state_ == State::kProbe && is_dominant_ && HasTokenBucket() &&
             carried_rate_ < capacity_ / 2) {
    SetRate(std::min(rate_, capacity_));  // A pause returns the tokens that the excess has spent.
  }
  if (state_ != State::kStartup && HasSpareCapacity(now)) {
    ResumeStartup(now);
  }
  if (rate_ > max_capacity_ * (1 + kSharedExcessMargin)) {
    max_capacity_ = Bandwidth::Unlimited();
  }
}

void RateController::ResumeStartup(Instant now) {
  max_capacity_ = HasTokenBucket() ? Bandwidth::Unlimited() : max_capacity_;
  confidence_ = Confidence::kObsolete;
  SetState(now, State::kStartup);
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
  if (HasTokenBucket() && excess < -2 * GetHeadroom()) {
    return -excess / (kAccelerationLoopCount * loop_delay);  // A burst has ended startup early.
  }
  const bool has_repeated =
      conditions_.is_aggregate && model_.GetExactRepeatCount() > 0 && !model_.HasDropped();
  const double growth = std::min(has_repeated ? kMaxRepeatedGrowth : kMaxDominantGrowth,
                                 2 * ToSeconds(kProbeQueue) / (loop_delay * loop_delay));
  if (confidence_ == Confidence::kUnconfirmed && carried_rate_ < capacity_ * kMaxUnconfirmedRatio) {
    return growth * kUnconfirmedGrowthGain;
  }
  const double carried_excess =
      std::min(excess, (carried_rate_ * (1 + kCapacityError) / capacity_) - 1);
  const double max_hidden_excess =
      kCapacityError + (4 * model_.GetVariation()) + (ToSeconds(kHiddenProbeQueue) / loop_delay);
  if (model_.GetTokens() > 0 && carried_excess > max_hidden_excess) {
    return kHiddenGrowth;
  }
  // The trains of one link do not show the rate to which an access link returns.
  const bool has_capacity_risen =
      HasExceededCapacity() &&
      (HasAccessLinkDropped() ||
       !rate_.IsNear(conditions_.bandwidth.mean.value_or(Bandwidth::Unlimited()),
                     kBandwidthTolerance));
  return growth + (kGrowthPerVariation * std::max(0.0, model_.GetVariation() - kCapacityError)) +
         (has_capacity_risen ? compute_acceleration(0) : 0);
}

// A capacity that is slightly too low has let the bucket fill unnoticed.
bool RateController::HasExceededCapacity() const {
  const bool is_rise_likely = model_.HasDropped() || model_.GetVariation() > kMaxSteadyVariation;
  return -model_.GetTokens() >
         capacity_.GetBytesIn((2 * conditions_.threshold) + conditions_.jitter) +
             (is_rise_likely ? 0 : model_.GetMaxDepth());
}

bool RateController::HasSpareCapacity(Instant now) const {
  // A first startup can end for lack of data, as behind a relay, without having met any queue.
  const bool is_unmeasured = model_.GetMeasurementCount() == 0 && !model_.HasDepth() &&
                             confidence_ != Confidence::kObsolete;
  const bool is_alone = is_dominant_ || now - last_dominant_time_ < kDominanceMemory ||
                        (is_unmeasured && conditions_.is_rate_in_use);
  if (now - state_start_time_ < (is_alone ? conditions_.loop_delay : kSharedProbeDuration)) {
    return false;
  }
  const Bandwidth rate = std::min(rate_, carried_rate_);
  if (confidence_ == Confidence::kUnconfirmed && rate > capacity_ * kMaxUnconfirmedRatio &&
      model_.IsProbablyEmpty()) {
    return true;
  }
  if (rate > capacity_ * kObsoleteCapacityRatio && (!is_dominant_ || model_.IsProbablyEmpty())) {
    return true;
  }
  if (HasTokenBucket()) {
    return is_dominant_ && model_.GetVariation() <= kMaxSteadyVariation &&
           rate > capacity_ * kObsoleteFillRatio && HasExceededCapacity();
  }
  // Among many links, a late receiver has always compressed some link's trains. Queues that have
  // measured the same capacity twice outweigh those, until a probe passes it.
  const bool are_trains_refuted = conditions_.has_many_links && is_dominant_ &&
                                  model_.HasRepeated() && !model_.HasDropped() &&
                                  rate < capacity_ * (1 + kCapacityTolerance);
  return !are_trains_refuted && GetBottleneckBandwidth() > rate_ / kSpareBandwidthRatio;
}

void RateController::StartDrain(Instant now, const PathSample& sample) {
  before_drain_ = {state_, rate_, capacity_, is_dominant_};
  is_queue_abrupt_ = max_delay_step_ > sample.queue_delay;
  has_confirmed_capacity_ = conditions_.is_aggregate && is_dominant_ &&
                            sample.arrival_rate.IsNear(model_.GetLatest(), kCapacityError);
  if (state_ == State::kStartup || carried_rate_ < rate_ * kMinCarriedFraction) {
    // One stall can halve the arrival rate of a sample.
    const Bandwidth min_capacity = is_queue_abrupt_ ? carried_rate_ : Bandwidth();
    capacity_ = std::min(rate_, std::max(min_capacity, sample.arrival_rate));
  } else if (state_ == State::kProbe) {
    const Bandwidth sampled_rate =
        rate_ / (1 + (ComputeGrowth() * ToSeconds(conditions_.loop_delay)));
    capacity_ = is_dominant_ ? std::max(capacity_, std::min(sampled_rate, sample.arrival_rate))
                             : sampled_rate;
  }
  is_dominant_ = false;
  has_overflowed_ = false;
  peak_delay_ = max_standing_delay_ = {};
  last_shrink_time_ = now;
  SetState(now, State::kDrain);
}

void RateController::UpdateDrain(Instant now, const PathSample& sample) {
  // A probe's short queue confirms the capacity that the probe has passed.
  if (conditions_.has_pause && before_drain_.is_dominant && before_drain_.state == State::kProbe &&
      max_standing_delay_ < kStandingDelay) {
    capacity_ = std::max(capacity_, before_drain_.capacity);
  }
  if (sample.queue_delay < conditions_.threshold / 2) {
    FinishDrain(now);
    return;
  }
  const Duration averaging_time =
      std::max(kCapacityAveragingTime + Scale(conditions_.jitter, kAveragingTimePerJitter),
               2 * sample.arrival_interval);
  capacity_ += Bandwidth::FromBytes(
      sample.byte_count - capacity_.GetBytesIn(sample.arrival_interval), averaging_time);
  if (sample.standing_delay > conditions_.threshold + kCollapseMargin &&
      sample.arrival_rate < sample.send_rate * kCollapseRatio) {
    capacity_ = std::min(capacity_, sample.arrival_rate);
  }
  capacity_ = std::max(capacity_, kMinRate);
  is_dominant_ =
      (conditions_.is_aggregate && conditions_.is_own_queue) ||
      capacity_ > GetServiceRate() * (is_dominant_ ? kMinLastingDominance : kMinDominance);
  model_.AddQueuedSample(sample);
  max_standing_delay_ = std::max(max_standing_delay_, sample.standing_delay);

  const Duration loop_delay =
      is_dominant_ ? conditions_.loop_delay : std::max(conditions_.loop_delay, kSharedLoopDelay);
  const double drain_fraction =
      kDrainGain * ToSeconds(sample.queue_delay) / ToSeconds(loop_delay + (sample.queue_delay / 2));
  SetRate(std::min(capacity_, GetForecast().value_or(capacity_)) *
          std::max(kMinRateFraction, 1 - GetHeadroom() - drain_fraction));

  TrackShrinking(now, sample);
  if (!conditions_.is_own_queue && sample.standing_delay > kMinCompetitionDelay &&
      now - last_shrink_time_ > kCompetitionTimeout + conditions_.loop_delay + sample.queue_delay) {
    SetState(now, State::kCompete);
    // An aggregate's capacity includes what the full buffer drops.
    const Bandwidth max_rate =
        conditions_.is_aggregate ? GetServiceRate() * kCompetingFraction : rate_;
    SetRate(std::max(std::min(rate_, max_rate), GetCompetingFloor()));
    last_long_queue_time_ = now;
  }
}

// An excess rate builds a queue gradually, and only a lower rate removes it.
bool RateController::WasDrainSpurious(Instant now) const {
  if (has_overflowed_ || has_confirmed_capacity_ ||
      now - state_start_time_ >= Scale(conditions_.loop_delay, kSpuriousFraction)) {
    return false;
  }
  if (is_queue_abrupt_ && is_dominant_) {
    return true;
  }
  const Snapshot& before = before_drain_;
  const bool was_expected = before.rate > capacity_ * (1 - kCapacityError) &&
                            capacity_.IsNear(model_.GetLatest(), kCapacityError);
  // Senders that share a bottleneck must all yield, also when those with shorter round trips have
  // already drained it.
  return !was_expected && (before.state == State::kStartup ? !is_dominant_ : before.is_dominant);
}

void RateController::FinishDrain(Instant now) {
  if (const Snapshot& before = before_drain_; WasDrainSpurious(now)) {
    SetState(now, before.state);
    SetRate(before.rate);
    capacity_ = before.capacity;
    is_dominant_ = before.is_dominant;
    model_.ClearExcess();
  } else {
    StartCruise(now);
  }
}

void RateController::StartCruise(Instant now) {
  // An aggregate's windows are too coarse for a link's burst. Its trains have the fill rate.
  if (const auto fill_rate = conditions_.bandwidth.queued;
      fill_rate && conditions_.is_aggregate && before_drain_.state == State::kStartup &&
      max_standing_delay_ > kDeepQueueDelay && model_.GetMaxTrainRate() > *fill_rate * 2) {
    capacity_ = std::max(capacity_, *fill_rate * (1 - kStartupMargin));
    is_dominant_ = true;
  }
  // Where tokens may hide a rise, a short drain's wrong result would last for many seconds.
  const bool is_doubtful =
      is_dominant_ && model_.GetMaxDepth() > 0 && state_ == State::kDrain &&
      now - state_start_time_ < 2 * conditions_.loop_delay &&
      !capacity_.IsNear(before_drain_.capacity, kLossTolerance) &&
      !capacity_.IsNear(conditions_.bandwidth.queued.value_or(Bandwidth::Unlimited()),
                        2 * kCapacityTolerance) &&
      model_.GetVariation() <= kMaxSteadyVariation;
  confidence_ = is_doubtful ? Confidence::kUnconfirmed : Confidence::kMeasured;
  const bool had_dropped = model_.HasDropped() && before_drain_.state != State::kStartup;
  model_.AddMeasurement(capacity_);
  const bool has_repeated = model_.HasRepeated();
  // Jitter can spoil the service rate. A share of a bottleneck rarely repeats this exactly.
  is_dominant_ = is_dominant_ || (conditions_.is_aggregate && model_.GetExactRepeatCount() >= 2);
  if (is_dominant_ && now - std::exchange(last_dominant_time_, now) < 2 * kMaxCruiseDuration) {
    model_.UpdateVariation();
  }
  UpdateBucketModel(/*is_new_drop=*/HasAccessLinkDropped() && !had_dropped);

  if (!is_dominant_) {
    cruise_duration_ = {};
    cruise_end_time_ = now;
  } else if (!has_repeated || before_drain_.state != State::kCruise) {
    const bool is_policer = model_.IsPolicer();
    const bool is_known_policer = is_policer && has_repeated && !model_.HasDropped();
    // Only probing finds out that a shaper's earlier rate has returned.
    const bool awaits_rise = HasTokenBucket() && !is_policer && model_.HasDropped();
    cruise_duration_ =
        std::clamp(Scale(cruise_duration_, has_repeated && !awaits_rise ? kCruiseGrowth : 0),
                   kMinCruiseDuration,
                   HasAccessLinkDropped() ? kMaxDroppedCruiseDuration : kMaxCruiseDuration);
    cruise_end_time_ = now + (is_known_policer ? kPolicerCruiseDuration : cruise_duration_);
  }
  SetState(now, State::kCruise);
  SetRate(capacity_ * (1 - GetHeadroom()));
}

void RateController::UpdateBucketModel(bool is_new_drop) {
  // A policer queues no train, so its service rate is not measured.
  const bool is_policed = is_dominant_ && GetServiceRate() > capacity_ * 2;
  const Bandwidth fill_rate = is_policed ? capacity_ : std::max(capacity_, GetServiceRate());
  // Jitter that reorders packets hides a bucket from trains, but not from the count of tokens.
  const bool has_passed_burst = model_.HasRepeated() &&
                                capacity_ < before_drain_.capacity * (1 + kCapacityError) &&
                                model_.GetSpentTokens() > capacity_.GetBytesIn(kLongBurstDuration);
  double burst_size = has_passed_burst ? model_.GetSpentTokens() : 0;
  // The first startup counted no tokens. At least this many have raised the mean rate.
  if (model_.GetMeasurementCount() == 1 && is_dominant_ &&
      model_.GetMaxTrainRate() > fill_rate * 2) {
    burst_size =
        std::max(burst_size, (max_carried_rate_ - fill_rate).GetBytesIn(kCarriedAveragingTime));
  }
  if (is_new_drop && model_.GetMaxTrainRate() < model_.GetMaxCarriedRate() * kMinBurstRatio) {
    // The earlier capacity explains the trains and the bytes from before the drop.
    model_.HandleEmptyBucket(Bandwidth::Unlimited(), /*burst_size=*/0);
  } else {
    // Other senders' packets enter a queued train, and so make the service rate too low.
    model_.HandleEmptyBucket(fill_rate * (is_dominant_ ? kMinBurstRatio : 2), burst_size);
  }
  if (model_.GetVariation() > kMaxSteadyVariation && model_.CanReachTrainRate()) {
    model_.ClearDepth();
  }
  if (is_dominant_) {
    max_capacity_ = HasTokenBucket() ? capacity_ : Bandwidth::Unlimited();
  }
}

void RateController::TrackShrinking(Instant now, const PathSample& sample) {
  // TCP's sawtooth in a short buffer shrinks too, but never reaches a new minimum.
  const bool needs_new_minimum =
      state_ == State::kDrain && sample.standing_delay <= kDeepQueueDelay &&
      now - state_start_time_ >= conditions_.loop_delay + kCompetitionTimeout;
  if (sample.queue_delay < peak_delay_ - std::min<Duration>(peak_delay_ / 5, 50ms) - kProbeQueue) {
    peak_delay_ = sample.queue_delay;
    last_shrink_time_ = now;
  } else if (!needs_new_minimum) {
    peak_delay_ = std::max(peak_delay_, sample.standing_delay);
  }
}

Bandwidth RateController::GetCompetingFloor() const {
  const Bandwidth limit =
      conditions_.is_aggregate ? Bandwidth::Unlimited() : conditions_.bandwidth.upper_bound;
  return std::min(max_carried_rate_, limit) * kCompetingFraction;
}

void RateController::UpdateCompetition(Instant now, const PathSample& sample) {
  TrackShrinking(now, sample);
  if (sample.queue_delay > kMinCompetitionDelay) {
    last_long_queue_time_ = now;
  } else if (now - last_long_queue_time_ > kCompetitionExitDelay) {
    capacity_ = rate_;
    ResumeStartup(now);
    return;
  }
  const Bandwidth max_rate = sample.standing_delay > kDeepQueueDelay
                                 ? GetServiceRate() * kCompetingFraction
                                 : GetCompetingFloor();
  if (rate_ < max_rate && conditions_.is_rate_in_use &&
      now - std::max(last_shrink_time_, state_start_time_) > kCompetitionTimeout) {
    SetRate(rate_ * (1 + (kCompetingGrowth * sample.GetActiveSeconds())));
  }
}

void RateController::HandleExcessLoss(Instant now, Bandwidth delivered_rate) {
  delivered_rate = std::max(delivered_rate, kMinRate);
  model_.HandleOverflow();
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
                   capacity_.IsNear(model_.GetLatest(), kLossTolerance);
    StartCruise(now);
  }
}

}  // namespace vantage
