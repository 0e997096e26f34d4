#pragma once

#include <cstddef>
#include <optional>

#include "base/rate_meter.h"
#include "base/token_bucket.h"

namespace vantage {

// Batches and limits the bulk that a node sends and receives, so that its CPU keeps a short queue.
// Priority inside the node cannot do that, because the bulk of one process delays the requests of
// every other process on its core. See docs/overload.md.
class BulkThrottle {
 public:
  static constexpr Duration kMaxBatchInterval = 20ms;

  // Call once per measurement of the CPU's queueing delay.
  void AdaptLimit(Instant now, Duration delay);
  // The base round trip of the node's requests scales the target delay.
  void SetRequestRtt(Duration rtt);

  void HandleBulkSent(Instant now, size_t byte_count);
  void HandleBulkReceived(Instant now, size_t byte_count) {
    receive_rate_.Add(now, static_cast<double>(byte_count));
  }

  // The CPU has been too slow for long enough that it is no single stall.
  bool IsLimiting() const { return batch_interval_ > Duration::zero(); }
  // See Runtime::GetBulkBatchInterval().
  Duration GetBatchInterval() const { return batch_interval_; }
  // Returns when a link whose pacer allows more bulk at `release_time` should send its next batch.
  Instant GetBatchTime(Instant now, Instant release_time) const;
  // A result that is not after `now` allows one link's turn at bulk priority.
  Instant GetReleaseTime(Instant now, size_t waiting_link_count = 1);
  // Returns the rate to which the sender of a link that now delivers `link_rate` must keep.
  Bandwidth GetReceiveLimit(Instant now, Bandwidth link_rate) const;

 private:
  static constexpr Duration kHighestMaxDelay = 5ms;

  Instant RoundUpToBusyTick(Instant time) const;

  Duration max_delay_ = kHighestMaxDelay;
  // Rises with each measurement above `max_delay_` and falls otherwise, from 0 to 1.
  double pressure_ = 0;
  Instant busy_time_ = kDistantPast;
  Duration batch_interval_{};
  // Differs between nodes, so that those of one machine do not all wake at once.
  Duration batch_phase_{};
  // Of each direction.
  std::optional<Bandwidth> limit_;
  TokenBucket send_budget_;
  RateMeter send_rate_{200ms};
  RateMeter receive_rate_{200ms};
};

}  // namespace vantage
