#include "transport/arrival_history.h"

#include <algorithm>

#include "transport/overload_thresholds.h"

namespace vantage {
namespace {

int64_t GetBinIndex(Instant time) { return time.time_since_epoch() / kGrowthInterval; }

}  // namespace

void ArrivalHistory::AddStreams(Instant open_time, double stream_count) {
  const int64_t index = GetBinIndex(open_time);
  bins_[static_cast<size_t>(index) % bins_.size()] = {index, GetCount(index) + stream_count};
}

double ArrivalHistory::ComputeGrowingBacklog(Instant time, double service_rate) const {
  const int64_t end_index = GetBinIndex(time);
  double backlog = 0;
  int growth_count = 0;
  for (int64_t index = end_index - std::ssize(bins_); index < end_index; ++index) {
    const double growth = GetCount(index) - (service_rate * ToSeconds(kGrowthInterval));
    backlog = std::max(0.0, backlog + growth);
    growth_count = growth > 0 ? growth_count + 1 : 0;
  }
  return growth_count >= kOverloadGrowthCount ? backlog : 0;
}

double ArrivalHistory::GetCount(int64_t index) const {
  const Bin& bin = bins_[static_cast<size_t>(index) % bins_.size()];
  return bin.index == index ? bin.stream_count : 0;
}

}  // namespace vantage
