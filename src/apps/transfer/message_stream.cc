#include "transfer/message_stream.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "base/units.h"
#include "client/local_protocol.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage::transfer {
namespace {

// Small messages can be far apart while files are hashed, and the peer should work meanwhile.
constexpr Duration kFlushInterval = 2ms;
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

Result<> MessageStream::Send(MessageType type, ByteView payload) {
  QueueMessage(type, payload);
  const bool is_flush_due =
      !output_.empty() || std::chrono::steady_clock::now() >= flush_time_ + kFlushInterval;
  return is_flush_due ? Flush() : Result<>();
}

Result<> MessageStream::Flush() {
  EndBatch();
  while (!WriteOutput(kReadAheadInterval)) {
    RETURN_IF_ERROR(CheckStream());
    RETURN_IF_ERROR(AddStalledTime(kReadAheadInterval));
    ReadAhead();
  }
  return {};
}

void MessageStream::CloseWithError(const Error& error) {
  QueueError(error);
  if (Flush()) {
    stream_.Close();
  } else {
    stream_.Reset();
  }
}

Result<Message> MessageStream::Receive(client::Timeout timeout) {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, TakeMessage());
    if (message) {
      return *message;
    }
    // Flushing may read ahead, so the input is parsed again before blocking.
    RETURN_IF_ERROR(output_.empty() && encoder_.IsEmpty() ? WaitForInput(timeout) : Flush());
  }
}

Result<ByteView> MessageStream::ReceivePayload(MessageType type, client::Timeout timeout) {
  ASSIGN_OR_RETURN(const Message message, Receive(timeout));
  return message.GetPayload(type);
}

bool MessageStream::PollInput(client::Timeout timeout) {
  const Result<> status = decoder_.GetSize() != 0 ? Result<>() : ReadInput(timeout);
  return status || status.error().code != ErrorCode::kTimeout || stream_.GetError();
}

Result<> MessageStream::WaitForStream() {
  return output_.empty() ? WaitForInput(client::kNoTimeout) : Flush();
}

void MessageStream::QueueMessage(MessageType type, ByteView payload) {
  encoder_.AddMessage(type, payload);
  if (encoder_.IsFull()) {
    EndBatch();
  }
}

void MessageStream::QueueError(const Error& error) {
  // This precedes the message, on which the peer may reset the stream.
  stream_.SetAccessError(error);
  Bytes payload;
  ByteWriter writer(payload);
  local_protocol::WriteError(error, writer);
  QueueMessage(MessageType::kError, payload);
}

void MessageStream::QueueBatch(ByteView batch) {
  EndBatch();
  output_.insert(output_.end(), batch.begin(), batch.end());
}

bool MessageStream::TryFlush(bool is_complete) {
  if (is_complete) {
    EndBatch();
  }
  if (output_.empty() || WriteOutput(0s)) {
    return true;
  }
  ReadAhead();
  return false;
}

void MessageStream::SetWindowSize(size_t size) {
  using local_protocol::kWindowSize;
  reserved_credit_ =
      kWindowSize - std::clamp(size, local_protocol::kMinWriteCreditSize, kWindowSize);
}

Result<std::optional<Message>> MessageStream::TryReceive() {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, TakeMessage());
    if (message) {
      return message;
    }
    const bool has_failed = stream_.GetError().has_value();
    if (const Result<> status = ReadInput(0s); !status) {
      RETURN_IF_ERROR(has_failed || status.error().code != ErrorCode::kTimeout ? status
                                                                               : Result<>());
      return std::nullopt;
    }
  }
}

void MessageStream::ReportWork() {
  const std::lock_guard lock(report_mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now < flush_time_ + (encode_need_ ? need_interval_ : kWorkReportInterval)) {
    return;
  }
  flush_time_ = now;
  if (output_.empty() && encoder_.IsEmpty()) {
    encode_need_ ? QueueMessage(MessageType::kNeed, encode_need_())
                 : QueueMessage(MessageType::kWorking);
  }
  EndBatch();
  // The next flush sends the rest, or returns the stream's error.
  WriteOutput(0s);
}

