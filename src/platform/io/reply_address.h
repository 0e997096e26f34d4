#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "io/socket_address.h"

namespace vantage {

// Both addresses of a datagram that a socket from BindUdp() received. A connected client accepts a
// reply only from the address that it sent to, which a wildcard socket would not choose by itself.
class ReplyAddress {
 public:
  using Control = std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))>;
  // Equal for datagrams whose replies have the same two addresses.
  using FlowKey = std::pair<SocketAddress, Control>;

  // Receives one datagram into `buffer` and stores its addresses. Returns its size.
  std::optional<size_t> ReceiveDatagram(int socket, MutableByteView buffer);
  void SendReply(int socket, ByteView datagram);
  FlowKey GetFlowKey() const { return {ToSocketAddress(source_.generic), control_}; }

 private:
  // Unlike a SocketAddress, it keeps the interface of a link-local address.
  NativeAddress source_{};
  // The IP_PKTINFO or IPV6_PKTINFO message.
  alignas(cmsghdr) Control control_{};
  size_t control_size_ = 0;
};

}  // namespace vantage
