#pragma once

#include <cstdint>
#include <string>

#include "checker/checker.h"

namespace vantage::testbed {

struct RandomRunResult {
  checker::Verdict verdict;
  checker::History history;
  std::string scenario_text;
  std::string fault_log;
};

// What a StateTracer prints during the run.
enum class Trace : uint8_t { kNone, kStates, kStatesAndRates };

// Runs a random mesh under load through random faults, then without faults, and checks its history.
// The result depends only on `seed`.
RandomRunResult RunRandomFaults(uint64_t seed, Trace trace = Trace::kNone);

}  // namespace vantage::testbed
