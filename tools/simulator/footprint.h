#pragma once

#include <map>
#include <string>

#include "network/raw_results.h"
#include "simulator/simulator.h"

namespace vantage::testbed {

// The control plane's state in one node.
struct NodeFootprint {
  size_t record_count = 0;
  size_t neighbor_count = 0;
  size_t session_count = 0;
  size_t member_count = 0;
};
using Footprints = std::map<NodeIndex, NodeFootprint>;

// Covers the nodes that run in `simulator`.
Footprints CollectFootprints(const Simulator& simulator);

// Returns a table, by role, of the state at the end of a run and of the traffic that the nodes sent
// after the warm-up. In a scenario without a workload, all of it is control traffic.
std::string FormatFootprints(const Scenario& scenario, const Footprints& footprints,
                             const RawResults& results);

// Returns a CSV row per node that is no endpoint: its name, and the Mbit/s it sent in each second.
std::string FormatRelayTimeline(const Scenario& scenario, const RawResults& results);

}  // namespace vantage::testbed
