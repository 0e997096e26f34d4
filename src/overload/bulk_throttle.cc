#include "overload/bulk_throttle.h"

#include <algorithm>

namespace vantage {
namespace {

// A request waits for an event loop four times, and the tail of that wait is several times its
// mean. P4 allows half a round trip in all.
constexpr int kRttPerTargetDelay = 24;
// Above the delay that the event loop adds on purpose, to batch its work.
constexpr Duration kMinTargetDelay = 1500us;
// The change of the limit per measurement at a delay of zero, and its largest decrease.
constexpr double kGain = 0.03;
constexpr double kMaxDecrease = 0.12;
// Bulk may always have this much waiting for the CPU, which takes a fraction of a millisecond. So a
// delay that has another cause slows bulk in proportion, and never stops it.
constexpr double kMinQueuedBytes = 16'000;
// A limit this far above the rate is not in use.
constexpr double kMaxHeadroom = 2;
// The part of the limit that a link gets however little it delivers, so that it can start.
constexpr double kMinLinkShare = 1.0 / 16;

}  // namespace

void BulkThrottle::AdaptLimit(Instant now, Duration delay) {
  const Bandwidth rate = std::max(send_rate_.GetRate(now), receive_rate_.GetRate(now));
  const double change =
      std::max(-kMaxDecrease, kGain * (1 - (ToSeconds(delay) / ToSeconds(target_delay_))));
  if (change < 0) {
    limit_ = std::max(std::min(limit_.value_or(rate), rate * (1 + kMaxDecrease)) * (1 + change),
                      Bandwidth::FromBytes(kMinQueuedBytes, delay));
  } else if (limit_ && *limit_ < rate * kMaxHeadroom) {
    *limit_ *= 1 + change;
  } else {
    limit_.reset();
  }
}

void BulkThrottle::AddRequestRtt(Duration rtt) {
  const Duration target = std::clamp(rtt / kRttPerTargetDelay, kMinTargetDelay, kMaxTargetDelay);
  target_delay_ += (target - target_delay_) / 8;
}

void BulkThrottle::HandleBulkSent(Instant now, size_t byte_count) {
  send_rate_.Add(now, static_cast<double>(byte_count));
  send_budget_.Consume(limit_ ? static_cast<double>(byte_count) : 0);
}

Instant BulkThrottle::GetReleaseTime(Instant now) {
  if (!limit_) {
    return now;
  }
  send_budget_.Refill(now, *limit_, limit_->GetBytesIn(2 * kMaxTargetDelay));
  const Instant release_time = send_budget_.GetReleaseTime();
  return release_time <= now ? now : RoundUpToTick(release_time);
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
