#include "congestion/link_pacer.h"

#include <algorithm>
#include <cmath>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

constexpr int kTrainLength = 3;
// Bulk repays at most this much interactive traffic, and is never silent for much longer.
constexpr Duration kMaxDebtDuration = 60ms;
constexpr Duration kRampDebtDuration = 8ms;
constexpr double kMinDebtLimit = 32 * 1024;
constexpr Duration kMaxBulkGap = 400ms;
// Urgent packets pass a paced interactive burst, up to this many bytes.
constexpr double kUrgentAllowance = 32 * 1024;
// Behind a longer queue, interactive packets beyond the allowance keep to the controller's rate.
constexpr Duration kOverloadDelay = 25ms;
// Until feedback shows that queue, they exceed the bottleneck bandwidth by what queues this much in
// a round trip and a report's delay. More would delay the first refusals; less would hide from the
// receiver that a relay fills its downlink.
constexpr Duration kSustainedQueue = 12ms;
constexpr Duration kOverloadReportDelay = 50ms;
// The bottleneck bandwidth follows a rise within about 15 trains. Behind a queue it is not too low.
constexpr Duration kPairInterval = 50ms;
constexpr Duration kMaxPairQueueDelay = 2ms;
constexpr Duration kShallowBatchDuration = 250us;
// A turn on a shared uplink queues at most this much, or this fraction of a long round trip, at the
// link's narrowest hop. With the packet that overdraws the credit, the largest turn is what one
// acknowledgment covers.
constexpr Duration kMaxTurnQueue = 2ms;
constexpr double kTurnRttFraction = 0.05;
constexpr double kMaxTurnCredit = 5 * kFullPacketSize;
// A longer turn, on a fast uplink, holds at most the period of the link's rate, and queues at most
// this much at its narrowest hop.
constexpr Duration kMaxLongTurnPeriod = 32ms;
constexpr Duration kMaxLongTurnQueue = 1ms;
// The period towards a busy receiver, which pays for each turn with two wake-ups of other threads.
constexpr Duration kMaxBusyTurnPeriod = 128ms;
// The bound of that queue on the BatchGrid, where a turn has up to kMaxBatchLength packets.
constexpr Duration kMaxBatchQueue = 8ms;
constexpr size_t kMaxReservationCount = 64;
// A burst that overtakes other links' bulk queues at most one reply of 10 KB. A second one would
// overflow a small buffer.
constexpr double kMaxOvertakingQueueSize = 9000;
// A shorter backlog would be gone before other senders had made room for it.
constexpr Duration kMinLargeBacklogTime = 1s;
// A shorter backlog, such as a display's frame, delays bulk less than its circuit tolerates.
constexpr Duration kMinPreemptionTime = 12ms;
constexpr Duration kRestartIdleTime = 1s;
// A drain lasts long enough to include a train. A shallow buffer may drop a packet of each.
constexpr Duration kTrainInterval = 150ms;
constexpr Duration kShallowTrainInterval = 1s;
// A forecast of the bandwidth needs recent trains that are long beside the hosts' timing noise.
constexpr Duration kVaryingTrainInterval = 4ms;
constexpr Duration kVaryingTrainSpan = 2500us;
constexpr double kFarBelowRatio = 10;
constexpr int kBulkTrainLength = 2;
// On a shared uplink, a link that has been silent for the gap sends up to a period of its rate.
constexpr Duration kMinBurstGap = 2ms;
constexpr Duration kMaxBurstPeriod = 250ms;
// A reply of 20 KB with its repair packets.
constexpr int kSharedFlightLength = 18;
// Allows for the headroom, a drain and the error of one train.
constexpr double kMinFillFraction = 0.8;
// See AllowsLargeBatches().
constexpr Duration kMinLargeBatchRtt = 60ms;
constexpr Bandwidth kMinLargeBatchRate = Bandwidth::FromMbps(40);
// Copies of urgent packets pass all requests, so they may take only this fraction of the link's
// rate, or of the lowest supported rate.
constexpr double kCopyFraction = 0.1;
constexpr Bandwidth kMinCopyRate = Bandwidth::FromMbps(5) * kCopyFraction;
constexpr double kCopyAllowance = 16 * 1024;

}  // namespace

