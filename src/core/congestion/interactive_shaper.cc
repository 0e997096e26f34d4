#include "congestion/interactive_shaper.h"

#include <algorithm>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// Urgent packets are charged too, but leave the interactive priority this part of the rate.
constexpr double kMinInteractiveShare = 0.5;
// The longest turn of an overloaded event loop.
constexpr Duration kMaxLateness = 15ms;
// Longer than a neighbour holds a report.
constexpr Duration kWindowDuration = 30ms;
// Far below the rate of packet trains, a queue is other programs'.
constexpr double kMinBusyLoad = 0.6;
// Below this part of that rate, growth neither waits nor depends on lossy feedback.
constexpr double kMinPeakLoad = 0.9;
// Reports arrive in batches, so about this much of a busy period may be reported after its end.
constexpr double kUnreportedBytes = 8000;
// Where no train has measured a bottleneck bandwidth, as after a pause, a capacity needs this much
// feedback.
constexpr double kMinUncheckedBytes = 32'000;
// Covers the error of a measurement.
constexpr double kHeadroom = 0.04;
// A rate below what was just carried without a queue shows that reports are late or lost.
constexpr double kMinCarriedFraction = 0.9;
// Once a queue has stood this long, it shows a drop in capacity instead.
constexpr Duration kCarriedRateLifetime = 300ms;
// Interactive packets have built a queue if they exceed kOverloadFactor times the capacity by
// kMinExcessBytes, or kFullLoad times once the queue has stood for kMinStandingTime.
constexpr double kOverloadFactor = 1.05;
constexpr double kFullLoad = 0.85;
constexpr Duration kMinStandingTime = 85ms;
constexpr double kMinExcessBytes = 80'000;
// The deepest FIFO of a modem.
constexpr Duration kMaxPause = 2s;
// Assumed until feedback shows that a pause has drained the FIFO.
constexpr Duration kUsualOverloadDelay = 60ms;
// The queue that growth builds before feedback shows that it has passed the capacity.
constexpr Duration kGrowthQueue = 4ms;
// Slow growth uses up the headroom of a correct measurement within this many feedback loops.
constexpr int kSlowLoopCount = 3;
// Accelerated growth risks this fraction of the time for which it has built no queue.
constexpr int kAccelerationDivisor = 4;
// It overshoots by about twice that queue, in which refusals then wait.
constexpr Duration kMaxGrowthQueue = 40ms;
// The rate does not grow while the queue is longer.
constexpr Duration kMaxGrowthDelay = 3ms;
// A measured rate does not grow for this long.
constexpr Duration kHoldTime = 1s;
// Bulk needs about a round trip to fill each higher rate, which must not restart the growth.
constexpr Duration kBulkBlockMemory = 150ms;
// A learned rate is kept this long after its last use.
constexpr Duration kRateMemory = 10s;
// Between trials. It is kHoldTime instead if the uplink has carried kMinDropRatio times the rate.
constexpr Duration kTrialInterval = 30s;
constexpr double kMinDropRatio = 1.1;
// Beyond this multiple of the load, the rate is not what causes refusals.
constexpr double kMaxTrialRatio = 3;

}  // namespace

void InteractiveShaper::Refill(Instant now, Bandwidth uplink_capacity) {
  if (refill_time_ <= release_time_ && release_time_ < now) {
    lateness_ = std::max(lateness_, std::min(now - release_time_, kMaxLateness));
  }
  refill_time_ = now;
  rate_ = learned_rate_.value_or(uplink_capacity);
  budget_.Refill(now, rate_, 0);
  reserved_budget_.Refill(now, rate_ * kMinInteractiveShare, 0);
  turn_bytes_ = rate_.GetBytesIn(2 * (kPacingTick + lateness_));
}

double InteractiveShaper::GetAllowance() const { return std::max(kBurstAllowance, turn_bytes_); }

Instant InteractiveShaper::GetReleaseTime() const {
  return std::max(pause_end_time_,
                  std::min(budget_.GetReleaseTime(GetAllowance()),
                           reserved_budget_.GetReleaseTime(turn_bytes_ * kMinInteractiveShare)));
}

void InteractiveShaper::HandleBlocked(Instant release_time) {
  release_time_ = release_time;
  blocked_until_ = release_time + (2 * (kPacingTick + lateness_));
}

