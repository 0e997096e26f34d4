// The part of StreamMultiplexer that handles the peer's frames.

#include <algorithm>
#include <string>
#include <variant>

#include "base/text.h"
#include "stream/stream_dispatcher.h"
#include "stream/stream_multiplexer.h"

namespace vantage {
namespace {

// A gap in the IDs is an open that is being retransmitted, and an abort waits for one
// acknowledgment. An honest peer stays far below both bounds.
constexpr size_t kMaxStreamIdGapCount = size_t{1} << 16;
constexpr size_t kMaxAbortCount = size_t{1} << 18;
// A duplicate this far below the received offset is answered with that offset.
constexpr uint64_t kMinReportedBacklog = 4096;

}  // namespace

template <typename Frame>
Result<> StreamMultiplexer::HandleFrame(const Frame& frame) {
  const Result<Stream*> stream = ResolveStream(frame.header);
  if (!stream) {
    return tl::unexpected(stream.error());
  }
  if (*stream == nullptr) {
    return {};
  }
  RecordActivity(**stream);
  if (frame.header.stream_class == StreamClass::kAuto) {
    is_overdraft_refused_ = frame.header.refuses_overdraft;
  }
  Result<> result = ApplyFrame(**stream, frame);
  table_.Update(**stream);
  return result;
}

Result<> StreamMultiplexer::HandleFrames(ByteView frames) {
  ByteReader reader(frames);
  while (!reader.IsEmpty()) {
    const uint8_t type = reader.PeekRemaining().front();
    const std::optional<StreamFrame> frame = ReadStreamFrame(reader);
    if (!frame) {
      return MakeError(ErrorCode::kInvalidArgument, "malformed stream frame: type={:#04x}", type);
    }
    if (Result<> result =
            std::visit([this](const auto& body) { return HandleFrame(body); }, *frame);
        !result) {
      return result;
    }
  }
  table_.RelieveMemoryPressure(peer_);
  return {};
}

Result<bool> StreamMultiplexer::RegisterStreamId(uint64_t stream_id) {
  if (role_ == Role::kOpener) {
    if (stream_id >= next_stream_id_) {
      return MakeError(ErrorCode::kInvalidArgument, "frame for an unopened stream: stream_id={}",
                       stream_id);
    }
    return false;
  }
  if (used_stream_ids_.GetRangeCount() > kMaxStreamIdGapCount ||
      scheduler_.GetAbortCount() > kMaxAbortCount) {
    return MakeError(ErrorCode::kOverloaded,
                     "too many incomplete opens: id_gap_count={} (limit {}), "
                     "unacknowledged_abort_count={} (limit {})",
                     used_stream_ids_.GetRangeCount(), kMaxStreamIdGapCount,
                     scheduler_.GetAbortCount(), kMaxAbortCount);
  }
  return used_stream_ids_.Insert(stream_id, stream_id + 1) > 0;
}

Result<Stream*> StreamMultiplexer::ResolveStream(const StreamFrameHeader& header) {
  if (Stream* stream = FindStream(header.stream_id)) {
    // Every frame from the acceptor, other than an abort, implies the accept.
    if (stream->is_opener && !stream->is_accepted) {
      stream->is_accepted = true;
      if (stream->is_released) {
        // The peer has yet to hear of the close.
        stream->state.MarkChanged();
      }
      HandleAnswer(*stream);
      stream->classifier.SetPinnedClass(header.stream_class);
      SetStallTimeout(*stream, header.stall_timeout_ms * 1ms);
      table_.RaiseEvent(*stream, StreamEvent::kAccepted);
      if (StreamDispatcher* dispatcher = table_.GetDispatcher()) {
        dispatcher->HandleAccept(*stream);
      }
    }
    return stream;
  }
  return RegisterStreamId(header.stream_id).and_then([&](bool is_new) -> Result<Stream*> {
    if (is_new && header.service.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "first frame names no service: stream_id={}",
                       header.stream_id);
    }
    return is_new ? AdmitStream(header) : nullptr;
  });
}

Stream* StreamMultiplexer::AdmitStream(const StreamFrameHeader& header) {
  internal_stream_count_ += BypassesAdmission(header.service) ? 1 : 0;
  const ServiceRequest request = table_.ResolveService(header.service);
  const Result<Stream*> created =
      table_.CheckListener(request.service).and_then([&] { return CreateStream(request.service); });
  if (!created) {
    // The ID is already recorded as used, so a second copy of the open creates nothing.
    scheduler_.QueueAbort(header.stream_id, /*is_refusal=*/true, created.error());
    table_.ReportAccess(
        {.member = peer_certificate_->name, .service = request.service, .error = &created.error()});
    return nullptr;
  }
  Stream& stream = **created;
  stream.id = header.stream_id;
  stream.multiplexer = this;
  stream.peer.name = peer_certificate_->name;
  stream.is_http_exchange = header.is_http_exchange;
  stream.classifier.SetPinnedClass(header.stream_class);
  const auto& stall_timeouts = table_.GetMemory().GetLimits().service_stall_timeouts;
  if (const auto entry = stall_timeouts.find(stream.service); entry != stall_timeouts.end()) {
    SetStallTimeout(stream, entry->second);
    DeferAnnouncement(stream);
  }
  streams_[stream.id] = &stream;
  ++stream_count_;
  table_.AnnounceIncoming({stream.handle, stream.service, peer_, peer_certificate_, request.port},
                          header.service);
  return &stream;
}

