#pragma once

#include <limits>

#include "base/token_bucket.h"
#include "wire/route.h"

namespace vantage {

// Keeps the large messages of a relayed circuit at their sender, where a short one can still pass a
// long one, instead of in a relay's FIFO. A message is over before feedback could find the route's
// rate, so it starts at the rate that the relays have reported.
class LargeMessageWindow {
 public:
  // A result that is not after `now` allows a packet; kDistantFuture waits for an acknowledgment.
  // `hops` are the circuit's outbound hops, or none if they are unknown.
  Instant GetReleaseTime(Instant now, const RouteMetrics& hops, size_t bytes_in_flight);
  void HandlePacketSent(size_t size) { budget_.Consume(static_cast<double>(size)); }
  // `queue_delay` is what the newest acknowledged packet has accumulated along the route.
  void HandleAck(size_t acked_bytes, size_t bytes_in_flight, Duration queue_delay);
  // The most bytes for which the first hop should make room, because the later hops carry no more.
  double GetMaxBacklog() const;

 private:
  TokenBucket budget_;
  Bandwidth rate_ = Bandwidth::Unlimited();
  double window_ = std::numeric_limits<double>::infinity();
};

}  // namespace vantage