void InteractiveShaper::HandleBulkBlocked(Instant now) {
  bulk_blocked_until_ = now + kBulkBlockMemory;
}

void InteractiveShaper::HandlePacketSent(Instant now, Priority priority, size_t size) {
  budget_.Consume(static_cast<double>(size));
  budget_.LimitDebt((2 * GetAllowance()) +
                    rate_.GetBytesIn(std::max(pause_end_time_ - now, Duration())));
  if (priority == Priority::kUrgent) {
    return;
  }
  reserved_budget_.Consume(static_cast<double>(size));
  reserved_budget_.LimitDebt((turn_bytes_ * kMinInteractiveShare) + kFullPacketSize);
  history_.AddBytes(now, size);
}

Bandwidth InteractiveShaper::GetMeasuredLimit(Instant now) const {
  return now - measurement_time_ < kRateMemory || now - refusal_time_ < kHoldTime
             ? rate_
             : Bandwidth::Unlimited();
}

bool InteractiveShaper::WasOverloaded(Instant now) const { return now < next_pause_time_; }

// Feedback that predates the end of a pause shows only that there was a queue.
Duration InteractiveShaper::GetQueueDelay(Instant now) const {
  return now < next_pause_time_ ? std::max(kUsualOverloadDelay, pause_end_time_ - now)
                                : queue_delay_;
}

void InteractiveShaper::HandleFeedback(Instant now, const SampledLink& link,
                                       const PacketFeedback& feedback, Duration loop_delay) {
  if (now - window_.start_time >= kWindowDuration) {
    FinishWindow(now, loop_delay);
    window_ = {.start_time = now};
  }
  if (!feedback.is_lost) {
    // A FIFO that has overflowed held less than was sent, and is empty once a later packet arrives.
    if (now < pause_end_time_ && feedback.sample.send_time >= pause_start_time_) {
      SetPause(now, {}, loop_delay);
    }
    const auto size = static_cast<double>(feedback.sample.size);
    window_.delay.Add(link, feedback.queue_delay, feedback.unfiltered_delay);
    window_.delivered_bytes += size;
    delivery_rate_.Add(now, size);
    if (link.bottleneck_bandwidth && *link.bottleneck_bandwidth > Bandwidth()) {
      window_.peak_bytes += size;
      window_.peak_time += link.bottleneck_bandwidth->GetTransferTime(size);
    }
  }
}

void InteractiveShaper::FinishWindow(Instant now, Duration loop_delay) {
  lateness_ -= lateness_ / 8;
  queue_delay_ = window_.delay.IsConclusive() ? window_.delay.GetDelay() : Duration();
  if (rate_before_trial_ && queue_delay_ > kMaxGrowthDelay) {
    learned_rate_ = std::exchange(rate_before_trial_, std::nullopt);
    trial_end_time_ = now;
  }
  if (queue_delay_ > kStandingDelay) {
    growth_start_time_ = now;
    HandleBusyWindow(now, loop_delay);
    return;
  }
  busy_start_time_ = now;
  busy_bytes_ = 0;
  carried_rate_ += (delivery_rate_.GetRate(now) - carried_rate_) / 16;
  // If trains have crossed the uplink much faster, the rate is probably a wrong measurement.
  const bool is_below_peak =
      UpdateTrial(now) || rate_.GetBytesIn(window_.peak_time) < window_.peak_bytes * kMinPeakLoad;
  // Once the overload has ended, only bulk can show that the capacity has returned.
  const Instant blocked_until = now - refusal_time_ > kHoldTime
                                    ? std::max(blocked_until_, bulk_blocked_until_)
                                    : blocked_until_;
  const Instant limited_until =
      is_below_peak ? std::max(blocked_until, refusal_time_) : blocked_until;
  if (limited_until < window_.start_time || queue_delay_ > kMaxGrowthDelay ||
      (now - measurement_time_ < kHoldTime && !is_below_peak)) {
    growth_start_time_ = now;
    if (now - std::max({blocked_until_, measurement_time_, refusal_time_}) >= kRateMemory) {
      learned_rate_.reset();
    }
    return;
  }
  // Growth accelerates once feedback has shown that it built no queue, unless the streams that
  // are admitted meanwhile must stay fast.
  const Duration loop = loop_delay + kWindowDuration;
  const Duration slow_time = now - measurement_time_ < kRateMemory ? kSlowLoopCount * loop : loop;
  const Duration queue =
      std::clamp((now - growth_start_time_ - slow_time) / kAccelerationDivisor, kGrowthQueue,
                 now - refusal_time_ < kHoldTime ? kGrowthQueue : kMaxGrowthQueue);
  const Bandwidth grown_rate =
      std::max(delivery_rate_.GetRate(now), is_below_peak ? rate_ : Bandwidth()) *
      (1 + (ToSeconds(queue) / ToSeconds(loop)));
  learned_rate_ = std::max(rate_, grown_rate);
}

