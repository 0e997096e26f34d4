#include "congestion/large_message_pacer.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Where others fill the path, a burst queues at most this fraction of a round trip.
constexpr double kMaxQueueFraction = 0.2;
// If it cannot preempt them, a longer message goes on with this fraction of the capacity, which
// they then yield.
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
// to this fraction of a tested rate and this many bytes per round trip, and the controller has to
// find the rest.
constexpr Bandwidth kMaxTrustedCapacity = Bandwidth::FromMbps(150);
constexpr double kUntrustedExcessFraction = 0.5;
constexpr double kUntrustedAllowance = 80 * 1024;
// While a bucket runs empty, the mean of trains falls from the line rate to the fill rate, and
// differs from their median by this factor. The fall ends within the duration.
constexpr double kMinMixedTrainRatio = 2;
constexpr Duration kUntrustedDuration = 1s;
// The receiver's limit for a link without bulk includes half of the downlink's spare capacity.
constexpr double kReceiverLimitGain = 2;
// A slot is worth its requests if it carries this part of the allowed queue, and this many bytes.
constexpr double kMinSlotFraction = 0.25;
constexpr double kMinSlotSize = 3 * kFullPacketSize;
// A message that waits for its slot keeps this part of the allowed queue, which fills the headroom.
constexpr double kAwaitingQueueFraction = 0.35;
// Preempted links keep the rest of their rate, so that their streams and their feedback go on.
constexpr double kPreemptedFraction = 15.0 / 16;

Duration GetMaxQueueDelay(const PathProperties& path) {
  return std::min(Scale(path.base_rtt, kMaxQueueFraction),
                  path.buffer_depth.value_or(Duration::max()) / 3);
}

bool HasMixedTrains(const PathProperties& path) {
  const BottleneckBandwidth& trains = path.bandwidth;
  const auto [low_rate, high_rate] =
      std::minmax({trains.mean.value_or(trains.median), trains.median});
  return path.jitter < kMaxTrainJitter && trains.max > kMaxTrustedCapacity &&
         high_rate > low_rate * kMinMixedTrainRatio;
}

}  // namespace

bool LargeMessagePacer::HasRecentBulk(Instant now) const {
  return now - last_bulk_time_ < kPriorityMemory;
}

bool LargeMessagePacer::HasOnlyLargeMessages(Instant now) const {
  return now - last_message_time_ < kPriorityMemory && !HasRecentBulk(now);
}

Bandwidth LargeMessagePacer::GetCapacity(const LinkController& controller) const {
  const BottleneckBandwidth& trains = controller.GetPath().bandwidth;
  // Jitter and other senders' packets stretch trains. If they can be as fast as the downlink, that
  // is the bottleneck.
  Bandwidth downlink_rate = access_links_.downlink_capacity;
  if (downlink_rate == Bandwidth::Unlimited()) {
    downlink_rate = HasOtherBulk() ? shared_->bulk_rate : Bandwidth();
  }
  Bandwidth path_rate =
      std::max(trains.mean.value_or(std::max(controller.GetRate(), downlink_rate / 2)),
               message_rate_.GetRate());
  if (trains.max) {
    path_rate =
        std::max(path_rate, std::min(downlink_rate, std::max(*trains.max, trains.upper_bound)));
  }
  // Beside other senders, the link has measured only its share of a token bucket.
  const Bandwidth bucket_rate =
      controller.GetBucketRate() + (shared_ ? shared_->bulk_rate : Bandwidth());
  return std::max(
      RateController::kMinRate,
      std::min({path_rate, controller.GetBurstLimit(), bucket_rate, access_links_.uplink_capacity,
                access_links_.downlink_capacity, kMaxCapacity}));
}

Bandwidth LargeMessagePacer::GetFairRate(Instant now, const LinkController& controller,
                                         double bulk_weight) const {
  double stream_count = HasRecentBulk(now) ? bulk_weight : 0;
  for (const DownlinkSender& sender : GetOtherSenders()) {
    stream_count += sender.bulk_stream_count;
  }
  return stream_count > 0 ? GetCapacity(controller) / (stream_count + 1) : Bandwidth::Unlimited();
}

double LargeMessagePacer::GetMaxDebt(const LinkController& controller) {
  if (controller.GetBucketRate() == Bandwidth::Unlimited() || controller.IsBurstLimited()) {
    return 0;
  }
  return std::min(kBurstAllowance,
                  controller.GetRate().GetBytesIn(GetMaxQueueDelay(controller.GetPath())));
}

