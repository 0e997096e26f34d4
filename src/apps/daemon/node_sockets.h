#pragma once

#include <memory>
#include <optional>

#include "io/mesh_socket.h"
#include "link/port_fallback.h"
#include "membership/certificate.h"

namespace vantage {

// The node's listening UDP socket and, at a home, the temporary sockets of a PortFallback.
class NodeSockets {
 public:
  // `listen_socket` comes from MeshSocket::Bind().
  NodeSockets(EventLoop& loop, Descriptor listen_socket, Role role, MeshSocket::Receiver receiver);

  DatagramSink& GetSink();
  const MeshSocket& GetListenSocket() const { return listen_socket_; }

 private:
  MeshSocket::Receiver MakeReceiver(PortFallback::SocketId id);
  std::unique_ptr<DatagramSink> OpenFallbackSocket(PortFallback::SocketId id);

  EventLoop& loop_;
  MeshSocket::Receiver receiver_;
  MeshSocket listen_socket_;
  std::optional<PortFallback> fallback_;
};

}  // namespace vantage
