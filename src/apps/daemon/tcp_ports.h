#pragma once

#include <cstdint>
#include <vector>

#include "daemon/daemon_view.h"

namespace vantage {

// Returns the ports at which the office with the UDP address `remote` may take links over TCP.
std::vector<uint16_t> ListTcpPorts(const DaemonView& daemon, const SocketAddress& remote);

}  // namespace vantage
