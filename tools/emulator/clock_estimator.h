#pragma once

#include <cstddef>
#include <deque>

#include "base/units.h"

namespace vantage::testbed {

// Estimates a reference machine's clock from request/reply exchanges, as NTP does (RFC 5905,
// section 8). A step of the estimate changes the delay of every path to and from this machine,
// which the programs under test take for a queue, so steadiness matters more than accuracy.
// Queueing only ever lengthens a transit, so each block of exchanges contributes its fastest
// request and its fastest reply, and the estimate is a least-squares line through the blocks.
class ClockEstimator {
 public:
  // `sent` and `received` are local times; `reference` is the time that the reply carried.
  void AddExchange(Instant sent, Instant reference, Instant received);

  // True once a block is complete.
  bool HasEstimate() const { return !blocks_.empty(); }
  // Returns reference time minus local time at the local time `now`; zero without an estimate.
  Duration GetOffset(Instant now) const;
  // Returns a bound on the error that asymmetric transit can cause.
  Duration GetErrorBound() const { return error_bound_; }

 private:
  struct Block {
    Instant first_time;
    Instant last_time;
    size_t exchange_count = 0;
    // The offset lies between these.
    Duration lower_bound = Duration::min();
    Duration upper_bound = Duration::max();

    Instant GetTime() const { return first_time + ((last_time - first_time) / 2); }
    Duration GetOffset() const { return lower_bound + ((upper_bound - lower_bound) / 2); }
  };

  void FitLine();

  Block open_block_;
  std::deque<Block> blocks_;
  Instant anchor_time_;
  Duration anchor_offset_{};
  double drift_ = 0;
  Duration error_bound_{};
};

}  // namespace vantage::testbed
