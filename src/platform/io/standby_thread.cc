#include "io/standby_thread.h"

#include "io/system.h"

namespace vantage {
namespace {

// A wake-up that is this late activates the standby for the duration.
constexpr Duration kMinStall = 4ms;
constexpr Duration kActiveDuration = 30s;
// A check takes about 1% of a core at this interval.
constexpr Duration kCheckInterval = 2ms;
// Above the latency of a normal wake-up.
constexpr Duration kMaxLateness = 700us;

}  // namespace

void StandbyThread::RunSleep(Instant wakeup_time, const std::function<void()>& sleep) {
  const auto set_sleeping = [this](bool is_sleeping) {
    const std::scoped_lock lock(turn_mutex_);
    is_sleeping_ = is_sleeping;
  };
  loop_core_ = GetCurrentCore();
  set_sleeping(true);
  wakeup_time_ = wakeup_time;
  sleep();
  // First, so that a standby whose turns are due back to back releases the mutex.
  wakeup_time_ = kDistantFuture;
  set_sleeping(false);
  if (const Instant now = ReadMonotonicClock(); now - wakeup_time >= kMinStall) {
    Activate(now);
  }
}

void StandbyThread::Activate(Instant now) {
  if (!thread_.joinable() && GetStageThreadCount() > 0) {
    thread_ = TryStartThread([this](const std::stop_token& token) { WatchWakeups(token); });
  }
  const std::scoped_lock lock(activation_mutex_);
  active_until_ = now + kActiveDuration;
  activation_.notify_one();
}

void StandbyThread::WatchWakeups(const std::stop_token& stop_token) {
  RequestShortTimeSlices();
  while (!stop_token.stop_requested()) {
    const std::optional<Instant> next_turn_time = TryRunTurn();
    if (const int core = loop_core_;
        !next_turn_time && std::exchange(avoided_core_, core) != core) {
      AvoidCore(core);
    }
    std::this_thread::sleep_for(next_turn_time ? *next_turn_time - ReadMonotonicClock()
                                               : kCheckInterval);
    std::unique_lock lock(activation_mutex_);
    activation_.wait(lock, stop_token, [this] { return ReadMonotonicClock() < active_until_; });
  }
}

std::optional<Instant> StandbyThread::TryRunTurn() {
  if (ReadMonotonicClock() - wakeup_time_.load() < kMaxLateness) {
    return std::nullopt;
  }
  const std::scoped_lock lock(turn_mutex_);
  if (!is_sleeping_) {
    return std::nullopt;
  }
  // A turn may start threads, which inherit the affinity.
  if (std::exchange(avoided_core_, -1) != -1) {
    AvoidCore(-1);
  }
  return turn_();
}

}  // namespace vantage
