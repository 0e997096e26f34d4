#pragma once

#include "base/units.h"

namespace vantage {

// The queueing delays at which all estimators and controllers agree on the state of a bottleneck.

// Bulk keeps a shorter queue.
inline constexpr Duration kStandingDelay = 10ms;
// A deeper buffer holds the largest target delay and a reply.
inline constexpr Duration kMaxShallowDepth = 16ms;
// Feedback from behind such a queue is too late for the controllers' usual windows.
inline constexpr Duration kLongQueueDelay = 40ms;
// An own queue of this length shows that the capacity has dropped.
inline constexpr Duration kRateDropDelay = 150ms;
// Longer than the queue of any burst.
inline constexpr Duration kCollapseDelay = 250ms;

}  // namespace vantage
