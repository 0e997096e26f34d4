#pragma once

#include <algorithm>
#include <functional>

#include "io/event_loop.h"
#include "io/system.h"

namespace vantage {

// Runs `loop` and its timers until `condition` holds after a turn. Returns false after 30 s.
inline bool RunLoopUntil(EventLoop& loop, const std::function<bool()>& condition) {
  const Instant deadline = ReadMonotonicClock() + 30s;
  bool is_met = false;
  loop.Run([&] {
    loop.GetRuntime().RunExpiredTimers();
    is_met = condition();
    if (is_met || ReadMonotonicClock() >= deadline) {
      loop.Stop();
    }
    return std::min(deadline, loop.GetRuntime().GetNextDeadline());
  });
  return is_met;
}

}  // namespace vantage
