#pragma once

#include <memory>
#include <optional>

#include "io/mesh_socket.h"
#include "io/tcp_tunnels.h"
#include "link/port_fallback.h"
#include "link/tcp_fallback.h"
#include "membership/certificate.h"

namespace vantage {

// The node's listening UDP socket, its tunnels over TCP and, at a home, the temporary sockets of a
// PortFallback.
class NodeSockets {
 public:
  // `listen_socket` comes from MeshSocket::Bind().
  NodeSockets(EventLoop& loop, Descriptor listen_socket, Role role, MeshSocket::Receiver receiver,
              TcpFallback::PortLookup list_tcp_ports);

  // For an office, before GetSink().
  Result<> ListenTcp(const SocketAddress& address, size_t max_tunnel_count);
  DatagramSink& GetSink();
  const MeshSocket& GetListenSocket() const { return listen_socket_; }

 private:
  // Returns false if the TcpFallback has taken the datagram.
  bool TranslateDatagram(AddressPair& address, ByteView datagram);
  MeshSocket::Receiver MakeReceiver(PortFallback::SocketId id);
  std::unique_ptr<DatagramSink> OpenFallbackSocket(PortFallback::SocketId id);

  EventLoop& loop_;
  MeshSocket::Receiver receiver_;
  MeshSocket listen_socket_;
  std::optional<PortFallback> fallback_;
  TcpTunnels tunnels_;
  std::optional<TcpFallback> tcp_fallback_;
};

}  // namespace vantage