void LargeMessagePacer::HandleFeedback(const PacketFeedback& feedback,
                                       const LinkController& controller) {
  if (feedback.sample.send_time <= last_message_time_) {
    message_rate_.AddFeedback(feedback, controller.GetPath().jitter,
                              ExpectsQueue(feedback.sample.send_time));
  }
}

LargeMessagePacer::SharedDownlink& LargeMessagePacer::AcquireSharedDownlink(Instant expiry) {
  if (!shared_) {
    shared_ = std::make_unique<SharedDownlink>();
  }
  shared_->expiry = std::max(shared_->expiry, expiry);
  return *shared_;
}

void LargeMessagePacer::SetOtherSenders(Instant now, const SenderList& senders) {
  SharedDownlink& shared = AcquireSharedDownlink(now + kSenderListLifetime);
  shared.list_expiry = now + kSenderListLifetime;
  shared.senders = senders;
  shared.bulk_rate = {};
  for (const DownlinkSender& sender : senders) {
    shared.bulk_rate += sender.bulk_rate;
  }
}

std::span<const DownlinkSender> LargeMessagePacer::GetOtherSenders() const {
  if (!HasOtherBulk()) {
    return {};
  }
  return {shared_->senders.data(), shared_->senders.size()};
}

std::optional<PreemptionSchedule::Slot> LargeMessagePacer::PlanSlot(
    Runtime& runtime, const LinkController& controller, double backlog, Duration lead_time) {
  if (!HasOtherBulk()) {
    return std::nullopt;
  }
  SharedDownlink& shared = *shared_;
  const Instant now = runtime.GetNow();
  const Bandwidth capacity = GetCapacity(controller);
  const Bandwidth free_rate = GetFreeRate(now, controller);
  const Bandwidth rate = std::min(shared.bulk_rate * kPreemptedFraction, capacity - free_rate);
  if (rate < free_rate * (1 - kDominantFraction) || !shared.schedule.HasRoom()) {
    shared.is_awaiting_slot = false;
    return std::nullopt;
  }
  const double allowance = capacity.GetBytesIn(GetMaxQueueDelay(controller.GetPath()));
  const double tokens = std::min(allowance, excess_budget_.GetTokens());
  const double growth = backlog - std::exchange(shared.backlog, backlog);
  if (growth > kFullPacketSize && shared.burst_size + growth <= tokens) {
    shared.burst_size += growth;
  }
  shared.burst_size = std::min(shared.burst_size, backlog);
  shared.is_awaiting_slot = shared.burst_size <= 0 && backlog > tokens;
  shared.lead_time = lead_time;
  // The receiver has made room for a steady load, such as a display's, which drains its own bursts.
  if (!shared.is_awaiting_slot && !HasRecentBulk(now) &&
      backlog + (allowance - tokens) < free_rate.GetBytesIn(controller.GetPath().base_rtt)) {
    return std::nullopt;
  }

  // The slot carries what has not left when it starts, and drains the queue of the bursts.
  const PreemptionSchedule::ByteCounts scheduled = shared.schedule.GetRemainingBytes();
  const Duration wait_time = std::max(now + lead_time, shared.schedule.GetEndTime()) - now;
  const double early_size = std::max(0.0, free_rate.GetBytesIn(wait_time) - scheduled.yielded);
  const double size =
      std::max(shared.burst_size, backlog - early_size) + (allowance - tokens) - scheduled.gained;
  if (size < std::max(kMinSlotSize, allowance * kMinSlotFraction)) {
    return std::nullopt;
  }
  const PreemptionSchedule::Slot slot{
      .id = static_cast<uint16_t>(runtime.GetRandom()()),
      .is_own = true,
      .start_time = now + lead_time,
      .lead_time = lead_time,
      .duration = std::min((rate + free_rate).GetTransferTime(size), Preemption::kMaxDuration),
      .rate = rate};
  AddSlot(slot);
  return slot;
}

void LargeMessagePacer::AddSlot(const PreemptionSchedule::Slot& slot) {
  AcquireSharedDownlink(slot.start_time + slot.duration + kSenderListLifetime)
      .schedule.AddSlot(slot);
}

double LargeMessagePacer::RunSlots(Instant now) {
  if (!shared_) {
    return 0;
  }
  const PreemptionSchedule::ByteCounts counts = shared_->schedule.AdvanceTo(now);
  excess_budget_.Consume(-counts.gained);
  if (now > shared_->expiry) {
    shared_.reset();
  } else if (now > shared_->list_expiry) {
    shared_->bulk_rate = {};
  }
  return counts.yielded;
}

