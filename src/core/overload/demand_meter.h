#pragma once

#include <algorithm>
#include <utility>

#include "base/rate_meter.h"
#include "base/units.h"

namespace vantage {

// Counts the recent streams of one member for its FairShare.
class DemandMeter {
 public:
  // Of all parts of a member's usage.
  static constexpr Duration kAveragingTime = 1s;

  void AddAdmission(Instant now) { admission_rate_.Add(now, 1); }
  void AddRefusals(Instant now, double count) {
    if (std::exchange(refusal_time_, now) < now - kOnsetDuration) {
      onset_time_ = now;
    }
    refusal_rate_.Add(now, count);
  }

  double GetAdmissionCount(Instant now) const { return GetCount(now, admission_rate_); }
  // The refusals that count as usage. Without them, the members of an even overload would fall
  // under the share by chance. After the onset they at most double the usage, so that a member with
  // more demand than its share still gets half of it, however much open streams take.
  double GetChargedRefusalCount(Instant now) const {
    const double count = GetCount(now, refusal_rate_);
    return now < onset_time_ + kOnsetDuration ? count : std::min(count, GetAdmissionCount(now));
  }

 private:
  // The longest drain of a first queue. As long without a refusal ends an overload.
  static constexpr Duration kOnsetDuration = 3s;

  static double GetCount(Instant now, const RateMeter& rate) {
    return rate.GetRate(now).GetBytesIn(kAveragingTime);
  }

  // Both count streams instead of bytes.
  RateMeter admission_rate_{kAveragingTime};
  RateMeter refusal_rate_{kAveragingTime};
  Instant onset_time_ = kDistantPast;
  Instant refusal_time_ = kDistantPast;
};

}  // namespace vantage
