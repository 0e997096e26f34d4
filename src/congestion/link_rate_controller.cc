#include "congestion/link_rate_controller.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// About five packets per second, so that feedback never ends.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.064);
// The fraction of the queue's error that is corrected per loop delay. Above 1/e the loop
// overshoots.
constexpr double kDrainGain = 0.5;
// Draining a queue leaves at least this fraction of the share.
constexpr double kMinRateFraction = 0.25;
// A link that sends less than this fraction of its rate is limited by something else, so its
// samples do not test the share.
constexpr double kMinUtilization = 0.8;
// The mean time that feedback waits for a report.
constexpr Duration kReportDelay = 15ms;

// The lowest target is above the hosts' noise. The highest is a small part of a short round trip.
constexpr Duration kMinTargetDelay = 600us;
constexpr Duration kMaxTargetDelay = 6ms;

// The relative change of the share per second and per millisecond between target and mean queue.
constexpr double kEqualizationRate = 0.15;
constexpr Duration kEqualizationTime = 600ms;

// A step is the relative increase of the share that one pulse may cause.
constexpr double kMinStep = 0.05;
constexpr double kStepGrowth = 3;
constexpr Duration kRampResumeTime = 1500ms;
// Far below the peak rate, a pulse that finds nothing is more often noise than a full path.
constexpr int kRampAttemptCount = 3;
// The logarithmic growth per loop delay towards the receiver's ceiling.
constexpr double kFollowGain = 0.5;
constexpr Duration kOtherLimitMemory = 3s;
constexpr double kMinPulseGain = 0.25;
// The part of the measured spare capacity that is taken. Others may be measuring the same.
constexpr double kPulseAdoption = 0.8;
// Timing noise and others' bursts between pulses make a pulse overstate the spare rate by up to
// this fraction of the share. That part is taken in steps that queue at most kOvershootQueue if
// wrong.
constexpr double kPulseError = 0.1;
constexpr Duration kOvershootQueue = 2500us;

// An overshoot this soon after a pulse raised the rate shows that pulses mislead on this path.
constexpr Duration kOvershootWindow = 400ms;
// A TCP download can take a link's share over several seconds, before it builds a long queue.
constexpr double kShareDecayPerSecond = 0.1;
// A queue above every link's target for this long is other programs'.
constexpr Duration kStarvationTime = 2s;
// Above this the competition detector decides.
constexpr Duration kMaxShortBufferDelay = 40ms;
// Of the peak rate, for requests and bulk together.
constexpr double kStarvationFraction = 0.5;
// The checks of CompetitionDetector that a link with a minor part of the capacity must pass.
constexpr int kMinorCheckCount = 3;
constexpr double kMaxCompetitionLoss = 0.12;
// The multiple of the peak rate at which a burst leaves for a downlink that other links fill.
constexpr double kSharedBurstGain = 3;
// However bursts overflow, they leave fast enough that the link's own requests rarely wait.
constexpr double kMinBurstToLoadRatio = 4;

}  // namespace

// A slower link tolerates a longer queue, which equalizes the rates at a shared bottleneck.
Duration LinkRateController::GetTargetDelay() const {
  const double packet_milliseconds = ToMilliseconds(share_.GetTransferTime(kFullPacketSize));
  return std::min(path_.buffer_depth ? *path_.buffer_depth / 6 : kMaxTargetDelay,
                  kMinTargetDelay + FromMilliseconds(1.2 * std::sqrt(packet_milliseconds)));
}

Duration LinkRateController::GetLoopDelay() const {
  return path_.base_rtt + kReportDelay +
         std::min<Duration>(share_.GetTransferTime(kFullPacketSize), 100ms);
}

Bandwidth LinkRateController::GetLimit(Instant now) const {
  return std::min(
      {ceiling_, std::max(headroom_.GetRate(now), kMinRate), policer_.GetRateLimit(now)});
}

Bandwidth LinkRateController::GetBurstRate() const {
  return std::min(GetUnlimitedBurstRate(), GetBurstLimit());
}

Bandwidth LinkRateController::GetBurstLimit() const {
  return std::max({burst_limit_.GetRate(), share_, interactive_load_ * kMinBurstToLoadRatio});
}

