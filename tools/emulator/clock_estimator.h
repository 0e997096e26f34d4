#pragma once

#include <deque>

#include "base/units.h"

namespace vantage::testbed {

// Estimates a reference machine's clock from request/reply exchanges, as NTP does (RFC 5905,
// section 8). Queueing only ever lengthens an exchange, so the estimate is a line through the
// fastest exchange of the older and of the newer half of a sliding window.
class ClockEstimator {
 public:
  // `sent` and `received` are local times; `reference` is the time that the reply carried.
  void AddExchange(Instant sent, Instant reference, Instant received);

  size_t GetSampleCount() const { return samples_.size(); }
  // Returns reference time minus local time at the local time `now`; zero without samples.
  Duration GetOffset(Instant now) const;
  // Returns a bound on the error that asymmetric transit can cause.
  Duration GetErrorBound() const { return anchor_.round_trip / 2; }

 private:
  struct Sample {
    Instant time;
    Duration offset{};
    Duration round_trip{};
  };

  std::deque<Sample> samples_;
  Sample anchor_;
  double drift_ = 0;
};

}  // namespace vantage::testbed
