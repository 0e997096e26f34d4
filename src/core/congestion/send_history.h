#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace vantage {

// The bytes sent in the last 1.28 s, in bins of 20 ms. `now` must not decrease between calls.
class SendHistory {
 public:
  void AddBytes(Instant now, size_t size);
  // Returns what a FIFO that is served at `capacity` would hold at `now`, had it received these
  // bytes and no others.
  double ComputeFifoBytes(Instant now, Bandwidth capacity);

 private:
  static constexpr Duration kBinDuration = 20ms;

  float& GetBin(int64_t index) { return bins_[static_cast<size_t>(index) % bins_.size()]; }
  // Clears the bins that have begun since the last call.
  void AdvanceBins(Instant now);

  // A ring that ends at `bin_index_`.
  std::array<float, 64> bins_{};
  int64_t bin_index_ = 0;
};

}  // namespace vantage
