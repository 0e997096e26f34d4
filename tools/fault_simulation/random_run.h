#pragma once

#include <cstdint>
#include <string>

#include "checker/checker.h"
#include "fault_simulation/state_tracer.h"

namespace vantage::testbed {

struct RandomRunResult {
  checker::Verdict verdict;
  checker::History history;
  std::string scenario_text;
  std::string fault_log;
};

// Runs a random mesh under load through random faults, then without faults, and checks its history.
// The result depends only on `seed`.
RandomRunResult RunRandomFaults(uint64_t seed, Trace trace = Trace::kNone);
// The same, with the clients' streams going to SERVICE.any. The relays are its offices; they also
// shut down gracefully, and refuse streams beyond a low limit.
RandomRunResult RunAnycastFaults(uint64_t seed, Trace trace = Trace::kNone);
// As RunRandomFaults(), with long round trips, late endpoints, and relays that fail in part.
RandomRunResult RunWideFaults(uint64_t seed, Trace trace = Trace::kNone);
// The workload of WideFaultsTest's seeds: no endpoint drops all large packets.
RandomRunResult RunWideRegression(uint64_t seed, Trace trace = Trace::kNone);

}  // namespace vantage::testbed
