#pragma once

#include <cstddef>
#include <optional>

#include "base/rate_meter.h"
#include "base/token_bucket.h"

namespace vantage {

struct CpuMetrics {
  // The mean time for which events have recently waited for the event loop.
  Duration delay{};
  bool is_batching = false;
  // Of the bulk in each direction.
  std::optional<Bandwidth> bulk_limit;
  // Bulk has waited for such a limit within the last seconds.
  bool is_send_limited = false;
};

// Batches, and if that is not enough limits, the bulk that a node sends and receives, so that its
// CPU keeps a short queue. Priority inside the node cannot do that, because the bulk of one process
// delays the requests of every other process on its core. See docs/internals/overload.md.
class BulkThrottle {
 public:
  // Call once per measurement of the CPU's queueing delay.
  void AddDelay(Instant now, Duration delay);
  // The base round trip of the node's requests scales the target delay.
  void SetRequestRtt(Duration rtt);
  void SetManyLinks(bool has_many_links) { has_many_links_ = has_many_links; }
  // The limit on sending stays at or above `rate`.
  void SetMinSendRate(Bandwidth rate) { min_send_rate_ = rate; }

  void HandleBulkSent(Instant now, size_t byte_count);
  void HandleBulkReceived(Instant now, size_t byte_count) {
    receive_rate_.Add(now, static_cast<double>(byte_count));
    slow_receive_rate_.Add(now, static_cast<double>(byte_count));
  }
  // For the part of the received bulk whose source batches it.
  void HandleBatchReceived(Instant now, size_t byte_count) {
    batched_rate_.Add(now, static_cast<double>(byte_count));
  }

  // The CPU has been too slow for long enough that it is no single stall.
  bool IsBatching() const { return is_batching_; }
  bool IsLimiting() const { return limit_.has_value(); }
  // The node batches, or much of its bulk comes from nodes that do.
  bool NeedsBatchGrid() const { return is_batching_ || has_batching_source_; }
  // A result that is not after `now` allows one link's turn at bulk priority.
  Instant GetReleaseTime(Instant now);
  void SetWaitingLinkCount(size_t count) {
    waiting_link_count_ = std::max(1.0, static_cast<double>(count));
  }
  // How long the present turn of the event loop has waited.
  void SetTurnDelay(Duration delay) { turn_delay_ = delay; }
  // Each waiting link's share of the limit.
  Bandwidth GetLinkRate() const;
  // Returns the rate to which the sender of a link that now delivers `link_rate` must keep.
  // `sender_count` links deliver bulk.
  Bandwidth GetReceiveLimit(Instant now, Bandwidth link_rate, size_t sender_count) const;
  CpuMetrics GetMetrics() const { return {mean_delay_, is_batching_, limit_, is_send_limited_}; }

 private:
  // A fall of the limit, which must prove that it shortens the delay.
  struct Reduction {
    Bandwidth start_rate;
    Duration max_mean_delay{};
    // Since when the limit has been low enough for a verdict.
    Instant low_time = kDistantFuture;
  };

  Duration GetTargetDelay() const;
  Bandwidth GetMinLimit() const;
  // The time of the limit that one turn may send.
  Duration GetSendCredit() const;
  void UpdateBatching(Instant now, Duration delay);
  void UpdateLimit(Bandwidth rate);
  void VerifyReduction(Instant now);

  static constexpr Duration kHighestMaxDelay = 5ms;

  Duration max_delay_ = kHighestMaxDelay;
  // Moving averages over about 0.1 s and 0.5 s.
  Duration recent_delay_{};
  Duration mean_delay_{};
  // The delay that a lower limit did not remove.
  Duration base_delay_{};
  // Rises with each measurement above the threshold and falls otherwise, from 0 to 1.
  double pressure_ = 0;
  bool has_many_links_ = false;
  bool is_batching_ = false;
  bool has_batching_source_ = false;
  bool is_send_limited_ = false;
  Instant last_blocked_time_ = kDistantPast;
  Instant batching_start_time_ = kDistantPast;
  Instant batching_end_time_ = kDistantPast;
  // Of each direction.
  std::optional<Bandwidth> limit_;
  Bandwidth min_send_rate_;
  std::optional<Reduction> reduction_;
  double waiting_link_count_ = 1;
  Duration turn_delay_{};
  TokenBucket send_budget_;
  RateMeter send_rate_{200ms};
  RateMeter receive_rate_{200ms};
  // Averages as long as a link's meter does.
  RateMeter slow_receive_rate_{1s};
  RateMeter batched_rate_{200ms};
};

}  // namespace vantage
