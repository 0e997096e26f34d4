#pragma once

#include <cstddef>
#include <optional>

#include "congestion/rate_meter.h"
#include "congestion/token_bucket.h"

namespace vantage {

// Limits the bulk that a node sends and receives to the rate at which its CPU keeps a short queue.
// Priority inside the node cannot do that, because the bulk of one process delays the requests of
// every other process on its core. See docs/overload.md.
class BulkThrottle {
 public:
  // Call once per measurement of the CPU's queueing delay.
  void AdaptLimit(Instant now, Duration delay);
  // Call for each request with its route's base round trip, which scales the target delay.
  void AddRequestRtt(Duration rtt);

  void HandleBulkSent(Instant now, size_t byte_count);
  void HandleBulkReceived(Instant now, size_t byte_count) {
    receive_rate_.Add(now, static_cast<double>(byte_count));
  }

  bool IsLimiting() const { return limit_.has_value(); }
  // A result that is not after `now` allows one link's turn in the bulk lane.
  Instant GetReleaseTime(Instant now);
  // Returns the rate to which the sender of a link that now delivers `link_rate` must keep.
  Bandwidth GetReceiveLimit(Instant now, Bandwidth link_rate) const;

 private:
  static constexpr Duration kMaxTargetDelay = 5ms;

  Duration target_delay_ = kMaxTargetDelay;
  // Of each direction.
  std::optional<Bandwidth> limit_;
  TokenBucket send_budget_;
  RateMeter send_rate_{200ms};
  RateMeter receive_rate_{200ms};
};

}  // namespace vantage
