#include "io/socket_io.h"

#include <algorithm>
#include <array>
#include <climits>

#include "io/socket.h"
#include "io/windows/pipe.h"

namespace vantage {
namespace {

bool IsDatagramSocket(int socket) {
  int type = 0;
  int size = sizeof(type);
  getsockopt(socket, SOL_SOCKET, SO_TYPE, reinterpret_cast<char*>(&type), &size);
  return type == SOCK_DGRAM;
}

// Gives the last error the meaning that it has in POSIX.
ssize_t ReportSocketError(int socket) {
  const int error = WSAGetLastError();
  if (error == WSAENOTCONN) {
    // The connection is under way, or has failed.
    const int error_number = TakeSocketError(socket);
    errno = error_number != 0 ? error_number : EAGAIN;
    return -1;
  }
  return SetErrorNumber(error == WSAECONNRESET && IsDatagramSocket(socket) ? WSAECONNREFUSED
                                                                           : error);
}

ssize_t ReceiveFromSocket(int socket, void* buffer, size_t size, int flags) {
  const int result =
      recv(socket, static_cast<char*>(buffer), std::min<size_t>(size, INT_MAX), flags);
  if (result < 0) {
    return ReportSocketError(socket);
  }
  // Under Wine, a poll consumes a reset, after which recv() returns 0 as for an end of file.
  if (const int error_number = result == 0 ? TakeSocketError(socket) : 0; error_number != 0) {
    errno = error_number;
    return -1;
  }
  return result;
}

}  // namespace

ssize_t ReceiveBytes(int socket, void* buffer, size_t size) {
  const std::shared_ptr<Pipe> pipe = Pipe::Find(socket);
  return pipe ? pipe->Receive({static_cast<uint8_t*>(buffer), size})
              : ReceiveFromSocket(socket, buffer, size, 0);
}

ssize_t ReceiveScattered(int socket, std::span<const MutableByteView> buffers) {
  return ReceiveBytes(socket, buffers.front().data(), buffers.front().size());
}

ssize_t PeekByte(int socket) {
  char byte = 0;
  return ReceiveFromSocket(socket, &byte, 1, MSG_PEEK);
}

ssize_t DiscardBytes(int socket, size_t max_size) {
  Bytes buffer(max_size);
  return ReceiveBytes(socket, buffer.data(), buffer.size());
}

ssize_t SendBytes(int socket, const void* data, size_t size, bool /*has_more*/) {
  if (const std::shared_ptr<Pipe> pipe = Pipe::Find(socket)) {
    return pipe->Send({static_cast<const uint8_t*>(data), size});
  }
  const int result =
      send(socket, static_cast<const char*>(data), std::min<size_t>(size, INT_MAX), 0);
  return result < 0 ? ReportSocketError(socket) : result;
}

// Only the first call's failure can be reported, and a later one may not repeat.
ssize_t SendGathered(int socket, std::span<const ByteView> buffers) {
  return SendBytes(socket, buffers.front().data(), buffers.front().size());
}

void ShutdownSend(int socket) { shutdown(socket, SD_SEND); }

void ShutdownReceive(int /*socket*/) {}

void ShutdownSocket(int socket) { Pipe::Find(socket)->Close(); }

Descriptor CreateWakeupEvent() { return AdoptHandle(CreateEventW(nullptr, FALSE, FALSE, nullptr)); }

void SignalWakeupEvent(const Descriptor& event) { SetEvent(ToHandle(event)); }

SocketEvents WaitForSocket(int socket, SocketEvents awaited,
                           std::optional<std::chrono::milliseconds> timeout,
                           const Descriptor& wakeup_event) {
  using std::chrono::steady_clock;
  const auto deadline = steady_clock::now() + timeout.value_or(std::chrono::milliseconds());
  const std::shared_ptr<Pipe> pipe = Pipe::Find(socket);
  const Descriptor change_event = CreateWakeupEvent();
  const std::array events = {ToHandle(change_event), ToHandle(wakeup_event)};
  pipe->AddObserver(events[0]);
  SocketEvents result;
  for (bool has_changed = true; has_changed;) {
    result = pipe->GetEvents();
    result = {result.is_readable && awaited.is_readable, result.is_writable && awaited.is_writable};
    const auto remaining_time =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_clock::now());
    has_changed = !result.is_readable && !result.is_writable &&
                  WaitForMultipleObjects(wakeup_event.IsOpen() ? 2 : 1, events.data(), FALSE,
                                         timeout ? std::max<int64_t>(remaining_time.count(), 0)
                                                 : INFINITE) == WAIT_OBJECT_0;
  }
  pipe->RemoveObserver(events[0]);
  return result;
}

}  // namespace vantage
