#pragma once

#include <optional>

#include "base/units.h"

namespace vantage {

// Decides whether a token bucket, policer or shaper, limits an access link. Such a link passes
// packet trains at line rate, so its capacity is far below the peak rate. Separate bottlenecks that
// queue at the same time look alike, but only a bucket serves the same rate whenever it is empty.
class TokenBucketDetector {
 public:
  // Any window. `peak_rate` is zero if unknown.
  void AddWindow(Instant now, Bandwidth rate, Duration duration, Bandwidth peak_rate);
  // A window with a common queue or overflow, which was served at `rate`.
  void AddBusyWindow(Instant now, Bandwidth rate);
  // The links' common queue was short, and their loss too high to be random.
  void HandleOverflow(Instant now) { MarkDetected(now); }
  // A window with a common queue was served at `rate`, far below the peak rate.
  void AddSlowWindow(Instant now, Bandwidth rate);
  // Counts it as a detection if `capacity` repeats the last discarded one. Returns whether it did.
  bool ConfirmCapacity(Instant now, Bandwidth capacity);
  // `capacity` was measured, and then discarded because it is far below the peak rate.
  void HandleDiscardedCapacity(Bandwidth capacity) { discarded_capacity_ = capacity; }

  // Also true for a buffer of a few milliseconds.
  bool IsDetected(Instant now) const;
  // The rate at which the bucket fills, while that is certain enough not to be tested.
  std::optional<Bandwidth> GetFillRate(Instant now) const;

 private:
  void MarkDetected(Instant now);

  Instant detected_until_ = kDistantPast;
  // The rate and time of a slow window, and how many of those since then had the same rate.
  Bandwidth steady_rate_ = Bandwidth::Unlimited();
  Instant steady_since_;
  int steady_count_ = 0;
  Bandwidth discarded_capacity_ = Bandwidth::Unlimited();

  Bandwidth line_rate_;
  // The mean rate of the last seconds, and its slowly decaying maximum.
  Bandwidth sustained_rate_;
  Bandwidth max_sustained_rate_;
  // Of the last busy window.
  Bandwidth busy_rate_ = Bandwidth::Unlimited();
  Bandwidth fill_rate_ = Bandwidth::Unlimited();
  Instant fill_rate_expiry_ = kDistantPast;
};

}  // namespace vantage
