#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "base/units.h"
#include "overload/demand_meter.h"
#include "wire/circuit_frames.h"

namespace vantage {

// Makes the opener of a session refuse streams on behalf of an overloaded responder, so that they
// cost the responder nothing and their refusal takes no round trip.
class OpenThrottle {
 public:
  // Call for each packet that could carry a limit. One without a limit ends the previous limit.
  void SetLimit(Instant now, const std::optional<OpenLimitFrame>& limit);
  const OpenLimitFrame& GetLimit() const { return limit_; }
  // Call before AdmitStream(), with the session's DemandFrame::open_count.
  void SetOpenCount(uint64_t open_count) { open_count_ = open_count; }
  // The responder is overloaded, but has room for another stream within this member's FairShare.
  bool IsWithinShare(Instant now) const;
  // The part of its streams that the opener may send at `now`, on a route with a round trip of
  // `rtt`. It is 0 during a pause, and while an overloaded responder has stopped answering.
  double GetOpenFraction(Instant now, Duration rtt) const;

  // Call once for each new stream. Returns false to refuse it. Admissions are evenly spaced, from a
  // phase that `random` draws, so that openers with few streams are not biased.
  bool AdmitStream(Instant now, Duration rtt, RandomSource& random);
  // Counts a refusal that AdmitStream() has not made.
  void RecordRefusal();
  // Leaves out the refusals of a pause, during which the responder does not measure demand.
  uint64_t GetRefusalCount() const { return refusal_count_; }
  // The responder may not know of the last refusal yet.
  bool HasUnreportedRefusal(Instant now) const { return now < report_end_time_; }

 private:
  bool TryConsumeCredit(double fraction, RandomSource& random);
  bool TryStartGap(Instant now, RandomSource& random);

  OpenLimitFrame limit_;
  Instant limit_time_ = kDistantPast;
  // The first admission since the responder's last packet.
  Instant unanswered_since_ = kDistantFuture;
  // In streams, below 1.
  std::optional<double> credit_;
  // Nothing until the first stream after a pause.
  std::optional<Instant> gap_start_time_;
  uint64_t open_count_ = 0;
  // Has only the refusals of pauses. The responder learns of the others.
  DemandMeter demand_;
  uint64_t refusal_count_ = 0;
  Instant report_end_time_ = kDistantPast;
};

}  // namespace vantage
