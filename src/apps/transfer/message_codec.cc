#include "transfer/message_codec.h"

#include "transfer/compression.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Type (1 byte), then the payload size as a varint.
constexpr size_t kMaxHeaderSize = 4;
// A larger batch compresses better, but a slow reader keeps all of it in memory.
constexpr size_t kPlainBatchSize = size_t{64} << 10;
constexpr size_t kCompressibleBatchSize = size_t{1} << 20;
constexpr size_t kMaxBatchSize = kCompressibleBatchSize + kMaxHeaderSize + kMaxPayloadSize;

void AppendMessage(MessageType type, ByteView payload, Bytes& output) {
  ByteWriter writer(output);
  writer.WriteU8(static_cast<uint8_t>(type));
  writer.WriteVarint(payload.size());
  output.insert(output.end(), payload.begin(), payload.end());
}

// Removes the first message from `input`, if it is complete.
Result<std::optional<Message>> ParseMessage(ByteView& input) {
  ByteReader reader(input);
  Message message{.type = static_cast<MessageType>(reader.ReadU8())};
  const uint64_t payload_size = reader.ReadVarint();
  if (payload_size > kMaxPayloadSize || (!reader.IsValid() && input.size() >= kMaxHeaderSize)) {
    return MakeProtocolError(fmt::format("message exceeds max_size={}", kMaxPayloadSize));
  }
  message.payload = reader.ReadBytes(payload_size);
  if (!reader.IsValid()) {
    return std::nullopt;
  }
  input = reader.PeekRemaining();
  return message;
}

}  // namespace

Result<ByteView> Message::GetPayload(MessageType expected_type) const {
  if (type != expected_type) {
    return MakeProtocolError(fmt::format("message_type={}, expected_type={}",
                                         static_cast<int>(type), static_cast<int>(expected_type)));
  }
  return payload;
}

void MessageEncoder::AddMessage(MessageType type, ByteView payload) {
  if (payload.size() >= kPlainBatchSize / 16 && batch_.capacity() < kPlainBatchSize) {
    batch_.reserve(kPlainBatchSize + std::max(payload.size(), kPlainBatchSize * 7 / 8));
  }
  AppendMessage(type, payload, batch_);
}

bool MessageEncoder::IsFull() const {
  return batch_.size() >= (was_compressed_ ? kCompressibleBatchSize : kPlainBatchSize);
}

Bytes MessageEncoder::TakeBatch() {
  Bytes batch = std::exchange(batch_, {});
  const std::optional<Bytes> frame = CompressBlock(batch);
  was_compressed_ = frame && frame->size() <= kMaxPayloadSize;
  if (was_compressed_) {
    batch = Bytes();
    AppendMessage(MessageType::kCompressed, *frame, batch);
  }
  return batch;
}

Result<std::optional<Message>> MessageDecoder::TakeMessage() {
  input_.Consume(std::exchange(returned_size_, 0));
  if (block_rest_.empty()) {
    block_ = Bytes();
    ByteView rest = input_.Peek();
    ASSIGN_OR_RETURN(const std::optional<Message> message, ParseMessage(rest));
    returned_size_ = input_.GetSize() - rest.size();
    if (!message || message->type != MessageType::kCompressed) {
      return message;
    }
    ASSIGN_OR_RETURN(block_, DecompressBlock(message->payload, kMaxBatchSize));
    block_rest_ = block_;
  }
  ASSIGN_OR_RETURN(const std::optional<Message> message, ParseMessage(block_rest_));
  if (!message || message->type == MessageType::kCompressed) {
    return MakeProtocolError("a compressed block has a partial or compressed message");
  }
  return message;
}

}  // namespace vantage::transfer
