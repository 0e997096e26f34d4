#pragma once

#include <cstdint>

#include "base/units.h"

namespace vantage {

// What a stream waits for, which selects its timeout.
enum class StreamWait : uint8_t {
  // It is new: no route has been validated since it opened.
  kRoute,
  // An acknowledgment, an accept, a reply or the rest of a transfer.
  kData,
  // Nothing. See Stream::IsIdle().
  kNone,
};

// A stream fails once what it waits for has not progressed for the timeout of that wait.
struct StreamTimeouts {
  // P2 allows 3 s.
  static constexpr Duration kOpenTimeout = 2800ms;

  Duration open = kOpenTimeout;
  // A service's own stall timeout replaces both.
  Duration stall = 10s;
  // An outage of ten minutes, and the time to reconnect.
  Duration idle = 11min;
};

// What a session knows of its routes.
struct RouteProgress {
  // When a route was last known to work.
  Instant working_time;
  // Since when none has worked, at the latest.
  Instant stall_start_time = kDistantFuture;
};

}  // namespace vantage
