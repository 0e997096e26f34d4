#pragma once

#include "network/metrics.h"

namespace vantage::testbed {

// Fills in the bulk figures of `metrics`, whose `seconds` must have their final size.
void AddBulkMetrics(const Scenario& scenario, const WorkloadPlan& plan, const RawResults& results,
                    Metrics& metrics);

}  // namespace vantage::testbed
