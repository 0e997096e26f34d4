#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// Counts new streams by the time of their opening, over the last 3.2 s. Times may be out of order.
class ArrivalHistory {
 public:
  void AddStreams(Instant open_time, double stream_count);
  // Returns how many streams would wait at `time` in a FIFO that serves `service_rate` streams per
  // second, or 0 unless that number has kept growing; see kOverloadGrowthCount.
  double ComputeGrowingBacklog(Instant time, double service_rate) const;

 private:
  struct Bin {
    int64_t index = -1;
    double stream_count = 0;
  };

  // Returns 0 if the ring does not hold the bin with `index`.
  double GetCount(int64_t index) const;

  // A ring, by bin index.
  std::array<Bin, 32> bins_;
};

}  // namespace vantage
