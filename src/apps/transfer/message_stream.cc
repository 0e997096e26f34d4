#include "transfer/message_stream.h"

#include <array>

#include "base/text.h"
#include "base/units.h"
#include "client/local_protocol.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Type (1 byte), then the payload size as a varint.
constexpr size_t kMaxHeaderSize = 4;
constexpr size_t kFlushThreshold = size_t{64} << 10;
// Small messages can be far apart while files are hashed, and the peer should work meanwhile.
constexpr Duration kFlushInterval = 2ms;
constexpr size_t kRetainedCapacity = 4 * kMaxChunkSize;
// Exceeds a full window of kNeed messages.
constexpr size_t kMaxReadAheadSize = kMaxWindowPieceCount * sizeof(uint64_t) + 2 * kMaxPayloadSize;
constexpr Duration kReadAheadInterval = 100ms;
constexpr Duration kWorkReportInterval = 1s;

Error DecodePeerError(ByteView payload) {
  ByteReader reader(payload);
  Error error = local_protocol::ReadError(reader);
  if (!reader.IsComplete() || error.code > ErrorCode::kConflict) {
    return MakeProtocolError("malformed error").value();
  }
  // The message reaches a terminal or a log.
  error.message = MaskUnprintable(error.message);
  return error;
}

}  // namespace

MessageStream::MessageStream(client::Stream& stream, client::Timeout stall_timeout)
    : stream_(stream),
      stall_timeout_(stall_timeout),
      input_(kRetainedCapacity),
      output_(kRetainedCapacity),
      read_buffer_(kMaxChunkSize) {}

Result<> MessageStream::Send(MessageType type, ByteView payload) {
  std::array<uint8_t, kMaxHeaderSize> header;
  ByteWriter writer(header);
  writer.WriteU8(static_cast<uint8_t>(type));
  writer.WriteVarint(payload.size());
  output_.Append(writer.GetWritten());
  output_.Append(payload);
  const bool is_flush_due = output_.GetSize() >= kFlushThreshold ||
                            std::chrono::steady_clock::now() >= flush_time_ + kFlushInterval;
  return is_flush_due ? Flush() : Result<>();
}

Result<> MessageStream::Flush() {
  while (!output_.IsEmpty()) {
    const uint64_t start_offset = stream_.GetWriteOffset();
    const Result<> status = stream_.Write(output_.Peek(), kReadAheadInterval);
    output_.Consume(stream_.GetWriteOffset() - start_offset);
    if (stream_.GetWriteOffset() != start_offset) {
      stalled_time_ = {};
    }
    if (status) {
      break;
    }
    if (const std::optional<Error> error = stream_.GetError()) {
      return tl::unexpected(FindPeerError(*error));
    }
    RETURN_IF_ERROR(AddStalledTime(kReadAheadInterval));
    // Both sides may be blocked in a write. Reading ahead lets the peer's write finish.
    while (input_.GetSize() < kMaxReadAheadSize && ReadInput(0s)) {
    }
  }
  flush_time_ = std::chrono::steady_clock::now();
  return {};
}

void MessageStream::ReportWork() {
  const auto now = std::chrono::steady_clock::now();
  if (now < flush_time_ + kWorkReportInterval) {
    return;
  }
  flush_time_ = now;
  if (output_.IsEmpty()) {
    output_.Append(std::array<uint8_t, 2>{static_cast<uint8_t>(MessageType::kWorking), 0});
  }
  const uint64_t start_offset = stream_.GetWriteOffset();
  // The next Flush() sends the rest, or returns the stream's error.
  static_cast<void>(stream_.Write(output_.Peek(), 0s));
  output_.Consume(stream_.GetWriteOffset() - start_offset);
}

void MessageStream::CloseWithError(const Error& error) {
  Bytes payload;
  ByteWriter writer(payload);
  local_protocol::WriteError(error, writer);
  if (Send(MessageType::kError, payload) && Flush()) {
    stream_.Close();
  } else {
    stream_.Reset();
  }
}

