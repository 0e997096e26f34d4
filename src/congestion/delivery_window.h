#pragma once

#include <optional>

#include "congestion/packet_feedback.h"
#include "wire/priority.h"

namespace vantage {

// Bounds a link's unreported bytes while its path has a long or full queue, whoever has built that.
// Each delivered byte lets little more than one leave, and a lost or unreported byte none. So a
// link cannot keep sending more than the path delivers, in any priority that carries data.
class DeliveryWindow {
 public:
  struct Conditions {
    Duration base_rtt{};
    // No other program would refill the queue, so a very long one is also drained.
    bool is_own_queue = false;
    // See OverflowDetector.
    bool is_buffer_full = false;
  };

  // `unreported_bytes` include the packet of `feedback`.
  void HandleFeedback(Instant now, const PacketFeedback& feedback, double unreported_bytes,
                      const Conditions& conditions);
  // Returns when a packet may leave if no further report arrives.
  Instant GetReleaseTime(Priority priority, double unreported_bytes) const;
  // The latest reports show a long queue, so a loss is probably its overflow.
  bool IsActive(Instant now) const { return now < expiry_; }

 private:
  // Returns the bytes that each delivered one takes from the window, or std::nullopt if the queue
  // need not drain.
  std::optional<double> GetShrinkage(Instant now, Duration queue_delay,
                                     const Conditions& conditions) const;

  double window_bytes_ = 0;
  // Of the period for which the window has been active.
  Instant start_time_ = kDistantPast;
  Duration peak_delay_{};
  Instant expiry_ = kDistantPast;
};

}  // namespace vantage
