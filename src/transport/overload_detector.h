#pragma once

#include <cstdint>

#include "base/units.h"

namespace vantage {

// The interactive stream data of a session or a node.
struct InteractiveLoad {
  uint64_t backlog_bytes = 0;
  uint64_t sent_bytes = 0;
};

// Admission control for one bottleneck: refuses new streams while interactive demand exceeds it
// (P5). See journal/overload.md.
//
// The backlog of a burst shrinks, and that of an overload grows. Once it has kept growing, streams
// are admitted at a rate that keeps both the backlog and the network's queue short, until the
// offered streams fit the rate that the bottleneck has carried.
class OverloadDetector {
 public:
  struct Sample {
    InteractiveLoad load;
    // The part of `load.backlog_bytes` that waits for this bottleneck.
    uint64_t queued_bytes = 0;
    // The bottleneck's queueing delay outside this node, and the round trip without it.
    Duration network_delay{};
    Duration rtt{};
  };

  // Call once for each new stream. Returns false to refuse it.
  bool AdmitStream(Instant now, const Sample& sample);
  bool IsOverloaded(Instant now) const;
  // The payload rate that the bottleneck has carried.
  Bandwidth GetCapacity() const { return is_overloaded_ ? capacity_ : GetSendRate(); }
  // Demand fills a queue, so redundancy would only add to the wait.
  bool IsCongested(Instant now, uint64_t queued_bytes) const;

 private:
  // Each is a sum that decays exponentially, which is a rate times the time constant.
  struct Averages {
    double offered_count = 0;
    double admitted_count = 0;
    double written_bytes = 0;
    double sent_bytes = 0;
  };
  // The start of an interval.
  struct Checkpoint {
    Instant time = kDistantPast;
    uint64_t sent_bytes = 0;
    uint64_t queued_bytes = 0;
  };

  void UpdateAverages(Instant now, const Sample& sample);
  void DetectOverload(Instant now, const Sample& sample);
  void MeasureCapacity(Instant now, const InteractiveLoad& load);
  void AdaptLimit(Instant now, const Sample& sample);
  // True if `queued_bytes` are more than the fluctuation of a demand that fits.
  bool IsQueueLong(uint64_t queued_bytes) const;
  // How long `queued_bytes` take to leave at the recent sending rate.
  Duration GetWait(uint64_t queued_bytes) const;
  double GetMeanStreamSize() const;
  Bandwidth GetSendRate() const;

  Averages averages_;
  Instant sample_time_ = kDistantPast;
  Sample previous_;
  // The queue has not been empty since then.
  Instant busy_start_time_;

  Checkpoint interval_;
  // The start of the intervals that `growth_count_` or `flood_count_` counts; in an overload, the
  // start of the capacity's measurement.
  Checkpoint growth_;
  int growth_count_ = 0;
  // Consecutive intervals that ended with a backlog behind a long queue of the network, and the
  // backlog at the end of the first.
  int flood_count_ = 0;
  uint64_t flood_start_bytes_ = 0;

  bool is_overloaded_ = false;
  // The queue from before the refusals has not emptied yet.
  bool is_draining_ = false;
  Bandwidth capacity_;
  // The payload rate for which streams are admitted.
  Bandwidth limit_;
  // When the streams admitted so far will have been sent, at `limit_`.
  Instant finish_time_ = kDistantPast;
  // Doubles in each period that forms no queue at the highest limit, since the capacity has risen.
  double step_factor_ = 1;
  // When a queue last showed the bottleneck.
  Instant last_queue_time_ = kDistantPast;
  // Of the samples since `interval_` began.
  Duration network_delay_sum_{};
  int sample_count_ = 0;
};

}  // namespace vantage
