#pragma once

#include <map>
#include <string>
#include <vector>

#include "network/metrics.h"
#include "network/raw_results.h"

namespace vantage::testbed {

// The control plane's state in one node.
struct NodeFootprint {
  size_t record_count = 0;
  size_t neighbor_count = 0;
  size_t session_count = 0;
  size_t member_count = 0;
  std::vector<Duration> cpu_times;  // Cumulative, at each second from time zero.
};
using Footprints = std::map<NodeIndex, NodeFootprint>;

// Returns a table, by role, of the state at the end of a run and of the traffic that the nodes sent
// after the warm-up. In a scenario without a workload, all of it is control traffic.
std::string FormatFootprints(const Scenario& scenario, const Footprints& footprints,
                             const RawResults& results);

// Returns a row per second: T / floor of the requests that started in it, the requests that ended
// with an error in it, the goodput, and the node that used the most CPU time.
std::string FormatSeconds(const Scenario& scenario, const Footprints& footprints,
                          const RawResults& results, const Metrics& metrics);

// Returns a CSV row per node that is no endpoint: its name, and the Mbit/s it sent in each second.
std::string FormatRelayTimeline(const Scenario& scenario, const RawResults& results);

}  // namespace vantage::testbed
