#pragma once

#include "fault_simulation/random_run.h"

namespace vantage::testbed {

// A home uploads over a 5 Mbit/s uplink and three relays, on routes with 3% loss and round trips of
// 120-250 ms. Four times, the busiest relay drops inbound packets larger than 700 bytes.
RandomRunResult RunLossyUplinkFaults(uint64_t seed, Trace trace = Trace::kNone);

}  // namespace vantage::testbed
