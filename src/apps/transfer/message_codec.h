#pragma once

// The framing of messages, without I/O.

#include <optional>

#include "client/byte_queue.h"
#include "transfer/messages.h"

namespace vantage::transfer {

struct Message {
  MessageType type{};
  ByteView payload;

  // Fails for a message of another type.
  Result<ByteView> GetPayload(MessageType expected_type) const;
};

// Collects messages in a batch, which becomes one kCompressed message where that pays.
class MessageEncoder {
 public:
  void AddMessage(MessageType type, ByteView payload);
  bool IsEmpty() const { return batch_.empty(); }
  bool IsFull() const;
  // Returns the bytes for the stream, and starts the next batch.
  Bytes TakeBatch();

 private:
  Bytes batch_;
  bool was_compressed_ = false;
};

// Parses untrusted bytes. It returns the content of a kCompressed message in place of that.
class MessageDecoder {
 public:
  void AddBytes(ByteView bytes) { input_.Append(bytes); }
  // The number of bytes that TakeMessage() has not returned.
  size_t GetSize() const { return input_.GetSize() + block_rest_.size() - returned_size_; }
  // Returns the next message, if it is complete. Its payload is valid until the next call of this
  // method or of AddBytes().
  Result<std::optional<Message>> TakeMessage();

 private:
  ByteQueue input_;
  // The size of the last message returned, if that is still at the front of `input_`.
  size_t returned_size_ = 0;
  // The content of a kCompressed message, and its unreturned part.
  Bytes block_;
  ByteView block_rest_;
};

}  // namespace vantage::transfer
