#pragma once

#include "daemon/daemon_view.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Serves "inspect_name", "revoke", "invitations" and "force_ready" on `server`.
void AddMembershipCommands(LocalApiServer& server, const DaemonView& daemon);

}  // namespace vantage
