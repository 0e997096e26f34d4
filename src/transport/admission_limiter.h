#pragma once

#include <cstdint>

#include "base/units.h"

namespace vantage {

// The interactive stream data of a session or a node.
struct InteractiveLoad {
  uint64_t backlog_bytes = 0;
  // What has passed the bottleneck, in total.
  uint64_t carried_bytes = 0;
};

// While one bottleneck is overloaded, admits streams at a rate that keeps its queue short, until
// the offered streams fit the rate that it has carried. See journal/overload.md.
class AdmissionLimiter {
 public:
  // Call for each new stream, also outside an overload. `offered_count` includes the streams that
  // only its opener has seen since its previous one.
  void AddOfferedStreams(Instant now, double offered_count, const InteractiveLoad& load);
  // Call for each of them that is not refused.
  void AddAdmittedStream() { ++averages_.admitted_count; }

  // Begins an overload, or begins it again. `capacity` is a payload rate.
  void Start(Instant now, Bandwidth capacity);
  void Stop() { is_started_ = is_draining_ = false; }
  bool IsStarted() const { return is_started_; }
  // From Start() until AdaptLimit(): the queue from before the refusals has not emptied yet.
  bool IsDraining() const { return is_draining_; }
  // IsStarted(), and the offered streams still exceed the capacity.
  bool IsOverloaded(Instant now) const;

  // Adapts the limit to the bottleneck's queueing delay outside this node. `rtt` excludes that.
  void AdaptLimit(Instant now, Duration network_delay, Duration rtt);
  // Returns false if one more stream would exceed the limit, or wait behind `queued_bytes`.
  bool TryReserve(Instant now, uint64_t queued_bytes, Duration rtt);

  // The time until a change of the limit shows in the delay.
  static Duration GetPeriod(Duration rtt);
  Bandwidth GetCapacity() const { return is_started_ ? capacity_ : GetCarriedRate(); }
  Bandwidth GetCarriedRate() const;
  // The fraction of the offered streams that fits the limit: 0 while draining, and else up to 1.
  double GetAdmissibleFraction() const;
  // When a queue last showed the bottleneck.
  Instant GetLastQueueTime() const { return last_queue_time_; }

 private:
  // Each is a sum that decays exponentially, which is a rate times the time constant.
  struct Averages {
    double offered_count = 0;
    double admitted_count = 0;
    double written_bytes = 0;
    double carried_bytes = 0;
  };
  struct Period {
    Instant start_time = kDistantPast;
    Duration delay_sum{};
    int sample_count = 0;
  };

  double GetMeanStreamSize() const;

  Averages averages_;
  Instant sample_time_ = kDistantPast;
  InteractiveLoad previous_load_;

  bool is_started_ = false;
  bool is_draining_ = false;
  Bandwidth capacity_;
  // The payload rate for which streams are admitted.
  Bandwidth limit_;
  // When the streams admitted so far will have been carried, at `limit_`.
  Instant finish_time_ = kDistantPast;
  // Doubles in each period that forms no queue at the highest limit, since the capacity has risen.
  double step_factor_ = 1;
  Instant last_queue_time_ = kDistantPast;
  Period period_;
};

}  // namespace vantage
