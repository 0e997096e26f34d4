#pragma once

#include <sys/types.h>

#include <cerrno>
#include <chrono>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "io/descriptor.h"

// Data on sockets and on the connections of local_socket.h. No call blocks unless it says so. A
// failure returns -1 and sets errno to a POSIX value on every platform, such as EAGAIN.

namespace vantage {

// Returns 0 only for an empty datagram, an orderly end of file, or after a reported failure.
ssize_t ReceiveBytes(int socket, void* buffer, size_t size);
// As above, into `buffers` in turn.
ssize_t ReceiveScattered(int socket, std::span<const MutableByteView> buffers);
// As above, but leaves the byte unread.
ssize_t PeekByte(int socket);
// As above, without a buffer. For TCP only.
ssize_t DiscardBytes(int socket, size_t max_size);

// With `has_more`, the data may wait to share a segment with the data or end of file that follows.
// After EAGAIN, the next data must start with the same bytes.
ssize_t SendBytes(int socket, const void* data, size_t size, bool has_more = false);
// As above, from `buffers` in turn. One call makes larger segments and fewer wake-ups than several.
ssize_t SendGathered(int socket, std::span<const ByteView> buffers);
// Sends an end of file. For TCP only.
void ShutdownSend(int socket);
// Makes the peers of a local connection or listener fail to send or connect. What they have sent
// stays readable. Does nothing on Windows.
void ShutdownReceive(int socket);
// Ends both directions of a local connection, and any WaitForSocket() of another thread.
void ShutdownSocket(int socket);

// An ended or failed connection is both readable and writable.
struct SocketEvents {
  bool is_readable = false;
  bool is_writable = false;
};

// Not open after a failure, which errno describes.
Descriptor CreateWakeupEvent();
void SignalWakeupEvent(const Descriptor& event);
// Blocks until a connection of local_socket.h has one of the `awaited` events, for at most
// `timeout` or until `wakeup_event` is signalled, which it resets. Returns the events that it has.
SocketEvents WaitForSocket(int socket, SocketEvents awaited,
                           std::optional<std::chrono::milliseconds> timeout,
                           const Descriptor& wakeup_event = {});

}  // namespace vantage
