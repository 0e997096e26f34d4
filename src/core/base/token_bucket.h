#pragma once

#include <algorithm>

#include "base/timer.h"
#include "base/units.h"

namespace vantage {

// A byte counter that fills at a rate. Sending may overdraw it; the sender then waits until the
// debt is repaid.
class TokenBucket {
 public:
  // Credits the time since the last call at the previous rate, then applies the new parameters.
  // Returns the bytes that overflowed `depth`.
  double Refill(Instant now, Bandwidth rate, double depth) {
    const double unclamped = tokens_ + rate_.GetBytesIn(std::min<Duration>(now - time_, 10s));
    tokens_ = std::min(unclamped, depth);
    time_ = now;
    rate_ = rate;
    return unclamped - tokens_;
  }
  void Consume(double byte_count) { tokens_ -= byte_count; }
  void SetTokens(double tokens) { tokens_ = tokens; }
  void LimitDebt(double max_debt) { tokens_ = std::max(tokens_, -max_debt); }

  double GetTokens() const { return tokens_; }
  // Returns when the debt will have fallen to `allowed_debt`, at the current rate.
  Instant GetReleaseTime(double allowed_debt = 0) const {
    const double excess = -tokens_ - allowed_debt;
    return excess <= 0 ? kDistantPast : time_ + rate_.GetTransferTime(excess) + 1ns;
  }

 private:
  double tokens_ = 0;
  Instant time_ = kDistantPast;
  Bandwidth rate_ = Bandwidth::Unlimited();
};

// Bulk leaves in batches on a grid of this period, so that one wake-up serves every link.
inline constexpr Duration kPacingTick = 1ms;

// Returns the credit that a bulk pacer keeps: one tick, and what the host's late wake-ups would
// otherwise cost. More would turn a single stall into a standing queue.
inline Duration GetPacingCredit(const Runtime& runtime) {
  return (runtime.GetBatchGrid().IsActive() ? BatchGrid::kTick : kPacingTick) +
         std::clamp<Duration>(4 * runtime.GetMeanLateness(), 600us, 8ms);
}

inline Instant RoundUpToTick(Instant time) { return RoundUpToPeriod(time, kPacingTick); }

}  // namespace vantage
