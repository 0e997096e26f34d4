#include "congestion/preemption_schedule.h"

#include <algorithm>

#include "wire/preemption.h"

namespace vantage {
namespace {

constexpr size_t kMaxSlotCount = 64;
// Covers the packets whose feedback is outstanding.
constexpr size_t kMaxIntervalCount = 4;
// Two senders' pacing batches.
constexpr Duration kTimingError = 2ms;
// Slots without a pause hide the queue from congestion control for at most this long.
constexpr Duration kMaxExpectedQueueTime = 750ms;

}  // namespace

void PreemptionSchedule::AddSlot(const Slot& slot) {
  if (!HasRoom() || std::ranges::count(slots_, slot.id, &Slot::id) > 0) {
    return;
  }
  slots_.insert(std::ranges::upper_bound(slots_, slot.start_time, {}, &Slot::start_time), slot);

  const Instant queue_start = slot.start_time - slot.lead_time - kTimingError;
  if (queue_intervals_.empty() || (slots_.size() == 1 && queue_start > time_ + kTimingError)) {
    if (queue_intervals_.size() == kMaxIntervalCount) {
      queue_intervals_.erase(queue_intervals_.begin());
    }
    queue_intervals_.emplace_back(queue_start, queue_start);
  }
  auto& [start_time, end_time] = queue_intervals_.back();
  end_time = std::min(GetEndTime() + kTimingError, start_time + kMaxExpectedQueueTime);
}

bool PreemptionSchedule::ExpectsQueue(Instant send_time) const {
  return std::ranges::any_of(queue_intervals_, [&](const auto& interval) {
    return interval.first <= send_time && send_time <= interval.second;
  });
}

PreemptionSchedule::ByteCounts PreemptionSchedule::RunSlots(Instant now) {
  ByteCounts counts;
  while (!slots_.empty() && std::max(time_, slots_.front().start_time) < now) {
    Slot& slot = slots_.front();
    time_ = std::max(time_, slot.start_time);
    const Duration elapsed_time = std::min(slot.duration, now - time_);
    (slot.is_own ? counts.gained : counts.yielded) += slot.rate.GetBytesIn(elapsed_time);
    time_ += elapsed_time;
    slot.duration -= elapsed_time;
    if (slot.duration == Duration::zero()) {
      slots_.erase(slots_.begin());
    }
  }
  return counts;
}

bool PreemptionSchedule::HasRoom() const {
  Duration total_duration{};
  for (const Slot& slot : slots_) {
    total_duration += slot.duration;
  }
  return slots_.size() < kMaxSlotCount && total_duration < Preemption::kMaxDuration;
}

PreemptionSchedule::ByteCounts PreemptionSchedule::GetRemainingBytes() const {
  ByteCounts counts;
  for (const Slot& slot : slots_) {
    (slot.is_own ? counts.gained : counts.yielded) += slot.rate.GetBytesIn(slot.duration);
  }
  return counts;
}

Instant PreemptionSchedule::GetEndTime() const {
  Instant end_time = kDistantPast;
  for (const Slot& slot : slots_) {
    end_time = std::max({end_time, time_, slot.start_time}) + slot.duration;
  }
  return end_time;
}

}  // namespace vantage
