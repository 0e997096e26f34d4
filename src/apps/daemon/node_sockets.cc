#include "daemon/node_sockets.h"

#include <utility>

namespace vantage {

NodeSockets::NodeSockets(EventLoop& loop, Descriptor listen_socket, Role role,
                         MeshSocket::Receiver receiver, TcpFallback::PortLookup list_tcp_ports)
    : loop_(loop),
      receiver_(std::move(receiver)),
      listen_socket_(loop, std::move(listen_socket), MakeReceiver(PortFallback::kListenSocket)),
      tunnels_(loop, [this](Instant receive_time, AddressPair address, MutableByteView datagram) {
        if (TranslateDatagram(address, datagram)) {
          receiver_(receive_time, address, datagram);
        }
      }) {
  // An office is dialled, so another port would not help it.
  if (role == Role::kHome) {
    fallback_.emplace(loop.GetRuntime(), listen_socket_,
                      [this](PortFallback::SocketId id) { return OpenFallbackSocket(id); });
    tunnels_.SetHandler(
        tcp_fallback_.emplace(loop.GetRuntime(), *fallback_, tunnels_, std::move(list_tcp_ports)));
  }
}

Result<> NodeSockets::ListenTcp(const SocketAddress& address, size_t max_tunnel_count) {
  tcp_fallback_.emplace(loop_.GetRuntime(), listen_socket_, tunnels_, nullptr);
  return tunnels_.Listen(address, max_tunnel_count);
}

DatagramSink& NodeSockets::GetSink() {
  if (tcp_fallback_) {
    return *tcp_fallback_;
  }
  return listen_socket_;
}

bool NodeSockets::TranslateDatagram(AddressPair& address, ByteView datagram) {
  return !tcp_fallback_ || !tcp_fallback_->HandleDatagram(address, datagram);
}

MeshSocket::Receiver NodeSockets::MakeReceiver(PortFallback::SocketId id) {
  return [this, id](Instant receive_time, AddressPair address, MutableByteView datagram) {
    const bool is_echo_reply = fallback_ && fallback_->HandleDatagram(id, address.remote, datagram);
    if (TranslateDatagram(address, datagram) && !is_echo_reply) {
      receiver_(receive_time, address, datagram);
    }
  };
}

std::unique_ptr<DatagramSink> NodeSockets::OpenFallbackSocket(PortFallback::SocketId id) {
  Result<Descriptor> socket = MeshSocket::Bind({.ip = listen_socket_.GetAddress().ip});
  return socket ? std::make_unique<MeshSocket>(loop_, std::move(*socket), MakeReceiver(id))
                : nullptr;
}

}  // namespace vantage
