#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// Every value that depends on the load of a peer. A shared node (CpuLoad::is_shared) may have
// thousands of links and sessions on one event loop, so each can afford only a few packets per
// second. The defaults apply between nodes that are not shared. See journal/scale.md.
namespace vantage {

struct SessionLimits {
  // The keepalive interval of an opener with streams rises from the minimum, just after interactive
  // data, to the maximum. Above 4 s, a silent stream could not both survive an outage of
  // `stall_timeout_s` - 3 s and fail within `stall_timeout_s` + 3 s.
  Duration min_keepalive_interval = 500ms;
  Duration max_keepalive_interval = 1700ms;
  // Between probes of a circuit that carries data and of a standby, while stream frames flow; and
  // of both otherwise. 1.3 times the longest is below a relay's idle timeout.
  Duration active_probe_interval = 2s;
  Duration standby_probe_interval = 6s;
  Duration idle_probe_interval = 18s;
  // Added to the time within which a packet must be acknowledged before its circuit is suspected.
  Duration health_margin = 0ms;
  // Added to the time after which an unacknowledged packet is resent.
  Duration retransmission_margin = 0ms;
  // Extra copies of an urgent packet. Where loss comes from overload, more would add to it.
  size_t max_copy_count = 5;
  // Probes of a circuit that is not suspected, and their replies, are sent more than once.
  bool repeats_routine_probes = true;
  // A new stream fails unless a large packet passes, if need be a padded ping.
  bool verifies_new_streams = true;
  // The direct path has no standby, and trials and searches draw on the smaller ActionBudgets.
  bool is_responder_shared = false;
};

struct LinkLimits {
  // Added to the time within which a link's report is due, before the link is probed.
  Duration liveness_margin = 0ms;
  // Each unanswered probe of a link lengthens the next interval by this much.
  Duration probe_backoff = 50ms;
  // The mean interval between the packets, other than probes, that go to a silent neighbour.
  Duration silent_send_interval = 0ms;
  // Spaced probes that measure the jitter of a new link. Without them its first traffic does.
  int jitter_probe_count = 14;
  // A link searches for its MTU once it has sent this much.
  uint64_t min_calibrated_bytes = 0;
};

inline constexpr SessionLimits kDefaultSessionLimits;
// Of a session whose responder is a shared office.
inline constexpr SessionLimits kSharedSessionLimits{.min_keepalive_interval = 4s,
                                                    .max_keepalive_interval = 4s,
                                                    .active_probe_interval = 20s,
                                                    .standby_probe_interval = 40s,
                                                    .idle_probe_interval = 40s,
                                                    .health_margin = 100ms,
                                                    .max_copy_count = 2,
                                                    .repeats_routine_probes = false,
                                                    .is_responder_shared = true};
// Of a link of which either end is shared.
inline constexpr LinkLimits kSharedLinkLimits{.liveness_margin = 300ms,
                                              .probe_backoff = 200ms,
                                              .silent_send_interval = 600ms,
                                              .jitter_probe_count = 0,
                                              .min_calibrated_bytes = 100'000};

}  // namespace vantage
