#pragma once

#include "base/ring_queue.h"
#include "scheduler/egress_scheduler.h"

namespace vantage {

// Extra copies of a circuit's sealed urgent packets. The receiver discards them by packet number.
class RepetitionQueue {
 public:
  // Schedules `copy_count` copies of `payload`, each `gap` after the one before. Returns false if
  // there is nothing to repeat or the queue is full.
  bool AddPacket(Instant now, const OutgoingPayload& payload, size_t copy_count, Duration gap);
  // Returns kDistantFuture if the queue is empty.
  Instant GetDueTime() const {
    return repetitions_.empty() ? kDistantFuture : repetitions_.front().due_time;
  }
  // Writes the copy that is due, or nothing if it no longer fits.
  void WriteCopy(Instant now, OutgoingPayload& payload);

 private:
  struct Repetition {
    Instant due_time;
    Duration gap{};
    Bytes packet;
    size_t remaining_count = 0;
    ReportUrgency urgency = ReportUrgency::kNone;
  };

  RingQueue<Repetition> repetitions_;
};

}  // namespace vantage