Bandwidth LinkRateController::GetUnlimitedBurstRate() const {
  // A burst would overflow a full buffer, and gains little beside its delay.
  if (smoothed_queue_delay_ > GetTargetDelay() + 20ms) {
    return std::max(share_, GetMinInteractiveRate());
  }
  if (!path_.mean_peak_rate) {
    return Bandwidth::Unlimited();
  }
  const Bandwidth peak_rate = std::max(share_, *path_.mean_peak_rate);
  if (path_.buffer_depth) {
    return peak_rate;
  }
  // Where other links fill the receiver's downlink, a faster burst gets ahead of more of their
  // packets.
  return ceiling_ < peak_rate / 2 ? peak_rate * kSharedBurstGain
                                  : std::clamp(path_.max_peak_rate.value_or(peak_rate) * 1.1,
                                               peak_rate * 1.1, peak_rate * 1.4);
}

Bandwidth LinkRateController::GetMinInteractiveRate() const {
  return path_.mean_peak_rate.value_or(kInitialRate) / 4;
}

bool LinkRateController::IsRampingUp() const {
  return max_step_ >= 1 && !IsCompeting() && smoothed_queue_delay_ < GetTargetDelay() &&
         share_ * 1.5 < std::min(ceiling_, path_.mean_peak_rate.value_or(share_));
}

void LinkRateController::SetCeiling(Instant now, Bandwidth ceiling) {
  ceiling = std::max(ceiling, kMinRate);
  if (IsAtCeiling() && ceiling > share_ * 1.1) {
    // The receiver has made room.
    max_step_ = kMaxStep;
    next_pulse_time_ = now;
  }
  ceiling_ = ceiling;
  UpdateRate(now);
}

void LinkRateController::HandleInteractiveLoad(Bandwidth load) {
  interactive_load_ = load;
  if (smoothed_queue_delay_ < GetTargetDelay()) {
    share_ = std::max(share_, load * 1.2);
  }
}

void LinkRateController::Restart(Instant now) {
  share_ = std::min(share_, std::max(kInitialRate, share_ / (1 + kMaxStep)));
  if (smoothed_queue_delay_ < GetTargetDelay()) {
    share_ = std::max(share_, kInitialRate / 2);
  }
  max_step_ = kMaxStep;
  next_pulse_time_ = now;
  UpdateRate(now);
}

void LinkRateController::HandleFeedback(Instant now, const PacketFeedback& feedback) {
  loss_rate_.Add(now, feedback.is_lost ? static_cast<double>(feedback.sample.size) : 0);
  delivery_rate_.Add(now, feedback.is_lost ? 0 : static_cast<double>(feedback.sample.size));
  if (const auto delivered_rate = loss_guard_.AddFeedback(now, feedback);
      delivered_rate && feedback.mark.is_beside_bulk) {
    HandleExcessLoss(now, *delivered_rate);
  }
  burst_limit_.AddFeedback(feedback, path_);
  if (const auto measurement = pulse_.AddFeedback(feedback, path_)) {
    HandlePulse(now, *measurement);
  }
  if (const auto sample = sampler_.AddFeedback(feedback, path_.jitter)) {
    HandleSample(now, *sample);
  }
}

