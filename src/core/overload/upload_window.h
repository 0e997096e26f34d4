#pragma once

#include <algorithm>
#include <utility>

#include "base/rate_meter.h"
#include "base/units.h"

namespace vantage {

// Bounds what one opener adds to an incast at its responder, which sees uploads only after they
// have crossed the queue. The openers' delivery rates add up to the responder's capacity, so their
// windows bound the wait. See docs/internals/overload.md.
class UploadWindow {
 public:
  // More than the requests for lookups that are in flight at once.
  static constexpr double kMinUploadBytes = 5000;

  // The responder has announced an incast that queues for `delay`. A short queue forms by chance
  // below the capacity, and says nothing about a burst that follows it.
  void HandleIncast(Instant now, Duration delay) {
    announcement_time_ = now;
    expiry_ = delay > kMaxChanceDelay ? now + kLifetime : expiry_;
  }
  // The route has stopped answering or has changed. That explains the outstanding bytes, unless the
  // responder is still repeating its announcement.
  void HandleRouteFault(Instant now) {
    expiry_ = now > announcement_time_ + kMaxAnnouncementGap ? kDistantPast : expiry_;
  }

  // The backlog of a failover causes a short queue too.
  void HandleRouteChange(Instant now) { route_change_time_ = now; }

  // Call once for each new stream. `outstanding_bytes` are unsent or unacknowledged.
  bool TryAdmit(Instant now, double outstanding_bytes, Bandwidth delivery_rate) {
    const Bandwidth open_rate = open_rate_.GetRate(now);
    const double usage =
        outstanding_bytes / (kMinWindowBytes + delivery_rate.GetBytesIn(kDuration));
    const bool fits = usage <= 1;
    const double cost = std::min(usage / 2, kMaxCost);
    if (fits) {
      max_allowance_ = kMinAllowance + open_rate.GetBytesIn(kDuration);
    }
    allowance_ = std::min(
        max_allowance_, allowance_ + open_rate.GetBytesIn(now - std::exchange(refill_time_, now)));
    const bool has_short_queue =
        now < announcement_time_ + kMaxAnnouncementGap && now > route_change_time_ + kLifetime;
    if (fits || (now >= expiry_ && !has_short_queue)) {
      allowance_ = max_allowance_;
    } else if (allowance_ >= cost) {
      allowance_ -= cost;
    } else {
      return false;
    }
    open_rate_.Add(now, 1);
    return true;
  }

 private:
  static constexpr Duration kLifetime = 1s;
  // Above the interval at which RecentOpeners repeats an announcement.
  static constexpr Duration kMaxAnnouncementGap = 350ms;
  static constexpr Duration kMaxChanceDelay = 50ms;
  static constexpr Duration kDuration = 500ms;
  static constexpr double kMinWindowBytes = 40'000;
  static constexpr double kMinAllowance = 1.5;
  // In streams of the allowance. One at twice the window costs 1.
  static constexpr double kMaxCost = 1.5;

  Instant announcement_time_ = kDistantPast;
  Instant route_change_time_ = kDistantPast;
  Instant expiry_ = kDistantPast;
  // Counts streams instead of bytes.
  RateMeter open_rate_{4s};
  // The streams that may open whatever the window, so that the usual ones follow a burst.
  double allowance_ = 0;
  double max_allowance_ = kMinAllowance;
  Instant refill_time_ = kDistantPast;
};

}  // namespace vantage
