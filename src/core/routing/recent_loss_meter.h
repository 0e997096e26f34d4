#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/exponential_moving_sum.h"
#include "transport/route_policy.h"

namespace vantage {

// The loss of one direction of a circuit in about the last second or 200 packets. The links' own
// estimates average over thousands of packets, and arrive only with probes.
class RecentLossMeter {
 public:
  void Update(Instant now, const PacketCounts& totals) {
    const PacketCounts previous = std::exchange(totals_, totals);
    const auto sent_count = static_cast<double>(totals.sent_count - previous.sent_count);
    const double decay = ComputeDecayFactor(now - std::exchange(time_, now), kTimeConstant) *
                         std::exp(-sent_count / kAveragedCount);
    // The totals restart when the transport repeats the handshake.
    if (sent_count < 0) {
      sent_count_ = lost_count_ = 0;
      return;
    }
    sent_count_ = (sent_count_ * decay) + sent_count;
    lost_count_ =
        (lost_count_ * decay) + static_cast<double>(totals.lost_count - previous.lost_count);
  }
  double GetLossRate() const { return std::max(lost_count_, 0.0) / (sent_count_ + kPriorCount); }

 private:
  static constexpr Duration kTimeConstant = 1s;
  static constexpr double kAveragedCount = 200;
  // Packets that are assumed to have arrived, so that a few losses are no high rate.
  static constexpr double kPriorCount = 16;

  PacketCounts totals_;
  Instant time_;
  double sent_count_ = 0;
  double lost_count_ = 0;
};

}  // namespace vantage