void LinkRateController::HandleSample(Instant now, const PathSample& sample) {
  // Two samples must agree before the rate reacts, so that one delayed packet does not count.
  const Duration agreed_delay = std::min(queue_delay_, sample.queue_delay);
  const bool is_growing = sample.queue_delay > queue_delay_;
  queue_delay_ = sample.queue_delay;
  const double gain =
      std::min(1.0, ToSeconds(sample.arrival_interval) / ToSeconds(12ms + 4 * path_.jitter));
  smoothed_queue_delay_ += Scale(agreed_delay - smoothed_queue_delay_, gain);

  const bool is_collapsing = agreed_delay > GetTargetDelay() + 4ms + path_.jitter &&
                             sample.interval > Duration::zero() &&
                             sample.arrival_interval > 2 * sample.interval && !IsCompeting();
  if (is_collapsing) {
    collapse_rate_ = share_ * (ToSeconds(sample.interval) / ToSeconds(sample.arrival_interval));
  } else if (!is_growing || IsCompeting()) {
    collapse_rate_ = Bandwidth::Unlimited();
  }

  UpdateCompetition(now, sample);
  if (!IsCompeting()) {
    UpdateShare(now, sample);
    EqualizeShare(sample);
    PreventStarvation(sample);
  }
  UpdateHeadroom(now, sample);
  const Duration target = GetTargetDelay();
  if (smoothed_queue_delay_ < 2 * target) {
    uncongested_share_ = std::max(
        share_, uncongested_share_ *
                    (1 - (kShareDecayPerSecond * std::min(1.0, ToSeconds(sample.interval)))));
  }
  if (smoothed_queue_delay_ > target / 2) {
    const bool is_full = sample.window_queue_delay > target / 2;
    max_step_ = is_full ? kMinStep : max_step_;
    last_full_time_ = is_full ? now : last_full_time_;
    if (sample.window_queue_delay > target && share_ < ceiling_ * 0.8) {
      other_limit_until_ = now + kOtherLimitMemory;
    }
    next_pulse_time_ = std::max(next_pulse_time_, now + (is_full ? GetLoopDelay() + 100ms : 10ms));
  }
  UpdateRate(now);
}

// The receiver grants only capacity that is free, so the share needs no pulse to rise to it, unless
// something else on the path may be the limit.
bool LinkRateController::CanFollowCeiling(Instant now) const {
  return ceiling_ < Bandwidth::Unlimited() && share_ < ceiling_ &&
         smoothed_queue_delay_ < GetTargetDelay() / 2 && now > other_limit_until_ &&
         share_ < path_.mean_peak_rate.value_or(Bandwidth()) * 0.8;
}

void LinkRateController::UpdateShare(Instant now, const PathSample& sample) {
  const Duration target = GetTargetDelay();
  const double loop_delay = ToSeconds(GetLoopDelay());
  const double gain = std::min(0.5, ToSeconds(sample.interval) / std::max(loop_delay, 0.05));
  const bool has_rates = sample.arrival_rate > Bandwidth();
  const bool is_queued = has_rates && sample.window_queue_delay > target / 2;
  const bool is_rate_limited = sample.send_rate > rate_ * kMinUtilization;

  if (is_queued && sample.window_queue_delay > target + 8ms &&
      sample.arrival_rate < sample.send_rate * 0.8) {
    // The capacity has dropped, or a token bucket that passed every pulse has run empty.
    if (now - last_pulse_gain_time_ < kOvershootWindow + (2 * GetLoopDelay()) &&
        pulse_peak_rate_ > path_.mean_peak_rate.value_or(share_) * 1.5) {
      policer_.HandleEmptyBucket(now, sample.arrival_rate);
    }
    share_ = std::min(share_, sample.arrival_rate);
  } else if (is_queued && is_rate_limited && !IsAtCeiling()) {
    // The arrival rate counts lost packets, which a buffer that overflows has not served.
    const Bandwidth limit = path_.buffer_depth ? path_.mean_peak_rate.value_or(share_) : share_ * 2;
    share_ += (std::min(sample.arrival_rate, limit) - share_) * gain;
  } else if (is_queued && sample.arrival_rate > std::max(sample.send_rate, share_ * 0.9)) {
    return;  // The queue is already draining.
  } else if (is_rate_limited && CanFollowCeiling(now)) {
    share_ *= 1 + (kFollowGain * gain);
  } else if (is_rate_limited || smoothed_queue_delay_ > target) {
    const double error = ToSeconds(target - smoothed_queue_delay_) / loop_delay;
    share_ *= 1 + (gain * std::max(-0.3, kDrainGain * error / 2));
  }
}