void LinkPacer::SetBatching(bool is_batching) {
  is_batching_ = is_batching;
  controller_.SetBatchPeriod(
      runtime_.GetBatchGrid().IsActive()
          ? std::clamp<Duration>(controller_.GetRate().GetTransferTime(GetTurnCredit()),
                                 BatchGrid::kTick, BatchGrid::kReadPeriod)
          : Duration());
}

int LinkPacer::GetTrainLength() const {
  const PathProperties& path = controller_.GetPath();
  if (!path.buffer_depth) {
    return kTrainLength;
  }
  const double buffer_size =
      path.bandwidth.mean.value_or(Bandwidth()).GetBytesIn(*path.buffer_depth);
  return std::clamp(static_cast<int>(buffer_size / (3 * kFullPacketSize)), 1, kTrainLength);
}

// The pacing credit of a slow link is a fraction of a packet. It would lose the time that it waits
// in the scheduler, and together such links would leave the uplink idle.
double LinkPacer::GetTurnCredit() const {
  const PathProperties& path = controller_.GetPath();
  const bool uses_grid = runtime_.GetBatchGrid().IsActive();
  if (!(is_uplink_shared_ || uses_grid || tick_.IsLong()) || path.buffer_depth ||
      !path.bandwidth.mean) {
    return 0;
  }
  if (uses_grid || tick_.IsLong()) {
    const Duration max_queue = !uses_grid ? tick_.GetPeriod()
                                          : std::clamp(Scale(path.base_rtt, kTurnRttFraction),
                                                       kMaxTurnQueue, kMaxBatchQueue);
    return std::min(
        (kMaxBatchLength - 1) * kFullPacketSize,
        std::min(*path.bandwidth.mean, controller_.GetBucketRate()).GetBytesIn(max_queue));
  }
  const Duration max_queue =
      std::max(kMaxTurnQueue, Scale(path.base_rtt, has_many_peers_ ? kTurnRttFraction : 0));
  return std::min(kMaxTurnCredit, path.bandwidth.mean->GetBytesIn(max_queue));
}

double LinkPacer::GetLongTurnCredit() const {
  const PathProperties& path = controller_.GetPath();
  if (!HasLongTurns() || path.buffer_depth || !path.bandwidth.mean) {
    return 0;
  }
  // A busy receiver passes trains but holds the rate low, as a token bucket does. Turns are trains
  // too, so a real bucket that queues them lowers the bottleneck bandwidth.
  const bool is_busy = controller_.IsReceiverBusy();
  const Bandwidth bandwidth =
      is_busy ? *path.bandwidth.mean : std::min(*path.bandwidth.mean, controller_.GetBucketRate());
  return std::min(
      {(turn_length_ - 1) * kFullPacketSize,
       controller_.GetRate().GetBytesIn(is_busy ? kMaxBusyTurnPeriod : kMaxLongTurnPeriod),
       bandwidth.GetBytesIn(kMaxLongTurnQueue)});
}

bool LinkPacer::HasSavedLongTurn(Instant now) const {
  const double credit = GetLongTurnCredit();
  return credit > 0 && (now == last_bulk_time_ || budget_.GetTokens() >= credit);
}

// Each burst costs a system call, an acknowledgment and a wake-up of the receiver, which together
// take as much CPU time as several packets.
int LinkPacer::GetBurstLength() const {
  double credit = GetLongTurnCredit();
  if (has_many_peers_ || is_batching_ || tick_.IsLong()) {
    credit = std::max(credit,
                      std::min(GetTurnCredit(), controller_.GetRate().GetBytesIn(kMaxBurstPeriod)));
  } else if (credit == 0) {
    return 0;
  }
  return 1 + static_cast<int>(credit / kFullPacketSize);
}

