#pragma once

#include <algorithm>

#include "base/token_bucket.h"

namespace vantage {

// The instants at which a node's uplink releases bulk. A longer period than kPacingTick saves
// wake-ups, and a request then waits up to one period behind a burst in the modem. See
// journal/packets_of_a_home.md.
class SendTick {
 public:
  SendTick() = default;
  // `origin` differs between nodes, so that those of one machine do not all wake at once. No
  // request of the node has a shorter round trip than `request_rtt`.
  SendTick(Instant origin, Duration request_rtt)
      : origin_(RoundUpToTick(origin)),
        period_(kPacingTick * std::clamp<int64_t>(request_rtt / (kRttPerPeriod * kPacingTick), 1,
                                                  kMaxTickCount)) {}

  bool IsLong() const { return period_ > kPacingTick; }
  Duration GetPeriod() const { return period_; }
  // Replaces GetPacingCredit().
  Duration GetCredit(const Runtime& runtime) const {
    return GetPacingCredit(runtime) + (IsInUse(runtime) ? period_ - kPacingTick : Duration());
  }
  // `time` must be before kDistantFuture.
  Instant RoundUp(const Runtime& runtime, Instant time) const {
    time = RoundUpToTick(time);
    return IsInUse(runtime) ? time + ((period_ - ((time - origin_) % period_)) % period_) : time;
  }
  // Returns `time` unless the tick is long.
  Instant RoundDown(const Runtime& runtime, Instant time) const {
    return IsInUse(runtime) ? time - ((time - origin_) % period_) : time;
  }

 private:
  static constexpr int kRttPerPeriod = 11;
  static constexpr int kMaxTickCount = 4;

  // The BatchGrid has ticks of its own.
  bool IsInUse(const Runtime& runtime) const {
    return IsLong() && !runtime.GetBatchGrid().IsActive();
  }

  Instant origin_;
  Duration period_ = kPacingTick;
};

}  // namespace vantage
