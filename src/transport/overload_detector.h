#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "congestion/rate_meter.h"

namespace vantage {

// The interactive stream data of a session or a node.
struct InteractiveLoad {
  uint64_t backlog_bytes = 0;
  uint64_t sent_bytes = 0;
  RateMeter send_rate{300ms};

  void AddSentBytes(Instant now, size_t size) {
    sent_bytes += size;
    send_rate.Add(now, static_cast<double>(size));
  }
  // Positive.
  Bandwidth GetRate(Instant now) const {
    return std::max(send_rate.GetRate(now), Bandwidth::FromMbps(0.1));
  }
};

// Decides whether to refuse new streams because interactive demand exceeds a link (P5).
//
// A burst may queue for a while. Once a large backlog has persisted, streams are admitted only as
// far as their data fits a rate limit, which adapts to keep the queueing delay short. That ends
// when demand no longer fills the limit, or when the delay stays even at the lowest limit.
class OverloadDetector {
 public:
  // `delay` is a sample of the queueing delay of interactive data, on a route whose round trip is
  // otherwise `rtt`. Returns true to refuse.
  bool Update(Instant now, const InteractiveLoad& load, Duration delay, Duration rtt);
  bool IsOverloaded() const { return overload_end_ == kDistantFuture; }
  // Demand exceeds the link, and the queue has not been drained yet.
  bool IsCongested() const { return IsOverloaded() && IsDelayed(); }
  // Meaningful while Update() refuses.
  Bandwidth GetRateLimit() const { return limit_; }

 private:
  void AdaptLimit(Instant now, const InteractiveLoad& load);
  // Goes by the majority of samples, which may come from different routes.
  bool IsDelayed() const { return delayed_fraction_ > 0.5; }

  double delayed_fraction_ = 0;
  Instant delayed_since_ = kDistantFuture;
  Instant backlogged_since_ = kDistantFuture;
  // kDistantFuture during overload.
  Instant overload_end_ = kDistantPast;

  Bandwidth limit_;
  Bandwidth min_limit_;
  Bandwidth peak_limit_;
  double budget_bytes_ = 0;
  Instant update_time_;
  uint64_t update_sent_bytes_ = 0;

  Instant period_start_;
  uint64_t period_sent_bytes_ = 0;
  // The smoothed fraction of the limit that was used.
  double utilization_ = 1;
};

}  // namespace vantage
