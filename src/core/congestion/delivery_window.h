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
  // `unreported_bytes` include the packet of `feedback`. If `is_own_queue`, no other program would
  // refill the queue, so a very long one is also drained. See BottleneckModel for
  // `is_buffer_full`.
  void HandleFeedback(Instant now, const PacketFeedback& feedback, double unreported_bytes,
                      bool is_own_queue, bool is_buffer_full);
  // Returns when a packet may leave if no further report arrives.
  Instant GetReleaseTime(Priority priority, double unreported_bytes) const;
  // The latest reports show a long queue, so a loss is probably its overflow.
  bool IsActive(Instant now) const { return now < expiry_; }

 private:
  double window_bytes_ = 0;
  Instant expiry_ = kDistantPast;
};

}  // namespace vantage
