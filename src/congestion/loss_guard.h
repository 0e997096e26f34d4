#pragma once

#include <optional>

#include "congestion/packet_feedback.h"

namespace vantage {

// Detects loss that rises with the rate, as at a policer or a buffer too small to show delay.
// Random loss does not fall when the rate does, and is learned as background.
class LossGuard {
 public:
  // Returns the rate that the path delivered if the loss is significantly above the background.
  std::optional<Bandwidth> AddFeedback(Instant now, const PacketFeedback& feedback);

 private:
  std::optional<Bandwidth> Evaluate(Instant now, const PacketFeedback& last);

  double background_rate_ = 0.03;
  // Packets sent before the last reaction say nothing about the new rate.
  Instant reaction_time_ = kDistantPast;
  // The loss rate that caused the last reaction, if the interval before this one had one.
  std::optional<double> previous_excess_rate_;

  PacketFeedback first_;
  int packet_count_ = 0;
  int lost_count_ = 0;
  // Runs of consecutive losses. Counting these keeps bursty random loss from looking significant.
  int run_count_ = 0;
  bool is_in_run_ = false;
};

}  // namespace vantage
