#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace vantage {

// A session's bulk rate over the last three seconds. Ages count from the latest sample, and each
// query needs at least one.
class BulkRateHistory {
 public:
  // `byte_count` is a total.
  void AddSample(Instant now, uint64_t byte_count);

  // Between `from_age` and `to_age` ago.
  Bandwidth GetRate(Duration from_age, Duration to_age = Duration::zero()) const;

 private:
  struct Sample {
    Instant time;
    uint64_t byte_count = 0;
  };

  // Returns the newest sample that is at least `age` old, or else the oldest.
  const Sample& FindSample(Duration age) const;

  // Oldest first.
  std::deque<Sample> samples_;
};

}  // namespace vantage
