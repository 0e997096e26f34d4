#include "congestion/large_message_pacer.h"

#include <algorithm>

namespace vantage {
namespace {

// Where others fill the path, a burst queues at most this fraction of a round trip.
constexpr double kMaxQueueFraction = 0.2;
// There, a longer message goes on with this fraction of the capacity, which they then yield.
constexpr double kMinExcessFraction = 0.15;
// Above this multiple of the allowed queue, the excess stops.
constexpr double kLongQueueGain = 2;
// The path then counts as shared for this long.
constexpr Duration kLongQueueMemory = 30s;
constexpr Duration kPriorityMemory = 1s;
// A link whose bulk has this fraction of the capacity gains too little from an excess.
constexpr double kDominantFraction = 0.7;
// Trains pass a token bucket at line rate until its rate is known.
constexpr Bandwidth kMaxCapacity = Bandwidth::FromMbps(200);
// A higher capacity may be only an office's link before such a bucket. The excess is then limited
// to this many bytes per round trip, and the controller has to find the rest.
constexpr Bandwidth kMaxTrustedCapacity = Bandwidth::FromMbps(150);
constexpr double kUntrustedAllowance = 80 * 1024;
// The receiver's limit for a link without bulk includes half of the downlink's spare capacity.
constexpr double kReceiverLimitGain = 2;

}  // namespace

bool LargeMessagePacer::HasRecentBulk(Instant now) const {
  return now - last_bulk_time_ < kPriorityMemory;
}

bool LargeMessagePacer::HasOnlyLargeMessages(Instant now) const {
  return now - last_message_time_ < kPriorityMemory && !HasRecentBulk(now);
}

Bandwidth LargeMessagePacer::GetCapacity(const LinkController& controller) const {
  return std::max(
      RateController::kMinRate,
      std::min({controller.GetPath().bandwidth.mean.value_or(controller.GetRate()),
                controller.GetBurstRate(), controller.GetBucketRate(),
                access_links_.uplink_capacity, access_links_.downlink_capacity, kMaxCapacity}));
}

Bandwidth LargeMessagePacer::GetFreeRate(Instant now, const LinkController& controller) const {
  // Bulk has found the link's share of the path, unless it waits for the node's own uplink.
  if ((HasRecentBulk(now) && !access_links_.is_uplink_limiting) ||
      now - last_long_queue_time_ < kLongQueueMemory) {
    return controller.GetRate();
  }
  return controller.GetReceiverLimit() * kReceiverLimitGain;
}

Instant LargeMessagePacer::GetReleaseTime(const Runtime& runtime,
                                          const LinkController& controller) {
  const Instant now = runtime.GetNow();
  const PathProperties& path = controller.GetPath();
  capacity_ = GetCapacity(controller);
  // Bulk has found the link's rate. It is below the capacity only if an access link divides that.
  const bool is_divided =
      access_links_.is_uplink_limiting || access_links_.downlink_capacity < Bandwidth::Unlimited();
  if (HasRecentBulk(now) && (!is_divided || controller.GetRate() > capacity_ * kDominantFraction)) {
    return kDistantFuture;
  }
  const Duration max_queue_delay = std::min(Scale(path.base_rtt, kMaxQueueFraction),
                                            path.buffer_depth.value_or(Duration::max()) / 3);
  if (controller.GetQueueDelay() > Scale(max_queue_delay, kLongQueueGain) + path.jitter) {
    last_long_queue_time_ = now;
    return kDistantFuture;
  }
  batch_size_ = capacity_.GetBytesIn(std::min(GetPacingCredit(runtime), max_queue_delay));
  capacity_budget_.Refill(now, capacity_, batch_size_);
  const Bandwidth excess_rate = std::clamp(GetFreeRate(now, controller) - controller.GetRate(),
                                           capacity_ * kMinExcessFraction, capacity_);
  const double allowance = capacity_.GetBytesIn(max_queue_delay);
  if (capacity_ > kMaxTrustedCapacity) {
    excess_budget_.Refill(now,
                          Bandwidth::FromBytes(kUntrustedAllowance, path.base_rtt + kPacingTick),
                          std::min(allowance, kUntrustedAllowance));
  } else {
    excess_budget_.Refill(now, excess_rate, allowance);
  }
  const Instant release_time =
      std::max(capacity_budget_.GetReleaseTime(), excess_budget_.GetReleaseTime());
  return release_time <= now ? now : RoundUpToTick(release_time);
}

void LargeMessagePacer::HandlePacketSent(Instant now, Priority priority, double size,
                                         bool is_excess) {
  if (IsPaced(priority)) {
    (priority == Priority::kBulk ? last_bulk_time_ : last_message_time_) = now;
  }
  capacity_budget_.Refill(now, capacity_, batch_size_);
  capacity_budget_.Consume(size);
  // `capacity_` may be stale, or under the controller's rate.
  capacity_budget_.LimitDebt(kBurstAllowance);
  excess_budget_.Consume(is_excess ? size : 0);
}

}  // namespace vantage
