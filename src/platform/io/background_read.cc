#include "io/background_read.h"

#include "io/socket_io.h"

namespace vantage {

BackgroundRead::Outcome BackgroundRead::Complete() {
  std::call_once(once_, &BackgroundRead::FillBuffers, this);
  return outcome_;
}

// Each read opens the window, and a sender on this host refills it before the call returns.
void BackgroundRead::FillBuffers() {
  std::vector<MutableByteView> vectors;
  while (true) {
    vectors.clear();
    size_t skipped_size = outcome_.size;
    for (const MutableByteView buffer : buffers_) {
      if (skipped_size < buffer.size()) {
        vectors.push_back(buffer.subspan(skipped_size));
      }
      skipped_size -= std::min(skipped_size, buffer.size());
    }
    if (vectors.empty()) {
      return;
    }
    const ssize_t size = ReceiveScattered(socket_, vectors);
    if (size <= 0) {
      outcome_.has_reached_end = size == 0;
      outcome_.error_number = size < 0 ? errno : 0;
      return;
    }
    outcome_.size += size;
  }
}

}  // namespace vantage
