#include "io/socket.h"

#include <fcntl.h>
#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <array>
#include <fstream>
#include <string_view>
#include <utility>

#include "io/socket_io.h"
#include "io/socket_primitives.h"

namespace vantage {

void SetSocketHint(int socket, SocketHint hint, int value) {
  // By SocketHint.
  constexpr std::array<std::pair<int, int>, 11> kOptions = {{
      {SOL_SOCKET, SO_REUSEADDR},
      {IPPROTO_IP, IP_FREEBIND},
      {IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT},
      {IPPROTO_TCP, TCP_DEFER_ACCEPT},
      {IPPROTO_TCP, TCP_MAXSEG},
      {IPPROTO_TCP, TCP_WINDOW_CLAMP},
      {IPPROTO_TCP, TCP_LINGER2},
      {IPPROTO_IP, IP_RECVERR},
      {IPPROTO_IPV6, IPV6_RECVERR},
      {IPPROTO_IP, IP_PKTINFO},
      {IPPROTO_IPV6, IPV6_RECVPKTINFO},
  }};
  const auto [level, option] = kOptions[static_cast<size_t>(hint)];
  SetSocketOption(socket, level, option, value);
}

// Every kernel has Reno, and lets any user select it.
void DisablePacing(int socket) {
  constexpr std::string_view kName = "reno";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

Descriptor CreateSocket(int family, int type) {
  return Descriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Descriptor OpenSpareDescriptor() { return Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)); }

Descriptor AcceptConnection(int listener) {
  return Descriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

bool BindSocket(int socket, const SocketAddress& address) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address));
  return bind(socket, &native.generic, native.GetSize()) == 0;
}

bool ListenOnSocket(int socket, int backlog) { return listen(socket, backlog) == 0; }

bool ConnectSocket(int socket, const SocketAddress& address, uint32_t scope_id) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address), scope_id);
  return connect(socket, &native.generic, native.GetSize()) == 0;
}

// The server may have replied and reset already. Peeking at its reply leaves that error pending.
bool VerifyEstablished(int socket) {
  return GetPeerAddress(socket) ? VerifyDistinctPeer(socket) : PeekByte(socket) >= 0;
}

size_t GetUnacknowledgedSize(int socket) {
  int size = 0;
  ioctl(socket, SIOCOUTQ, &size);
  return size;
}

bool IsDualStackDefault() { return std::ifstream("/proc/sys/net/ipv6/bindv6only").get() != '1'; }

std::optional<UdpError> ReceiveUdpError(int socket) {
  // No ICMP error exceeds IPv6's minimum MTU.
  std::array<uint8_t, 1280> quote;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in6))>
      control;
  iovec data{.iov_base = quote.data(), .iov_len = quote.size()};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket, &message, MSG_ERRQUEUE);
  const cmsghdr* header = size < 0 ? nullptr : CMSG_FIRSTHDR(&message);
  if (header == nullptr) {
    return std::nullopt;
  }
  const auto* error = reinterpret_cast<const sock_extended_err*>(CMSG_DATA(header));
  return UdpError{static_cast<int>(error->ee_errno), CopyBytes(ByteView(quote).first(size))};
}

int TakeSocketError(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number;
}

}  // namespace vantage
