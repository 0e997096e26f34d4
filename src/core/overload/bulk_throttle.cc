#include "overload/bulk_throttle.h"

#include <algorithm>
#include <cmath>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

// A request waits for an event loop four times, and the tail of that wait is several times its
// mean. P4 allows half a round trip in all.
constexpr int kRttPerMaxDelay = 24;
// Above the delay that the event loop adds on purpose, to batch its work.
constexpr Duration kLowestMaxDelay = 1500us;
// Batching starts after eight measurements above its threshold, if those are more than one in six.
constexpr double kPressureRise = 1.0 / 8;
constexpr double kPressureFall = 1.0 / 40;
// Batches hide the load that they save. So they outlast a mean delay above this fraction of the
// threshold by the hold time.
constexpr double kIdleFraction = 0.25;
constexpr Duration kBatchingHoldTime = 20s;
// A node uses the BatchGrid if this fraction of its bulk arrives in batches.
constexpr double kMinBatchedFraction = 0.25;

constexpr int kRecentSampleCount = 4;
constexpr int kMeanSampleCount = 16;
// A measurement counts as at most this multiple of the recent or the maximum delay, so that one
// stall changes the limit little.
constexpr int kMaxOutlierRatio = 4;
// Batches reach the peers, and their acknowledgments return, within this time.
constexpr Duration kBatchingTrialTime = 400ms;

// The limit aims at this fraction of the maximum delay. A node with few links shares its core with
// other processes, whose time slices lengthen the tail, so it subtracts the margin.
constexpr double kTargetFraction = 0.7;
constexpr Duration kSharedCoreMargin = 500us;
// Its change per measurement and error of the delay, and the bounds of that change.
constexpr double kIncreaseGain = 0.015;
constexpr double kDecreaseGain = 0.025;
constexpr double kMaxIncrease = 0.05;
constexpr double kMaxDecrease = 0.12;
// A delay that rises by 1% of this lowers the limit by 1% at once, which damps its oscillation.
constexpr Duration kDampingTime = 50ms;
// The wait of a turn is usual up to this multiple of the recent or the target delay.
constexpr int kUsualDelayRatio = 2;
// Bulk may always have this much waiting for the CPU, which takes a fraction of a millisecond.
constexpr double kMinQueuedBytes = 8000;
constexpr Duration kMaxCountedDelay = 40ms;
// Each link sends at least this often, so that no pull stalls for the 3 s of P2.
constexpr Duration kMaxPacketInterval = 1s;
// A limit this far above the rate is not in use.
constexpr double kMaxHeadroom = 1.5;
// A limit ends and returns several times within a trial of a route, which takes about this long.
constexpr Duration kSendLimitMemory = 3s;
// However little a link delivers, it gets an equal share of the limit among the senders, or among
// this many, so that it can start.
constexpr size_t kMinSenderCount = 16;
constexpr Bandwidth kMinCountedRate = Bandwidth::FromBytesPerSecond(1);

// Half the rate must bring the delay down to this fraction within the timeout. Otherwise the delay
// has another cause, and the target becomes a multiple of it.
constexpr double kMaxRemainingFraction = 0.7;
constexpr Duration kReductionTimeout = 1s;
// A reduction that the lowest limit has cut short proves little. Nodes that share a core would take
// each other's bulk for another cause, and raise their targets in turn.
constexpr Duration kSmallReductionTimeout = 15s;
constexpr double kBaseDelayMargin = 1.6;
// Per measurement. The verdict is tested again after about 15 s.
constexpr double kBaseDelayDecay = 0.999;
// A node that waits longer is late, and bulk gives way whatever the cause.
constexpr Duration kMaxTargetDelay = 9ms;

}  // namespace

void BulkThrottle::AddDelay(Instant now, Duration delay) {
  delay = std::min(delay, kMaxOutlierRatio * std::max(recent_delay_, max_delay_));
  const Duration rise = (delay - recent_delay_) / kRecentSampleCount;
  recent_delay_ += rise;
  if (limit_) {
    *limit_ *=
        1 - std::clamp(ToSeconds(rise) / ToSeconds(kDampingTime), -kMaxIncrease, kMaxDecrease);
  }
  mean_delay_ += (delay - mean_delay_) / kMeanSampleCount;
  base_delay_ = Scale(base_delay_, kBaseDelayDecay);

  const Bandwidth rate = std::max(send_rate_.GetRate(now), receive_rate_.GetRate(now));
  has_batching_source_ = batched_rate_.GetRate(now) >
                         std::max(rate * kMinBatchedFraction,
                                  Bandwidth::FromBytes(kFullPacketSize, kMaxPacketInterval));
  is_send_limited_ = now < last_blocked_time_ + kSendLimitMemory;
  UpdateBatching(now, delay);
  if (limit_ || (is_batching_ && (now - batching_start_time_ > kBatchingTrialTime ||
                                  recent_delay_ > kMaxTargetDelay))) {
    UpdateLimit(rate);
    VerifyReduction(now);
  }
}

void BulkThrottle::UpdateBatching(Instant now, Duration delay) {
  // The event loop of a node with many links waits on purpose, and its links already send bursts.
  const Duration threshold = has_many_links_ ? max_delay_ : kLowestMaxDelay;
  pressure_ =
      std::clamp(pressure_ + (delay > threshold ? kPressureRise : -kPressureFall), 0.0, 1.0);
  if (!is_batching_) {
    batching_start_time_ = now;
  }
  if (pressure_ == 1 || (is_batching_ && mean_delay_ > Scale(threshold, kIdleFraction))) {
    batching_end_time_ = now + kBatchingHoldTime;
  }
  is_batching_ = limit_ || now < batching_end_time_;
}

