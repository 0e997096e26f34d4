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

}  // namespace

void Timer::ArmAt(Instant deadline) {
  if (deadline < kDistantFuture) {
    if (!IsArmed()) {
      heap_index_ = runtime_.heap_.size();
      runtime_.heap_.emplace_back();
    }
    runtime_.ReplaceEntry(heap_index_, {deadline, runtime_.next_sequence_++, this});
  } else if (IsArmed()) {
    runtime_.RemoveEntry(heap_index_);
  }
  deadline_ = std::min(deadline, kDistantFuture);
}

void Timer::ArmAfter(Duration delay) { ArmAt(runtime_.GetNow() + delay); }

Runtime::~Runtime() {
  for (const HeapEntry& entry : heap_) {
    entry.timer->deadline_ = kDistantFuture;
  }
}

void Runtime::ReplaceEntry(size_t index, HeapEntry entry) {
  const auto fill_from = [&](size_t source_index) {
    heap_[index] = heap_[source_index];
    heap_[index].timer->heap_index_ = index;
    index = source_index;
  };
  while (index > 0 && entry < heap_[(index - 1) / kHeapArity]) {
    fill_from((index - 1) / kHeapArity);
  }
  while ((index * kHeapArity) + 1 < heap_.size()) {
    const size_t first_child = (index * kHeapArity) + 1;
    const auto children =
        std::span(heap_).subspan(first_child, std::min(kHeapArity, heap_.size() - first_child));
    const HeapEntry& earliest = *std::ranges::min_element(children, std::less());
    if (entry < earliest) {
      break;
    }
    fill_from(&earliest - heap_.data());
  }
  heap_[index] = entry;
  entry.timer->heap_index_ = index;
}

void Runtime::RemoveEntry(size_t index) {
  const HeapEntry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) {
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
    Timer& timer = *heap_.front().timer;
    timer.Cancel();
    timer.callback_();
  }
}

}  // namespace vantage
