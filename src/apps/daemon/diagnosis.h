#pragma once

#include <functional>
#include <string>
#include <vector>

#include "link/neighbors.h"
#include "stream/stream_types.h"
#include "transport/route_policy.h"

namespace vantage {

// Each list has its busiest entry first.
struct TrafficSnapshot {
  AccessMetrics access;
  std::vector<LinkMetrics> links;
  std::vector<SessionMetrics> sessions;
  std::vector<StreamInfo> streams;
};

struct Finding {
  // "stalled", "uplink", "downlink", "other_traffic", "peer_downlink", "path", "relay",
  // "application", "queueing", "loss", "mtu", "cpu" or "peer_cpu".
  std::string cause;
  std::string detail;
};

// Answers "why is it slow?" with at most one finding per cause, for its busiest instance.
std::vector<Finding> DiagnoseTraffic(const TrafficSnapshot& traffic,
                                     const std::function<std::string(NodeId)>& get_name);

}  // namespace vantage
