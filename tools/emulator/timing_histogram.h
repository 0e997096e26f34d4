#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/units.h"

namespace vantage::testbed {

// Distribution of non-negative durations in constant memory. Quantiles have a resolution of 10 us
// and saturate at 100 ms; the maximum is exact. AddSample() may be called from any thread.
class TimingHistogram {
 public:
  void AddSample(Duration value) {
    ++counts_[std::min(static_cast<size_t>(value / kBinWidth), kBinCount - 1)];
    for (Duration max = max_; value > max && !max_.compare_exchange_weak(max, value);) {
    }
  }
  void Clear() {
    std::ranges::for_each(counts_, [](std::atomic<uint64_t>& count) { count = 0; });
    max_ = 0ns;
  }

  // Returns the upper edge of the bin that holds the quantile, or zero without samples.
  Duration GetQuantile(double fraction) const {
    const double rank =
        fraction * static_cast<double>(std::accumulate(counts_.begin(), counts_.end(), 0ULL));
    size_t bin_count = 0;
    for (uint64_t cumulative = 0; static_cast<double>(cumulative) < rank; ++bin_count) {
      cumulative += counts_[bin_count];
    }
    return std::min(GetMax(), kBinWidth * static_cast<int64_t>(bin_count));
  }
  Duration GetMax() const { return max_; }

 private:
  static constexpr Duration kBinWidth = 10us;
  static constexpr size_t kBinCount = 10'000;

  std::vector<std::atomic<uint64_t>> counts_ = std::vector<std::atomic<uint64_t>>(kBinCount);
  std::atomic<Duration> max_ = 0ns;
};

}  // namespace vantage::testbed
