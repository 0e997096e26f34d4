#include "daemon/tcp_ports.h"

#include <algorithm>

#include "daemon/seed_list.h"
#include "directory/directory.h"
#include "node/node.h"
#include "routing/router.h"

namespace vantage {

TcpPorts ListTcpPorts(const DaemonView& daemon, const SocketAddress& remote, bool is_referred) {
  const Replica& replica = daemon.node.GetRouter().GetDirectory().GetReplica();
  uint16_t record_port = 0;
  for (const NodeId office : replica.GetOffices()) {
    const MemberRecordPtr record = daemon.node.GetMembers().FindRecord(office);
    const std::optional<LinkMetrics> link = daemon.node.GetNeighbors().GetLinkMetrics(office);
    if (Contains(record->addresses, remote) || (link && link->address.remote == remote)) {
      record_port = std::max(record_port, record->tcp_port);
    }
  }
  // A seed's record may be old. A node without records knows only seeds and its join address.
  if (is_referred || Contains(daemon.seeds.GetAddresses(), remote) ||
      replica.GetOffices().empty()) {
    return {GuessTcpPorts(remote, {record_port, daemon.config.seed_tcp_port}), record_port != 0};
  }
  return record_port != 0 ? TcpPorts{{record_port}, /*is_announced=*/true} : TcpPorts();
}

}  // namespace vantage
