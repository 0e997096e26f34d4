#pragma once

#include <boost/json/object.hpp>

#include "daemon/daemon_view.h"

namespace vantage {

// The output of `vantage status --json`; docs/commands.md describes it. Lists hold only their
// busiest entries, so that the report takes little time on a node of any size.
boost::json::object BuildStatusReport(const DaemonView& daemon);

}  // namespace vantage
