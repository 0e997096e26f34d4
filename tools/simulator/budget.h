#pragma once

#include <string>

#include "network/metrics.h"
#include "simulator/workload_runner.h"

// Reports on a finished run. docs/internals/simulator.md explains the columns.
namespace vantage::testbed {

// Where the capacity of the busiest access links went. The runner must have counted bytes.
std::string FormatByteBudget(const WorkloadRunner& runner);
// Where the time of the `count` slowest requests went.
std::string FormatSlowestRequests(const WorkloadRunner& runner, const Metrics& metrics,
                                  size_t count);

}  // namespace vantage::testbed
