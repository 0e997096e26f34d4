#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "simulator/simulator.h"

namespace vantage::testbed {

// Compares the interactive routes at the end of a run with the scenario's propagation delays.
struct RouteQuality {
  size_t session_count = 0;
  // By number of relays.
  std::array<size_t, kMaxRelayCount + 1> route_counts{};
  // The time saved over the direct paths, divided by what the best single relays would save.
  double captured_gain = 0;
  // The highest RTT of a route, divided by that of its direct path.
  double worst_direct_ratio = 0;
  // Changes of an interactive route after the warm-up: in all, and the most in one session.
  size_t change_count = 0;
  size_t max_session_change_count = 0;
};

// Samples the routes of the sessions that the scenario's clients open to its servers.
class RouteMonitor {
 public:
  // Construct it before `simulator` runs. It logs the sessions of `logged_nodes`.
  explicit RouteMonitor(Simulator& simulator, std::vector<NodeIndex> logged_nodes = {});

  RouteQuality ComputeQuality() const;
  std::string FormatQuality() const;
  // A line for each change of a logged session's circuits or roles.
  const std::string& GetLog() const { return log_; }

 private:
  struct SessionHistory {
    Route route;
    size_t change_count = 0;
    std::string description;
  };

  void Sample();
  void RecordSession(NodeIndex node, const SessionMetrics& session);
  std::string DescribeCircuits(const SessionMetrics& session) const;
  Duration ComputeRtt(NodeIndex source, const std::vector<NodeIndex>& relays,
                      NodeIndex destination) const;

  Simulator& simulator_;
  const Scenario& scenario_;
  std::vector<NodeIndex> logged_nodes_;
  std::map<NodeId, NodeIndex> indexes_;
  std::map<std::pair<NodeIndex, NodeIndex>, SessionHistory> sessions_;
  std::string log_;
};

}  // namespace vantage::testbed
