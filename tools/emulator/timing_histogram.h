#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <numeric>
#include <vector>

#include "base/units.h"

namespace vantage::testbed {

// Distribution of non-negative durations in constant memory. Quantiles have a resolution of 10 us
// and saturate at 100 ms; the maximum is exact.
class TimingHistogram {
 public:
  void AddSample(Duration value) {
    ++counts_[std::min(static_cast<size_t>(value / kBinWidth), kBinCount - 1)];
    max_ = std::max(max_, value);
  }
  void Merge(const TimingHistogram& other) {
    std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
    max_ = std::max(max_, other.max_);
  }

  // Returns the upper edge of the bin that holds the quantile, or zero without samples.
  Duration GetQuantile(double fraction) const {
    const double rank = fraction * static_cast<double>(GetCount());
    size_t bin_count = 0;
    for (uint64_t cumulative = 0; static_cast<double>(cumulative) < rank; ++bin_count) {
      cumulative += counts_[bin_count];
    }
    return std::min(GetMax(), kBinWidth * static_cast<int64_t>(bin_count));
  }
  uint64_t GetCount() const { return std::accumulate(counts_.begin(), counts_.end(), 0ULL); }
  Duration GetMax() const { return max_; }

 private:
  static constexpr Duration kBinWidth = 10us;
  static constexpr size_t kBinCount = 10'000;

  std::vector<uint64_t> counts_ = std::vector<uint64_t>(kBinCount);
  Duration max_{};
};

}  // namespace vantage::testbed
