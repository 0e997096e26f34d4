#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// Every value that depends on the size of the mesh. An office of a large mesh has thousands of
// links and sessions on one event loop, so each can afford only a few packets per second. The
// defaults are those of a small mesh. See journal/scale.md.
namespace vantage {

// Both ends of a session choose the same set.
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
  // Added to the time within which a packet must be acknowledged before its circuit is in doubt.
  Duration health_margin = 0ms;
  // Added to the time after which an unacknowledged interactive packet is resent.
  Duration retransmission_margin = 0ms;
  // Extra copies of an urgent packet. Where loss comes from overload, more would add to it.
  size_t max_copy_count = 5;
  // Probes of a circuit that is not in doubt, and their replies, are sent more than once.
  bool repeats_routine_probes = true;
  // A new stream fails unless a large packet passes, if need be a padded ping.
  bool verifies_new_streams = true;
  // The responder serves thousands of sessions, so the direct path has no standby, and trials and
  // searches draw on the smaller ActionBudgets.
  bool is_responder_shared = false;
};

struct MeshLimits {
  // Added to the time within which a link's report is due, before the link is probed.
  Duration link_liveness_margin = 0ms;
  // The same while either end is overloaded.
  Duration overloaded_link_liveness_margin = 0ms;
  // Each unanswered probe of a link lengthens the next interval by this much.
  Duration link_probe_backoff = 50ms;
  // The mean interval between the packets, other than probes, that go to a silent neighbour.
  Duration silent_send_interval = 0ms;
  // Spaced probes that measure the jitter of a new link. Without them its first traffic does.
  int jitter_probe_count = 14;
  // A link to or from an office searches for its MTU once it has sent this much.
  uint64_t min_calibrated_bytes = 0;
  // Of sessions whose responder is an office.
  SessionLimits office_session;
  // The same while the office, or the opener's next hop, reports overload. The overload then causes
  // the timeouts, and the usual reactions to them would prolong it.
  SessionLimits overloaded_office_session;

  const SessionLimits& GetSessionLimits(bool is_responder_office, bool is_overloaded = false) const;
};

// Of every session in a small mesh, and of those to a home in a large one.
inline constexpr SessionLimits kDefaultSessionLimits;
inline constexpr MeshLimits kSmallMeshLimits;

inline constexpr MeshLimits kLargeMeshLimits = [] {
  constexpr SessionLimits kSession{.min_keepalive_interval = 4s,
                                   .max_keepalive_interval = 4s,
                                   .active_probe_interval = 20s,
                                   .standby_probe_interval = 40s,
                                   .idle_probe_interval = 40s,
                                   .health_margin = 100ms,
                                   .max_copy_count = 2,
                                   .repeats_routine_probes = false,
                                   .is_responder_shared = true};
  SessionLimits overloaded_session = kSession;
  overloaded_session.health_margin = 1s;
  overloaded_session.retransmission_margin = 300ms;
  overloaded_session.max_copy_count = 0;
  overloaded_session.verifies_new_streams = false;
  return MeshLimits{.link_liveness_margin = 300ms,
                    .overloaded_link_liveness_margin = 1500ms,
                    .link_probe_backoff = 200ms,
                    .silent_send_interval = 600ms,
                    .jitter_probe_count = 0,
                    .min_calibrated_bytes = 100'000,
                    .office_session = kSession,
                    .overloaded_office_session = overloaded_session};
}();

inline const SessionLimits& MeshLimits::GetSessionLimits(bool is_responder_office,
                                                         bool is_overloaded) const {
  if (!is_responder_office) {
    return kDefaultSessionLimits;
  }
  return is_overloaded ? overloaded_office_session : office_session;
}

}  // namespace vantage
