#include "congestion/uplink_shaper.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

constexpr double kMinWindowBytes = 12 * kFullPacketSize;
// Smaller packets run out of CPU time before they fill a link, so their rate is not its capacity.
constexpr size_t kMinDataSize = 400;
constexpr double kMinDataFraction = 0.1;
constexpr Duration kMaxFeedbackAge = 400ms;
constexpr Duration kMaxDebtDuration = 60ms;
// Among many links, one link's bulk may overdraw the budget by this much, which is eight packets
// at 200 Mbit/s, unless a queue stands. Packets that leave together share a system call and an
// acknowledgment.
constexpr Duration kMaxTurnDebt = 500us;
// While interactive traffic fills the uplink, each waiting link still sends a bulk packet per
// interval, within these fractions of the uplink. One that has just sent a turn of six packets then
// waits 1.8 s.
constexpr Duration kReservedPacketInterval = 300ms;
constexpr double kMinBulkFraction = 0.02;
constexpr double kMaxBulkFraction = 0.1;
// Several reports of each busy link.
constexpr Duration kDeliveryInterval = 80ms;

}  // namespace

void UplinkShaper::Refill(Instant now) {
  interactive_.Refill(now,
                      is_enabled_ ? estimator_.GetConfirmedCapacity(now) : Bandwidth::Unlimited());
  const Bandwidth limit =
      is_enabled_ ? std::min(estimator_.GetProvisionalLimit(), interactive_.GetMeasuredLimit(now))
                  : Bandwidth::Unlimited();
  Duration credit = IsShapingManyLinks(now) && !tick_.IsLong() ? stall_buffer_.GetDepth()
                                                               : tick_.GetCredit(runtime_);
  // Catching up after a late wake-up would queue in the modem, where requests cannot pass.
  if (estimator_.IsConservative() && !tick_.IsLong() && !runtime_.GetBatchGrid().IsActive()) {
    credit = kPacingTick;
  }
  const bool has_underrun =
      budget_.Refill(now, limit, limit.GetBytesIn(credit)) > 0 && is_awaiting_budget_;
  is_awaiting_budget_ = is_awaiting_budget_ && !has_underrun;
  stall_buffer_.AddInterval(now - std::exchange(refill_time_, now), has_underrun);
  budget_.LimitDebt(std::max(kBurstAllowance, limit.GetBytesIn(kMaxDebtDuration)));

  const Bandwidth reserved_rate =
      std::clamp(Bandwidth::FromBytes(static_cast<double>(waiting_link_count_) * kFullPacketSize,
                                      kReservedPacketInterval),
                 limit * kMinBulkFraction, limit * kMaxBulkFraction);
  reserved_bulk_budget_.Refill(now, reserved_rate,
                               reserved_rate.GetBytesIn(tick_.GetCredit(runtime_)));
}

Instant UplinkShaper::GetReleaseTime(Instant now, Priority priority) {
  Refill(now);
  if (priority == Priority::kUrgent) {
    return now;
  }
  Instant release_time = interactive_.GetReleaseTime();
  if (priority == Priority::kBulk) {
    release_time = std::min(std::max(release_time, budget_.GetReleaseTime()),
                            reserved_bulk_budget_.GetReleaseTime());
    is_awaiting_budget_ = budget_.GetReleaseTime() > now;
  }
  if (release_time <= now) {
    return now;
  }
  last_blocked_time_ = now;
  if (priority == Priority::kBulk) {
    if (interactive_.GetMeasuredLimit(now) < estimator_.GetProvisionalLimit()) {
      interactive_.HandleBulkBlocked(now);
    }
    return tick_.RoundUp(runtime_, release_time);
  }
  interactive_.HandleBlocked(release_time);
  return release_time;
}

bool UplinkShaper::CanContinueTurn(Instant now, Priority priority) {
  // A conservative limit follows the trains, so it must not split them.
  if (priority == Priority::kBulk && estimator_.IsConservative() && !estimator_.GetCapacity() &&
      budget_.GetTokens() > -kFullPacketSize) {
    return true;
  }
  // Other wake-ups spend the credit between two long ticks, so it rarely covers a whole turn.
  const Duration max_debt = tick_.IsLong() ? tick_.GetPeriod() : kMaxTurnDebt;
  return GetReleaseTime(now, priority) <= now ||
         (priority == Priority::kBulk && (tick_.IsLong() || IsShapingManyLinks(now)) &&
          !estimator_.IsBusy() &&
          std::max(budget_.GetReleaseTime(), interactive_.GetReleaseTime()) <= now + max_debt);
}