// With hundreds of links, a timer for each few packets of a reply costs more than it gains.
int LinkPacer::GetUnpacedPacketCount() const {
  if (controller_.IsBurstLimited()) {
    return 1;
  }
  const bool has_room =
      !controller_.GetPath().buffer_depth && controller_.GetQueueDelay() < kOverloadDelay;
  if (has_room && has_many_peers_) {
    return kSharedFlightLength;
  }
  // A path that takes batches of bulk without loss takes a reply of their size too.
  if (has_room && IsSendingBulk(runtime_.GetNow()) && AllowsLargeBatches()) {
    const double batch_size = controller_.GetRate().GetBytesIn(kPacingTick + GetBatchDelay());
    return static_cast<int>(
        std::clamp<double>(batch_size / kFullPacketSize, kTrainLength, kSharedFlightLength));
  }
  return GetTrainLength();
}

Bandwidth LinkPacer::GetSustainedRate() const {
  if (controller_.GetQueueDelay() > kOverloadDelay) {
    return std::max(controller_.GetRate(), controller_.GetMinInteractiveRate());
  }
  const PathProperties& path = controller_.GetPath();
  return path.bandwidth.upper_bound *
         (1 + (ToSeconds(kSustainedQueue) / ToSeconds(path.base_rtt + kOverloadReportDelay)));
}

bool LinkPacer::FillsRate(Bandwidth rate) const {
  return controller_.GetRate() > rate * kMinFillFraction;
}

bool LinkPacer::FillsNarrowestHop() const {
  const PathProperties& path = controller_.GetPath();
  return path.bandwidth.mean && !path.bandwidth.forecast && FillsRate(*path.bandwidth.mean);
}

// Fewer wake-ups add a tick to the peak of the queue, which is little beside a long round trip. The
// batches of several links would add up, and jitter needs many samples. A large batch and a reply
// overflow kMinBufferDepth.
bool LinkPacer::AllowsLargeBatches() const {
  const PathProperties& path = controller_.GetPath();
  return controller_.GetRate() >= kMinLargeBatchRate && path.base_rtt >= kMinLargeBatchRtt &&
         path.jitter < kPacingTick && FillsNarrowestHop() && !is_uplink_shared_ &&
         !controller_.IsAtReceiverLimit() && !path.buffer_depth && path.has_held_long_batch &&
         !controller_.IsRampingUp();
}

Duration LinkPacer::GetBatchDelay() const {
  return AllowsLargeBatches() ? kPacingTick : Duration();
}

void LinkPacer::Refill(Instant now) {
  const Bandwidth rate = controller_.GetRate();
  Duration credit = tick_.GetCredit(runtime_) + GetBatchDelay();
  if (const std::optional<Duration> depth = controller_.GetPath().buffer_depth) {
    credit = std::min(credit, std::max(*depth / 3, 2 * kShallowBatchDuration));
  }
  if (const double yielded_size = large_messages_.RunSlots(now); yielded_size > 0) {
    budget_.Consume(yielded_size);
    skipped_bytes_ += IsSendingBulk(now) ? static_cast<uint32_t>(yielded_size) : 0;
    preemption_end_time_ = now;
  }
  const double unused_size = budget_.Refill(
      now, rate, std::max({rate.GetBytesIn(credit), GetTurnCredit(), GetLongTurnCredit()}));
  // The sender tests its rate between stalls. If they counted as unused, the rate could only fall.
  unused_rate_.Add(now, is_awaiting_budget_ ? 0 : unused_size);
  is_awaiting_budget_ = is_awaiting_budget_ && unused_size <= 0;
  large_messages_.HandleUnusedRate(unused_size);
  const Bandwidth service_rate =
      std::max(rate, controller_.GetPath().bandwidth.mean.value_or(rate));
  own_queue_.Refill(now, service_rate, 0);
  interactive_queue_.Refill(now, service_rate, 0);
  sustained_budget_.Refill(now, std::min(GetSustainedRate(), interactive_limit_), kBurstAllowance);
  const Bandwidth burst_rate = controller_.GetBurstRate();
  const int head_start_count = GetUnpacedPacketCount() - 1;
  // A slow event loop would otherwise send one train per turn, and queue replies without knowing.
  const Duration burst_credit =
      std::clamp<Duration>(runtime_.GetTurnDelay(),
                           runtime_.GetBatchGrid().IsActive() ? 2 * BatchGrid::kTick : 300us, 20ms);
  burst_budget_.Refill(
      now, burst_rate,
      std::max(head_start_count * kFullPacketSize, burst_rate.GetBytesIn(burst_credit)));
}

