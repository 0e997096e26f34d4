#include "routing/bulk_rate_history.h"

#include <algorithm>

namespace vantage {
namespace {

// Bounds the history at 16 samples, however often the session is updated.
constexpr Duration kMinSampleSpacing = 200ms;
// kBulkRateWindow and the longest interval between updates.
constexpr Duration kHistoryLength = 3s;

}  // namespace

void BulkRateHistory::AddSample(Instant now, uint64_t byte_count) {
  if (samples_.size() >= 2 &&
      samples_.back().time < samples_[samples_.size() - 2].time + kMinSampleSpacing) {
    samples_.pop_back();
  }
  samples_.push_back({now, byte_count});
  while (samples_.size() > 2 && samples_[1].time + kHistoryLength < now) {
    samples_.pop_front();
  }
}

const BulkRateHistory::Sample& BulkRateHistory::FindSample(Duration age) const {
  const auto found = std::find_if(samples_.rbegin(), samples_.rend(), [&](const Sample& sample) {
    return sample.time + age <= samples_.back().time;
  });
  return found == samples_.rend() ? samples_.front() : *found;
}

Bandwidth BulkRateHistory::GetRate(Duration from_age, Duration to_age) const {
  const Sample& first = FindSample(from_age);
  const Sample& last = FindSample(to_age);
  return Bandwidth::FromBytes(static_cast<double>(last.byte_count - first.byte_count),
                              std::max<Duration>(last.time - first.time, 1ms));
}

}  // namespace vantage
