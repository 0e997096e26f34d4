#pragma once

#include <optional>

#include "base/units.h"
#include "congestion/common_delay.h"
#include "congestion/competition_detector.h"
#include "congestion/token_bucket_detector.h"

namespace vantage {

// Learns the capacity of one direction of a node's access link from the intervals in which it was
// busy, and derives a rate limit just below it.
class CapacityEstimator {
 public:
  struct Window {
    // When the window's packets were sent.
    Instant send_time;
    Duration duration{};
    Duration common_delay{};
    // See CommonDelay.
    Bandwidth peak_rate;
    bool has_many_links = false;
    // The rate at which the access link served packets.
    Bandwidth rate;
    // From a change of the limit to a window that shows it.
    Duration loop_delay{};
    // Senders were held back by the limit.
    bool is_limit_in_use = false;
    // Recent loss is too high to be random.
    bool is_overflowing = false;
    // `rate` comes from arrival times, not from what was sent.
    bool is_rate_exact = false;
  };

  void AddWindow(Instant now, const Window& window);
  // Lets the estimate grow while the limit is in use but no window has samples of several links.
  void AddUnsampledInterval(Instant now, const Window& window);

  std::optional<Bandwidth> GetCapacity() const { return capacity_; }
  // Returns the capacity less the fraction `headroom`, and less what drains the current queue.
  Bandwidth GetLimit(double headroom) const;
  // The rate at which a link may start bulk beside others that carry `rate`, while the capacity is
  // unknown. They may have filled the access link, which the link learns a round trip later.
  Bandwidth GetJoinLimit(Bandwidth rate) const;
  bool IsPoliced(Instant now) const { return token_bucket_.IsDetected(now); }
  // The capacity is the rate of a token bucket, and does not grow.
  bool IsTokenBucket(Instant now) const { return token_bucket_.GetFillRate(now).has_value(); }
  bool HasManyLinks(Instant now) const { return now < many_links_until_; }
  bool IsBusy() const { return busy_window_count_ > 0; }
  // The access link was busy within the last few seconds.
  bool IsSaturated(Instant now) const { return now - last_busy_time_ < GetHoldTime() + 3s; }

 private:
  void MeasureCapacity(Bandwidth rate, Duration duration);
  void UpdateCompetingRate(const Window& window);
  // Returns by how much `capacity` grows in a window that shows no queue.
  double ComputeGrowthFactor(const Window& window, Bandwidth capacity) const;
  Duration GetHoldTime() const;

  std::optional<Bandwidth> capacity_;
  // The capacity before it began to grow.
  Bandwidth measured_capacity_;
  // Recent busy windows, with older ones discounted.
  double busy_bytes_ = 0;
  Duration busy_duration_{};
  Bandwidth peak_rate_;
  // What the access link has recently carried without a queue.
  Bandwidth carried_rate_;
  Duration delay_floor_{};
  double drain_fraction_ = 0;
  Duration hold_time_{};
  int busy_window_count_ = 0;
  Instant last_busy_time_ = kDistantPast;
  TokenBucketDetector token_bucket_;
  CompetitionDetector competition_;
  Instant many_links_until_ = kDistantPast;
  // The capacity before other programs' traffic took a part of it.
  Bandwidth undisturbed_capacity_;
  // The lowest limit while many links compete with such traffic; otherwise zero.
  Bandwidth competing_rate_;
};

}  // namespace vantage
