#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/address.h"
#include "base/bytes.h"

namespace vantage {

// Both addresses of a datagram that a socket from BindUdp() received. A connected client accepts a
// reply only from the address that it sent to, which a wildcard socket would not choose by itself.
class ReplyAddress {
 public:
  using Control = std::array<char, 40>;
  // Equal for datagrams whose replies have the same two addresses.
  using FlowKey = std::pair<SocketAddress, Control>;

  // Receives one datagram into `buffer` and stores its addresses. Returns its size.
  std::optional<size_t> ReceiveDatagram(int socket, MutableByteView buffer);
  void SendReply(int socket, ByteView datagram);
  FlowKey GetFlowKey() const { return {source_, control_}; }

 private:
  SocketAddress source_;
  // The NativeAddress of the same, which keeps the interface of a link-local address.
  alignas(uint32_t) std::array<char, 28> native_source_{};
  // The IP_PKTINFO or IPV6_PKTINFO message.
  alignas(size_t) Control control_{};
  size_t control_size_ = 0;
};

}  // namespace vantage
