#pragma once

#include "network/metrics.h"
#include "network/topology.h"

namespace vantage::testbed {

// Returns when the last fetch ended, or Scenario::duration if one is unfinished or the scenario has
// no release. An unfinished fetch whose node has an outage does not count. Requests that start
// after this time are not measured, so a runner may stop kDrainTimeout later.
Duration FindReleaseEnd(const Topology& topology, const RawResults& results);

// Fills Metrics::release, and adds the corrupt copies to Metrics::corrupt_count.
void AddReleaseMetrics(const Topology& topology, const RawResults& results, Metrics& metrics);

}  // namespace vantage::testbed
