#pragma once

#include "daemon/daemon_view.h"
#include "link/tcp_fallback.h"

namespace vantage {

// Returns the ports at which the office with the UDP address `remote` may take links over TCP.
// `is_referred` tells that an office has named that address as a signer's.
TcpPorts ListTcpPorts(const DaemonView& daemon, const SocketAddress& remote, bool is_referred);

}  // namespace vantage
