#pragma once

#include <optional>

#include "base/units.h"

namespace vantage {

// Drains a long queue at the bottleneck of a TCP connection of bulk, whatever state the kernel's
// controller is in. Such a queue multiplies the round trip of every other connection of the home,
// and with it their slow starts and timeouts.
//
// Each connection that contributes to the queue slows down, so together they drain it within a
// known time, without knowing of each other. A queue that outlasts that time is another program's.
// See journal/tcp_failover.md.
class LongQueueDrain {
 public:
  // `queue` is the excess of the round trip over its lowest value.
  void AddSample(Instant now, Duration queue, Bandwidth delivery_rate);

  // Has a value while a queue drains.
  std::optional<Bandwidth> GetCap() const { return cap_; }
  // The highest delivery rate behind the latest long queue.
  Bandwidth GetShare() const { return share_; }
  // A rate at which a sender may resume after a pause. Unlimited unless a queue was long recently.
  Bandwidth GetResumeRate(Instant now) const;
  bool IsQueueForeign(Instant now) const { return now < foreign_end_time_; }

 private:
  std::optional<Bandwidth> cap_;
  Bandwidth share_;
  Instant start_time_ = kDistantPast;
  Instant long_queue_time_ = kDistantPast;
  Instant foreign_end_time_ = kDistantPast;
};

}  // namespace vantage
