#include "io/socket.h"

#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <cerrno>

#include "io/socket_address.h"

namespace vantage {
namespace {

// The kernel doubles this. It covers several 64 KB loopback segments, and 2 Gbit/s on a LAN with a
// round trip of 1 ms.
constexpr int kSocketBufferSize = 256 << 10;
// Linux sizes a server's send buffer from its segment size and its congestion window, which the
// receive buffer limits. With loopback's defaults each slow download holds 4 MB, and a few hundred
// exhaust net.ipv4.tcp_mem. Neither limit helps alone. With its overhead, a segment fills 16 KB.
// Smaller ones save little more, and cost a window update for every read.
constexpr int kLoopbackTargetSegmentSize = 15'600;
// A server that closes with input unread discards the part of its reply that this buffer has not
// admitted, so it must exceed a direct client's, which is 128 KiB after the doubling. Enough for
// 1 Gbit/s at a round trip of 1 ms.
constexpr int kTargetReceiveBufferSize = 96 << 10;
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kListenBacklog = 65'535;

void SetAbortOnClose(int socket, bool is_enabled) {
  const linger setting{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &setting, sizeof(setting));
}

Descriptor OpenSocket(const SocketAddress& address, int type,
                      int receive_buffer_size = kSocketBufferSize) {
  Descriptor result(socket(GetFamily(address), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (result.IsOpen()) {
    SetSocketOption(result.Get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
    SetSocketOption(result.Get(), SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  }
  return result;
}

void SetTcpOptions(int socket, const SocketAddress& address) {
  SetAbortOnClose(socket, true);
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Otherwise recv() skips an urgent byte.
  SetSocketOption(socket, SOL_SOCKET, SO_OOBINLINE, 1);
  // Another host can vanish without a reset.
  if (!IsLoopback(address)) {
    SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  }
}

Descriptor OpenWideAreaSocket(const SocketAddress& address) {
  Descriptor result(socket(GetFamily(address), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (result.IsOpen()) {
    SetTcpOptions(result.Get(), address);
  }
  return result;
}

bool Bind(int socket, const SocketAddress& address) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address));
  return bind(socket, &native.generic, native.GetSize()) == 0;
}

bool Connect(int socket, const SocketAddress& address) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address));
  return connect(socket, &native.generic, native.GetSize()) == 0;
}

// If no server has the target's port, the kernel may choose it as the source port, and `socket`
// would read its own data. Then returns false, and sets errno as for any other closed port.
bool VerifyDistinctPeer(int socket) {
  if (GetPeerAddress(socket) == GetLocalAddress(socket)) {
    errno = ECONNREFUSED;
    return false;
  }
  return true;
}

// Describes errno.
tl::unexpected<Error> MakeSocketError(std::string_view operation, const SocketAddress& address) {
  const int error_number = errno;
  return MakeSystemError(fmt::format("cannot {} {}", operation, address.ToString()), error_number);
}

}  // namespace

Result<Descriptor> ListenTcp(const SocketAddress& address) {
  Descriptor listener = OpenSocket(address, SOCK_STREAM);
  if (listener.IsOpen()) {
    SetTcpOptions(listener.Get(), address);
    SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
    SetSocketOption(listener.Get(), IPPROTO_IP, IP_FREEBIND, 1);
    if (Bind(listener.Get(), address) && listen(listener.Get(), kListenBacklog) == 0) {
      return listener;
    }
  }
  return MakeSocketError("listen on TCP", address);
}

Result<Descriptor> ConnectTcp(const SocketAddress& target,
                              const std::optional<SocketAddress>& source, bool will_send) {
  Descriptor connection = OpenSocket(target, SOCK_STREAM, kTargetReceiveBufferSize);
  if (!connection.IsOpen()) {
    return MakeSocketError("open a socket for", target);
  }
  SetTcpOptions(connection.Get(), target);
  if (IsLoopback(target)) {
    SetSocketOption(connection.Get(), IPPROTO_TCP, TCP_MAXSEG, kLoopbackTargetSegmentSize);
  } else {
    // Lets a later `source` name this port while it is in TIME_WAIT.
    SetSocketOption(connection.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  }
  if (will_send) {
    SetSocketOption(connection.Get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
  }
  if (source) {
    SetSocketOption(connection.Get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!Bind(connection.Get(), *source)) {
      return MakeSocketError("bind", *source);
    }
  }
  if (Connect(connection.Get(), target) || errno == EINPROGRESS) {
    return connection;
  }
  if (errno == EADDRNOTAVAIL) {
    return MakeError(ErrorCode::kOverloaded,
                     "no port of net.ipv4.ip_local_port_range is free for a connection to {}",
                     target.ToString());
  }
  return MakeSocketError("connect to", target);
}

Result<Descriptor> ListenWideAreaTcp(const SocketAddress& address) {
  SocketAddress bind_address =
      IsUnspecified(address) ? SocketAddress{.port = address.port} : address;
  Descriptor listener = OpenWideAreaSocket(bind_address);
  if (!listener.IsOpen()) {
    // The kernel may have no IPv6.
    bind_address = address;
    listener = OpenWideAreaSocket(address);
  }
  SetSocketOption(listener.Get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  SetSocketOption(listener.Get(), IPPROTO_IP, IP_FREEBIND, 1);
  if (Bind(listener.Get(), bind_address) && listen(listener.Get(), kListenBacklog) == 0) {
    return listener;
  }
  return MakeSocketError("listen on TCP", address);
}

Result<Descriptor> ConnectWideAreaTcp(const SocketAddress& target) {
  Descriptor connection = OpenWideAreaSocket(target);
  if (connection.IsOpen() && (Connect(connection.Get(), target) || errno == EINPROGRESS)) {
    return connection;
  }
  return MakeSocketError("connect to", target);
}

std::optional<SocketAddress> GetPeerAddress(int socket) {
  NativeAddress peer{};
  socklen_t size = sizeof(peer);
  if (getpeername(socket, &peer.generic, &size) != 0) {
    return std::nullopt;
  }
  return ToSocketAddress(peer.generic);
}

Result<bool> PollConnection(int socket, const SocketAddress& target) {
  // The server may have replied and reset already. Peeking at its reply leaves that error pending.
  char byte = 0;
  if (GetPeerAddress(socket) ? VerifyDistinctPeer(socket) : recv(socket, &byte, 1, MSG_PEEK) >= 0) {
    return true;
  }
  if (errno == EAGAIN) {
    return false;
  }
  return MakeSocketError("connect to", target);
}

void EnlargeReceiveBuffer(int socket) {
  SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  SetSocketOption(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, kSocketBufferSize);
}

void EnableOrderlyClose(int socket) { SetAbortOnClose(socket, false); }

void AvoidTimeWait(int socket) { SetSocketOption(socket, IPPROTO_TCP, TCP_LINGER2, -1); }

size_t GetUnacknowledgedSize(int socket) {
  int size = 0;
  ioctl(socket, SIOCOUTQ, &size);
  return size;
}

bool HasPendingOutput(int socket) {
  return GetUnacknowledgedSize(socket) != 0 && GetPeerAddress(socket);
}

Result<Descriptor> BindUdp(const SocketAddress& address) {
  Descriptor result = OpenSocket(address, SOCK_DGRAM);
  if (result.IsOpen()) {
    SetSocketOption(result.Get(), IPPROTO_IP, IP_FREEBIND, 1);
    if (address.IsIpv4()) {
      SetSocketOption(result.Get(), IPPROTO_IP, IP_PKTINFO, 1);
    } else {
      SetSocketOption(result.Get(), IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
    }
    if (Bind(result.Get(), address)) {
      return result;
    }
  }
  return MakeSocketError("listen on UDP", address);
}

bool IsUnassignedAddress(const SocketAddress& address) {
  const Descriptor probe = OpenSocket(address, SOCK_DGRAM);
  return !Bind(probe.Get(), {.ip = address.ip}) && errno == EADDRNOTAVAIL;
}

Result<Descriptor> ConnectUdp(const SocketAddress& target, bool queues_errors) {
  Descriptor result = OpenSocket(target, SOCK_DGRAM);
  if (result.IsOpen() && Connect(result.Get(), target) && VerifyDistinctPeer(result.Get())) {
    SetSocketOption(result.Get(), target.IsIpv4() ? IPPROTO_IP : IPPROTO_IPV6,
                    target.IsIpv4() ? IP_RECVERR : IPV6_RECVERR, queues_errors ? 1 : 0);
    return result;
  }
  return MakeSocketError("open a UDP socket to", target);
}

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

bool SetSocketOption(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof(value)) == 0;
}

}  // namespace vantage
