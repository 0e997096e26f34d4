#include "routing/bulk_rate_history.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr Duration kMinSampleSpacing = 200ms;
constexpr Duration kHistoryLength = 3s;

}  // namespace

void BulkRateHistory::AddSample(Instant now, uint64_t sent_bytes, uint64_t received_bytes) {
  if (samples_.size() >= 2 &&
      samples_.back().time < samples_[samples_.size() - 2].time + kMinSampleSpacing) {
    samples_.pop_back();
  }
  samples_.push_back({now, sent_bytes, received_bytes});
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
  const uint64_t byte_count =
      IsPull() ? last.received_bytes - first.received_bytes : last.sent_bytes - first.sent_bytes;
  return Bandwidth::FromBytes(static_cast<double>(byte_count),
                              std::max<Duration>(last.time - first.time, 1ms));
}

bool BulkRateHistory::IsPull() const {
  return samples_.back().received_bytes - samples_.front().received_bytes >=
         samples_.back().sent_bytes - samples_.front().sent_bytes;
}

}  // namespace vantage