// The queue at a shared bottleneck settles near the targets of its fastest links, so a link whose
// target is above the mean queue is slower than they are. The main loop would close that gap at a
// pace that falls with the square of the round trip; this term's pace is the same for all.
void LinkRateController::EqualizeShare(const PathSample& sample) {
  const double interval = std::min(0.1, ToSeconds(sample.interval));
  mean_queue_delay_ +=
      Scale(std::min(smoothed_queue_delay_, 2 * kMaxTargetDelay) - mean_queue_delay_,
            interval / ToSeconds(kEqualizationTime));
  if (mean_queue_delay_ < kMinTargetDelay || sample.send_rate < rate_ * kMinUtilization ||
      IsAtCeiling()) {
    return;
  }
  const double others_fraction =
      std::max(0.0, 1 - (share_ / path_.mean_peak_rate.value_or(share_)));
  const double gap = std::clamp(ToMilliseconds(GetTargetDelay() - mean_queue_delay_), -1.0, 2.0);
  share_ *= 1 + (kEqualizationRate * others_fraction * gap * interval);
}

// TCP behind a short buffer never builds the queue that marks competition, yet keeps more than any
// link's target, so delay control would yield everything to it.
void LinkRateController::PreventStarvation(const PathSample& sample) {
  lasting_queue_delay_ +=
      Scale(std::min(smoothed_queue_delay_, 2 * kMaxTargetDelay) - lasting_queue_delay_,
            std::min(0.1, ToSeconds(sample.interval)) / ToSeconds(kStarvationTime));
  if (lasting_queue_delay_ > kMaxTargetDelay && WasDominant() &&
      smoothed_queue_delay_ < kMaxShortBufferDelay) {
    share_ = std::max(share_, CompetingRate::GetClaim(path_.mean_peak_rate.value_or(share_),
                                                      kStarvationFraction));
  }
}

bool LinkRateController::WasDominant() const {
  return uncongested_share_ > path_.mean_peak_rate.value_or(share_) * 0.4;
}

void LinkRateController::UpdateHeadroom(Instant now, const PathSample& sample) {
  const Duration target = GetTargetDelay();
  const bool is_displaced = headroom_.IsActive(now) && share_ < headroom_.GetRate(now) * 0.9;
  // Headroom comes out of what requests leave to bulk.
  const bool is_too_costly = interactive_load_ > share_ * 0.3;
  if (is_displaced || is_too_costly || ceiling_ < Bandwidth::Unlimited() || IsCompeting()) {
    headroom_.Release();
    return;
  }
  const bool is_full =
      sample.window_queue_delay > target / 4 && sample.send_rate > rate_ * kMinUtilization;
  headroom_.AddSample(now, sample, is_full, target, path_);
  if (headroom_.IsActive(now)) {
    share_ = std::min(share_, headroom_.GetRate(now));
    // Afterwards the slow growth reaches the capacity with less queue than a pulse would.
    next_pulse_time_ = std::max(next_pulse_time_, now + (2 * GetLoopDelay()) + 200ms);
  }
}

void LinkRateController::UpdateCompetition(Instant now, const PathSample& sample) {
  const bool was_competing = IsCompeting();
  // A link that had most of the capacity cannot be mistaking other Vantage links for a competitor.
  // The others need more evidence, since one wrong verdict makes everyone's queue stay long.
  competition_.AddSample(now, sample.send_time, sample.queue_delay,
                         WasDominant() ? 1 : kMinorCheckCount);
  // TCP keeps loss low. Lasting overflow comes from senders that ignore it, as this one would.
  if (loss_rate_.GetRate(now) >
      std::max(share_, delivery_rate_.GetRate(now)) * kMaxCompetitionLoss) {
    competition_.Reset();
  }
  if (IsCompeting() && !was_competing) {
    competing_rate_.Start(now, std::max(share_, uncongested_share_ / 2));
  }
  if (IsCompeting()) {
    // Trains pass a FIFO together, so they measure its rate even while others fill it.
    competing_rate_.AddSample(now, smoothed_queue_delay_,
                              path_.mean_peak_rate.value_or(uncongested_share_));
    share_ = competing_rate_.GetRate();
  } else if (was_competing) {
    max_step_ = kMaxStep;
  }
}

