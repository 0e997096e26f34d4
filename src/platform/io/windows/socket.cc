#include "io/socket.h"

#include "io/socket_primitives.h"
#include "io/windows/pipe.h"
#include "io/windows/socket_poll.h"

namespace vantage {
namespace {

Descriptor MakeNonBlocking(Descriptor socket) {
  u_long is_enabled = 1;
  return socket.IsOpen() && CheckWin32Call(ioctlsocket(socket.Get(), FIONBIO, &is_enabled) == 0)
             ? std::move(socket)
             : Descriptor();
}

Descriptor AdoptSocket(SOCKET socket) {
  return MakeNonBlocking(
      Descriptor(socket == INVALID_SOCKET ? SetErrorNumber() : static_cast<int>(socket)));
}

}  // namespace

// Windows reuses a port in TIME_WAIT by itself. Its SO_REUSEADDR would share the port.
void SetSocketHint(int /*socket*/, SocketHint /*hint*/, int /*value*/) {}

void DisablePacing(int /*socket*/) {}

Descriptor CreateSocket(int family, int type) {
  Descriptor socket = AdoptSocket(
      WSASocketW(family, type, 0, nullptr, 0, WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT));
  if (socket.IsOpen() && family == AF_INET6) {
    SetSocketOption(socket.Get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  return socket;
}

bool IsDualStackDefault() { return true; }

Descriptor AcceptConnection(int listener) {
  const std::shared_ptr<Pipe> pipe = Pipe::Find(listener);
  return pipe ? pipe->Accept() : AdoptSocket(accept(listener, nullptr, nullptr));
}

// A process has no limit on handles that is worth a reserve.
Descriptor OpenSpareDescriptor() { return {}; }

bool BindSocket(int socket, const SocketAddress& address) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address));
  return CheckWin32Call(bind(socket, &native.generic, native.GetSize()) == 0);
}

bool ListenOnSocket(int socket, int /*backlog*/) {
  return CheckWin32Call(listen(socket, SOMAXCONN) == 0);
}

bool ConnectSocket(int socket, const SocketAddress& address, uint32_t scope_id) {
  const NativeAddress native = NativeAddress::From(address, GetFamily(address), scope_id);
  if (CheckWin32Call(connect(socket, &native.generic, native.GetSize()) == 0)) {
    return true;
  }
  errno = errno == EAGAIN ? EINPROGRESS : errno;
  return false;
}

// getpeername() succeeds before the connection does.
bool VerifyEstablished(int socket) {
  const ULONG events =
      PollSocket(socket, SocketPoll::kWritable | SocketPoll::kReset | SocketPoll::kConnectFailed);
  if (events == 0 ||
      (events & (SocketPoll::kReset | SocketPoll::kConnectFailed)) == SocketPoll::kConnectFailed) {
    errno = events == 0 ? EAGAIN : TakeSocketError(socket);
    return false;
  }
  return VerifyDistinctPeer(socket);
}

// A reset discards even the data that has been acknowledged, so waiting for that would save
// nothing.
size_t GetUnacknowledgedSize(int /*socket*/) { return 0; }

std::optional<UdpError> ReceiveUdpError(int /*socket*/) { return std::nullopt; }

// The failure stays, so a later read cannot take it for an end of file.
int TakeSocketError(int socket) {
  const ULONG events = PollSocket(socket, SocketPoll::kReset | SocketPoll::kConnectFailed);
  if (events == 0) {
    return 0;
  }
  int error = 0;
  int size = sizeof(error);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, reinterpret_cast<char*>(&error), &size);
  SetErrorNumber(error != 0 ? error : WSAECONNRESET);
  return errno;
}

}  // namespace vantage
