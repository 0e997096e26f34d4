#pragma once

#include "daemon/daemon_view.h"
#include "local_api/local_api_server.h"

namespace vantage {

class PolicyService;

// Starts this node's health reports, and adds the control command "members_health". `policy` must
// outlive the node's last Poll().
void AddHealthCommands(LocalApiServer& server, const DaemonView& daemon,
                       const PolicyService& policy);

}  // namespace vantage
