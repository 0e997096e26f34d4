#pragma once

#include <algorithm>

#include "base/token_bucket.h"
#include "base/units.h"

namespace vantage {

// The queue that a node builds in its own uplink when it sends its pacing credit at once. That
// queue keeps the uplink busy while the host stalls, so it is no congestion. See
// journal/stall_buffer.md.
class StallBuffer {
 public:
  // The pacing credit.
  Duration GetDepth() const { return depth_; }
  // `has_underrun` is true if bulk waited throughout `interval` and the credit overflowed. The
  // depth converges to the value that kUnderrunsPerSecond stalls exceed.
  void AddInterval(Duration interval, bool has_underrun) {
    depth_ = std::clamp(depth_ + (has_underrun ? kDepthStep : 0us) -
                            Scale(kDepthStep, kUnderrunsPerSecond * ToSeconds(interval)),
                        kMinDepth, kMaxDepth);
  }

  // Returns how long a packet of `size` bytes waits for earlier ones in a FIFO of `service_rate`,
  // as far as the depth and a few replies can explain that.
  Duration AddPacket(Instant now, double size, Bandwidth service_rate) {
    const Duration delay = std::clamp(end_time_ - now, Duration(), depth_ + kMaxReplyDelay);
    end_time_ = now + delay + service_rate.GetTransferTime(size);
    return delay;
  }

 private:
  static constexpr Duration kMinDepth = kPacingTick + 600us;
  static constexpr Duration kMaxDepth = 8ms;
  static constexpr Duration kDepthStep = 100us;
  // At this frequency, one more millisecond of depth delays every request by as much, and
  // fills 1.2% of the uplink.
  static constexpr double kUnderrunsPerSecond = 12;
  static constexpr Duration kMaxReplyDelay = 4ms;

  Duration depth_ = kMinDepth;
  Instant end_time_ = kDistantPast;
};

}  // namespace vantage
