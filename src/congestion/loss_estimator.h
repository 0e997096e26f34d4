#pragma once

#include <algorithm>
#include <cmath>

#include "wire/route.h"

namespace vantage {

// Fits a Gilbert model to the last few thousand packets of one direction of a link.
class LossEstimator {
 public:
  void AddPacket(bool is_lost) {
    // A long run is an outage, which no erasure code could bridge.
    if (is_lost && run_length_ >= kMaxRunLength) {
      return;
    }
    packet_count_ = (packet_count_ * kDecay) + 1;
    lost_count_ = (lost_count_ * kDecay) + (is_lost ? 1 : 0);
    continued_count_ = (continued_count_ * kDecay) + (is_lost && run_length_ > 0 ? 1 : 0);
    run_length_ = is_lost ? run_length_ + 1 : 0;
  }

  // Starts from a cautious prior of 2.5% and converges on the measured values.
  LossStatistics GetStatistics() const {
    const double rate = (lost_count_ + 1.5) / (packet_count_ + 60);
    return {rate, std::max(rate, (continued_count_ + (2 * rate)) / (lost_count_ + 2))};
  }

 private:
  static constexpr double kDecay = 1 - (1.0 / 4096);
  static constexpr int kMaxRunLength = 12;

  double packet_count_ = 0;
  double lost_count_ = 0;
  double continued_count_ = 0;
  int run_length_ = 0;
};

}  // namespace vantage
