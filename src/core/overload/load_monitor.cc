#include "overload/load_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vantage {
namespace {

constexpr Duration kWindowDuration = 30ms;
// A node without an event for this long has no queue.
constexpr Duration kWindowTimeout = 1s;
// The mean delay of turns covers at least this many, each of which counts as at most this long.
constexpr double kMinTurnCount = 4;
constexpr Duration kMaxTurnDelay = 2 * LoadMonitor::kMinLateness;
// Bridges the gaps between the peaks of one overload.
constexpr Duration kLatenessHalfLife = 400ms;
// A loop that does not run for this long was paused or suspended.
constexpr Duration kMinStallTime = 500ms;
// Routine traffic returns only long after an overload, which it could otherwise repeat.
constexpr Duration kSharedHoldTime = 60s;
// A link and its session cost up to ten routine datagrams per second at the default limits, so
// this many take 3% of a core.
constexpr size_t kMaxUnsharedLinkCount = 192;
constexpr size_t kMinSharedLinkCount = 128;
// The timeouts of a shared node's peers cover a shorter wait.
constexpr Duration kMinLateBackgroundWait = 80ms;

}  // namespace

void LoadMonitor::AddEvent(Instant now, Instant due_time) {
  const Instant wait_start_time = std::max(due_time, std::exchange(last_event_time_, now));
  if (now - wait_start_time > kMinStallTime) {
    // Stalls that follow each other are the long iterations of an overloaded loop.
    const bool is_isolated = wait_start_time - std::exchange(last_stall_time_, now) > kMinStallTime;
    // Unless it announces the queue, all peers of a node with many links race routes at once.
    stall_end_time_ = is_isolated && !has_many_links_ ? now : stall_end_time_;
  }
  if (due_time < stall_end_time_ && now < stall_end_time_ + kMinStallTime) {
    return;
  }
  latest_delay_ = now - due_time;
  if (due_time > turn_start_time_) {
    turn_start_time_ = now;
    window_turns_.Add(std::min(turn_events_.TakeMean(), kMaxTurnDelay));
  }
  if (now - window_start_time_ >= kWindowDuration) {
    FinishWindow(now);
  }
  window_events_.Add(latest_delay_);
  turn_events_.Add(latest_delay_);
}

void LoadMonitor::AddDatagram(Instant now, Instant receive_time, size_t bulk_size) {
  if (bulk_size > 0) {
    bulk_throttle_.HandleBulkReceived(now, bulk_size);
  }
  // The event loop reads bulk late on purpose, by up to BatchGrid::kReadPeriod.
  if (bulk_size == 0 || now - receive_time > BatchGrid::kReadPeriod + (2 * kMinLateness)) {
    AddEvent(now, receive_time);
  }
}

void LoadMonitor::FinishWindow(Instant now) {
  const Duration elapsed = now - std::exchange(window_start_time_, now);
  const Duration mean_delay = window_events_.TakeMean();
  delays_ = {elapsed < kWindowTimeout + mean_delay ? mean_delay : Duration(), delays_[0],
             latest_delay_};
  const Duration min_delay = now - refusal_time_ < kLatenessHalfLife ? kMinLateness : Duration();
  // Less bulk shortens the wait of every turn, but not a stall.
  const double turn_weight = std::min(1.0, window_turns_.count / kMinTurnCount);
  turn_delay_ += Scale(window_turns_.TakeMean() - turn_delay_, turn_weight);
  const Duration standing_delay = GetDelay(now) >= kMinLateness ? delays_[0] : Duration();
  bulk_throttle_.AddDelay(now, std::max({turn_delay_, standing_delay, 2 * min_delay}));

  const double decay = std::exp2(-ToSeconds(elapsed) / ToSeconds(kLatenessHalfLife));
  lateness_ = std::max({Scale(lateness_, decay), standing_delay, min_delay});
  late_until_ = lateness_ >= kMinLateness ? now + kWindowTimeout : kDistantPast;
  shared_until_ = std::max(shared_until_, late_until_ + kSharedHoldTime);
}

void LoadMonitor::HandleBackgroundWait(Instant now, Duration wait) {
  if (wait > kMinLateBackgroundWait) {
    lateness_ = std::max(GetLateness(now), wait);
    late_until_ = now + kWindowTimeout;
  }
}

void LoadMonitor::SetLinkCount(size_t link_count) {
  has_many_links_ = link_count > (has_many_links_ ? kMinSharedLinkCount : kMaxUnsharedLinkCount);
  bulk_throttle_.SetManyLinks(has_many_links_);
}

CpuLoad LoadMonitor::GetLoad(Instant now) const {
  Duration lateness = GetLateness(now);
  if (bulk_throttle_.NeedsBatchGrid()) {
    lateness = std::max(lateness, bulk_throttle_.IsLimiting() ? kLimitLateness : kBatchLateness);
  }
  return {lateness, has_many_links_ || now < shared_until_};
}

Duration LoadMonitor::GetDelay(Instant now) const {
  return now - window_start_time_ < kWindowTimeout ? std::ranges::min(delays_) : Duration();
}

}  // namespace vantage
