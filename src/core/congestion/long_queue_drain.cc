#include "congestion/long_queue_drain.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

// Above jitter, and above the wait for a delayed acknowledgment.
constexpr Duration kMinQueue = 60ms;
// A connection with less in the queue cannot shorten it.
constexpr double kMinQueuedBytes = 12'000;
// The cap starts at half of the share. It keeps halving, because the connections have had their
// highest rates at different times.
constexpr Duration kHalvingTime = 400ms;
constexpr double kMaxHalvingCount = 3;
// Within this time, the connection with the longest path has noticed the queue.
constexpr Duration kReactionTime = 1s;
// A node's connections test another program's queue together, at the multiples of this interval.
// Otherwise each would take the others for that program.
constexpr Duration kTestInterval = 30s;
// That program has ended if the queue stays short for this long.
constexpr Duration kForeignQueueLifetime = 2s;
constexpr Duration kShareLifetime = 20s;
constexpr double kResumeGain = 1.25;

}  // namespace

void LongQueueDrain::AddSample(Instant now, Duration queue, Bandwidth delivery_rate) {
  const Bandwidth share = cap_ ? std::max(share_, delivery_rate) : delivery_rate;
  // After a pause of the connection, this may be another queue.
  const bool is_same_queue = cap_ && now < long_queue_time_ + kReactionTime;
  cap_.reset();
  if (now >= long_queue_time_ + kForeignQueueLifetime) {
    foreign_end_time_ = kDistantPast;
  }
  if (queue < kMinQueue) {
    return;
  }
  long_queue_time_ = now;
  if (IsQueueForeign(now) || share.GetBytesIn(queue) < kMinQueuedBytes) {
    return;
  }
  start_time_ = is_same_queue ? start_time_ : now;
  const Duration elapsed = now - start_time_;
  // The queue takes its length to drain, and as long again to show that.
  if (elapsed > kReactionTime + (2 * queue)) {
    foreign_end_time_ = now - (now.time_since_epoch() % kTestInterval) + kTestInterval;
    start_time_ = kDistantPast;
    return;
  }
  share_ = share;
  cap_ = share /
         std::exp2(std::min(kMaxHalvingCount, 1 + ToSeconds(elapsed) / ToSeconds(kHalvingTime)));
}

Bandwidth LongQueueDrain::GetResumeRate(Instant now) const {
  return now < start_time_ + kShareLifetime ? share_ * kResumeGain : Bandwidth::Unlimited();
}

}  // namespace vantage
