#pragma once

#include <functional>
#include <utility>

#include "base/timer.h"
#include "membership/member_store.h"

namespace vantage {

// Decides when an office looks for what a retired one has signed: periodically, and soon after an
// office is retired, or revoked with `keeps_changes`.
class AdoptionTimer {
 public:
  // `members` must not add a revocation after the timer's destruction.
  AdoptionTimer(Runtime& runtime, MemberStore& members, std::function<void()> callback)
      : runtime_(runtime), timer_(runtime, [this, callback = std::move(callback)] {
          timer_.ArmCoarselyAfter(kInterval);
          callback();
        }) {
    timer_.ArmCoarselyAfter(kInterval);
    members.AddRevocationCallback([this](const Revocation& revocation) {
      if (revocation.is_retirement || revocation.keeps_changes) {
        ArmSoon();
      }
    });
  }

  // The signers draw different delays, so few of them compete.
  void ArmSoon() { timer_.ArmAfter(runtime_.GetRandom().DrawInterval(kMeanDelay)); }

 private:
  static constexpr Duration kInterval = 5s;
  static constexpr Duration kMeanDelay = 200ms;

  Runtime& runtime_;
  Timer timer_;
};

}  // namespace vantage
