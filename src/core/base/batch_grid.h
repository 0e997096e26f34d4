#pragma once

#include "base/units.h"

namespace vantage {

// The instants at which a node handles bulk while it, or the source of that bulk, is short of CPU
// time. A wake-up costs as much as ten packets, so sending, reading and acknowledging share them.
class BatchGrid {
 public:
  // A node sends bulk at this period. So does it read bulk if it relays it, or sends it fast.
  static constexpr Duration kTick = 4ms;
  // A node that is the endpoint of slower bulk reads and acknowledges it at this period.
  static constexpr Duration kReadPeriod = 8 * kTick;
  // How much later than otherwise feedback may leave.
  static constexpr Duration kMaxFeedbackDelay = 18ms;

  BatchGrid() = default;
  // `origin` differs between nodes, so that those of one machine do not all wake at once.
  explicit BatchGrid(Instant origin) : origin_(origin) {}

  void SetActive(bool is_active) { is_active_ = is_active; }
  bool IsActive() const { return is_active_; }
  // The timeouts of a circuit allow for the read period of its endpoints, but not of its relays.
  void HandleBulkRelayed(Instant now) { last_relay_time_ = now; }
  Instant GetLastRelayTime() const { return last_relay_time_; }

  // Returns `time` unless IsActive().
  Instant RoundUpToTick(Instant time) const {
    return is_active_ && time < kDistantFuture ? RoundDown(time + kTick - 1ns, kTick) : time;
  }
  Instant GetNextReadTime(Instant now) const { return RoundDown(now + kReadPeriod, kReadPeriod); }
  // Returns the last read time at which feedback that is due at `deadline` may leave.
  Instant GetFeedbackTime(Instant deadline) const {
    return RoundDown(deadline + kMaxFeedbackDelay, kReadPeriod);
  }

 private:
  Instant RoundDown(Instant time, Duration period) const {
    return time - ((time - origin_) % period);
  }

  Instant origin_;
  Instant last_relay_time_ = kDistantPast;
  bool is_active_ = false;
};

}  // namespace vantage
