#pragma once

#include <cstdint>
#include <vector>

#include "network/scenario.h"

namespace vantage::testbed {

struct PlannedRequest {
  Duration start{};
  uint32_t spec_index = 0;  // Into Scenario::interactive.
  NodeIndex client = 0;
  NodeIndex server = 0;
  uint32_t request_bytes = 0;  // At least kExchangeHeaderSize.
  uint32_t response_bytes = 0;
};

// A bulk or idle stream. An idle one makes its only request at `stop`.
struct PlannedStream {
  Duration start{};
  Duration stop{};
  uint32_t spec_index = 0;  // Into Scenario::bulk or Scenario::idle.
  NodeIndex client = 0;
  NodeIndex server = 0;
};

// The size of an idle stream's request, and of its response.
inline constexpr uint32_t kIdleExchangeBytes = 100;
// Requests that have not finished this long after Scenario::duration count as failed.
inline constexpr Duration kDrainTimeout = 10s;

// All traffic of a run. Each list is in start order, and results refer to its entries by index.
struct WorkloadPlan {
  std::vector<PlannedRequest> requests;
  std::vector<PlannedStream> bulk;
  std::vector<PlannedStream> idle;
};

// Depends only on the scenario, so every back end and machine derives the same plan.
WorkloadPlan PlanWorkload(const Scenario& scenario);

}  // namespace vantage::testbed