Result<Message> MessageStream::Receive(client::Timeout timeout) {
  while (true) {
    const Result<std::optional<Message>> message = ParseMessage();
    if (!message) {
      return tl::unexpected(message.error());
    }
    if (*message) {
      if ((*message)->type == MessageType::kError) {
        return tl::unexpected(DecodePeerError((*message)->payload));
      }
      if (static_cast<uint8_t>((*message)->type) >= kFirstOptionalMessageType) {
        continue;
      }
      return **message;
    }
    // Flushing may read ahead, so the input is parsed again before blocking.
    if (Result<> status = output_.IsEmpty() ? WaitForInput(timeout) : Flush(); !status) {
      return tl::unexpected(status.error());
    }
  }
}

Result<ByteView> MessageStream::ReceivePayload(MessageType type, client::Timeout timeout) {
  return Receive(timeout).and_then([type](const Message& message) -> Result<ByteView> {
    if (message.type != type) {
      return MakeProtocolError(fmt::format("message_type={}, expected_type={}",
                                           static_cast<int>(message.type), static_cast<int>(type)));
    }
    return message.payload;
  });
}

bool MessageStream::PollInput(client::Timeout timeout) {
  const Result<> status = input_.GetSize() > returned_size_ ? Result<>() : ReadInput(timeout);
  return status || status.error().code != ErrorCode::kTimeout || stream_.GetError();
}

Result<> MessageStream::CheckStream() {
  const std::optional<Error> error = stream_.GetError();
  return error ? tl::unexpected(FindPeerError(*error)) : Result<>();
}

Result<> MessageStream::AddStalledTime(client::Timeout interval) {
  stalled_time_ += interval;
  if (HasStalled()) {
    return MakeError(ErrorCode::kTimeout,
                     "no progress for {} s: the peer, its disk or the local daemon has stalled",
                     stall_timeout_ / 1s);
  }
  return {};
}

Result<> MessageStream::WaitForInput(client::Timeout timeout) {
  if (timeout != client::kNoTimeout) {
    return ReadInput(timeout);
  }
  while (true) {
    Result<> status = ReadInput(kWorkReportInterval);
    if (status || status.error().code != ErrorCode::kTimeout) {
      return status;
    }
    if (stream_.GetError()) {
      return ReadInput(stall_timeout_);
    }
    RETURN_IF_ERROR(AddStalledTime(kWorkReportInterval));
  }
}

Result<> MessageStream::ReadInput(client::Timeout timeout) {
  return stream_.Read(read_buffer_, timeout).and_then([this](size_t size) -> Result<> {
    if (size == 0) {
      return MakeProtocolError("the stream ended before the transfer");
    }
    stalled_time_ = {};
    input_.Append(ByteView(read_buffer_).first(size));
    if (input_callback_) {
      input_callback_();
    }
    return {};
  });
}

Result<std::optional<Message>> MessageStream::ParseMessage() {
  input_.Consume(std::exchange(returned_size_, 0));
  ByteReader reader(input_.Peek());
  Message message{.type = static_cast<MessageType>(reader.ReadU8())};
  const uint64_t payload_size = reader.ReadVarint();
  if (payload_size > kMaxPayloadSize || (!reader.IsValid() && input_.GetSize() >= kMaxHeaderSize)) {
    return MakeProtocolError(fmt::format("message exceeds max_size={}", kMaxPayloadSize));
  }
  message.payload = reader.ReadBytes(payload_size);
  if (!reader.IsValid()) {
    return std::nullopt;
  }
  returned_size_ = input_.GetSize() - reader.PeekRemaining().size();
  has_received_message_ = true;
  has_peer_failed_ |= message.type == MessageType::kError;
  return message;
}

// A peer that fails sends kError and stops reading, so its explanation is in the unread input.
Error MessageStream::FindPeerError(Error write_error) {
  while (true) {
    const Result<std::optional<Message>> message = ParseMessage();
    if (message && *message && (*message)->type == MessageType::kError) {
      return DecodePeerError((*message)->payload);
    }
    if (!message || (!*message && !ReadInput(stall_timeout_))) {
      return write_error;
    }
  }
}

}  // namespace vantage::transfer
