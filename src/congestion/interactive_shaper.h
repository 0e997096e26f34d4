#pragma once

#include <array>
#include <optional>

#include "congestion/capacity_estimator.h"
#include "congestion/packet_feedback.h"
#include "congestion/token_bucket.h"

namespace vantage {

// Keeps a node's interactive packets from filling its uplink's FIFO, so that an overload queues in
// the node, where it is measured and where refusals pass it. See journal/overload.md.
//
// The capacity that bulk has learned is only its first guess. A flood can fill the FIFO within a
// round trip, before any capacity is known, and an estimate that is too low would look like an
// overload. So the rate rises while it holds packets back and no queue forms, and falls to the rate
// at which feedback arrives while one stands.
class InteractiveShaper {
 public:
  // `uplink_limit` is the rate of all lanes together.
  void Refill(Instant now, Bandwidth uplink_limit);
  Instant GetReleaseTime() const { return budget_.GetReleaseTime(); }
  // Interactive packets wait for the release time, and will have left by `end_time`.
  void HandleBlocked(Instant end_time) { blocked_until_ = end_time; }
  void HandlePacketSent(Instant now, size_t size);
  // `loop_delay` is the mean age of feedback.
  void HandleFeedback(Instant now, const SampledLink& link, const PacketFeedback& feedback,
                      Duration loop_delay);

  // The interactive bytes that wait for the uplink: those in its FIFO, and `backlog_bytes` if this
  // shaper is what holds them back.
  uint64_t GetQueuedBytes(Instant now, uint64_t backlog_bytes) const;
  // The wait in the uplink's FIFO.
  Duration GetQueueDelay(Instant now) const;

 private:
  static constexpr Duration kBinDuration = 20ms;

  // The feedback that has arrived since `start_time`.
  struct Window {
    Instant start_time = kDistantPast;
    CommonDelay delay;
    double delivered_bytes = 0;
    // The part from links with a peak rate, and how long it takes at those rates.
    double peak_bytes = 0;
    Duration peak_time{};
    Bandwidth max_peak_rate;
  };

  void AdvanceBins(Instant now);
  void FinishWindow(Instant now, Duration loop_delay);
  void HandleBusyWindow(Instant now, Duration loop_delay);
  double ComputeFifoBytes(Instant now, Bandwidth capacity) const;

  TokenBucket budget_;
  Bandwidth rate_ = Bandwidth::Unlimited();
  // Replaces the first guess while it is in use.
  std::optional<Bandwidth> learned_rate_;
  // The highest peak rate of a link, which the uplink carries at least.
  Bandwidth peak_rate_;
  Instant blocked_until_ = kDistantPast;
  Instant measurement_time_ = kDistantPast;
  // When the last pause has drained the FIFO, and when feedback will have shown that.
  Instant pause_end_time_ = kDistantPast;
  Instant next_pause_time_ = kDistantPast;

  // The bytes sent in each recent interval, in a ring that ends at `bin_index_`.
  std::array<float, 64> bins_{};
  int64_t bin_index_ = 0;

  Window window_;
  Duration queue_delay_{};
  // The consecutive windows that showed a queue.
  Instant busy_start_time_ = kDistantPast;
  double busy_bytes_ = 0;
};

}  // namespace vantage
