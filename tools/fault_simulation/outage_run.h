#pragma once

#include "fault_simulation/random_run.h"

namespace vantage::testbed {

// Runs a mesh of up to 26 nodes, of which one or two can relay between the endpoints. They stop
// gracefully, refuse circuits or fail, for up to 70 s, which can leave no route. Faults of both
// endpoints overlap with those and with each other, and a stream with a long stall timeout may
// keep the session open. Afterwards the requests must return to the best route.
RandomRunResult RunOutageFaults(uint64_t seed, Trace trace = Trace::kNone);

}  // namespace vantage::testbed
