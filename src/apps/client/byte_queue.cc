#include "client/byte_queue.h"

#include "io/socket_io.h"

namespace vantage {

bool SendQueuedBytes(int socket, ByteQueue& output) {
  if (output.IsEmpty()) {
    return true;
  }
  const ssize_t size = SendBytes(socket, output.Peek().data(), output.GetSize());
  if (size >= 0) {
    output.Consume(size);
  } else if (errno == EPIPE || errno == ECONNRESET) {
    output.Clear();
    return false;
  }
  return true;
}

}  // namespace vantage
