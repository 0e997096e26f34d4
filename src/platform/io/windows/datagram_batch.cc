#include "io/datagram_batch.h"

#include <algorithm>

#include "io/windows/datagram_io.h"

namespace vantage {

size_t DatagramBatch::SendMessages(std::span<const Message> messages) {
  const Message& message = messages.front();
  const NativeAddress destination = NativeAddress::From(message.address.remote, family_);
  for (size_t offset = 0; offset < message.size; offset += message.segment_size) {
    const size_t size = std::min(message.segment_size, message.size - offset);
    if (!SendDatagramTo(socket_, {&buffer_[message.offset + offset], size}, destination)) {
      if (offset == 0) {
        return 0;
      }
      ++drop_count_;
    }
  }
  return 1;
}

}  // namespace vantage