Duration BulkThrottle::GetTargetDelay() const {
  const Duration margin = has_many_links_ ? Duration() : kSharedCoreMargin;
  return std::clamp(Scale(base_delay_, kBaseDelayMargin),
                    Scale(max_delay_, kTargetFraction) - margin, kMaxTargetDelay);
}

Bandwidth BulkThrottle::GetMinLimit() const {
  return Bandwidth::FromBytes(kMinQueuedBytes,
                              std::clamp(recent_delay_, GetTargetDelay(), kMaxCountedDelay));
}

// A core goes from short waits to long ones within a few percent of load. The logarithm makes
// increases small near that point, and large far below it.
void BulkThrottle::UpdateLimit(Bandwidth rate) {
  const double ratio = ToSeconds(recent_delay_ + 1us) / ToSeconds(GetTargetDelay());
  if (ratio > 1) {
    const double decrease = std::min(kDecreaseGain * (ratio - 1), kMaxDecrease);
    const Bandwidth max_limit = rate * (1 + kMaxDecrease);
    limit_ =
        std::max(std::min(limit_.value_or(max_limit), max_limit) * (1 - decrease), GetMinLimit());
  } else if (limit_ && *limit_ < rate * kMaxHeadroom) {
    // The constant part makes the nodes of one core converge to equal rates.
    *limit_ += (*limit_ + Bandwidth::FromBytes(kMinQueuedBytes, max_delay_)) *
               std::min(-kIncreaseGain * std::log(ratio), kMaxIncrease);
  } else {
    limit_.reset();
  }
}

void BulkThrottle::VerifyReduction(Instant now) {
  if (!limit_ || std::max(recent_delay_, mean_delay_) < GetTargetDelay()) {
    reduction_.reset();
    return;
  }
  Reduction& reduction = reduction_ ? *reduction_ : reduction_.emplace(Reduction{*limit_});
  reduction.max_mean_delay = std::max(reduction.max_mean_delay, mean_delay_);
  if (*limit_ <= std::max(reduction.start_rate / 2, GetMinLimit())) {
    reduction.low_time = std::min(reduction.low_time, now);
  }
  const bool is_conclusive = *limit_ <= reduction.start_rate / 2 || mean_delay_ > max_delay_;
  if (now - (is_conclusive ? kReductionTimeout : kSmallReductionTimeout) < reduction.low_time) {
    return;
  }
  if (mean_delay_ > Scale(reduction.max_mean_delay, kMaxRemainingFraction) &&
      mean_delay_ < kMaxTargetDelay) {
    base_delay_ = mean_delay_;
    limit_ = reduction.start_rate;
  }
  reduction_.reset();
}

void BulkThrottle::SetRequestRtt(Duration rtt) {
  max_delay_ = std::clamp(rtt / kRttPerMaxDelay, kLowestMaxDelay, kHighestMaxDelay);
}

void BulkThrottle::HandleBulkSent(Instant now, size_t byte_count) {
  send_rate_.Add(now, static_cast<double>(byte_count));
  send_budget_.Consume(limit_ ? static_cast<double>(byte_count) : 0);
}

Bandwidth BulkThrottle::GetLinkRate() const {
  return limit_ ? std::max(std::max(*limit_, min_send_rate_) / waiting_link_count_,
                           Bandwidth::FromBytes(kFullPacketSize, kMaxPacketInterval))
                : Bandwidth::Unlimited();
}

Duration BulkThrottle::GetSendCredit() const {
  // The limit reacts in 0.1 s, and a queue on a shared core comes and goes sooner. A turn that has
  // met one must not lengthen it by catching up.
  const Duration usual_delay = kUsualDelayRatio * std::max(recent_delay_, GetTargetDelay());
  if (turn_delay_ > usual_delay && !has_many_links_) {
    return Scale(BatchGrid::kTick, ToSeconds(usual_delay) / ToSeconds(turn_delay_));
  }
  // A late event loop asks only once per iteration, which takes about as long as the delay.
  const Duration lateness = std::max(recent_delay_ - kMaxTargetDelay, Duration());
  return (3 * BatchGrid::kTick) + (2 * lateness);
}

Instant BulkThrottle::GetReleaseTime(Instant now) {
  if (!limit_) {
    return now;
  }
  const Bandwidth rate = GetLinkRate() * waiting_link_count_;
  send_budget_.Refill(now, rate, rate.GetBytesIn(GetSendCredit()));
  const Instant release_time = std::max(now, send_budget_.GetReleaseTime());
  last_blocked_time_ = release_time > now ? now : last_blocked_time_;
  return release_time;
}

Bandwidth BulkThrottle::GetReceiveLimit(Instant now, Bandwidth link_rate,
                                        size_t sender_count) const {
  if (!limit_) {
    return Bandwidth::Unlimited();
  }
  const Bandwidth total_rate = std::min(receive_rate_.GetRate(now), *limit_);
  const double share =
      link_rate / std::max({slow_receive_rate_.GetRate(now), link_rate, kMinCountedRate});
  // Each of a few senders may take all that is spare. Hundreds would overshoot many times over.
  const auto count = static_cast<double>(std::max(sender_count, kMinSenderCount));
  return std::max(*limit_ / count,
                  (total_rate * share) + ((*limit_ - total_rate) / (1 + count - kMinSenderCount)));
}

}  // namespace vantage
