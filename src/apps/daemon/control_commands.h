#pragma once

#include "daemon/daemon_view.h"
#include "local_api/local_api_server.h"

namespace vantage {

// Serves the commands "ping" and "members". Their responses are what the
// command line prints with --json.
void AddControlCommands(LocalApiServer& server, const DaemonView& daemon);

}  // namespace vantage
