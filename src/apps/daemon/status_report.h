#pragma once

#include <boost/json/object.hpp>

#include "daemon/daemon_view.h"
#include "daemon/traffic_scanner.h"

namespace vantage {

class PolicyService;

// Returns "ok", or the first problem.
std::string DescribeHealth(const DaemonView& daemon, bool is_ready, size_t link_count);

// The output of `vantage status --json`; see docs/json-output.md. Lists hold only their
// busiest entries.
boost::json::object BuildStatusReport(const DaemonView& daemon, const PolicyService& policy,
                                      const TrafficSummary& summary);

}  // namespace vantage