Result<> MessageStream::CheckStream() {
  const std::optional<Error> error = stream_.GetError();
  return error ? tl::unexpected(FindPeerError(*error)) : Result<>();
}

void MessageStream::EndBatch() {
  if (encoder_.IsEmpty()) {
    return;
  }
  Bytes batch = encoder_.TakeBatch();
  if (output_.empty()) {
    output_ = std::move(batch);
  } else {
    output_.insert(output_.end(), batch.begin(), batch.end());
  }
}

bool MessageStream::WriteBurst(ByteView bytes, client::Timeout timeout) {
  if (rate_limiter_) {
    bytes = bytes.first(std::min(bytes.size(), rate_limiter_->GetMaxBurstSize()));
  }
  if (reserved_credit_ != 0 && timeout == 0s && !bytes.empty()) {
    const size_t credit = stream_.GetWriteCredit();
    if (credit <= reserved_credit_) {
      return false;
    }
    bytes = bytes.first(std::min(bytes.size(), credit - reserved_credit_));
  }
  const uint64_t start_offset = stream_.GetWriteOffset();
  const bool is_written = stream_.Write(bytes, timeout).has_value();
  if (const uint64_t size = stream_.GetWriteOffset() - start_offset; size != 0) {
    written_size_ += size;
    stalled_time_ = {};
    if (rate_limiter_) {
      rate_limiter_->Consume(size);
    }
  }
  return is_written;
}

bool MessageStream::WriteOutput(client::Timeout timeout) {
  bool is_written = false;
  do {
    is_written = WriteBurst(ByteView(output_).subspan(written_size_), timeout);
  } while (is_written && written_size_ < output_.size());
  if (is_written) {
    output_ = Bytes();
    written_size_ = 0;
    flush_time_ = std::chrono::steady_clock::now();
  }
  return is_written;
}

// Both sides may be blocked in a write. Reading ahead lets the peer's write finish.
void MessageStream::ReadAhead() {
  while (decoder_.GetSize() < kMaxReadAheadSize && ReadInput(0s)) {
  }
}

Result<> MessageStream::AddStalledTime(client::Timeout interval) {
  stalled_time_ += interval;
  if (may_leave_ && !HasStalled() && stalled_time_ >= min_stall_timeout_ && may_leave_()) {
    stall_timeout_ = stalled_time_;
  }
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
  std::array<uint8_t, local_protocol::kWindowSize> buffer;
  const size_t max_size =
      std::min(buffer.size(), rate_limiter_ ? rate_limiter_->GetMaxBurstSize() : SIZE_MAX);
  ASSIGN_OR_RETURN(const size_t size,
                   stream_.Read(MutableByteView(buffer).first(max_size), timeout));
  if (rate_limiter_) {
    rate_limiter_->Consume(size);
  }
  if (size == 0) {
    return MakeProtocolError("the stream ended before the transfer");
  }
  stalled_time_ = {};
  decoder_.AddBytes(ByteView(buffer).first(size));
  if (input_callback_) {
    input_callback_();
  }
  return {};
}

Result<std::optional<Message>> MessageStream::TakeMessage() {
  while (!peer_error_) {
    ASSIGN_OR_RETURN(const std::optional<Message> message, decoder_.TakeMessage());
    has_received_message_ |= message.has_value();
    if (message && message->type == MessageType::kError) {
      peer_error_ = DecodePeerError(message->payload);
    } else if (!message || static_cast<uint8_t>(message->type) < kFirstOptionalMessageType) {
      return message;
    }
  }
  return tl::unexpected(*peer_error_);
}

// A peer that fails sends kError and stops reading, so its explanation is in the unread input.
Error MessageStream::FindPeerError(const Error& write_error) {
  while (true) {
    const Result<std::optional<Message>> message = TakeMessage();
    if (!message || (!*message && !ReadInput(stall_timeout_))) {
      return peer_error_.value_or(write_error);
    }
  }
}

}  // namespace vantage::transfer
