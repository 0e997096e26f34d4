#pragma once

#include <cstdint>

#include "base/units.h"
#include "transport/admission_limiter.h"

namespace vantage {

// Admission control for a bottleneck whose queue is in this node: refuses new streams while
// interactive demand exceeds it (P5). See journal/overload.md.
//
// The backlog of a burst shrinks, and that of an overload grows. Once it has kept growing, an
// AdmissionLimiter decides.
class OverloadDetector {
 public:
  struct Sample {
    InteractiveLoad load;
    // The part of `load.backlog_bytes` that waits for this bottleneck.
    uint64_t queued_bytes = 0;
    // The bottleneck's queueing delay outside this node, and the round trip without it.
    Duration network_delay{};
    Duration rtt{};
    // See AdmissionLimiter::AddOfferedStreams().
    double offered_count = 1;
  };

  // Call once for each new stream. Returns false to refuse it.
  bool AdmitStream(Instant now, const Sample& sample);
  bool IsOverloaded(Instant now) const { return limiter_.IsOverloaded(now); }
  // The fraction of its streams that an opener should send, so that it refuses most of the excess
  // itself. It is 1 without an overload.
  double GetOpenFraction(Instant now, uint64_t queued_bytes) const;
  // The payload rate that the bottleneck has carried.
  Bandwidth GetCapacity() const { return limiter_.GetCapacity(); }
  // Demand fills a queue, so redundancy would only add to the wait.
  bool IsCongested(Instant now, uint64_t queued_bytes) const;

 private:
  // The start of an interval.
  struct Checkpoint {
    Instant time = kDistantPast;
    uint64_t carried_bytes = 0;
    uint64_t queued_bytes = 0;
  };

  void UpdateBusyTime(Instant now, const Sample& sample);
  void DetectOverload(Instant now, const Sample& sample);
  void HandleDraining(Instant now, const Sample& sample);
  // Starts the limiter with the rate that has been carried since `growth_`.
  void MeasureCapacity(Instant now, const InteractiveLoad& load);
  // True if `queued_bytes` are more than the fluctuation of a demand that fits.
  bool IsQueueLong(uint64_t queued_bytes) const;
  // How long `queued_bytes` take to leave at the recent sending rate.
  Duration GetWait(uint64_t queued_bytes) const;

  AdmissionLimiter limiter_;
  Sample previous_;
  // The queue has not been empty since then.
  Instant busy_start_time_;

  Checkpoint interval_;
  // The start of the intervals that `growth_count_` counts; in an overload, the start of the
  // capacity's measurement.
  Checkpoint growth_;
  int growth_count_ = 0;
  // The queue from before the refusals has not emptied yet.
  bool is_draining_ = false;
};

}  // namespace vantage
