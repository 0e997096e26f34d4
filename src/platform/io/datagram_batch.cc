#include "io/datagram_batch.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/native_socket.h"

namespace vantage {
namespace {

constexpr uint32_t kSegmentationBackoffFlushCount = 1024;

}  // namespace

bool DatagramBatch::CanReach(const AddressPair& address) const {
  return family_ != AF_INET || address.remote.IsIpv4();
}

void DatagramBatch::Append(const AddressPair& address, size_t size) {
  if (!CanReach(address)) {
    return;
  }
  Message* last = !is_message_open_ || messages_.empty() ? nullptr : &messages_.back();
  is_message_open_ = true;
  if (segmentation_backoff_ == 0 && last != nullptr && last->address == address &&
      size <= last->segment_size) {
    last->size += size;
    is_message_open_ = size == last->segment_size;
  } else {
    messages_.push_back({.address = address, .offset = size_, .size = size, .segment_size = size});
  }
  size_ += size;
  ++datagram_count_;
}

size_t DatagramBatch::Flush() {
  if (segmentation_backoff_ > 0) {
    --segmentation_backoff_;
  }
  std::span<const Message> remainder(messages_.data(), messages_.size());
  while (!remainder.empty()) {
    size_t handled_count = SendMessages(remainder);
    if (handled_count == 0) {
      RetryMessage(remainder.front(), errno);
      handled_count = 1;
    }
    remainder = remainder.subspan(handled_count);
  }
  messages_.clear();
  size_ = 0;
  datagram_count_ = 0;
  return std::exchange(drop_count_, 0);
}

// The device may lack checksum offload, which GSO needs; the leading segments may exceed its MTU;
// or the host may have lost the source address. Each datagram gets its own attempts.
void DatagramBatch::RetryMessage(const Message& message, int error_number) {
  if (error_number == EIO) {
    segmentation_backoff_ = kSegmentationBackoffFlushCount;
  }
  for (size_t offset = 0; offset < message.size; offset += message.segment_size) {
    const size_t size = std::min(message.segment_size, message.size - offset);
    Message single{.address = message.address,
                   .offset = message.offset + offset,
                   .size = size,
                   .segment_size = size};
    if (error_number == EAGAIN) {
      ++drop_count_;
    } else if (SendMessages({&single, 1}) == 0) {
      single.address.local = {};
      drop_count_ += errno == EAGAIN || SendMessages({&single, 1}) == 0 ? 1 : 0;
    }
  }
}

}  // namespace vantage
