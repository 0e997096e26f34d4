#include "congestion/shallow_downlink_estimator.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Above the hosts' timing noise.
constexpr Duration kMinQueueDelay = 600us;
// Several times what a packet takes on the slowest supported link.
constexpr Duration kMaxArrivalGap = 10ms;
// The least that one measurement covers.
constexpr Duration kMinBusyDuration = 30ms;
constexpr int kMinPacketCount = 20;
// Above the highest supported random loss.
constexpr double kMinOverflowRate = 0.04;
// Seven packets suffice to attribute a queue to the downlink.
constexpr double kCommonWaitGain = 0.1;
constexpr double kMinCommonWaitFraction = 0.5;
// The relative error of the rate of packet trains.
constexpr double kTrainRateTolerance = 0.1;
// Idle time lowers a measurement, so a lower one reduces the capacity by at most this factor.
constexpr double kCapacityDecay = 0.99;
// A measurement below this fraction of the capacity shows that it has dropped.
constexpr double kLowRateFraction = 0.75;
// Only overflow shows whether a policer's rate has risen, and it drops requests for a second.
// A single measurement may be wrong, so the lifetime grows with each one that agrees.
constexpr Duration kMinCapacityLifetime = 2s;
constexpr Duration kMaxCapacityLifetime = 2min;
// A capacity that has dropped may soon return.
constexpr Duration kDroppedCapacityLifetime = 8s;
constexpr int kLifetimeGrowth = 4;

}  // namespace

void ShallowDownlinkEstimator::AddPacket(const Packet& packet) {
  const DelaySample sample{.send_time = packet.arrival_time};
  if (packet.follows_loss) {
    buffer_.AddFeedback({.sample = sample, .is_lost = true});
  }
  buffer_.AddFeedback({.sample = sample, .queue_delay = packet.queue_delay});

  const bool has_waited = packet.queue_delay > kMinQueueDelay;
  if (queued_arrival_time_) {
    if (packet.link != previous_link_) {
      common_wait_fraction_ += kCommonWaitGain * ((has_waited ? 1 : 0) - common_wait_fraction_);
    }
    ++periods_.packet_count;
    periods_.loss_count += packet.follows_loss ? 1 : 0;
    if (const Duration gap = packet.arrival_time - *queued_arrival_time_;
        has_waited && gap < kMaxArrivalGap) {
      periods_.byte_count += static_cast<double>(packet.size);
      periods_.duration += gap;
    }
  }
  previous_link_ = packet.link;
  queued_arrival_time_ = has_waited ? std::optional(packet.arrival_time) : std::nullopt;
}

void ShallowDownlinkEstimator::UpdateCapacity(Instant now, const BottleneckBandwidth& bandwidth) {
  if (periods_.duration >= kMinBusyDuration && periods_.packet_count >= kMinPacketCount) {
    const BusyPeriods periods = std::exchange(periods_, {});
    if (const std::optional<Bandwidth> mean = bandwidth.mean) {
      AddMeasurement(now, periods, std::min(*mean, bandwidth.queued.value_or(*mean)));
    }
  }
  if (now >= capacity_expiry_ || !buffer_.GetDepth()) {
    capacity_.reset();
  }
}

// A share of a bottleneck is below the rate of its trains, and does not repeat exactly.
void ShallowDownlinkEstimator::AddMeasurement(Instant now, const BusyPeriods& periods,
                                              Bandwidth train_rate) {
  const Bandwidth rate = Bandwidth::FromBytes(periods.byte_count, periods.duration);
  const bool is_whole_capacity = rate.IsNear(std::exchange(latest_rate_, rate), kCapacityError) ||
                                 rate.IsNear(train_rate, kTrainRateTolerance);
  if (periods.loss_count <= periods.packet_count * kMinOverflowRate ||
      common_wait_fraction_ < kMinCommonWaitFraction) {
    return;
  }
  const Bandwidth held_capacity = capacity_.value_or(rate);
  const bool is_low = rate < held_capacity * kLowRateFraction;
  if (is_whole_capacity) {
    has_dropped_ = is_low || (has_dropped_ && capacity_);
    const Duration max_lifetime = has_dropped_ ? kDroppedCapacityLifetime : kMaxCapacityLifetime;
    capacity_lifetime_ = capacity_ && !is_low
                             ? std::min(kLifetimeGrowth * capacity_lifetime_, max_lifetime)
                             : kMinCapacityLifetime;
    if (!capacity_ && rate.IsNear(previous_capacity_, kCapacityError)) {
      capacity_lifetime_ = max_lifetime;  // A second episode of overflow has confirmed it.
    }
    previous_capacity_ = rate;
    capacity_ = is_low ? rate : std::max(rate, held_capacity * kCapacityDecay);
    capacity_expiry_ = now + capacity_lifetime_;
  }
}

}  // namespace vantage