Result<> StreamMultiplexer::HandleFrame(const StreamAbortFrame& frame) {
  Stream* stream = FindStream(frame.stream_id);
  if (stream == nullptr) {
    // A reset may overtake its open, which must then be ignored.
    return RegisterStreamId(frame.stream_id).map([](bool) {});
  }
  const bool is_refused = frame.is_refusal && stream->is_opener && !stream->is_accepted;
  const Error error{
      frame.code, frame.reason.empty() ? "the peer gave no reason" : MaskUnprintable(frame.reason),
      !is_refused};
  if (!TryRecover(*stream, error, is_refused)) {
    table_.Fail(*stream, error, StreamTable::Notification::kNone);
  }
  return {};
}

Result<> StreamMultiplexer::HandleFrame(const StreamPendingFrame& frame) {
  if (const Stream* stream = FindStream(frame.stream_id); stream != nullptr && stream->is_opener) {
    SetStallTimeout(*stream, frame.stall_timeout_ms * 1ms);
  }
  return {};
}

Result<> StreamMultiplexer::ApplyFrame(Stream& stream, const StreamDataFrame& frame) {
  if (frame.data.size() >= kLargePacketSize && stream.attempt) {
    RecordValidRoute(stream.attempt->open_time);
  }
  ReceiveBuffer& receive = stream.receive;
  const uint64_t old_offset = receive.GetContiguousOffset();
  const uint64_t old_highest_offset = receive.GetHighestOffset();
  const bool was_complete = receive.IsComplete();
  if (Result<> inserted =
          receive.Insert(frame.offset, frame.data, frame.end != StreamEnd::kNone, GetNow(), rtt_);
      !inserted) {
    return inserted;
  }
  stream.is_reused |= old_offset > 0 && !stream.classifier.HasReceivedSinceWrite();
  growth_.AddRange(old_highest_offset, receive.GetHighestOffset(), stream.is_reused);
  if (reply_predictor_) {
    reply_predictor_->HandleReplyData(GetNow(), stream.handle,
                                      receive.GetHighestOffset() - old_highest_offset);
  }
  if (receive.GetContiguousOffset() > old_offset) {
    stream.classifier.HandlePeerData();
    stream.RecordInput(frame.data.size(), GetNow());
    if (frame.data.size() <= FrameScheduler::kMaxUrgentSize &&
        stream.classifier.GetPriority() == Priority::kBulk &&
        stream.classifier.GetPinnedClass() != StreamClass::kBulk &&
        !IsBuiltInService(stream.service)) {
      bulk_request_stream_id_ = stream.id;
      bulk_request_time_ = GetNow();
    }
  }
  if (receive.GetContiguousOffset() > old_offset || receive.IsComplete() != was_complete) {
    table_.RaiseEvent(stream, StreamEvent::kReadable);
  } else if (stream.IsUsable()) {
    // The window also grows while a gap keeps the reader from consuming.
    stream.state.AddCreditUpdate(receive.UpdateCredit(GetNow(), rtt_));
  }
  // The sender has missed acknowledgments, and a slow route could spend seconds on duplicates.
  if (frame.offset + frame.data.size() + kMinReportedBacklog <= old_offset && stream.IsUsable() &&
      stream.state.IsAcked()) {
    stream.state.MarkChanged();
  }
  if (frame.end == StreamEnd::kReset) {
    stream.has_reset_end = true;
  } else if (frame.end == StreamEnd::kCleanAndClosed) {
    HandlePeerClosed(stream);
  }
  return {};
}

Result<> StreamMultiplexer::ApplyFrame(Stream& stream, const StreamStateFrame& frame) {
  if (std::max(frame.committed_offset, frame.received_offset) > stream.send.GetSentOffset()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "state exceeds the data sent: committed_offset={}, received_offset={}, sent_offset={}",
        frame.committed_offset, frame.received_offset, stream.send.GetSentOffset());
  }
  overdraft_bytes_ -= stream.send.RaiseCreditLimit(frame.credit_limit);
  if (frame.received_offset > stream.send.GetAckedOffset()) {
    stream.send.HandleAcked({0, frame.received_offset});
    ExpediteIfBlocked(stream);
  }
  if (frame.committed_offset > stream.peer_committed_offset && !stream.is_peer_commit_final) {
    stream.peer_committed_offset = frame.committed_offset;
    table_.RaiseEvent(stream, StreamEvent::kCommitted);
  }
  if (frame.is_closed) {
    HandlePeerClosed(stream);
  } else if (frame.has_stopped_reading) {
    HandlePeerStoppedReading(stream);
  }
  return {};
}

Result<> StreamMultiplexer::ApplyFrame(Stream& stream, const StreamDatagramFrame& frame) {
  if (!stream.is_released && table_.GetDatagramChannel(stream).HandleFrame(frame)) {
    table_.RaiseEvent(stream, StreamEvent::kDatagram);
  }
  return {};
}

void StreamMultiplexer::HandlePeerStoppedReading(Stream& stream) {
  if (!stream.is_peer_commit_final) {
    stream.is_peer_commit_final = true;
    table_.RaiseEvent(stream, StreamEvent::kCommitted);
  }
  if (stream.send.IsFinished()) {
    return;
  }
  stream.send.Discard();
  if (!stream.send.HasFin()) {
    table_.RaiseEvent(stream, StreamEvent::kWritable);
  }
  // The FIN that would have reported this side's close is no longer sent.
  if (stream.is_released) {
    stream.state.MarkChanged();
  }
}

void StreamMultiplexer::HandlePeerClosed(Stream& stream) {
  if (!stream.is_peer_closed) {
    stream.is_peer_closed = true;
    HandlePeerStoppedReading(stream);
    table_.RaiseEvent(stream, StreamEvent::kCommitted);
  }
}

}  // namespace vantage
