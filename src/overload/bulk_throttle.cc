#include "overload/bulk_throttle.h"

#include <algorithm>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// A request waits for an event loop four times, and the tail of that wait is several times its
// mean. P4 allows half a round trip in all.
constexpr int kRttPerMaxDelay = 24;
// Above the delay that the event loop adds on purpose, to batch its work.
constexpr Duration kLowestMaxDelay = 1500us;
// The throttle starts after eight measurements above the maximum, if those are more than one in
// six. It outlasts the last one by 5 s.
constexpr double kPressureRise = 1.0 / 8;
constexpr double kPressureFall = 1.0 / 40;
constexpr double kLimitingPressureFall = kPressureFall / 4;
// It then aims at this fraction of the maximum.
constexpr double kTargetFraction = 0.8;

// The change of the limit per measurement and relative error of the delay, and its bounds. A core
// goes from short waits to long ones within a few percent of load, so increases are small.
constexpr double kGain = 0.03;
constexpr double kMaxIncrease = 0.01;
constexpr double kMaxDecrease = 0.12;
// After a second under a quarter of the target, the core is far from that point.
constexpr Duration kMinIdleTime = 1s;
constexpr double kIdleError = 0.75;
// Batches change this many times as fast, because they cost no goodput.
constexpr double kBatchGain = 3;
// The shortest batch interval. It also replaces kPacingTick, so that more links share a wake-up.
constexpr Duration kBusyTick = 4ms;
// Bulk may always have this much waiting for the CPU, which takes a fraction of a millisecond. So a
// delay that has another cause slows bulk in proportion, and never stops it.
constexpr double kMinQueuedBytes = 8000;
constexpr Duration kMaxCountedDelay = 40ms;
// Each link sends at least this often, so that no pull stalls for the 3 s of P2.
constexpr Duration kMaxPacketInterval = 1s;
// A limit this far above the rate is not in use.
constexpr double kMaxHeadroom = 1.5;
// The part of the limit that a link gets however little it delivers, so that it can start.
constexpr double kMinLinkShare = 1.0 / 16;

}  // namespace

void BulkThrottle::AdaptLimit(Instant now, Duration delay) {
  const double fall = IsLimiting() ? kLimitingPressureFall : kPressureFall;
  pressure_ = std::clamp(pressure_ + (delay > max_delay_ ? kPressureRise : -fall), 0.0, 1.0);
  if (IsLimiting() ? pressure_ == 0 && !limit_ : pressure_ < 1) {
    batch_interval_ = {};
    batch_phase_ = RoundUpToTick(now).time_since_epoch() % kBusyTick;
    return;
  }
  const double error = 1 - (ToSeconds(delay) / (ToSeconds(max_delay_) * kTargetFraction));
  busy_time_ = error > kIdleError ? busy_time_ : now;
  const double change = std::clamp(kGain * error, -kMaxDecrease,
                                   now - busy_time_ > kMinIdleTime ? kGain : kMaxIncrease);
  if (change < 0 || !limit_) {
    batch_interval_ =
        std::clamp(Scale(batch_interval_, 1 - (kBatchGain * change)), kBusyTick, kMaxBatchInterval);
  }
  const Bandwidth rate = std::max(send_rate_.GetRate(now), receive_rate_.GetRate(now));
  if (change < 0) {
    limit_ = std::max(std::min(limit_.value_or(rate), rate * (1 + kMaxDecrease)) * (1 + change),
                      Bandwidth::FromBytes(kMinQueuedBytes, std::min(delay, kMaxCountedDelay)));
  } else if (limit_ && *limit_ < rate * kMaxHeadroom) {
    // The constant part makes the nodes of one core converge to equal rates.
    *limit_ += (*limit_ + Bandwidth::FromBytes(kMinQueuedBytes, max_delay_)) * change;
  } else {
    limit_.reset();
  }
}

void BulkThrottle::SetRequestRtt(Duration rtt) {
  max_delay_ = std::clamp(rtt / kRttPerMaxDelay, kLowestMaxDelay, kHighestMaxDelay);
}

void BulkThrottle::HandleBulkSent(Instant now, size_t byte_count) {
  send_rate_.Add(now, static_cast<double>(byte_count));
  send_budget_.Consume(limit_ ? static_cast<double>(byte_count) : 0);
}

Instant BulkThrottle::GetReleaseTime(Instant now, size_t waiting_link_count) {
  if (!limit_) {
    return now;
  }
  const Bandwidth rate = std::max(
      *limit_, Bandwidth::FromBytes(static_cast<double>(waiting_link_count) * kFullPacketSize,
                                    kMaxPacketInterval));
  send_budget_.Refill(now, rate, rate.GetBytesIn(3 * kBusyTick));
  const Instant release_time = send_budget_.GetReleaseTime();
  return release_time <= now ? now : RoundUpToBusyTick(release_time);
}

Instant BulkThrottle::GetBatchTime(Instant now, Instant release_time) const {
  return IsLimiting() ? RoundUpToBusyTick(std::max(release_time, now + batch_interval_ - kBusyTick))
                      : release_time;
}

Instant BulkThrottle::RoundUpToBusyTick(Instant time) const {
  return RoundUpToPeriod(time - batch_phase_, kBusyTick) + batch_phase_;
}

Bandwidth BulkThrottle::GetReceiveLimit(Instant now, Bandwidth link_rate) const {
  if (!limit_) {
    return Bandwidth::Unlimited();
  }
  const Bandwidth total_rate = receive_rate_.GetRate(now);
  // What the other links leave of the limit, or else the link's present part of it.
  const Bandwidth spare_rate = *limit_ - std::max(total_rate - link_rate, Bandwidth());
  return std::max(spare_rate, *limit_ * std::clamp(link_rate / std::max(total_rate, *limit_),
                                                   kMinLinkShare, 1.0));
}

}  // namespace vantage