void LinkRateController::StartPulseIfDue(Instant now, Duration timer_lateness) {
  if (now < next_pulse_time_ || !pulse_.IsIdle() || IsCompeting() ||
      share_ > GetLimit(now) * 0.97) {
    return;
  }
  // Noise can end the ramp early. A long-empty queue far below the peak rate resumes it.
  if (now - last_full_time_ > kRampResumeTime && path_.mean_peak_rate > share_ * 1.5) {
    max_step_ = std::max(max_step_, 1.0);
  }
  // Sending far above the narrowest link adds nothing to the measurement.
  const Bandwidth useful_rate =
      std::min(GetLimit(now), path_.max_peak_rate.value_or(Bandwidth::Unlimited())) * 1.2;
  const Bandwidth pulse_rate =
      std::max(share_ * (1 + kMinPulseGain),
               std::min(useful_rate, share_ * (1 + max_step_ / kPulseAdoption)));
  pulse_.Start(now, share_, pulse_rate, path_, timer_lateness);
}

void LinkRateController::HandlePulse(Instant now, const PulseProbe::Measurement& measurement) {
  const double spare_fraction = (measurement.available_rate / share_) - 1;
  const double harmless_step = ToSeconds(kOvershootQueue) / ToSeconds(GetLoopDelay());
  const double step = std::clamp(std::max(kPulseAdoption * (spare_fraction - kPulseError),
                                          std::min(kPulseAdoption * spare_fraction, harmless_step)),
                                 0.0, max_step_);
  if (smoothed_queue_delay_ < GetTargetDelay()) {
    // Jitter makes short trains understate the peak rate.
    const Bandwidth peak_rate = path_.mean_peak_rate.value_or(Bandwidth::Unlimited()) *
                                (1 + GetPeakRateError(path_.jitter));
    const Bandwidth limit = policer_.GetBucketRate(now).value_or(peak_rate);
    const Bandwidth raised = std::max(share_, std::min(share_ * (1 + step), limit));
    if (raised > share_ * 1.1) {
      last_pulse_gain_time_ = now;
      pulse_peak_rate_ = path_.mean_peak_rate.value_or(share_);
    }
    share_ = raised;
  }
  if (measurement.is_lower_bound && step >= std::min(max_step_, 0.1)) {
    max_step_ = std::min(kMaxStep, max_step_ * kStepGrowth);
  } else if (step > 0 && (max_step_ > kMinPulseGain || step >= harmless_step) &&
             !measurement.is_lower_bound) {
    // A gentler pulse measures the rest more accurately.
    max_step_ = std::max(kMinStep, max_step_ / kStepGrowth);
  } else if (!IsRampingUp() || ++failed_pulse_count_ % kRampAttemptCount == 0) {
    max_step_ =
        measurement.is_lower_bound ? max_step_ : std::max(kMinStep, max_step_ / kStepGrowth);
    next_pulse_time_ =
        std::max(next_pulse_time_, now + random_.DrawInterval(GetLoopDelay() + 200ms));
  }
  UpdateRate(now);
}

void LinkRateController::HandleExcessLoss(Instant now, Bandwidth delivered_rate) {
  if (IsCompeting()) {
    competing_rate_.HandleOverflow(now, smoothed_queue_delay_);
  } else if (delivered_rate > rate_ * 0.1) {
    // One outage or burst of loss must not count as the path's rate.
    share_ = std::min(share_, std::max(delivered_rate * 0.97, delivery_rate_.GetRate(now) * 0.9));
    max_step_ = kMinStep;
    last_full_time_ = kDistantFuture;
    other_limit_until_ = now + kOtherLimitMemory;
    if (smoothed_queue_delay_ < GetTargetDelay()) {
      policer_.HandlePolicing(now, std::max(kMinRate, share_), random_);
      share_ = policer_.GetRateLimit(now);
    }
  }
  UpdateRate(now);
}

void LinkRateController::UpdateRate(Instant now) {
  const Bandwidth limit = GetLimit(now);
  // The margin lets the rate follow small changes of the limit without a pulse.
  share_ = std::clamp(share_, kMinRate, limit * 1.06);
  const double error = ToSeconds(GetTargetDelay() - smoothed_queue_delay_) /
                       ToSeconds(GetLoopDelay() + (smoothed_queue_delay_ / 2));
  const double fraction = IsCompeting() ? 1 : std::max(kMinRateFraction, 1 + (kDrainGain * error));
  rate_ = std::clamp(std::min(share_ * fraction, collapse_rate_), kMinRate, limit);
}

}  // namespace vantage
