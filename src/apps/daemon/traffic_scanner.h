#pragma once

#include <functional>
#include <vector>

#include "base/timer.h"
#include "daemon/diagnosis.h"
#include "node/node.h"

namespace vantage {

struct TrafficSummary {
  size_t link_count = 0;
  size_t session_count = 0;
  size_t stalled_session_count = 0;
  TrafficSnapshot busiest;
};

// Finds a node's busiest links, sessions and streams. Thousands take tens of milliseconds, so it
// works in steps, between which the node runs.
class TrafficScanner {
 public:
  using Callback = std::function<void(const TrafficSummary& summary)>;

  TrafficScanner(Runtime& runtime, Node& node);

  // Calls `callback` from a timer. Requests that overlap share one scan.
  void RequestSummary(Callback callback);

 private:
  void RunStep();
  // Each returns true once it has seen all.
  bool ScanLinks();
  bool ScanSessions();
  void ScanStreams();

  Node& node_;
  std::vector<Callback> callbacks_;
  TrafficSummary summary_;
  std::vector<NodeId> remaining_neighbors_;
  size_t next_partition_ = 0;
  Timer step_timer_;
};

}  // namespace vantage
