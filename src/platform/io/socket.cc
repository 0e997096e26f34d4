#include "io/socket.h"

#include <cerrno>

#include "io/socket_address.h"
#include "io/socket_primitives.h"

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
  const linger setting{.l_onoff = is_enabled, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, reinterpret_cast<const char*>(&setting),
             sizeof(setting));
}

Descriptor OpenSocket(const SocketAddress& address, int type,
                      int receive_buffer_size = kSocketBufferSize) {
  Descriptor result = CreateSocket(GetFamily(address), type);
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
  Descriptor result = CreateSocket(GetFamily(address), SOCK_STREAM);
  if (result.IsOpen()) {
    SetTcpOptions(result.Get(), address);
  }
  return result;
}

// Describes errno.
tl::unexpected<Error> MakeSocketError(std::string_view operation, const SocketAddress& address) {
  const int error_number = errno;
  return MakeSystemError(fmt::format("cannot {} {}", operation, address.ToString()), error_number);
}

}  // namespace

bool VerifyDistinctPeer(int socket) {
  if (GetPeerAddress(socket) == GetLocalAddress(socket)) {
    errno = ECONNREFUSED;
    return false;
  }
  return true;
}

Result<Descriptor> ListenTcp(const SocketAddress& address) {
  Descriptor listener = OpenSocket(address, SOCK_STREAM);
  if (listener.IsOpen()) {
    SetTcpOptions(listener.Get(), address);
    if (IsLoopback(address)) {
      DisablePacing(listener.Get());
    }
    SetSocketHint(listener.Get(), SocketHint::kReusePort);
    SetSocketHint(listener.Get(), SocketHint::kAllowUnassignedAddress);
    if (BindSocket(listener.Get(), address) && ListenOnSocket(listener.Get(), kListenBacklog)) {
      return listener;
    }
  }
  return MakeSocketError("listen on TCP", address);
}

Result<Descriptor> ConnectTcp(const SocketAddress& target,
                              const std::optional<SocketAddress>& source, bool will_send,
                              uint32_t scope_id) {
  Descriptor connection = OpenSocket(target, SOCK_STREAM, kTargetReceiveBufferSize);
  if (!connection.IsOpen()) {
    return MakeSocketError("open a socket for", target);
  }
  SetTcpOptions(connection.Get(), target);
  if (IsLoopback(target)) {
    SetSocketHint(connection.Get(), SocketHint::kMaxSegmentSize, kLoopbackTargetSegmentSize);
    DisablePacing(connection.Get());
  } else {
    // Lets a later `source` name this port while it is in TIME_WAIT.
    SetSocketHint(connection.Get(), SocketHint::kReusePort);
  }
  if (will_send) {
    SetSocketHint(connection.Get(), SocketHint::kDelayHandshake);
  }
  if (source) {
    SetSocketHint(connection.Get(), SocketHint::kDelayPortChoice);
    if (!BindSocket(connection.Get(), *source)) {
      return MakeSocketError("bind", *source);
    }
  }
  if (ConnectSocket(connection.Get(), target, scope_id) || errno == EINPROGRESS) {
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
  SetSocketHint(listener.Get(), SocketHint::kReusePort);
  SetSocketHint(listener.Get(), SocketHint::kAllowUnassignedAddress);
  if (BindSocket(listener.Get(), bind_address) && ListenOnSocket(listener.Get(), kListenBacklog)) {
    return listener;
  }
  return MakeSocketError("listen on TCP", address);
}

Result<Descriptor> ConnectWideAreaTcp(const SocketAddress& target) {
  Descriptor connection = OpenWideAreaSocket(target);
  if (connection.IsOpen() && (ConnectSocket(connection.Get(), target) || errno == EINPROGRESS)) {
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
  if (VerifyEstablished(socket)) {
    return true;
  }
  if (errno == EAGAIN) {
    return false;
  }
  return MakeSocketError("connect to", target);
}

void EnlargeReceiveBuffer(int socket) {
  SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  SetSocketHint(socket, SocketHint::kMaxWindowSize, kSocketBufferSize);
}

void EnableOrderlyClose(int socket) { SetAbortOnClose(socket, false); }

void AvoidTimeWait(int socket) { SetSocketHint(socket, SocketHint::kFinWaitTimeout, -1); }

bool HasPendingOutput(int socket) {
  return GetUnacknowledgedSize(socket) != 0 && GetPeerAddress(socket);
}

Result<Descriptor> BindUdp(const SocketAddress& address) {
  Descriptor result = OpenSocket(address, SOCK_DGRAM);
  if (result.IsOpen()) {
    SetSocketHint(result.Get(), SocketHint::kAllowUnassignedAddress);
    if (address.IsIpv4()) {
      SetSocketHint(result.Get(), SocketHint::kReportIpv4Destination);
    } else {
      SetSocketHint(result.Get(), SocketHint::kReportIpv6Destination);
    }
    if (BindSocket(result.Get(), address)) {
      return result;
    }
  }
  return MakeSocketError("listen on UDP", address);
}

bool IsUnassignedAddress(const SocketAddress& address) {
  const Descriptor probe = OpenSocket(address, SOCK_DGRAM);
  return !BindSocket(probe.Get(), {.ip = address.ip}) && errno == EADDRNOTAVAIL;
}

Result<Descriptor> ConnectUdp(const SocketAddress& target, bool queues_errors, uint32_t scope_id) {
  Descriptor result = OpenSocket(target, SOCK_DGRAM);
  if (result.IsOpen() && ConnectSocket(result.Get(), target, scope_id) &&
      VerifyDistinctPeer(result.Get())) {
    SetSocketHint(result.Get(),
                  target.IsIpv4() ? SocketHint::kQueueIpv4Errors : SocketHint::kQueueIpv6Errors,
                  queues_errors ? 1 : 0);
    return result;
  }
  return MakeSocketError("open a UDP socket to", target);
}

bool SetSocketOption(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, reinterpret_cast<const char*>(&value), sizeof(value)) ==
         0;
}

}  // namespace vantage
