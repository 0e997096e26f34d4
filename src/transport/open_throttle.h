#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "wire/circuit_frames.h"

namespace vantage {

// Makes the opener of a session refuse streams on behalf of an overloaded responder, so that they
// cost the responder nothing and their refusal takes no round trip.
class OpenThrottle {
 public:
  // Whatever the limit, one stream opens in this time. It reports the refusals and fetches a newer
  // limit.
  static constexpr Duration kProbeInterval = 1s;

  // Call for each packet that could carry a limit. One without a limit ends the previous limit.
  void SetLimit(Instant now, const std::optional<OpenLimitFrame>& limit);
  const OpenLimitFrame& GetLimit() const { return limit_; }

  // Call once for each new stream. Returns false to refuse it. Admissions are evenly spaced.
  bool AdmitStream(Instant now);
  uint64_t GetRefusalCount() const { return refusal_count_; }
  // The responder may not know of the last refusal yet.
  bool HasRecentRefusal(Instant now) const;

 private:
  OpenLimitFrame limit_;
  Instant limit_time_ = kDistantPast;
  Instant last_admission_time_ = kDistantPast;
  // In streams, below 1. Starts in the middle, so that an opener with few streams is not biased.
  double credit_ = 0.5;
  uint64_t refusal_count_ = 0;
  Instant last_refusal_time_ = kDistantPast;
};

}  // namespace vantage
