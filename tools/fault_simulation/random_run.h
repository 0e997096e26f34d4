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

// Runs a random mesh under load through random faults, then without faults, and checks its history.
// The result depends only on `seed`. `is_traced` adds a StateTracer.
RandomRunResult RunRandomFaults(uint64_t seed, bool is_traced = false);

}  // namespace vantage::testbed
