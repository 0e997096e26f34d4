#pragma once

#include <algorithm>
#include <array>

#include "congestion/rtt_estimator.h"
#include "transport/bulk_ack_policy.h"
#include "transport/sent_packets.h"

namespace vantage {

// The longest that a receiver holds an acknowledgment. An urgent packet's waits for the
// application's reply, which then carries it; an interactive flight's for its repair packets.
inline constexpr Duration kUrgentAckDelay = 4ms;
inline constexpr Duration kInteractiveAckDelay = 10ms;

// The round trips of a circuit, and the loss timeouts that follow from them. Each paced priority is
// measured apart, because it waits in a queue of its own in relays.
class CircuitRtt {
 public:
  void SetInitialRtt(Duration rtt) { rtt_.SetInitialRtt(rtt); }
  // `queue_delay` is the part of a bulk `rtt` that the packet's header accumulated.
  void AddSample(Instant now, Priority priority, Instant send_time, Duration rtt,
                 Duration queue_delay);

  const RttEstimator& GetInteractive() const { return rtt_; }
  const RttEstimator& GetBulk() const { return bulk_rtt_; }
  // The lowest recent interactive round trip, or the initial one.
  Duration GetMinRtt() const {
    return rtt_.HasSample() ? std::ranges::min(min_rtts_) : rtt_.GetSmoothed();
  }

  // Leaves `max_age` at its default.
  SentPackets::Timing GetTiming(Instant now, Priority priority) const;
  // Packets that trickle through a starved hop block their streams, so at this age a circuit whose
  // bulk round trip is `alternative_rtt` resends them.
  Duration GetMaxBulkAge(Duration alternative_rtt) const;

 private:
  RttEstimator rtt_;
  RttEstimator large_message_rtt_;
  RttEstimator bulk_rtt_;
  Instant last_outlier_time_ = kDistantPast;
  // The latest bulk round trip less its time in relays' queues, and when it was measured.
  Duration network_rtt_{};
  Instant network_rtt_time_ = kDistantPast;
  // Minima of the current and the previous period.
  std::array<Duration, 2> min_rtts_{Duration::max(), Duration::max()};
  Instant min_rtt_period_start_ = kDistantPast;
};

}  // namespace vantage
