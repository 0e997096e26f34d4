#pragma once

#include <boost/json/object.hpp>

#include "daemon/daemon_view.h"
#include "daemon/traffic_scanner.h"

namespace vantage {

// The output of `vantage status --json`; docs/commands.md describes it. Lists hold only their
// busiest entries.
boost::json::object BuildStatusReport(const DaemonView& daemon, const TrafficSummary& summary);

}  // namespace vantage