bool InteractiveShaper::UpdateTrial(Instant now) {
  const bool is_overloaded = learned_rate_ || now - refusal_time_ < kRateMemory;
  peak_carried_rate_ = std::max(carried_rate_, is_overloaded ? peak_carried_rate_ : Bandwidth());
  if (now - refusal_time_ > kHoldTime) {
    rate_before_trial_.reset();
    return false;
  }
  const Bandwidth base_rate = rate_before_trial_.value_or(rate_);
  const Duration interval =
      peak_carried_rate_ > base_rate * kMinDropRatio ? kHoldTime : kTrialInterval;
  if (now - std::max(measurement_time_, trial_end_time_) <= interval ||
      rate_ >= carried_rate_ * kMaxTrialRatio) {
    return false;
  }
  rate_before_trial_ = base_rate;
  return true;
}

void InteractiveShaper::HandleBusyWindow(Instant now, Duration loop_delay) {
  busy_bytes_ += window_.delivered_bytes;
  const Bandwidth capacity =
      Bandwidth::FromBytes(busy_bytes_ + kUnreportedBytes, now - busy_start_time_);
  if (capacity.GetBytesIn(window_.peak_time) < window_.peak_bytes * kMinBusyLoad ||
      (capacity < carried_rate_ * kMinCarriedFraction &&
       now - busy_start_time_ < kCarriedRateLifetime) ||
      (window_.peak_bytes == 0 && busy_bytes_ < kMinUncheckedBytes)) {
    return;
  }
  // A stalled host delays every link too, but then the packets sent do not explain the delay.
  const bool is_own_queue =
      now - busy_start_time_ < kMinStandingTime
          ? history_.ComputeFifoBytes(now, capacity * kOverloadFactor) >
                std::max(kMinExcessBytes, capacity.GetBytesIn(queue_delay_ / 2))
          : history_.ComputeFifoBytes(now, capacity * kFullLoad) > kMinExcessBytes;
  // What an overload has left in the FIFO stands while the backlog keeps the uplink full.
  const bool is_remainder =
      now - measurement_time_ < kHoldTime && blocked_until_ >= window_.start_time;
  if (!is_own_queue && !is_remainder) {
    return;
  }
  measurement_time_ = now;
  learned_rate_ = capacity * (1 - kHeadroom);
  const Duration fifo_time = capacity.GetTransferTime(history_.ComputeFifoBytes(now, capacity));
  if (now >= next_pause_time_) {
    pause_start_time_ = now;
    SetPause(now, std::max(fifo_time, queue_delay_), loop_delay);
  } else if (now < pause_end_time_ && now + fifo_time > pause_end_time_) {
    // The first windows of a busy period overstate the capacity.
    SetPause(now, fifo_time, loop_delay);
  }
}

void InteractiveShaper::SetPause(Instant now, Duration duration, Duration loop_delay) {
  pause_end_time_ = std::min(now + duration, pause_start_time_ + kMaxPause);
  next_pause_time_ = pause_end_time_ + loop_delay + kWindowDuration;
  rate_ = learned_rate_.value_or(rate_);
  const double fifo_bytes = rate_.GetBytesIn(pause_end_time_ - now);
  budget_.Refill(now, rate_, 0);
  budget_.SetTokens(-kBurstAllowance - fifo_bytes);
  reserved_budget_.Refill(now, rate_ * kMinInteractiveShare, 0);
  reserved_budget_.SetTokens(-fifo_bytes * kMinInteractiveShare);
}

}  // namespace vantage
