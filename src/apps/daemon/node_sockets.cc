#include "daemon/node_sockets.h"

#include <utility>

namespace vantage {

NodeSockets::NodeSockets(EventLoop& loop, Descriptor listen_socket, Role role,
                         MeshSocket::Receiver receiver)
    : loop_(loop),
      receiver_(std::move(receiver)),
      listen_socket_(loop, std::move(listen_socket), MakeReceiver(PortFallback::kListenSocket)) {
  // An office is dialled, so another port would not help it.
  if (role == Role::kHome) {
    fallback_.emplace(loop.GetRuntime(), listen_socket_,
                      [this](PortFallback::SocketId id) { return OpenFallbackSocket(id); });
  }
}

DatagramSink& NodeSockets::GetSink() {
  if (fallback_) {
    return *fallback_;
  }
  return listen_socket_;
}

MeshSocket::Receiver NodeSockets::MakeReceiver(PortFallback::SocketId id) {
  return [this, id](Instant receive_time, const AddressPair& address, MutableByteView datagram) {
    if (!fallback_ || !fallback_->HandleDatagram(id, address.remote, datagram)) {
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
