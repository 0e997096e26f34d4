#include "congestion/link_controller.h"

#include <algorithm>
#include <cmath>

#include "base/batch_grid.h"

namespace vantage {
namespace {

using State = RateController::State;

// The mean time that feedback waits for a report.
constexpr Duration kReportDelay = 15ms;

// The lowest threshold is above the hosts' noise. The highest is a small part of a short round
// trip.
constexpr Duration kMinQueueThreshold = 600us;
constexpr Duration kMaxQueueThreshold = 4ms;
constexpr double kThresholdGain = 0.9;

// The controller's rate exceeds the receiver's limit by at most this fraction, which lets the link
// follow small changes of that limit.
constexpr double kMaxLead = 0.1;
// The same for the limit of a CPU, which varies more. Each rise beyond the lead takes a probe,
// whose paced packets cost that CPU several times as much as a turn.
constexpr double kMaxBusyReceiverLead = 1;
constexpr Duration kRestartInterval = 200ms;
constexpr Duration kRestartIntervalAfterLoss = 3s;
// Of its earlier rate, for bulk that starts after a pause.
constexpr double kRestartFraction = 0.25;
// The rate grows only while less than this fraction of it is unused.
constexpr double kLinkSlack = 0.15;
// It also grows only while it exceeds the arrival rate by less than this fraction.
constexpr double kMaxDeliveryLead = 0.25;

// The multiple of the bottleneck bandwidth at which a burst leaves for a downlink that other links
// fill.
constexpr double kSharedBurstGain = 3;
// Under jitter, bursts assume this fraction of the bandwidth's upper bound.
constexpr double kBurstBoundFraction = 0.3;
// However bursts overflow, they leave fast enough that the link's own requests rarely wait.
constexpr double kMinBurstToLoadRatio = 4;
// Far below a known capacity, pacing would delay a reply more than repairing its losses does.
constexpr double kMinBurstToCapacityRatio = 0.7;
// Covers the error of the uplink's capacity.
constexpr double kUplinkBurstGain = 1.1;

}  // namespace

// A slower stream tolerates a longer queue, which equalizes the rates at a shared bottleneck.
Duration LinkController::GetThreshold() const {
  const Bandwidth rate = controller_.GetRate() / (controller_.IsDominant() ? 1 : weight_);
  const double packet_milliseconds = ToMilliseconds(rate.GetTransferTime(kFullPacketSize));
  return std::min(
      path_.buffer_depth ? *path_.buffer_depth / 6 : kMaxQueueThreshold,
      kMinQueueThreshold + FromMilliseconds(kThresholdGain * std::sqrt(packet_milliseconds)));
}

Duration LinkController::GetLoopDelay() const {
  const Duration read_delay =
      batch_period_ > Duration::zero() ? BatchGrid::kReadPeriod / 2 : Duration();
  return path_.base_rtt + kReportDelay + read_delay + (2 * path_.jitter) +
         std::min<Duration>(GetRate().GetTransferTime(kFullPacketSize), 100ms);
}

Bandwidth LinkController::GetRate() const {
  return std::min({controller_.GetRate(), receiver_limit_, collapse_rate_});
}

Bandwidth LinkController::GetBurstRate() const {
  // Urgent packets pass a burst that waits in this node, but not one in its modem.
  return std::min({GetUnlimitedBurstRate(), GetBurstLimit(),
                   std::max(GetRate(), uplink_capacity_ * kUplinkBurstGain)});
}

Bandwidth LinkController::GetBurstLimit() const {
  const Bandwidth min_rate =
      downlink_capacity_ < Bandwidth::Unlimited()
          ? std::min(uplink_capacity_, downlink_capacity_) * kMinBurstToCapacityRatio
          : Bandwidth();
  return std::max(
      {burst_limit_.GetRate(), min_rate, GetRate(), interactive_load_ * kMinBurstToLoadRatio});
}

Bandwidth LinkController::GetUnlimitedBurstRate() const {
  // A burst would overflow a full buffer, and gains little beside its delay.
  if (smoothed_queue_delay_ > kMaxQueueThreshold + 20ms) {
    return std::max(GetRate(), GetMinInteractiveRate());
  }
  if (!path_.bandwidth.mean) {
    return Bandwidth::Unlimited();
  }
  const Bandwidth mean = std::max(GetRate(), *path_.bandwidth.mean);
  if (path_.buffer_depth) {
    return mean;
  }
  const Bandwidth bandwidth = std::max(mean, path_.bandwidth.upper_bound * kBurstBoundFraction);
  // Where other links fill the receiver's downlink, a faster burst gets ahead of more of their
  // packets.
  return receiver_limit_ < bandwidth / 2 ? bandwidth * kSharedBurstGain
                                         : std::clamp(path_.bandwidth.max.value_or(bandwidth) * 1.1,
                                                      bandwidth * 1.1, bandwidth * 1.4);
}

Bandwidth LinkController::GetMinInteractiveRate() const {
  // Holding requests back shortens neither a longer path nor other programs' queue.
  return path_.bandwidth.mean.value_or(RateController::kInitialRate) / (is_own_queue_ ? 4 : 1);
}

bool LinkController::IsRampingUp() const {
  const Bandwidth rate = controller_.GetRate();
  return IsInState(State::kStartup) &&
         rate * 1.5 < std::min(receiver_limit_, path_.bandwidth.mean.value_or(rate));
}

void LinkController::SetDemand(double utilization, double weight) {
  utilization_ = utilization * (GetRate() / controller_.GetRate());
  weight_ = weight > 0 ? weight : weight_;
}

void LinkController::SetReceiverLimit(Instant now, Bandwidth limit) {
  // A limit that ends has left the rate at what a drop in the receiver's capacity allowed.
  is_restart_due_ = limit == Bandwidth::Unlimited() && controller_.HasDropped() &&
                    (receiver_limit_ < limit || (is_restart_due_ && !IsInState(State::kDrain)));
  receiver_limit_ = std::max(limit, RateController::kMinRate);
  controller_.LimitRate(
      now, receiver_limit_ * (1 + (is_receiver_busy_ ? kMaxBusyReceiverLead : kMaxLead)));
  // The receiver grants only capacity that is free.
  if ((limit < Bandwidth::Unlimited() || is_restart_due_) && limit > controller_.GetRate() &&
      now >= next_restart_time_ && (IsInState(State::kCruise) || IsInState(State::kProbe))) {
    controller_.Restart(now, controller_.GetRate());
    is_restart_due_ = false;
  }
}

void LinkController::HandleInteractiveLoad(Bandwidth load) {
  interactive_load_ = load;
  controller_.RaiseRate(load * 1.2);
}

void LinkController::Restart(Instant now, Priority priority) {
  const Bandwidth rate =
      controller_.GetRate() * (priority == Priority::kBulk ? kRestartFraction : 1);
  if (!IsCompeting()) {
    controller_.Restart(now, std::max(RateController::kInitialRate, rate));
  }
}

void LinkController::HandleFeedback(Instant now, const PacketFeedback& feedback) {
  delivery_rate_.Add(now, feedback.is_lost ? 0 : static_cast<double>(feedback.sample.size));
  // A burst measures its own overflow.
  const bool is_in_burst = feedback.mark.is_in_probe && GetProbe().IsBurst();
  const std::optional<Bandwidth> delivered_rate =
      is_in_burst ? std::nullopt : loss_detector_.AddFeedback(now, feedback);
  // One outage or burst of loss must not count as the path's rate.
  if (feedback.mark.is_beside_bulk && delivered_rate && *delivered_rate > GetRate() * 0.1) {
    next_restart_time_ = now + kRestartIntervalAfterLoss;
    controller_.HandleExcessLoss(now, std::max(*delivered_rate, delivery_rate_.GetRate(now) * 0.9));
  }
  burst_limit_.AddFeedback(feedback, path_, downlink_capacity_);
  const auto measurement = GetProbe().AddFeedback(feedback, path_);
  if (!IsInState(State::kStartup)) {
    startup_.ResetBurstSize();
  } else if (measurement && startup_.HandleResult(GetStartupContext(), *measurement)) {
    next_restart_time_ = now + GetLoopDelay() + kRestartInterval;
    controller_.FinishStartup(now);
  }
  if (const auto sample =
          sampler_.AddFeedback(feedback.SubtractBurstDelay(), path_.jitter, batch_period_)) {
    HandleSample(now, *sample);
  }
}

void LinkController::HandleSample(Instant now, const PathSample& sample) {
  const bool is_growing = sample.queue_delay > queue_delay_;
  queue_delay_ = sample.queue_delay;
  const double gain = ToSeconds(sample.arrival_interval) / ToSeconds(12ms + (4 * path_.jitter));
  smoothed_queue_delay_ += Scale(queue_delay_ - smoothed_queue_delay_, std::clamp(gain, 0.0, 1.0));

  const Duration threshold = GetThreshold();
  controller_.HandleSample(
      now, sample,
      {.loop_delay = GetLoopDelay(),
       .threshold = threshold,
       .jitter = path_.jitter,
       .headroom =
           controller_.HasTokenBucket() || path_.buffer_depth ? kBucketHeadroom : kMinHeadroom,
       .is_rate_in_use = utilization_ > 1 - kLinkSlack &&
                         sample.arrival_rate * (1 + kMaxDeliveryLead) > GetRate(),
       .weight = weight_,
       .bandwidth = path_.bandwidth,
       .is_own_queue = is_own_queue_});

  if (queue_delay_ > threshold + 4ms + path_.jitter && sample.interval > Duration::zero() &&
      sample.arrival_interval > (2 * sample.interval) + path_.jitter && !IsCompeting()) {
    collapse_rate_ = std::max(RateController::kMinRate,
                              Bandwidth::FromBytes(sample.byte_count, sample.arrival_interval));
  } else if (!is_growing || IsCompeting()) {
    collapse_rate_ = Bandwidth::Unlimited();
  }
}

StartupSearch::Context LinkController::GetStartupContext() {
  return {controller_, path_, GetLoopDelay(),
          receiver_limit_ * (is_receiver_busy_ ? 1 + kMaxBusyReceiverLead : 1), IsRampingUp()};
}

void LinkController::StartProbeIfDue(Instant now, Duration timer_lateness) {
  if (IsInState(State::kStartup) && GetProbe().IsIdle() && !IsAtReceiverLimit()) {
    startup_.StartProbe(now, GetStartupContext(), timer_lateness);
  }
}

}  // namespace vantage
