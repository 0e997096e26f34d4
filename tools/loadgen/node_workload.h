#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>

#include "network/workload.h"

namespace vantage::testbed {

// A client reaches each server through one local port per channel name: "auto", "interactive" or
// "bulk", which is the service's class, or "cross" for plain TCP outside the system under test.
std::string_view GetChannelName(const TrafficSpec& traffic, bool is_overlay = true);

// One node's part of a WorkloadPlan, by index into the plan's lists.
struct NodeWorkload {
  // As a client.
  std::map<uint32_t, PlannedRequest> requests;
  std::map<uint32_t, PlannedStream> bulk;
  std::map<uint32_t, PlannedStream> idle;
  std::set<uint32_t> library_idle;  // Those of `idle` that use the client library.

  // As a server.
  std::set<uint32_t> served_cross_traffic;
  bool serves_library_streams = false;
};

// Idle streams use TCP while both of their endpoints have fewer than `max_tcp_idle_count` such
// streams, and the client library beyond that.
NodeWorkload SelectNodeWorkload(const Scenario& scenario, const WorkloadPlan& plan, NodeIndex node,
                                size_t max_tcp_idle_count);

}  // namespace vantage::testbed
