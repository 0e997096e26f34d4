#pragma once

#include "base/units.h"

namespace vantage {

// How often a session checks its circuits. Both ends choose the same set.
struct ControlTiming {
  // An opener with streams stays silent for the former just after interactive data, and at most
  // for the latter. After bulk data it is always kBulkKeepaliveInterval.
  Duration min_keepalive_interval;
  Duration max_keepalive_interval;
  // Between probes of a circuit that carries data and of a standby, while stream frames flow; and
  // of both otherwise. 1.3 times the longest is below a relay's idle timeout.
  Duration active_probe_interval;
  Duration standby_probe_interval;
  Duration idle_probe_interval;
  // Added to the time within which a packet must be acknowledged before its circuit is in doubt.
  Duration health_margin;
  // The longest that a failing circuit waits between probes.
  Duration max_failing_probe_interval;
  // Extra copies of an urgent packet. Where loss comes from overload, more would add to it.
  size_t max_copy_count = 0;
  // Probes of a circuit that is not in doubt, and their replies, are sent more than once.
  bool repeats_routine_probes = true;
};

inline constexpr Duration kBulkKeepaliveInterval = 500ms;

inline constexpr ControlTiming kDefaultTiming{.min_keepalive_interval = 500ms,
                                              .max_keepalive_interval = 1700ms,
                                              .active_probe_interval = 2s,
                                              .standby_probe_interval = 6s,
                                              .idle_probe_interval = 18s,
                                              .health_margin = 0ms,
                                              .max_failing_probe_interval = 1s,
                                              .max_copy_count = 5};

// For sessions to an office of a large mesh, which has thousands of them and one event loop. A
// sender with data in flight still detects a failure from its timeouts. See journal/scale.md.
inline constexpr ControlTiming kLargeMeshTiming{.min_keepalive_interval = 6s,
                                                .max_keepalive_interval = 16s,
                                                .active_probe_interval = 20s,
                                                .standby_probe_interval = 40s,
                                                .idle_probe_interval = 40s,
                                                .health_margin = 100ms,
                                                .max_failing_probe_interval = 4s,
                                                .max_copy_count = 2,
                                                .repeats_routine_probes = false};

}  // namespace vantage
