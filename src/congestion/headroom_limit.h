#pragma once

#include <optional>

#include "congestion/feedback_sampler.h"

namespace vantage {

// Holds a link that has its narrowest hop to itself just under that hop's capacity, which removes
// the standing queue that delay control needs as its signal. The link returns to delay control
// every few seconds to measure the capacity again. See journal/link_control.md.
class HeadroomLimit {
 public:
  // `is_full` is true if a queue stood and the link's own controller set the rate.
  void AddSample(Instant now, const PathSample& sample, bool is_full, const PathProperties& path);
  void Release() { *this = {}; }

  bool IsActive(Instant now) const { return now < end_time_; }
  Bandwidth GetRate(Instant now) const { return IsActive(now) ? rate_ : Bandwidth::Unlimited(); }

 private:
  // The first and the latest sample of the current full period.
  std::optional<PathSample> first_;
  Instant last_full_time_;

  Bandwidth rate_;
  Instant end_time_ = kDistantPast;
};

}  // namespace vantage
