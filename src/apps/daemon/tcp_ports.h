#pragma once

#include <cstdint>
#include <vector>

#include "daemon/daemon_view.h"

namespace vantage {

// Returns the ports at which the office with the UDP address `remote` may take links over TCP.
// `is_referred` tells that an office has named that address as a signer's.
std::vector<uint16_t> ListTcpPorts(const DaemonView& daemon, const SocketAddress& remote,
                                   bool is_referred);

}  // namespace vantage
