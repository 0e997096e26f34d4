#pragma once

#include <bitset>

#include "base/address.h"
#include "base/units.h"

namespace vantage {

// Chooses the event loop's batch interval from the number of peers that send to the node. Their
// packets arrive independently, and a wake-up for each would cost more than handling it. Unlike CPU
// load, that number does not depend on the interval, so the choice cannot oscillate. A few peers
// never cause batching, so a fast LAN client keeps its round trip. See journal/large_office.md.
class BatchingPolicy {
 public:
  static constexpr Duration kWindow = 50ms;

  void AddSource(const SocketAddress& address);
  // Returns zero, or a divisor of the pacing tick, from the sources of the last complete window.
  Duration UpdateInterval(Instant now);

 private:
  // By hash. Collisions matter only far above the counts that are compared.
  std::bitset<4096> sources_;
  Instant window_start_ = kDistantPast;
  Duration interval_{};
};

}  // namespace vantage
