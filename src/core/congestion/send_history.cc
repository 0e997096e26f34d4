#include "congestion/send_history.h"

#include <algorithm>

namespace vantage {

void SendHistory::AddBytes(Instant now, size_t size) {
  AdvanceBins(now);
  GetBin(bin_index_) += static_cast<float>(size);
}

double SendHistory::ComputeFifoBytes(Instant now, Bandwidth capacity) {
  AdvanceBins(now);
  double fifo_bytes = 0;
  for (int64_t index = bin_index_ - std::ssize(bins_) + 1; index <= bin_index_; ++index) {
    const Duration duration = std::min(kBinDuration, now - Instant(index * kBinDuration));
    fifo_bytes = std::max(0.0, fifo_bytes + GetBin(index) - capacity.GetBytesIn(duration));
  }
  return fifo_bytes;
}

void SendHistory::AdvanceBins(Instant now) {
  const int64_t index = now.time_since_epoch() / kBinDuration;
  bin_index_ = std::max(bin_index_, index - std::ssize(bins_));
  while (bin_index_ < index) {
    GetBin(++bin_index_) = 0;
  }
}

}  // namespace vantage
