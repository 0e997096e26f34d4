#pragma once

#include <cstddef>

#include "base/rate_meter.h"
#include "base/units.h"
#include "wire/link_packet.h"

namespace vantage {

// The longest that a receiver holds the acknowledgment of a bulk packet with a prompt or a lazy
// ReportUrgency.
inline constexpr Duration kBulkAckDelay = 20ms;
inline constexpr Duration kLazyBulkAckDelay = 70ms;

// Decides which of a circuit's bulk packets need a prompt answer. On a slow circuit each packet
// would draw an acknowledgment of its own, which costs a relay 6% of its link. The sender decides,
// so that only a slow circuit's timeouts allow for the longer delay.
class BulkAckPolicy {
 public:
  // Call for each bulk packet of `size` bytes. With a long SendTick, several circuits share the
  // uplink, which gets the feedback of all of them.
  ReportUrgency SelectUrgency(Instant now, size_t size, bool has_long_tick = false) {
    if (const Bandwidth rate = send_rate_.GetRate(now);
        rate < kMinRate || rate > (has_long_tick ? kMaxLongTickRate : kMaxRate)) {
      slow_since_ = now;
    }
    send_rate_.Add(now, static_cast<double>(size));
    const bool is_lazy = now - slow_since_ > (has_long_tick ? kMinLongTickTime : kMinSlowTime) &&
                         now - last_prompt_time_ < kMaxPromptInterval;
    (is_lazy ? last_lazy_time_ : last_prompt_time_) = now;
    return is_lazy ? ReportUrgency::kLazy : ReportUrgency::kPrompt;
  }

  // The longest that the receiver holds the acknowledgment of a packet in flight.
  Duration GetMaxAckDelay(Instant now) const {
    return now - last_lazy_time_ < kMaxRoundTrip ? kLazyBulkAckDelay : kBulkAckDelay;
  }

 private:
  // A faster circuit has four or more packets per acknowledgment, and a slower one has paused.
  static constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.05);
  static constexpr Bandwidth kMaxRate = Bandwidth::FromMbps(2);
  // A circuit that starts, or recovers from a fault, needs prompt feedback to raise its rate.
  static constexpr Duration kMinSlowTime = 3s;
  // These replace both with a long SendTick.
  static constexpr Bandwidth kMaxLongTickRate = Bandwidth::FromMbps(20);
  static constexpr Duration kMinLongTickTime = 1s;
  // Bounds the age of a link's feedback, and so the time to notice its failure.
  static constexpr Duration kMaxPromptInterval = 60ms;
  static constexpr Duration kMaxRoundTrip = 1s;

  RateMeter send_rate_{300ms};
  Instant slow_since_;
  Instant last_prompt_time_ = kDistantPast;
  Instant last_lazy_time_ = kDistantPast;
};

}  // namespace vantage
