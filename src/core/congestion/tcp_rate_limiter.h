#pragma once

#include <cstdint>

#include "base/units.h"
#include "congestion/long_queue_drain.h"

namespace vantage {

// Caps the rate of a TCP connection of bulk, so that it keeps the bottleneck's queue short. BBR
// alone keeps about a round trip of queue. If the cap does not shorten the queue, that belongs to
// other programs or to jitter, and the kernel's controller is left to compete, within the limits
// of a LongQueueDrain. See journal/tcp_links.md.
class TcpRateLimiter {
 public:
  // The kernel's measurements, which no retransmission distorts.
  struct Sample {
    Duration rtt{};
    Duration min_rtt{};
    // A total, with the bytes behind a lost segment.
    uint64_t delivered_bytes = 0;
    uint64_t retransmitted_bytes = 0;
  };

  bool IsSampleDue(Instant now) const { return now >= next_sample_time_; }
  // Call while the connection sends bulk. Returns the cap, which may be unlimited.
  Bandwidth AddSample(Instant now, const Sample& sample);

 private:
  void UpdateCap(Instant now, const Sample& sample);
  void MeasureRate(Bandwidth rate);
  void HandleQueue(Instant now, Duration queue, Duration interval);

  LongQueueDrain drain_;
  Duration previous_rtt_{};
  // The start of the interval, and the lowest round trip since.
  Instant sample_time_ = kDistantPast;
  Duration lowest_rtt_ = Duration::max();
  Instant next_sample_time_ = kDistantPast;
  // The lowest smoothed round trip, which unlike Sample::min_rtt includes the mean of the jitter.
  Duration base_rtt_ = Duration::max();
  uint64_t delivered_bytes_ = 0;
  uint64_t retransmitted_bytes_ = 0;
  // Averaged over a few intervals and over many, and the slowly decaying maximum of the latter.
  Bandwidth delivery_rate_;
  Bandwidth mean_rate_;
  Bandwidth peak_rate_;
  Bandwidth cap_ = Bandwidth::Unlimited();
  int interval_count_ = 0;
  // Consecutive intervals without a queue, and with one.
  int empty_count_ = 0;
  int queue_count_ = 0;
  Instant competition_end_time_ = kDistantPast;
  Instant overflow_end_time_ = kDistantPast;
};

}  // namespace vantage
