#pragma once

#include <optional>

#include "base/rate_meter.h"
#include "base/token_bucket.h"
#include "congestion/common_delay.h"
#include "congestion/packet_feedback.h"
#include "congestion/send_history.h"
#include "wire/priority.h"

namespace vantage {

// Keeps a node's interactive packets from filling its uplink's FIFO, so that an overload queues in
// the node, where it is measured and where refusals pass it. See journal/overload.md.
//
// The capacity that bulk has learned is only its first guess. An overload can fill the FIFO within
// a round trip, before any capacity is known, and an estimate that is too low would look like an
// overload. So the rate rises while it holds packets back and no queue forms, and falls to the rate
// at which feedback arrives while one stands.
class InteractiveShaper {
 public:
  // `uplink_capacity` is the first guess.
  void Refill(Instant now, Bandwidth uplink_capacity);
  Instant GetReleaseTime() const;
  // Interactive packets wait until `release_time`.
  void HandleBlocked(Instant release_time);
  // Bulk waits for GetMeasuredLimit().
  void HandleBulkBlocked(Instant now);
  // Streams are refused to keep the backlog short, so the rate limits demand although nothing
  // waits.
  void HandleRefusals(Instant now) { refusal_time_ = now; }
  bool IsBlocking(Instant now) const { return now <= blocked_until_; }
  // `priority` is not bulk.
  void HandlePacketSent(Instant now, Priority priority, size_t size);
  // `loop_delay` is the mean age of feedback.
  void HandleFeedback(Instant now, const SampledLink& link, const PacketFeedback& feedback,
                      Duration loop_delay);

  // The bytes that have been sent ahead of the rate, or that a pause is likely to drain.
  double GetFifoBytes() const { return std::max(0.0, -budget_.GetTokens()); }
  Bandwidth GetRate() const { return rate_; }
  // The rate that a recent overload has shown, or at which streams are refused. It bounds bulk too.
  Bandwidth GetMeasuredLimit(Instant now) const;
  // The packets that feedback now reports may have overflowed the FIFO.
  bool WasOverloaded(Instant now) const;
  // The wait in the uplink's FIFO.
  Duration GetQueueDelay(Instant now) const;

 private:
  // The feedback that has arrived since `start_time`.
  struct Window {
    Instant start_time = kDistantPast;
    CommonDelay delay;
    double delivered_bytes = 0;
    // The part from links with a bottleneck bandwidth, and how long it takes at those rates.
    double peak_bytes = 0;
    Duration peak_time{};
  };

  // The bytes that may be sent ahead of the rate.
  double GetAllowance() const;
  void FinishWindow(Instant now, Duration loop_delay);
  // Refusals keep the load below the rate, which would therefore never rise again. So a trial lets
  // it grow until a queue forms. Call for each window without one. Returns true during a trial.
  bool UpdateTrial(Instant now);
  void HandleBusyWindow(Instant now, Duration loop_delay);
  // Holds interactive packets back for `duration`.
  void SetPause(Instant now, Duration duration, Duration loop_delay);

  TokenBucket budget_;
  // The interactive priority's share, which urgent packets do not consume.
  TokenBucket reserved_budget_;
  Bandwidth rate_ = Bandwidth::Unlimited();
  Instant refill_time_ = kDistantPast;
  Instant release_time_ = kDistantFuture;
  // How long after a release time the event loop has recently returned, at most.
  Duration lateness_{};
  // What the rate allows in one turn of the event loop, during which `now` is constant.
  double turn_bytes_ = 0;
  // Replaces the first guess while it is in use.
  std::optional<Bandwidth> learned_rate_;
  // The end of the last window that showed a queue or in which no packet was held back.
  Instant growth_start_time_ = kDistantPast;
  Instant blocked_until_ = kDistantPast;
  Instant bulk_blocked_until_ = kDistantPast;
  Instant refusal_time_ = kDistantPast;
  Instant measurement_time_ = kDistantPast;
  Instant pause_start_time_ = kDistantPast;
  // When the last pause has drained the FIFO, and when feedback will have shown that.
  Instant pause_end_time_ = kDistantPast;
  Instant next_pause_time_ = kDistantPast;

  // Of the interactive priority.
  SendHistory history_;

  Window window_;
  RateMeter delivery_rate_{100ms};
  // The mean delivery rate of the recent windows that showed no queue.
  Bandwidth carried_rate_;
  Duration queue_delay_{};
  // The consecutive windows that showed a queue.
  Instant busy_start_time_ = kDistantPast;
  double busy_bytes_ = 0;

  // The maximum of `carried_rate_` from just before the present overload on.
  Bandwidth peak_carried_rate_;
  std::optional<Bandwidth> rate_before_trial_;
  Instant trial_end_time_ = kDistantPast;
};

}  // namespace vantage
