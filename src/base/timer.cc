#include "base/timer.h"

#include <algorithm>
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

void Timer::ArmAt(Instant deadline) {
  deadline = std::min(deadline, kDistantFuture);
  if (!IsArmed() && deadline == kDistantFuture) {
    return;
  }
  const bool is_distant = deadline >= runtime_.GetNow() + kMinDistantDelay;
  const TimerHeap::Entry entry{deadline, runtime_.next_sequence_++, this};
  if (IsArmed() && deadline < kDistantFuture && is_distant == is_distant_) {
    runtime_.GetHeap(is_distant).ReplaceEntry(heap_index_, entry);
  } else {
    if (IsArmed()) {
      runtime_.GetHeap(is_distant_).RemoveEntry(heap_index_);
    }
    if (deadline < kDistantFuture) {
      runtime_.GetHeap(is_distant).AddEntry(entry);
    }
  }
  deadline_ = deadline;
  is_distant_ = is_distant;
}

void Timer::ArmAfter(Duration delay) { ArmAt(runtime_.GetNow() + delay); }

TimerHeap::~TimerHeap() {
  for (const Entry& entry : entries_) {
    entry.timer->deadline_ = kDistantFuture;
  }
}

void TimerHeap::AddEntry(Entry entry) {
  entries_.emplace_back();
  ReplaceEntry(entries_.size() - 1, entry);
}

void TimerHeap::ReplaceEntry(size_t index, Entry entry) {
  const auto fill_from = [&](size_t source_index) {
    entries_[index] = entries_[source_index];
    entries_[index].timer->heap_index_ = static_cast<uint32_t>(index);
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
  entry.timer->heap_index_ = static_cast<uint32_t>(index);
}

void TimerHeap::RemoveEntry(size_t index) {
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
  while (GetNextDeadline() <= now_) {
    Timer& timer = *std::min(near_timers_.GetFront(), distant_timers_.GetFront()).timer;
    timer.Cancel();
    timer.callback_();
  }
}

}  // namespace vantage
