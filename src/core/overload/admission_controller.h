#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/units.h"
#include "wire/circuit_frames.h"

namespace vantage {

// Admission control for one bottleneck, be it a route, an access link or a CPU (P5).
//
// It admits everything until streams have kept arriving faster than the bottleneck serves them,
// which a burst does not do. It then admits nothing until the queue has drained, and from there on
// the rate that keeps the queue short, until the offered streams fit. See
// docs/internals/overload.md.
class AdmissionController {
 public:
  // Poisson arrivals of 10 KB replies at 70% utilization queue this much once in a thousand.
  static constexpr double kLongQueueBytes = 100'000;
  // A shorter wait is no overload, however many bytes it is on a fast link.
  static constexpr Duration kLongQueueWait = 50ms;

  // The bottleneck's state when a stream arrives.
  struct Sample {
    // Totals: streams, the bytes that they have asked for, and the bytes that have passed.
    struct Totals {
      double stream_count = 0;
      double demanded_bytes = 0;
      double carried_bytes = 0;
    } totals;
    // The rate at which the bottleneck serves a standing queue, or nothing if none stands.
    std::optional<Bandwidth> service_rate;
    // What waits for the bottleneck. If `is_queue_hidden`, more may wait where it cannot be seen.
    double queued_bytes = 0;
    bool is_queue_hidden = false;
    // The queueing delay that the limit keeps short, and the round trip without it.
    Duration delay{};
    Duration rtt{};
    // Independent openers send the load, so a short queue forms by chance below the capacity.
    bool has_random_arrivals = false;
    // The total that has passed in all priorities, bulk included, or zero if that is unknown.
    double total_bytes = 0;
    // What has been deducted from `service_rate` for the later data of open streams.
    Bandwidth open_stream_rate;
    // See GapController. Zero if openers get no gaps.
    Duration open_gap{};
  };

  // The streams that one arrival stands for.
  struct Arrival {
    // How long they waited at the bottleneck before this node saw them.
    Duration age{};
    double opened_count = 1;
    // Refused by their opener.
    double refused_count = 0;
    // Their openers have seen that the demand is no burst.
    bool is_sustained = false;
    // Their openers keep refusing streams by themselves, so even a short queue is an overload.
    bool is_overflowing = false;
    // A stall of the host has delayed the last streams, which therefore seem to arrive faster.
    bool follows_stall = false;
  };

  // See Tuning::queue_time_admission for `uses_queue_time`.
  explicit AdmissionController(Bottleneck bottleneck, bool uses_queue_time = false)
      : bottleneck_(bottleneck), uses_queue_time_(uses_queue_time) {}

  // Call once for each new stream, also outside an overload.
  void AddArrival(Instant now, const Arrival& arrival, const Sample& sample);
  // May follow AddArrival(). Returns false if the stream exceeds the limit or would meet a queue.
  // One that `is_within_share` (see FairShare) is admitted regardless, at the expense of later
  // ones.
  bool TryAdmit(Instant now, const Sample& sample, bool is_within_share = false);

  bool IsOverloaded(Instant now) const;
  bool IsDraining(Instant now) const { return now < drain_end_time_; }
  // The overload has just begun, so only openers should refuse streams.
  bool IsInGracePeriod(Instant now) const {
    return state_ == State::kDraining && now < grace_end_time_;
  }
  // What openers should apply, so that they refuse most of the excess themselves.
  OpenLimitFrame GetOpenLimit(Instant now) const;
  // The mean time between two streams at the limit.
  Duration GetStreamInterval() const { return limit_.GetTransferTime(GetMeanStreamSize()); }
  // Demand fills a queue, so redundancy would only add to the wait.
  bool IsCongested(Instant now, double queued_bytes) const;

 private:
  enum class State : uint8_t { kOpen, kDraining, kLimiting };

  // What has arrived in an interval.
  struct Bin {
    float stream_count = 0;
    float byte_count = 0;
  };

