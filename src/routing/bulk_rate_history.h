#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace vantage {

// A session's bulk rate over the last three seconds. Ages count from the latest sample, and each
// query needs at least one.
class BulkRateHistory {
 public:
  // The byte counts are totals.
  void AddSample(Instant now, uint64_t sent_bytes, uint64_t received_bytes);

  // In the busier direction, between `from_age` and `to_age` ago.
  Bandwidth GetRate(Duration from_age, Duration to_age = Duration::zero()) const;
  // True if the session has received at least as much as it has sent.
  bool IsPull() const;

 private:
  struct Sample {
    Instant time;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
  };

  // Returns the newest sample that is at least `age` old, or else the oldest.
  const Sample& FindSample(Duration age) const;

  // Oldest first.
  std::deque<Sample> samples_;
};

}  // namespace vantage
