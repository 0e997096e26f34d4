#pragma once

#include <functional>
#include <map>
#include <vector>

#include "directory/directory.h"

namespace vantage {

// Detects the failure of an office within half a second, at a cost that does not depend on the
// number of homes. An office that offers a service sends heartbeats to its nearest offices, its
// monitors.
class OfficeMonitor {
 public:
  // `failure_callback` runs once when the heartbeats of a monitored office end unannounced.
  OfficeMonitor(const ControlContext& context, const Directory& directory,
                std::function<void(NodeId office)> failure_callback);

  // Does nothing at a home.
  void Start();
  void Handle(NodeId peer, const Heartbeat& heartbeat);
  void Handle(NodeId peer, const HeartbeatRequest& request);

 private:
  struct MonitoredOffice {
    MonitoredOffice(Runtime& runtime, std::function<void()> callback)
        : timer(runtime, std::move(callback)) {}

    Timer timer;
    // Counts timer intervals rather than elapsed time, which a pause of this process would inflate.
    int request_count = 0;
    Duration request_timeout{};
    Instant min_report_time = kDistantPast;
    // Other neighbours whose packets show that this node still receives.
    std::vector<NodeId> reference_peers;
  };

  bool IsAnswering(NodeId office) const;
  void SelectMonitors();
  void SendHeartbeats();
  void HandleMissingHeartbeat(NodeId office);
  bool HasInboundTraffic(const MonitoredOffice& monitored) const;

  const ControlContext& context_;
  const Directory& directory_;
  std::function<void(NodeId)> failure_callback_;
  std::vector<NodeId> monitors_;
  // At most one for each office.
  std::map<NodeId, MonitoredOffice> monitored_;
  Timer selection_timer_;
  Timer heartbeat_timer_;
};

}  // namespace vantage