Instant LinkPacer::GetReleaseTime(Instant now, Priority priority) {
  Refill(now);
  if (priority == Priority::kLargeMessage) {
    return GetLargeMessageReleaseTime(now);
  }
  if (priority == Priority::kBulk) {
    return GetPacedReleaseTime(now, priority);
  }
  if (priority == Priority::kUrgent) {
    return burst_budget_.GetReleaseTime(kUrgentAllowance);
  }
  return GetInteractiveReleaseTime(now);
}

Instant LinkPacer::GetInteractiveReleaseTime(Instant now) const {
  if (now == pair_start_time_) {
    return now;
  }
  const bool is_overtaking = controller_.GetBurstRate() / 2 >
                             controller_.GetPath().bandwidth.mean.value_or(Bandwidth::Unlimited());
  return std::max(
      {burst_budget_.GetReleaseTime(), sustained_budget_.GetReleaseTime(),
       is_overtaking ? interactive_queue_.GetReleaseTime(kMaxOvertakingQueueSize) : kDistantPast});
}

size_t LinkPacer::ChargeCopies(Instant now, size_t count, size_t size) {
  copy_budget_.Refill(now, std::max(kMinCopyRate, controller_.GetRate() * kCopyFraction),
                      kCopyAllowance);
  if (copy_budget_.GetTokens() <= 0) {
    return 0;
  }
  // A second copy of one packet must not take the budget for the first copy of the next.
  if (copy_budget_.GetTokens() < kCopyAllowance / 2) {
    count = std::min<size_t>(count, 1);
  }
  copy_budget_.Consume(static_cast<double>(count * size));
  return count;
}

void LinkPacer::AddReservation(Instant now, const Reservation& reservation) {
  if (reservation.byte_count > 0 && IsSendingBulk(now) &&
      reservations_.size() < kMaxReservationCount) {
    reservations_.emplace_back(now + reservation.delay, reservation.byte_count);
  }
}

void LinkPacer::ApplyReservations(Instant now) {
  std::erase_if(reservations_, [&](const std::pair<Instant, uint16_t>& reservation) {
    const auto [time, byte_count] = reservation;
    if (time <= now && now - time < kMaxBulkGap) {
      budget_.Consume(byte_count);
      skipped_bytes_ += byte_count;
    }
    return time <= now;
  });
}

// Startup then needs several trains to tell a fast link from a shaper, and they queue nothing.
bool LinkPacer::IsFarBelowBandwidth() const {
  return controller_.IsRampingUp() &&
         controller_.GetPath().bandwidth.mean > controller_.GetRate() * kFarBelowRatio;
}

void LinkPacer::StartTrain(Instant now) {
  const PathProperties& path = controller_.GetPath();
  const bool needs_forecast =
      controller_.NeedsForecast() && path.jitter < kMaxTrainJitter && !path.buffer_depth;
  const Duration interval =
      (needs_forecast || path.bandwidth.forecast || IsFarBelowBandwidth() ? kVaryingTrainInterval
                                                                          : kTrainInterval) +
      controller_.GetRate().GetTransferTime(4 * kFullPacketSize);
  next_train_time_ =
      now + runtime_.GetRandom().DrawInterval(path.buffer_depth ? kShallowTrainInterval : interval);
  const double span_bytes =
      needs_forecast ? controller_.GetRate().GetBytesIn(kVaryingTrainSpan) : 0;
  train_packet_count_ = std::max(
      {kBulkTrainLength, GetBurstLength(), 1 + static_cast<int>(span_bytes / kFullPacketSize)});
}

