#pragma once

#include <algorithm>

#include "base/units.h"

namespace vantage {

// Smoothed round-trip time and its variation, as in RFC 6298.
class RttEstimator {
 public:
  // Assumed until the first sample.
  static constexpr Duration kInitialRtt = 200ms;

  void AddSample(Duration rtt) {
    latest_ = std::max<Duration>(rtt, 1us);
    if (has_sample_) {
      variation_ += (std::chrono::abs(smoothed_ - latest_) - variation_) / 4;
      smoothed_ += (latest_ - smoothed_) / 8;
    } else {
      smoothed_ = latest_;
      variation_ = latest_ / 8;
      has_sample_ = true;
    }
  }
  // Replaces kInitialRtt by a better assumption. No effect after the first sample.
  void SetInitialRtt(Duration rtt) {
    if (!has_sample_) {
      smoothed_ = latest_ = rtt;
      variation_ = rtt / 4;
    }
  }

  bool HasSample() const { return has_sample_; }
  Duration GetLatest() const { return latest_; }
  Duration GetSmoothed() const { return smoothed_; }
  // Returns a time that a round trip rarely exceeds.
  Duration GetUpperBound() const {
    return std::max(smoothed_ + std::max<Duration>(4 * variation_, 3ms), latest_);
  }

 private:
  bool has_sample_ = false;
  Duration latest_ = kInitialRtt;
  Duration smoothed_ = kInitialRtt;
  Duration variation_ = kInitialRtt / 4;
};

}  // namespace vantage
