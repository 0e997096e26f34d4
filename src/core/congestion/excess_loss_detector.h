#pragma once

#include <optional>

#include "congestion/packet_feedback.h"

namespace vantage {

// Detects loss that rises with the rate, as at a policer or a buffer too small to show delay, with
// a cumulative-sum test against the background loss. Random loss does not fall when the rate does,
// and so becomes the background.
class ExcessLossDetector {
 public:
  // Returns the rate that the path delivered if the loss is significantly above the background.
  std::optional<Bandwidth> AddFeedback(Instant now, const PacketFeedback& feedback);

 private:
  struct Counts {
    double packets = 0;
    double losses = 0;
    // Runs of consecutive losses. Bursty loss varies more, so it takes more to be significant.
    double runs = 0;

    double GetLossRate() const { return losses / packets; }
  };

  double GetThreshold() const;
  void AbsorbExcursion();
  Bandwidth ComputeDeliveredRate(Instant now, const PacketFeedback& last);

  // Starts from a prior of 3%.
  Counts background_{.packets = 200, .losses = 6, .runs = 4};
  // The packets since the sum was last zero.
  Counts excursion_;
  PacketFeedback first_;
  double excess_sum_ = 0;
  bool is_in_run_ = false;

  // Packets sent before the last reaction say nothing about the new rate.
  Instant reaction_time_ = kDistantPast;
  // Packets with background loss since then.
  double resolved_packet_count_ = 0;
  // The highest result among reactions that followed each other with hardly any such packets.
  Bandwidth first_delivered_rate_;
};

}  // namespace vantage