Instant LinkPacer::GetPacedReleaseTime(Instant now, Priority priority) {
  if (now - last_bulk_time_ > kRestartIdleTime) {
    controller_.Restart(now, priority);
    unused_rate_ = RateMeter(kUsageAveragingTime);
    budget_.LimitDebt(0);
    last_bulk_time_ = now;
    train_packet_count_ = 0;
    next_train_time_ = IsFarBelowBandwidth()
                           ? now
                           : now + runtime_.GetRandom().DrawInterval(2 * kTrainInterval, 0.25);
  }
  ApplyReservations(now);
  const BandwidthProbe& probe = controller_.GetProbe();
  const Instant pause_end_time =
      priority == Priority::kBulk ? probe.GetPauseEndTime() : kDistantPast;
  const Instant budget_time =
      std::min(std::max(budget_.GetReleaseTime(), pause_end_time), last_bulk_time_ + kMaxBulkGap);
  is_awaiting_budget_ = budget_.GetReleaseTime() > now;
  // A link that has saved a whole long turn waits for the node, and cannot use a higher rate. It
  // would stay in startup, and send mostly probes, whose pacing takes several times the CPU time.
  if (!probe.IsSending(now) && budget_time <= now && !HasSavedLongTurn(now)) {
    // A probe's credit is four times the lateness, and must cover the wait for the grid's tick.
    const Duration tick = runtime_.GetBatchGrid().IsActive() ? BatchGrid::kTick : Duration();
    controller_.StartProbeIfDue(now, runtime_.GetMeanLateness() + (tick / 4));
  }
  if (probe.IsSending(now)) {
    return probe.GetReleaseTime(now);
  }
  if (now >= next_train_time_ && budget_time <= now) {
    StartTrain(now);
  }
  if (train_packet_count_ == 0 && budget_time <= now && now - last_bulk_time_ > kMinBurstGap) {
    train_packet_count_ = GetBurstLength();
  }
  if (train_packet_count_ > 0) {
    return now;
  }
  if (budget_time <= now || controller_.GetPath().buffer_depth) {
    // A shallow buffer has no room for a batch.
    return std::max(budget_time, budget_time <= now ? now : now + kShallowBatchDuration);
  }
  return priority == Priority::kBulk ? tick_.RoundUp(runtime_, budget_time + GetBatchDelay())
                                     : RoundUpToTick(budget_time);
}

Instant LinkPacer::GetLargeMessageReleaseTime(Instant now) {
  Instant bulk_time = GetPacedReleaseTime(now, Priority::kLargeMessage);
  if (large_backlog_ - std::min(0.0, budget_.GetTokens()) <
      LargeMessagePacer::GetMaxDebt(controller_)) {
    bulk_time = now;
  }
  const Instant excess_time = large_messages_.GetReleaseTime(runtime_, controller_);
  is_excess_released_ = bulk_time > now;
  if (now > large_release_time_ + GetPacingCredit(runtime_)) {
    large_backlog_start_ = now;
  }
  if (now - large_backlog_start_ > kMinPreemptionTime && !HasLargeBacklog(now)) {
    preemption_end_time_ = now;
  }
  large_release_time_ = std::max(now, std::min(bulk_time, excess_time));
  return large_release_time_;
}

bool LinkPacer::HasLargeBacklog(Instant now) const {
  return now - large_backlog_start_ > kMinLargeBacklogTime;
}

