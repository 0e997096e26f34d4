#pragma once

#include "base/ring_queue.h"
#include "base/units.h"

namespace vantage {

// Records when datagrams left the host well after the time that they carry, because the process was
// preempted in between. Their delay would otherwise look like a queue on every link at once.
class SendDelayLog {
 public:
  // The datagrams with timestamps from `first_timestamp` on had left at `departure_time`. Call in
  // time order.
  void AddBatch(Instant first_timestamp, Instant departure_time);
  // Returns an upper bound on how long a datagram with `timestamp` stayed in the host, or zero if
  // its batch was on time or has been forgotten.
  Duration GetDelay(Instant timestamp) const;

 private:
  struct Batch {
    Instant first_timestamp;
    Instant departure_time;
  };

  RingQueue<Batch> late_batches_;
};

}  // namespace vantage
