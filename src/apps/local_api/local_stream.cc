#include "local_api/local_stream.h"

#include <algorithm>
#include <tuple>

#include "base/text.h"

namespace vantage {
namespace {

using local_protocol::EncodeNumber;
using local_protocol::FrameType;
using local_protocol::kWindowSize;

// What one stream sends before the next one's turn.
constexpr size_t kReadQuantum = size_t{32} << 10;
constexpr size_t kMaxErrorMessageSize = 256;
// Written data that waits for the host: of all clients, and what each may have in any case, so that
// the one that exhausts the total does not fail the others.
constexpr size_t kMaxTotalPendingSize = size_t{256} << 20;
constexpr size_t kReservedPendingSize = size_t{1} << 20;

}  // namespace

LocalStream::LocalStream(Owner& owner, StreamHost& host, PendingSizes& pending_sizes,
                         local_protocol::ChannelId channel, StreamHandle handle)
    : owner_(owner),
      host_(host),
      pending_sizes_(pending_sizes),
      channel_(channel),
      handle_(handle) {
  host_.SetHandler(handle_, this);
  if (host_.IsIncomingHttpExchange(handle_)) {
    http_exchange_ = std::make_unique<HttpExchangeTracker>();
  }
}

LocalStream::~LocalStream() {
  if (is_closing_ && !pending_.IsEmpty()) {
    host_.FailWithLostOutput(handle_, reset_reason_);
    host_.Close(handle_);
  }
  ConsumePending(pending_.GetSize());
  host_.Reset(handle_, reset_reason_);
}

void LocalStream::Accept(StreamClass stream_class) {
  host_.Accept(handle_, {.handler = this, .stream_class = stream_class});
}

void LocalStream::Refuse(const Error& error) { host_.Refuse(handle_, error); }

Result<> LocalStream::HandleFrame(const local_protocol::Frame& frame) {
  ByteReader reader(frame.payload);
  switch (frame.type) {
    case FrameType::kData: {
      const size_t used_credit = pending_.GetSize() + write_credit_.GetUnreturnedSize();
      if (has_received_end_ || frame.payload.size() > kWindowSize - used_credit) {
        return MakeFrameError(frame);
      }
      WriteData(frame.payload);
      if (http_exchange_) {
        http_exchange_->ObserveResponse(AsText(frame.payload));
        EndHttpRequestIfComplete();
      }
      return {};
    }
    case FrameType::kCredit: {
      const uint64_t credit = reader.ReadU64();
      if (!reader.IsComplete() || credit > kWindowSize - read_credit_) {
        return MakeFrameError(frame);
      }
      read_credit_ += credit;
      ScheduleRead();
      return {};
    }
    case FrameType::kCommit: {
      const uint64_t offset = reader.ReadU64();
      if (!reader.IsComplete()) {
        return MakeFrameError(frame);
      }
      // A failure of the stream reaches the client through the `failed` event.
      const bool is_illegal =
          !host_.Commit(handle_, offset) && host_.GetInfo(handle_) && !host_.GetError(handle_);
      return is_illegal ? MakeFrameError(frame) : Result<>();
    }
    case FrameType::kAccessError: {
      Error error = local_protocol::ReadError(reader);
      if (!reader.IsComplete() || error.code < ErrorCode::kOverloaded ||
          error.code > ErrorCode::kConflict) {
        return MakeFrameError(frame);
      }
      error.message = MaskUnprintable(error.message.substr(0, kMaxErrorMessageSize));
      host_.SetApplicationError(handle_, std::move(error));
      return {};
    }
    case FrameType::kClose:
      is_closing_ = true;
      // The peer must not wait for a commit while the close waits for the peer to read.
      if (!pending_.IsEmpty()) {
        host_.StopReading(handle_);
      }
      [[fallthrough]];
    case FrameType::kEnd:
      has_received_end_ = true;
      FinishWriting();
      return {};
    case FrameType::kReset:
      host_.Reset(handle_, AsText(frame.payload));
      owner_.RemoveStream(channel_);
      return {};
    default:
      return MakeFrameError(frame);
  }
}

void LocalStream::SendReadableData() {
  is_read_scheduled_ = false;
  if (is_closing_ || has_sent_end_ || (reported_failures_ & local_protocol::kReadFailed) != 0) {
    return;
  }
  for (size_t sent_size = 0; sent_size < kReadQuantum;) {
    const Result<ReadableData> readable = host_.Peek(handle_);
    if (!readable) {
      // Before Accept(), Peek() does not return the stream's own error.
      ReportFailure(local_protocol::kReadFailed,
                    host_.GetError(handle_).value_or(readable.error()));
      return;
    }
    const size_t size = std::min(readable->bytes.size(), read_credit_);
    if (size != 0) {
      SendFrame(FrameType::kData, readable->bytes.first(size));
      if (http_exchange_) {
        http_exchange_->ObserveRequest(AsText(readable->bytes.first(size)));
      }
      host_.Consume(handle_, size);
      read_credit_ -= size;
      sent_size += size;
    }
    if (readable->is_end && size == readable->bytes.size()) {
      has_sent_end_ = true;
      SendFrame(FrameType::kEnd);
      return;
    }
    EndHttpRequestIfComplete();
    if (size == 0 || has_sent_end_) {
      return;
    }
  }
  ScheduleRead();
}

void LocalStream::Abort(const Error& error) {
  host_.FailWithLostOutput(handle_, error.message);
  ReportFailure(local_protocol::kAllFailed, error);
  ConsumePending(pending_.GetSize());
  FinishWriting();
}

void LocalStream::HandleStreamEvents(StreamHandle /*stream*/, StreamEvents events) {
  if (events.committed || events.failed) {
    ReportCommit();
  }
  if (events.failed) {
    ReportFailure(local_protocol::kWriteFailed, *host_.GetError(handle_));
  }
  if (events.readable || events.failed) {
    ScheduleRead();
  }
  if (events.writable && !pending_.IsEmpty()) {
    ConsumePending(WriteToHost(pending_.Peek()));
    FinishWriting();
  }
}

void LocalStream::WriteData(ByteView data) {
  if (pending_.IsEmpty()) {
    data = data.subspan(WriteToHost(data));
  }
  if (!data.empty() && pending_sizes_.total_size >= kMaxTotalPendingSize &&
      pending_sizes_.client_size >= kReservedPendingSize) {
    Abort({ErrorCode::kOverloaded,
           fmt::format("local API limit reached: pending_bytes={}, max_pending_bytes={}",
                       pending_sizes_.total_size, kMaxTotalPendingSize),
           /*peer_may_have_data=*/true});
    return;
  }
  pending_.Append(data);
  pending_sizes_.total_size += data.size();
  pending_sizes_.client_size += data.size();
}

size_t LocalStream::WriteToHost(ByteView data) {
  const Result<size_t> size = host_.Write(handle_, data);
  if (!size) {
    // Otherwise the peer's application has stopped reading, which fails only this direction.
    if (host_.GetError(handle_)) {
      host_.FailWithLostOutput(handle_, size.error().message);
    }
    ReportFailure(local_protocol::kWriteFailed, size.error());
    return data.size();
  }
  // While much is left to write, credit would only wake the client for a small part of its window.
  if (const uint64_t credit = write_credit_.AddConsumedBytes(
          *size, /*may_return=*/data.size() - *size <= kWindowSize / 4);
      credit != 0) {
    SendFrame(FrameType::kCredit, EncodeNumber(credit));
  }
  return *size;
}

void LocalStream::ConsumePending(size_t size) {
  pending_.Consume(size);
  pending_sizes_.total_size -= size;
  pending_sizes_.client_size -= size;
}

void LocalStream::FinishWriting() {
  if (!has_received_end_ || !pending_.IsEmpty()) {
    return;
  }
  if (is_closing_) {
    host_.Close(handle_);
    owner_.RemoveStream(channel_);
  } else {
    host_.ShutdownWrite(handle_);
  }
}

// After a request with a body, the proxy holds its client's next request until the listener closes
// the stream. The proxy's own end of the request would arrive a round trip later.
void LocalStream::EndHttpRequestIfComplete() {
  if (http_exchange_ && http_exchange_->IsComplete() && http_exchange_->HasPassedBody() &&
      !has_sent_end_ && !is_closing_ && !host_.GetError(handle_)) {
    // Tells the proxy that the listener's close has cut off no part of the request.
    if (const std::optional<StreamInfo> info = host_.GetInfo(handle_)) {
      std::ignore = host_.Commit(handle_, info->read_bytes);
    }
    has_sent_end_ = true;
    SendFrame(FrameType::kEnd);
  }
}

void LocalStream::ScheduleRead() {
  if (!has_sent_end_ && !std::exchange(is_read_scheduled_, true)) {
    owner_.ScheduleRead(channel_);
  }
}

void LocalStream::ReportCommit() {
  const PeerCommit commit = host_.GetPeerCommit(handle_);
  if (commit.offset > reported_commit_offset_) {
    reported_commit_offset_ = commit.offset;
    SendFrame(FrameType::kCommit, EncodeNumber(commit.offset));
  }
  if (commit.is_final) {
    ReportFailure(local_protocol::kWaitCommittedFailed,
                  host_.GetError(handle_).value_or(Error{
                      ErrorCode::kReset,
                      fmt::format("the peer closed the stream: committed_offset={}", commit.offset),
                      /*peer_may_have_data=*/true}));
  }
}

void LocalStream::ReportFailure(uint8_t failed_operations, const Error& error) {
  if ((failed_operations & ~reported_failures_) != 0) {
    reported_failures_ |= failed_operations;
    SendFrame(FrameType::kFailure, local_protocol::EncodeFailure(failed_operations, error));
  }
}

void LocalStream::SendFrame(FrameType type, ByteView payload) {
  owner_.SendFrame({type, channel_, payload});
}

}  // namespace vantage
