#pragma once

#include "base/units.h"

namespace vantage {

// Decides whether a token bucket, policer or shaper, limits an access link. Such a link passes
// packet trains at line rate, so its capacity is far below the peak rate. Separate bottlenecks that
// queue at the same time look alike, but only a bucket serves the same rate whenever it is empty.
class TokenBucketDetector {
 public:
  // The links' common queue was short, and their loss too high to be random.
  void HandleOverflow(Instant now) { MarkDetected(now); }
  // A window with a common queue was served at `rate`, far below the peak rate.
  void AddSlowWindow(Instant now, Bandwidth rate);
  // Returns true, and counts that as a detection, if `capacity` repeats the last discarded one.
  bool ConfirmCapacity(Instant now, Bandwidth capacity);
  // `capacity` was measured, and then discarded because it is far below the peak rate.
  void HandleDiscardedCapacity(Bandwidth capacity) { discarded_capacity_ = capacity; }

  bool IsDetected(Instant now) const { return now < detected_until_; }

 private:
  void MarkDetected(Instant now);

  Instant detected_until_ = kDistantPast;
  // The rate and time of a slow window, and how many of those since then had the same rate.
  Bandwidth steady_rate_ = Bandwidth::Unlimited();
  Instant steady_since_;
  int steady_count_ = 0;
  Bandwidth discarded_capacity_ = Bandwidth::Unlimited();
};

}  // namespace vantage