void UplinkShaper::HandlePacketSent(Instant now, Priority priority, size_t size) {
  const auto byte_count = static_cast<double>(size);
  Refill(now);
  budget_.Consume(byte_count);
  if (priority == Priority::kBulk) {
    reserved_bulk_budget_.Consume(byte_count);
    reserved_bulk_budget_.LimitDebt(kFullPacketSize);
  } else {
    interactive_.HandlePacketSent(now, priority, size);
  }
  send_rate_.Add(now, byte_count);

  // While a probe exceeds the capacity, the queue that it builds must show.
  const Bandwidth service_rate = IsShapingManyLinks(now)
                                     ? std::max(*estimator_.GetCapacity(), estimator_.GetLimit())
                                     : Bandwidth::Unlimited();
  burst_delay_ = std::chrono::floor<std::chrono::microseconds>(
      stall_buffer_.AddPacket(now, byte_count, service_rate));
  const int64_t index = GetBinIndex(now + burst_delay_);
  if (GetBin(index).index != index) {
    EvaluateBins(now);
    GetBin(index) = {.index = index};
  }
  GetBin(index).sent_bytes += byte_count;
  GetBin(index).data_bytes += size >= kMinDataSize ? byte_count : 0;
}

void UplinkShaper::HandleFeedback(Instant now, const SampledLink& link,
                                  const PacketFeedback& feedback) {
  const Duration age = std::min(now - feedback.sample.send_time, kMaxFeedbackAge);
  feedback_age_ += Scale(age - feedback_age_, static_cast<double>(feedback.sample.size) / 2e5);
  max_feedback_age_ = std::max(
      age, Scale(max_feedback_age_, 1 - (static_cast<double>(feedback.sample.size) / 2e7)));
  if (now - delivery_.start_time >= kDeliveryInterval) {
    FinishDeliveryInterval(now);
  }
  if (!feedback.is_lost) {
    queue_rate_.AddPacket(now, link.id, feedback.sample, feedback.queue_delay);
    delivery_.byte_count += static_cast<double>(feedback.sample.size);
    delivery_.delay.Add(link, feedback.queue_delay, feedback.unfiltered_delay);
  }
  if (is_enabled_) {
    SampledLink queued_link = link;
    if (estimator_.HasOwnQueue()) {
      queued_link.bottleneck_bandwidth = queue_rate_.LimitBandwidth(now, link.bottleneck_bandwidth);
    }
    interactive_.HandleFeedback(now, queued_link, feedback, feedback_age_);
  }

  const int64_t index = GetBinIndex(feedback.sample.send_time + feedback.burst_delay);
  if (Bin& bin = GetBin(index); bin.index == index && !feedback.is_lost) {
    const PacketFeedback paced = feedback.SubtractBurstDelay();
    bin.delay.Add(link, paced.queue_delay, paced.unfiltered_delay);
  }
}

void UplinkShaper::EvaluateBins(Instant now) {
  const Duration age =
      estimator_.GetCapacity() || estimator_.HasManyLinks(now) ? feedback_age_ : max_feedback_age_;
  const int64_t end_index = GetBinIndex(now - age - 20ms);
  if (end_index - next_bin_index_ > std::ssize(bins_)) {
    next_bin_index_ = end_index;
    window_ = {};
    window_bin_count_ = 0;
  }
  for (; next_bin_index_ < end_index; ++next_bin_index_) {
    if (const Bin& bin = GetBin(next_bin_index_); bin.index == next_bin_index_) {
      window_.sent_bytes += bin.sent_bytes;
      window_.data_bytes += bin.data_bytes;
      window_.delay.Merge(bin.delay);
    }
    const Duration duration = ++window_bin_count_ * kBinDuration;
    if (duration >= kMaxWindowDuration ||
        (duration >= kMinWindowDuration && window_.sent_bytes >= kMinWindowBytes &&
         window_.delay.IsConclusive())) {
      FinishWindow(now);
    }
  }
}

void UplinkShaper::FinishWindow(Instant now) {
  const bool is_sampled = window_.sent_bytes >= kMinWindowBytes &&
                          window_.data_bytes >= window_.sent_bytes * kMinDataFraction;
  // Missing feedback does not show an empty queue.
  if (now >= long_queue_end_time_ && (!is_sampled || window_.delay.HasSample())) {
    AddWindow(now, {.duration = window_bin_count_ * kBinDuration, .byte_count = window_.sent_bytes},
              is_sampled ? window_.delay : CommonDelay());
  }
  window_ = {};
  window_bin_count_ = 0;
}

void UplinkShaper::FinishDeliveryInterval(Instant now) {
  const Duration duration = now - delivery_.start_time;
  if (delivery_.byte_count < kMinWindowBytes && duration < kMaxWindowDuration) {
    return;
  }
  const bool has_long_queue =
      delivery_.byte_count >= kMinWindowBytes && delivery_.delay.GetDelay() > kLongQueueDelay;
  long_queue_end_time_ = has_long_queue ? now + (2 * kMaxWindowDuration) : kDistantPast;
  if (has_long_queue) {
    AddWindow(now,
              {.duration = duration, .byte_count = delivery_.byte_count, .is_at_receiver = true},
              delivery_.delay);
  }
  delivery_ = {.start_time = now};
}

void UplinkShaper::AddWindow(Instant now, AccessLinkModel::Window window,
                             const CommonDelay& delay) {
  window.loop_delay = feedback_age_ + 40ms;
  // A limit that grew behind a lower one would go untested.
  window.is_limit_binding =
      IsLimiting(now) && estimator_.GetProvisionalLimit() <= interactive_.GetMeasuredLimit(now);
  window.queue_rate = queue_rate_.GetRate(now);
  estimator_.AddWindow(now, window, delay);
}

}  // namespace vantage
