#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// Hides from admission the backlog that a slow start or a timeout of TCP causes. The rate of such a
// stall, which can be zero, would otherwise count as the route's capacity.
class TcpBacklogFilter {
 public:
  // Call whenever the backlog cannot show the capacity of one working route.
  void Reset() { start_time_ = kDistantFuture; }

  // Returns the part of `backlog_bytes` that counts.
  uint64_t FilterBacklog(Instant now, uint64_t backlog_bytes) {
    start_time_ = backlog_bytes == 0 ? kDistantFuture : std::min(start_time_, now);
    return start_time_ < now - kMaxStallDuration
               ? backlog_bytes
               : backlog_bytes - std::min(backlog_bytes, kMaxStallBytes);
  }

 private:
  static constexpr Duration kMaxStallDuration = 1500ms;
  static constexpr uint64_t kMaxStallBytes = 448 << 10;

  Instant start_time_ = kDistantFuture;
};

}  // namespace vantage
