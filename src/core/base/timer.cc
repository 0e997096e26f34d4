#include "base/timer.h"

#include <algorithm>
#include <bit>
#include <span>

namespace vantage {
namespace {

// The mean lateness is an exponential moving average over about this many samples. They are
// clamped, so that one pause of the process does not dominate it.
constexpr int kLatenessSampleCount = 128;
constexpr Duration kMaxLatenessSample = 5ms;
// Half the depth of a binary heap, and the children that are compared are adjacent in memory.
constexpr size_t kHeapArity = 4;
// Above the timeouts of packets in flight, and below the intervals of keepalives.
constexpr Duration kMinDistantDelay = 1s;

}  // namespace

void Timer::Arm(Instant deadline, bool is_lazy) {
  deadline = std::min(deadline, kDistantFuture);
  if (!IsArmed() && deadline == kDistantFuture) {
    return;
  }
  is_lazy = is_lazy || deadline >= runtime_.GetNow() + kMinDistantDelay;
  const uint64_t sequence = runtime_.next_sequence_++;
  if (IsArmed() && deadline < kDistantFuture && is_lazy == is_lazy_) {
    runtime_.GetHeap(is_lazy).UpdateEntry({deadline, sequence, slot_});
  } else {
    if (IsArmed()) {
      runtime_.GetHeap(is_lazy_).RemoveEntry(slot_);
    }
    if (deadline < kDistantFuture) {
      slot_ = runtime_.GetHeap(is_lazy).AddEntry(deadline, sequence, *this);
    }
  }
  deadline_ = deadline;
  is_lazy_ = is_lazy;
}

void Timer::ArmAfter(Duration delay) { ArmAt(runtime_.GetNow() + delay); }

void Timer::ArmCoarselyAfter(Duration delay) {
  const Duration period(std::bit_floor(static_cast<uint64_t>(std::max(delay / 2, 1ns).count())));
  const Duration uptime = runtime_.GetNow() + delay + (period / 2) - runtime_.start_time_;
  ArmLazilyAt(runtime_.start_time_ + uptime - (uptime % period));
}

TimerHeap::~TimerHeap() {
  for (const Entry& entry : entries_) {
    slots_[entry.slot].timer->deadline_ = kDistantFuture;
  }
}

uint32_t TimerHeap::AddEntry(Instant deadline, uint64_t sequence, Timer& timer) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot].timer = &timer;
  entries_.emplace_back();
  ReplaceEntry(entries_.size() - 1, {deadline, sequence, slot});
  return slot;
}

void TimerHeap::ReplaceEntry(size_t index, Entry entry) {
  const auto fill_from = [&](size_t source_index) {
    entries_[index] = entries_[source_index];
    slots_[entries_[index].slot].index = index;
    index = source_index;
  };
  while (index > 0 && entry < entries_[(index - 1) / kHeapArity]) {
    fill_from((index - 1) / kHeapArity);
  }
  while ((index * kHeapArity) + 1 < entries_.size()) {
    const size_t first_child = (index * kHeapArity) + 1;
    const auto children = std::span(entries_).subspan(
        first_child, std::min(kHeapArity, entries_.size() - first_child));
    const Entry& earliest = *std::ranges::min_element(children, std::less());
    if (entry < earliest) {
      break;
    }
    fill_from(&earliest - entries_.data());
  }
  entries_[index] = entry;
  slots_[entry.slot].index = index;
}

void TimerHeap::RemoveEntry(uint32_t slot) {
  const size_t index = slots_[slot].index;
  free_slots_.push_back(slot);
  const Entry last = entries_.back();
  entries_.pop_back();
  if (index < entries_.size()) {
    ReplaceEntry(index, last);
  }
}

void Runtime::RunExpiredTimers() {
  if (const Instant deadline = GetNextDeadline(); deadline > last_run_time_ && deadline <= now_) {
    const Duration lateness = std::min(now_ - deadline, kMaxLatenessSample);
    mean_lateness_ += (lateness - mean_lateness_) / kLatenessSampleCount;
  }
  last_run_time_ = now_;
  while (std::min(lazy_timers_.GetFront().deadline, exact_timers_.GetFront().deadline) <= now_) {
    Timer& timer = GetHeap(lazy_timers_.GetFront() < exact_timers_.GetFront()).GetFrontTimer();
    timer.Cancel();
    timer.callback_();
  }
}

}  // namespace vantage
