#pragma once

#include "base/datagram_sink.h"
#include "base/timer.h"
#include "base/token_bucket.h"

namespace vantage {

// A limit on the rate of relayed packets. Unlimited by default.
class RateCap {
 public:
  // Packets pass while the cap is overdrawn by up to `allowed_debt`.
  RateCap(const Runtime& runtime, Duration allowed_debt)
      : runtime_(runtime), allowed_debt_(allowed_debt) {}

  void SetRate(Bandwidth rate) { rate_ = rate; }
  Bandwidth GetRate() const { return rate_; }
  // A result that is not after the current time allows a packet.
  Instant GetReleaseTime() {
    return Refill() ? budget_.GetReleaseTime(rate_.GetBytesIn(allowed_debt_)) : kDistantPast;
  }
  void Charge(size_t size) {
    if (Refill()) {
      budget_.Consume(static_cast<double>(size));
      budget_.LimitDebt(kMaxDatagramSize + rate_.GetBytesIn(kMaxDebt));
    }
  }

 private:
  // Traffic that another cap lets pass blocks this one for at most this long after it ends.
  static constexpr Duration kMaxDebt = 200ms;

  // Returns false if there is no limit.
  bool Refill() {
    if (rate_ >= Bandwidth::Unlimited()) {
      return false;
    }
    budget_.Refill(runtime_.GetNow(), rate_, rate_.GetBytesIn(GetPacingCredit(runtime_)));
    return true;
  }

  const Runtime& runtime_;
  Duration allowed_debt_;
  Bandwidth rate_ = Bandwidth::Unlimited();
  TokenBucket budget_;
};

}  // namespace vantage
