#include "io/socket_io.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <vector>

namespace vantage {

ssize_t ReceiveBytes(int socket, void* buffer, size_t size) {
  return recv(socket, buffer, size, MSG_DONTWAIT);
}

ssize_t ReceiveScattered(int socket, std::span<const MutableByteView> buffers) {
  std::vector<iovec> vectors(buffers.size());
  std::ranges::transform(buffers, vectors.begin(), [](MutableByteView buffer) {
    return iovec{buffer.data(), buffer.size()};
  });
  return readv(socket, vectors.data(), static_cast<int>(vectors.size()));
}

ssize_t PeekByte(int socket) {
  char byte = 0;
  return recv(socket, &byte, 1, MSG_PEEK);
}

ssize_t DiscardBytes(int socket, size_t max_size) {
  return recv(socket, nullptr, max_size, MSG_TRUNC);
}

ssize_t SendBytes(int socket, const void* data, size_t size, bool has_more) {
  return send(socket, data, size, MSG_DONTWAIT | MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
}

ssize_t SendGathered(int socket, std::span<const ByteView> buffers) {
  std::vector<iovec> vectors(buffers.size());
  std::ranges::transform(buffers, vectors.begin(), [](ByteView buffer) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg() only reads it.
    return iovec{const_cast<uint8_t*>(buffer.data()), buffer.size()};
  });
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void ShutdownSend(int socket) { shutdown(socket, SHUT_WR); }

void ShutdownReceive(int socket) { shutdown(socket, SHUT_RD); }

void ShutdownSocket(int socket) { shutdown(socket, SHUT_RDWR); }

Descriptor CreateWakeupEvent() { return Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)); }

void SignalWakeupEvent(const Descriptor& event) { eventfd_write(event.Get(), 1); }

SocketEvents WaitForSocket(int socket, SocketEvents awaited,
                           std::optional<std::chrono::milliseconds> timeout,
                           const Descriptor& wakeup_event) {
  const auto events = static_cast<int16_t>((awaited.is_readable ? POLLIN : 0) |
                                           (awaited.is_writable ? POLLOUT : 0));
  std::array<pollfd, 2> waits = {pollfd{socket, events}, pollfd{wakeup_event.Get(), POLLIN}};
  // After a signal, the caller's next call finds out whether the socket is ready.
  if (poll(waits.data(), waits.size(), timeout ? static_cast<int>(timeout->count()) : -1) < 0) {
    return awaited;
  }
  if (eventfd_t count = 0; waits[1].revents != 0) {
    eventfd_read(wakeup_event.Get(), &count);
  }
  return {.is_readable = (waits[0].revents & ~POLLOUT) != 0,
          .is_writable = (waits[0].revents & ~POLLIN) != 0};
}

}  // namespace vantage
