#pragma once

#include <algorithm>
#include <cmath>

#include "wire/route.h"

namespace vantage {

// Fits a Gilbert model to the last few thousand packets of one direction of a link.
class LossEstimator {
 public:
  // `is_adjacent` is true if the packet left directly behind the previous one, as in a flight.
  void AddPacket(bool is_lost, bool is_adjacent = false) {
    // A long run is an outage, which no erasure code could bridge.
    if (is_lost && run_length_ >= kMaxRunLength) {
      return;
    }
    packet_count_ = (packet_count_ * kDecay) + 1;
    lost_count_ = (lost_count_ * kDecay) + (is_lost ? 1 : 0);
    continued_count_ = (continued_count_ * kDecay) + (is_lost && run_length_ > 0 ? 1 : 0);
    if (is_adjacent && run_length_ > 0) {
      adjacent_count_ = (adjacent_count_ * kAdjacentDecay) + 1;
      adjacent_lost_count_ = (adjacent_lost_count_ * kAdjacentDecay) + (is_lost ? 1 : 0);
    }
    run_length_ = is_lost ? run_length_ + 1 : 0;
  }

  // Starts from a cautious prior of 2.5% and converges on the measured values.
  LossStatistics GetStatistics() const {
    const double prior_rate = 1.5 / (packet_count_ + 60);
    const double rate = prior_rate + (lost_count_ / (packet_count_ + 60));
    const double continuation = std::max(rate, (continued_count_ + (2 * rate)) / (lost_count_ + 2));
    // Other links' packets share a burst, so spaced packets see less of it than a flight does.
    const double adjacent_continuation =
        (adjacent_lost_count_ + (2 * continuation)) / (adjacent_count_ + 2);
    return {rate, std::max(continuation, adjacent_continuation), prior_rate};
  }

 private:
  static constexpr double kDecay = 1 - (1.0 / 4096);
  static constexpr double kAdjacentDecay = 1 - (1.0 / 128);
  static constexpr int kMaxRunLength = 12;

  double packet_count_ = 0;
  double lost_count_ = 0;
  double continued_count_ = 0;
  // Packets that directly followed a lost one.
  double adjacent_count_ = 0;
  double adjacent_lost_count_ = 0;
  int run_length_ = 0;
};

}  // namespace vantage