PacingMark LinkPacer::HandlePacketSent(Instant now, Priority priority, size_t size) {
  Refill(now);
  BandwidthProbe& probe = controller_.GetProbe();
  const PacingMark mark{.is_behind_burst = IsBehindBurst(),
                        .is_in_probe = IsPaced(priority) && probe.IsSending(now),
                        .is_beside_bulk = IsPaced(priority) || IsSendingBulk(now),
                        .is_interactive = priority == Priority::kInteractive};
  if (probe.IsSending(now)) {
    probe.HandlePacketSent(now, size);
  }
  // Large messages alone do not test the rate, so a pull that joins them starts afresh.
  if (priority == Priority::kBulk && large_messages_.HasOnlyLargeMessages(now)) {
    controller_.Restart(now, priority);
  }
  const auto byte_count = static_cast<double>(size);
  // The excess leaves no debt, so that the controller goes on probing beneath it.
  const bool is_excess = priority == Priority::kLargeMessage && is_excess_released_;
  large_messages_.HandlePacketSent(now, priority, byte_count, is_excess);
  budget_.Consume(is_excess ? 0 : byte_count);
  own_queue_.Consume(byte_count);
  LimitDebt();
  if (IsPaced(priority)) {
    last_bulk_time_ = now;
    train_packet_count_ = std::max(0, train_packet_count_ - 1);
  } else {
    burst_budget_.Consume(byte_count);
    interactive_queue_.Consume(byte_count);
    ChargeSustainedBudget(now, priority, size);
    interactive_rate_.Add(now, byte_count);
    controller_.HandleInteractiveLoad(interactive_rate_.GetRate(now));
  }
  return mark;
}

bool LinkPacer::IsBehindBurst() const {
  return budget_.GetTokens() < -200 && own_queue_.GetTokens() < -200;
}

// Far below the path's capacity a burst leaves no queue, and repaying it would only starve bulk.
void LinkPacer::LimitDebt() {
  const Bandwidth rate = controller_.GetRate();
  const double limit = controller_.IsRampingUp()
                           ? std::max(2 * kFullPacketSize, rate.GetBytesIn(kRampDebtDuration))
                           : std::max(kMinDebtLimit, rate.GetBytesIn(kMaxDebtDuration));
  budget_.LimitDebt(std::max(limit, GetLongTurnCredit() + kFullPacketSize));
}

size_t LinkPacer::GetMaxRunLength(Instant now) {
  if (!HasLongTurns() || controller_.GetProbe().IsSending(now) ||
      controller_.GetProbe().GetPauseEndTime() > now) {
    return 0;
  }
  return static_cast<size_t>(
      std::max<double>(train_packet_count_, std::ceil(budget_.GetTokens() / kFullPacketSize)));
}

PacingMark LinkPacer::HandleRunPacketSent(size_t size) {
  const PacingMark mark{.is_behind_burst = IsBehindBurst(), .is_beside_bulk = true};
  budget_.Consume(static_cast<double>(size));
  own_queue_.Consume(static_cast<double>(size));
  train_packet_count_ = std::max(0, train_packet_count_ - 1);
  return mark;
}

void LinkPacer::FinishRun(Instant now, size_t size) {
  large_messages_.HandlePacketSent(now, Priority::kBulk, static_cast<double>(size),
                                   /*is_excess=*/false);
  LimitDebt();
}

// That budget follows the bottleneck bandwidth, and releases a backlog one packet at a time.
// Without pairs, no train would show that the bandwidth has risen.
void LinkPacer::ChargeSustainedBudget(Instant now, Priority priority, size_t size) {
  const bool ends_pair = std::exchange(pair_start_time_, kDistantPast) == now;
  sustained_budget_.Consume(static_cast<double>(size));
  sustained_budget_.LimitDebt((ends_pair ? 2 : 1) * kFullPacketSize);
  if (ends_pair) {
    next_pair_time_ = now + kPairInterval;
  } else if (priority == Priority::kInteractive && size >= kLargePacketSize &&
             sustained_budget_.GetTokens() < 0 && now >= next_pair_time_ &&
             controller_.GetQueueDelay() < kMaxPairQueueDelay) {
    pair_start_time_ = now;
  }
}

bool LinkPacer::IsSendingBulk(Instant now) const { return now - last_bulk_time_ < kMaxBulkGap; }

double LinkPacer::GetUtilization(Instant now) const {
  return IsSendingBulk(now) ? 1 - (unused_rate_.GetRate(now) / controller_.GetRate()) : 0;
}

bool LinkPacer::IsRateLimited(Instant now) const { return GetUtilization(now) > 0.85; }

}  // namespace vantage
