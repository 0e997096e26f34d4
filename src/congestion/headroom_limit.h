#pragma once

#include <optional>

#include "congestion/feedback_sampler.h"

namespace vantage {

// Holds a link that has its narrowest hop to itself just under that hop's capacity. This removes
// the standing queue that delay control needs as its signal, and keeps a token bucket full for the
// next burst. The link returns to delay control at intervals, to measure the capacity again.
class HeadroomLimit {
 public:
  // Call for every sample. `is_full` is true if a queue stood and the link's own controller set the
  // rate. `target_delay` is that controller's.
  void AddSample(Instant now, const PathSample& sample, bool is_full, Duration target_delay,
                 const PathProperties& path);
  void Release() { *this = {}; }

  bool IsActive(Instant now) const { return now < end_time_; }
  // Bandwidth::Unlimited() unless active.
  Bandwidth GetRate(Instant now) const;

 private:
  // Returns the capacity once the link has been full for long enough.
  std::optional<Bandwidth> MeasureCapacity(const PathSample& sample, Duration jitter);

  // The first sample of the current full period, and the time of the latest.
  std::optional<PathSample> first_;
  Instant last_full_time_;

  Bandwidth capacity_;
  Instant end_time_ = kDistantPast;
  bool has_peak_rate_risen_ = false;
  bool is_token_bucket_ = false;
};

}  // namespace vantage
