#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "congestion/capacity_model.h"
#include "congestion/feedback_sampler.h"

namespace vantage {

// The congestion control law, for one bottleneck. Each link runs it on its path, and each node on
// the two directions of its access link. See docs/internals/congestion-control.md.
//
// The rate cycles around the capacity: it grows until a queue stands, drains that queue while it
// measures the capacity, and resumes just below it. Every sender behind a queue drains it, so the
// queue empties in each cycle however many senders there are.
class RateController {
 public:
  enum class State : uint8_t {
    // The capacity is unknown. The owner raises the rate through RaiseRate().
    kStartup,
    // A queue stands. The capacity follows the arrival rate, and the rate is below it.
    kDrain,
    // The rate is the capacity less the headroom.
    kCruise,
    // The rate grows until a queue stands.
    kProbe,
    // Draining did not shorten the queue, so it is other programs'. The rate is held.
    kCompete,
  };

  // What the owner knows about the bottleneck at the time of a sample.
  struct Conditions {
    // From a change of the rate to a sample that shows it.
    Duration loop_delay = 100ms;
    // A standing queue above this is congestion.
    Duration threshold = 1ms;
    Duration jitter{};
    // The fraction of the capacity that a dominant sender leaves free.
    double headroom = 0;
    // The sender uses nearly all of GetRate(), so that its samples test that rate.
    bool is_rate_in_use = true;
    // Multiplies the growth of the rate in kProbe.
    double growth_factor = 1;
    // The number of bulk streams, by which senders share a bottleneck.
    double weight = 1;
    BottleneckBandwidth bandwidth;
    // Vantage's packets arrive at the whole rate of the queue, so there is nobody to compete with.
    bool is_own_queue = false;
    // The samples cover all of a node's links.
    bool is_aggregate = false;
    // `bandwidth` is that of another link in almost every sample.
    bool has_many_links = false;
    // The sender paused for long enough to empty the queue, so the arrival rate is only a lower
    // bound of the capacity.
    bool has_pause = false;
    // Of an aggregate, which stays in kStartup until it is first full: the mean rate of the last
    // seconds. A token bucket's burst hardly raises it.
    Bandwidth sustained_rate;
  };

  static constexpr Bandwidth kInitialRate = Bandwidth::FromMbps(2);
  // About five packets per second, so that feedback never ends.
  static constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.064);

  void HandleSample(Instant now, PathSample sample, const Conditions& conditions);
  // The bottleneck drops packets, and delivers `delivered_rate`.
  void HandleExcessLoss(Instant now, Bandwidth delivered_rate);
  // In kStartup: a burst has passed `burst_size` bytes beyond `service_rate`, and then queued.
  void HandleQueuedBurst(Bandwidth service_rate, double burst_size);

  // Enters kStartup at `rate`.
  void Restart(Instant now, Bandwidth rate);
  // In kStartup and kProbe: the path has carried `rate` without a queue.
  void RaiseRate(Bandwidth rate);
  // Something else limits the sender, so a rate above `max_rate` would go untested.
  void LimitRate(Instant now, Bandwidth max_rate);
  // In kStartup: the path has little spare capacity left.
  void FinishStartup(Instant now);

  State GetState() const { return state_; }
  Bandwidth GetRate() const { return rate_; }
  // The sender's part of the bottleneck when that was last full.
  Bandwidth GetCapacity() const { return capacity_; }
  // The sender had most of the bottleneck then.
  bool IsDominant() const { return is_dominant_; }
  // The bottleneck passes bursts faster than its capacity, as a shaper or a policer does.
  bool HasTokenBucket() const { return model_.HasDepth() && confidence_ != Confidence::kObsolete; }
  // The capacity is well below an earlier one, to which it may return.
  bool HasDropped() const { return model_.HasDropped(); }
  // The capacity varies, and the sender is quick enough to follow it.
  bool NeedsForecast() const;
  // The whole bottleneck's rate where trains do not show it, or Bandwidth::Unlimited().
  Bandwidth GetMaxCapacity() const { return max_capacity_; }

 private:
  // In `capacity_`.
  enum class Confidence : uint8_t {
    kMeasured,
    // It is the result of one probe, which noise or other senders may have spoiled.
    kUnconfirmed,
    // More has passed since.
    kObsolete,
  };

  struct Snapshot {
    State state{};
    Bandwidth rate;
    Bandwidth capacity;
    bool is_dominant = false;
  };

  void SetState(Instant now, State state);
  void SetRate(Bandwidth rate) { rate_ = std::max(rate, kMinRate); }
  Bandwidth GetBottleneckBandwidth() const;
  // Of the full bottleneck, for all its senders together.
  Bandwidth GetServiceRate() const;
  // Empty unless trains predict the sender's varying capacity. It then follows them and needs no
  // probing.
  std::optional<Bandwidth> GetForecast() const;
  double GetHeadroom() const;
  bool HasAccessLinkDropped() const { return conditions_.is_aggregate && model_.HasDropped(); }

  void SubtractDelayFloor(Instant now, PathSample& sample);
  void UpdateWithoutQueue(Instant now, const PathSample& sample);
  // Returns the relative growth of the rate per second.
  double ComputeGrowth() const;
  // More has passed than a token bucket of the measured capacity can explain.
  bool HasExceededCapacity() const;
  bool HasSpareCapacity(Instant now) const;
  void ResumeStartup(Instant now);

  void StartDrain(Instant now, const PathSample& sample);
  void UpdateDrain(Instant now, const PathSample& sample);
  void FinishDrain(Instant now);
  // At the end of a drain: a burst or a stalled host caused the queue, not the rate.
  bool WasDrainSpurious(Instant now) const;
  // Accepts `capacity_` as a measurement.
  void StartCruise(Instant now);
  // `is_new_drop` is true if the measurement is an access link's first since a drop in capacity.
  void UpdateBucketModel(bool is_new_drop);

  void TrackShrinking(Instant now, const PathSample& sample);
  Bandwidth GetCompetingFloor() const;
  void UpdateCompetition(Instant now, const PathSample& sample);

  Conditions conditions_;
  State state_ = State::kStartup;
  bool is_dominant_ = false;
  Confidence confidence_ = Confidence::kMeasured;
  // During the current drain.
  bool has_overflowed_ = false;
  // The current drain's queue appeared in one step and did not grow further.
  bool is_queue_abrupt_ = false;
  // An access link served that queue at its known capacity, so probing on would only use headroom.
  bool has_confirmed_capacity_ = false;
  Duration max_standing_delay_{};
  Instant state_start_time_ = kDistantPast;
  Bandwidth rate_ = kInitialRate;
  Bandwidth capacity_ = kInitialRate;
  Bandwidth max_capacity_ = Bandwidth::Unlimited();
  Snapshot before_drain_;
  CapacityModel model_{kMinRate};

  Instant last_dominant_time_ = kDistantPast;
  Duration cruise_duration_{};
  Instant cruise_end_time_ = kDistantPast;

  // The mean rate of recent samples without a queue, and its slowly decaying maximum.
  Bandwidth carried_rate_;
  Bandwidth max_carried_rate_;
  // The part of every sample's delay that draining has not removed: an error of the base delay.
  Duration delay_floor_{};
  Duration previous_delay_{};
  // The largest rise between two samples since the queue passed the threshold.
  Duration max_delay_step_{};
  // The longest queue since `last_shrink_time_`.
  Duration peak_delay_{};
  Instant last_shrink_time_;
  Instant last_long_queue_time_;
};

}  // namespace vantage
