#include "io/datagram_reader.h"

#include <array>

#include "base/datagram_sink.h"
#include "io/windows/datagram_io.h"

namespace vantage {
namespace {

constexpr size_t kMaxMessageCount = 64;

}  // namespace

struct DatagramReader::Buffers {
  std::array<ReceivedMessage, kMaxMessageCount> messages;
  std::array<std::array<uint8_t, kMaxDatagramSize>, kMaxMessageCount> slots;
};

DatagramReader::DatagramReader(int socket)
    : socket_(socket), buffers_(std::make_unique<Buffers>()) {}

DatagramReader::~DatagramReader() = default;

bool DatagramReader::ReadMessages() {
  if (IsEmpty()) {
    begin_ = end_ = 0;
  }
  const size_t old_end = end_;
  for (NativeAddress source{}; socket_ >= 0 && end_ < kMaxMessageCount; ++end_) {
    const MutableByteView slot = buffers_->slots[end_];
    const std::optional<size_t> size = ReceiveDatagramFrom(socket_, slot, source);
    if (!size) {
      break;
    }
    buffers_->messages[end_] = {.address = {.remote = ToSocketAddress(source.generic)},
                                .segment_size = slot.size(),
                                .data = slot.first(*size)};
  }
  has_backlog_ = end_ == kMaxMessageCount;
  return end_ > old_end;
}

const ReceivedMessage& DatagramReader::GetFront() const { return buffers_->messages[begin_]; }

}  // namespace vantage
