#pragma once

#include "directory/replica.h"

namespace vantage {

// Whether a home has been in contact with an office recently enough to know every revocation that
// is older than 10 s. Offices push revocations over their links, so a link that is up suffices.
class OfficeLease {
 public:
  static constexpr Duration kDuration = 10s;

  OfficeLease(const ControlContext& context, const Replica& replica)
      : context_(context), replica_(replica) {}

  // Always true at an office, which must serve while the others are down.
  bool IsValid() const;
  // A ready office had no further revocation at `time`. Ends an override.
  void Renew(Instant time) { expiry_ = time + kDuration; }
  // The administrator's statement that no office is left to hear from.
  void Override() { expiry_ = kDistantFuture; }

 private:
  const ControlContext& context_;
  const Replica& replica_;
  Instant expiry_ = kDistantPast;
};

}  // namespace vantage
