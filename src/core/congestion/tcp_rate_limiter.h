#pragma once

#include <cstdint>

#include "base/units.h"

namespace vantage {

// Caps the rate of a TCP connection of bulk, so that it keeps the bottleneck's queue short. BBR
// alone keeps about a round trip of queue. If the cap does not shorten the queue, that belongs to
// other programs or to jitter, and the kernel's controller is left to compete. See
// journal/tcp_links.md.
class TcpRateLimiter {
 public:
  // The kernel's measurements, which no retransmission distorts.
  struct Sample {
    Duration rtt{};
    Duration min_rtt{};
    // A total, with the bytes behind a lost segment.
    uint64_t delivered_bytes = 0;
  };

  bool IsSampleDue(Instant now) const { return now >= next_sample_time_; }
  // Call while the connection sends bulk. Returns the cap, which may be unlimited.
  Bandwidth AddSample(Instant now, const Sample& sample);

 private:
  void HandleQueue(Instant now, Duration queue, Duration interval);

  Instant sample_time_ = kDistantPast;
  Instant next_sample_time_ = kDistantPast;
  uint64_t delivered_bytes_ = 0;
  Bandwidth delivery_rate_;
  Bandwidth cap_ = Bandwidth::Unlimited();
  int empty_count_ = 0;
  // When the present queue formed, and the delivery rate then.
  Instant queue_start_time_ = kDistantFuture;
  Bandwidth queue_start_rate_;
  Instant competition_end_time_ = kDistantPast;
};

}  // namespace vantage