  void TrackIncast(Instant now, const Sample& sample);
  void ApplyQueueTimeRule(Instant now, const Sample& sample, Bandwidth service_rate);
  void UpdateAverages(Instant now, const Sample& sample);
  // Open streams may have caused the overload, and no admission shows that their load has ended.
  void ForgetEndedLoad(Instant now, const Sample& sample);
  void RecordArrivals(Instant open_time, const Bin& arrivals);
  // Of the `bin_count` bins before `end_index`.
  Bin SumArrivals(int64_t end_index, int bin_count) const;
  void DetectOverload(Instant now, const Arrival& arrival, const Sample& sample,
                      Bandwidth service_rate);
  void StartDraining(Instant now, const Sample& sample, Bandwidth service_rate,
                     double queued_bytes);
  void StartPeriod(Instant now, const Sample& sample);
  void AdaptLimit(Instant now, const Sample& sample);
  void RaiseLimit(double growth, const Sample& sample, bool has_random_arrivals);

  // The overload began with a drop in capacity, and the limit has not been restored.
  bool HasCapacityDropped() const;
  // A route has recovered from a dip, and has room for its usual load at the offered rate of
  // streams.
  bool HasRouteRecovered() const;
  // Returns the mean delay of the period that ends now above which the limit decreases.
  Duration GetPeriodTargetDelay(Instant now, const Sample& sample) const;
  // The overload began with a drop in capacity, and `delay` is as short as it was before that.
  bool MayDropHaveEnded(Duration delay, Duration target_delay) const;
  bool ExceedsCapacity(Instant now) const;
  double GetMeanStreamSize() const;
  Bandwidth GetOfferedRate(Instant now) const;
  Bandwidth GetCarriedRate() const;

  Bottleneck bottleneck_;
  bool uses_queue_time_;
  State state_ = State::kOpen;

  // Each is a sum that decays exponentially, which is a rate times the time constant.
  Sample::Totals averages_;
  // The streams and their demand again, which here decay however few they are.
  Sample::Totals recent_;
  Instant last_stream_time_ = kDistantPast;
  double offered_count_ = 0;
  Sample::Totals previous_totals_;
  Instant sample_time_ = kDistantPast;
  // A ring of consecutive intervals.
  std::array<Bin, 32> arrival_bins_{};
  int64_t newest_bin_index_ = 0;

  // A queue has stood since then, and the delay at that time.
  Instant busy_start_time_ = kDistantFuture;
  Duration idle_delay_{};
  // The last sample of a downlink without a queue.
  Instant empty_time_ = kDistantPast;
  // With `uses_queue_time_`: every sample since then has shown a long wait.
  Instant long_wait_start_time_ = kDistantFuture;
  Instant long_incast_start_time_ = kDistantFuture;
  Instant drain_end_time_ = kDistantPast;
  Bandwidth capacity_;
  // The service rate of the last drain, from which `capacity_` may have risen.
  Bandwidth drain_rate_;
  // The part of that drain's Sample::open_stream_rate that has not been returned to `capacity_`.
  Bandwidth open_stream_rate_;
  // The means of the last seconds without a queue before the overload.
  Bandwidth usual_rate_;
  double usual_offered_count_ = 0;
  Duration usual_delay_{};
  // A queue of this overload was served at less than `usual_rate_`.
  bool was_below_usual_rate_ = false;
  Instant grace_end_time_ = kDistantPast;
  // The rate for which streams are admitted, and when those admitted so far will have passed at it.
  Bandwidth limit_;
  // Of the capacity, when the present drain began. The first service rates can be far too low.
  double drain_limit_fraction_ = 1;
  Instant finish_time_ = kDistantPast;
  // Doubles in each period that forms no queue at the highest limit, since the capacity has risen.
  double step_factor_ = 1;
  Instant last_queue_time_ = kDistantPast;
  Instant last_overflow_time_ = kDistantPast;
  // The delay samples since the limit last changed.
  Instant period_start_time_ = kDistantPast;
  double period_start_bytes_ = 0;
  Bandwidth previous_total_rate_;
  Duration delay_sum_{};
  int delay_count_ = 0;
  Duration previous_delay_{};
};

}  // namespace vantage