Bandwidth LargeMessagePacer::GetFreeRate(Instant now, const LinkController& controller) const {
  // Bulk has found the link's share of the path, unless it waits for the node's own uplink.
  if ((HasRecentBulk(now) && !access_links_.is_uplink_limiting) ||
      now - last_long_queue_time_ < kLongQueueMemory) {
    return controller.GetRate();
  }
  if (HasOtherBulk()) {
    return std::max(controller.GetRate(),
                    (GetCapacity(controller) * (1 - kMinHeadroom)) - shared_->bulk_rate);
  }
  return controller.GetReceiverLimit() * kReceiverLimitGain;
}

double LargeMessagePacer::RefillExcessBudget(Instant now, const LinkController& controller) {
  const PathProperties& path = controller.GetPath();
  const double allowance = capacity_.GetBytesIn(GetMaxQueueDelay(path));
  const Bandwidth spare_rate = GetFreeRate(now, controller) - controller.GetRate();
  if (HasOtherBulk() && shared_->bulk_rate > capacity_ * (1 - kDominantFraction)) {
    excess_budget_.Refill(now, std::max(spare_rate, capacity_ * kMinHeadroom), allowance);
    return shared_->is_awaiting_slot
               ? allowance - std::max(batch_size_, allowance * kAwaitingQueueFraction)
               : 0;
  }
  if (capacity_ > kMaxTrustedCapacity || HasMixedTrains(path)) {
    untrusted_until_ = now + kUntrustedDuration;
  }
  const Bandwidth measured_capacity =
      std::min(controller.GetBucketRate(), access_links_.downlink_capacity);
  if (now < untrusted_until_ && measured_capacity > kMaxTrustedCapacity) {
    const Bandwidth tested_rate = std::max(controller.GetRate(), message_rate_.GetRate());
    const Bandwidth max_rate =
        Bandwidth::FromBytes(kUntrustedAllowance, path.base_rtt + kPacingTick);
    const Bandwidth rate = std::min(tested_rate * kUntrustedExcessFraction, max_rate);
    excess_budget_.Refill(now, rate,
                          std::min(allowance, rate.GetBytesIn(path.base_rtt + kPacingTick)));
  } else {
    excess_budget_.Refill(now, std::clamp(spare_rate, capacity_ * kMinExcessFraction, capacity_),
                          allowance);
  }
  return 0;
}

Instant LargeMessagePacer::GetReleaseTime(const Runtime& runtime,
                                          const LinkController& controller) {
  const Instant now = runtime.GetNow();
  const PathProperties& path = controller.GetPath();
  capacity_ = GetCapacity(controller);
  const bool has_own_slot = HasOwnSlot();
  // Bulk has found the link's rate. It is below the capacity only if an access link divides that.
  const bool is_divided =
      access_links_.is_uplink_limiting || access_links_.downlink_capacity < Bandwidth::Unlimited();
  if (HasRecentBulk(now) && !has_own_slot &&
      (!is_divided || controller.GetRate() > capacity_ * kDominantFraction)) {
    return kDistantFuture;
  }
  const Duration max_queue_delay = GetMaxQueueDelay(path);
  if (controller.GetQueueDelay() > Scale(max_queue_delay, kLongQueueGain) + path.jitter) {
    last_long_queue_time_ = now;
    return kDistantFuture;
  }
  batch_size_ = capacity_.GetBytesIn(std::min(GetPacingCredit(runtime), max_queue_delay));
  capacity_budget_.Refill(now, capacity_, batch_size_);
  const double min_tokens = RefillExcessBudget(now, controller);
  const Instant release_time =
      std::max(capacity_budget_.GetReleaseTime(), excess_budget_.GetReleaseTime(-min_tokens));
  if (release_time <= now) {
    return now;
  }
  // A slot fills `excess_budget_` faster than its rate.
  return RoundUpToTick(has_own_slot ? std::max(capacity_budget_.GetReleaseTime(), now + 1ns)
                                    : release_time);
}

void LargeMessagePacer::HandlePacketSent(Instant now, Priority priority, double size,
                                         bool is_excess) {
  if (IsPaced(priority)) {
    (priority == Priority::kBulk ? last_bulk_time_ : last_message_time_) = now;
  }
  if (priority == Priority::kLargeMessage && shared_) {
    shared_->backlog = std::max(0.0, shared_->backlog - size);
    shared_->burst_size = std::max(0.0, shared_->burst_size - size);
  }
  capacity_budget_.Refill(now, capacity_, batch_size_);
  capacity_budget_.Consume(size);
  // `capacity_` may be stale, or under the controller's rate.
  capacity_budget_.LimitDebt(kBurstAllowance);
  excess_budget_.Consume(is_excess ? size : 0);
}

}  // namespace vantage
