#pragma once

#include "fault_simulation/random_run.h"

namespace vantage::testbed {

// Runs the fault schedule of tools/fault_injection on slow, lossy links: up to two of three relays
// are faulty at all times, and meanwhile the endpoints have outages that their streams must
// survive.
RandomRunResult RunContinuousFaults(uint64_t seed, Trace trace = Trace::kNone);

}  // namespace vantage::testbed
