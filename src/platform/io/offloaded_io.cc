#include "io/offloaded_io.h"

#include <algorithm>
#include <cerrno>

#include "io/socket_io.h"

namespace vantage {

// Each read opens the window, and a sender on this host refills it before the call returns.
void OffloadedRead::Run() {
  std::vector<MutableByteView> vectors;
  while (true) {
    vectors.clear();
    size_t skipped_size = size;
    for (const MutableByteView buffer : buffers) {
      if (skipped_size < buffer.size()) {
        vectors.push_back(buffer.subspan(skipped_size));
      }
      skipped_size -= std::min(skipped_size, buffer.size());
    }
    if (vectors.empty()) {
      return;
    }
    const ssize_t result = ReceiveScattered(socket, vectors);
    if (result <= 0) {
      has_reached_end = result == 0;
      error_number = result < 0 ? errno : 0;
      return;
    }
    size += result;
  }
}

void OffloadedWrite::Run() {
  if (!data.empty()) {
    // The data may share a segment, and a wake-up of the application, with the end of file.
    const ssize_t result = SendBytes(socket, data.data(), data.size(), /*has_more=*/is_end);
    error_number = result < 0 ? errno : 0;
    size = std::max<ssize_t>(result, 0);
  }
  if (is_end && size == data.size()) {
    ShutdownSend(socket);
  }
}

}  // namespace vantage
