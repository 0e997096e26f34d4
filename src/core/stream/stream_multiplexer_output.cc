// The part of StreamMultiplexer that fills packets.

#include <algorithm>

#include "stream/stream_multiplexer.h"

namespace vantage {
namespace {

// A message is not split to use less room than this.
constexpr size_t kMinFragmentSize = 64;
// A data or datagram frame with the longest service name and the largest numbers.
constexpr size_t kMaxFrameOverhead = 89;
// The largest length that fits the two bytes that GetFrameOverhead() allows.
constexpr size_t kMaxFrameDataSize = 16'383;

// Returns how many of `size` pending bytes go into a frame with `overhead` bytes of header, or
// std::nullopt if the frame should wait for the next packet.
std::optional<size_t> GetFragmentSize(Priority priority, uint64_t size, size_t overhead,
                                      const ByteWriter& writer) {
  const size_t room = std::min(writer.GetRemainingSize(), kMaxFrameDataSize);
  if (overhead + size <= room) {
    return size;
  }
  if (room < overhead + kMinFragmentSize) {
    return std::nullopt;
  }
  const size_t capacity = room - overhead;
  if (IsPaced(priority)) {
    return capacity;
  }
  // A repair packet is as long as the longest packet that it covers, so all get the same size.
  const uint64_t packet_count = (size + capacity - 1) / capacity;
  return (size + packet_count - 1) / packet_count;
}

StreamEnd GetStreamEnd(const Stream& stream) {
  if (stream.sends_reset_end) {
    return StreamEnd::kReset;
  }
  return stream.ShouldReportClose() && stream.committed_offset == 0 ? StreamEnd::kCleanAndClosed
                                                                    : StreamEnd::kClean;
}

// Returns false if there is no room for all of them.
bool WriteAbortFrames(FrameScheduler& scheduler, Priority priority, ByteWriter& writer,
                      SentFrames& record) {
  while (const std::optional<StreamAbortFrame> frame = scheduler.GetNextAbort(priority)) {
    if (GetFrameOverhead(*frame) > writer.GetRemainingSize()) {
      return false;
    }
    WriteFrame(*frame, writer);
    record.push_back({.stream_id = frame->stream_id, .kind = SentFrame::Kind::kAbort});
    scheduler.HandleAbortSent(frame->stream_id);
  }
  return true;
}

}  // namespace

bool StreamMultiplexer::WriteFrames(Priority priority, ByteWriter& writer, SentFrames& record) {
  const size_t initial_size = writer.GetSize();
  if (priority == Priority::kUrgent &&
      !(WriteAbortFrames(scheduler_, priority, writer, record) && WriteStates(writer, record))) {
    return false;
  }
  if (priority == Priority::kBulk && scheduler_.TakeBulkAbortTurn() &&
      !(WriteAbortFrames(scheduler_, priority, writer, record) &&
        WriteDeferredEnds(writer, record))) {
    return false;
  }
  if (priority == Priority::kLargeMessage) {
    scheduler_.PreventStarvation(GetNow());
  }
  bool ends_message = false;
  while (Stream* stream = scheduler_.GetNextDataStream(priority)) {
    // Splitting an urgent message would double its exposure to loss, so it waits for a new packet.
    if (priority == Priority::kUrgent && writer.GetSize() > initial_size &&
        writer.GetRemainingSize() <
            std::min<size_t>(stream->queued_bytes, FrameScheduler::kMaxUrgentSize) +
                kMaxFrameOverhead) {
      break;
    }
    const std::optional<WrittenFrame> frame = stream->HasOutgoingDatagram()
                                                  ? WriteDatagram(*stream, writer)
                                                  : WriteData(*stream, writer, record);
    if (!frame) {
      break;
    }
    ends_message = frame->ends_message && priority != Priority::kBulk;
    requeued_bytes_ += stream->is_expedited ? static_cast<int64_t>(frame->data_size) : 0;
    MarkFrameSent(*stream);
    scheduler_.HandleServed(*stream, frame->data_size);
    table_.Update(*stream);
    if (frame->ends_packet) {
      break;
    }
  }
  return ends_message;
}

BulkRun StreamMultiplexer::TakeBulkRun(size_t frame_size, size_t max_frame_count) {
  Stream* stream = scheduler_.GetNextDataStream(Priority::kBulk);
  if (stream == nullptr || stream->send.GetPendingSize() == 0 || !stream->is_announced ||
      stream->IsUnanswered() || stream->send.HasLostData() ||
      scheduler_.GetNextAbort(Priority::kBulk) || scheduler_.GetNextDeferredEnd() != nullptr) {
    return {};
  }
  const Range pending = stream->send.GetNextRange();
  const StreamDataFrame frame{.header = GetFrameHeader(*stream), .offset = pending.begin};
  const size_t data_size = frame_size - GetFrameOverhead(frame);
  // The last position may be the FIN, which is left to WriteData().
  const size_t frame_count =
      std::min<uint64_t>(max_frame_count, (pending.GetSize() - 1) / data_size);
  const Range range{pending.begin, pending.begin + (frame_count * data_size)};
  // A higher offset may need a longer encoding.
  if (frame_count == 0 ||
      GetFrameOverhead(StreamDataFrame{.header = frame.header, .offset = range.end}) !=
          GetFrameOverhead(frame)) {
    return {};
  }
  HandleNewDataSent(*stream, range.GetSize());
  BulkRun run{frame, data_size, frame_count, stream->send.TransmitShared(range, GetNow())};
  table_.ReportTransmission(stream->handle, range.begin, range.GetSize());
  MarkFrameSent(*stream);
  scheduler_.HandleServed(*stream, range.GetSize());
  table_.Update(*stream);
  return run;
}

bool StreamMultiplexer::WriteStates(ByteWriter& writer, SentFrames& record) {
  while (Stream* stream = scheduler_.GetNextStateStream()) {
    if (!(stream->IsUsable() ? WriteState(*stream, writer, record)
                             : WritePending(*stream, writer, record))) {
      return false;
    }
  }
  return true;
}

bool StreamMultiplexer::WriteDeferredEnds(ByteWriter& writer, SentFrames& record) {
  while (Stream* stream = scheduler_.GetNextDeferredEnd()) {
    if (stream->state.ShouldSend()) {
      if (!WriteState(*stream, writer, record)) {
        return false;
      }
      continue;
    }
    const std::optional<WrittenFrame> frame = WriteData(*stream, writer, record);
    if (frame) {
      table_.Update(*stream);
    }
    if (!frame || frame->ends_packet) {
      return false;
    }
  }
  return true;
}

bool StreamMultiplexer::WriteState(Stream& stream, ByteWriter& writer, SentFrames& record) {
  const StreamStateFrame frame{.header = GetFrameHeader(stream),
                               .credit_limit = stream.receive.GetCreditLimit(),
                               .committed_offset = stream.committed_offset,
                               .has_stopped_reading = stream.receive.IsDiscarded(),
                               .is_closed = stream.ShouldReportClose(),
                               .received_offset = stream.receive.GetContiguousOffset()};
  if (GetFrameOverhead(frame) > writer.GetRemainingSize()) {
    return false;
  }
  WriteFrame(frame, writer);
  record.push_back(
      {.stream_id = frame.header.stream_id,
       .offset = stream.state.MarkSent(),
       .kind = SentFrame::Kind::kState,
       .is_cleanup = frame.is_closed && frame.committed_offset == 0 && stream.receive.IsComplete(),
       .is_routine = stream.state.IsRoutine()});
  stream.is_announced = true;
  MarkFrameSent(stream);
  table_.Update(stream);
  return true;
}

bool StreamMultiplexer::WritePending(Stream& stream, ByteWriter& writer, SentFrames& record) {
  const StreamPendingFrame frame{stream.id, GetFrameHeader(stream).stall_timeout_ms};
  if (GetFrameOverhead(frame) > writer.GetRemainingSize()) {
    return false;
  }
  WriteFrame(frame, writer);
  record.push_back({.stream_id = stream.id,
                    .offset = stream.state.MarkSent(),
                    .kind = SentFrame::Kind::kPending});
  table_.Update(stream);
  return true;
}

StreamFrameHeader StreamMultiplexer::GetFrameHeader(const Stream& stream) const {
  return {.stream_id = stream.id == 0 ? next_stream_id_ : stream.id,
          .stream_class = stream.classifier.GetPinnedClass(),
          .service = stream.IsUnanswered() ? std::string_view(stream.service) : std::string_view(),
          .stall_timeout_ms = stream.is_opener || stream.has_acked_frame
                                  ? 0
                                  : static_cast<uint32_t>(GetStallTimeout(stream, 0ms) / 1ms),
          .refuses_overdraft = stream.classifier.GetPinnedClass() == StreamClass::kAuto &&
                               !stream.peer.account.HasSpareMemory(),
          .is_http_exchange = stream.IsUnanswered() && stream.is_http_exchange};
}

void StreamMultiplexer::MarkFrameSent(Stream& stream) {
  if (stream.id == 0) {
    stream.id = next_stream_id_++;
    stream.attempt->first_send_time = GetNow();
    streams_[stream.id] = &stream;
  }
  RecordActivity(stream);
}

std::optional<StreamMultiplexer::WrittenFrame> StreamMultiplexer::WriteData(Stream& stream,
                                                                            ByteWriter& writer,
                                                                            SentFrames& record) {
  SendBuffer& send = stream.send;
  const Range pending = send.GetNextRange();
  const uint64_t pending_bytes = std::min(pending.end, send.GetWrittenOffset()) - pending.begin;
  StreamDataFrame frame{.header = GetFrameHeader(stream), .offset = pending.begin};
  const std::optional<size_t> size = GetFragmentSize(
      stream.priority,
      stream.is_expedited ? std::min(pending_bytes, kMaxExpeditedSize) : pending_bytes,
      GetFrameOverhead(frame), writer);
  if (!size) {
    return std::nullopt;
  }
  // An interactive packet holds one frame, so that a loss delays one message.
  frame.has_length = stream.priority != Priority::kInteractive && *size == pending_bytes &&
                     GetFrameOverhead(frame) + *size + kMinFragmentSize < writer.GetRemainingSize();
  const bool has_fin = *size == pending_bytes && pending.end > send.GetWrittenOffset();
  frame.end = has_fin ? GetStreamEnd(stream) : StreamEnd::kNone;
  const bool is_exchange_over =
      stream.classifier.HasReceivedSinceWrite() ||
      (stream.receive.IsComplete() && send.GetAckedOffset() == send.GetWrittenOffset());

  record.push_back({.stream_id = frame.header.stream_id,
                    .offset = pending.begin,
                    .size = static_cast<uint16_t>(*size),
                    .kind = SentFrame::Kind::kData,
                    .has_fin = has_fin,
                    .is_cleanup = *size == 0 && is_exchange_over});
  if (pending.begin == send.GetSentOffset() && *size > 0) {
    HandleNewDataSent(stream, *size);
  }
  send.Transmit(record.back().GetRange(), WriteFrame(frame, *size, writer), GetNow());
  if (stream.has_first_message && send.GetPendingSize() == 0) {
    large_message_budget_.ExpectFirstMessageEnd(GetNow() + rtt_);
  }
  stream.is_announced = true;
  table_.ReportTransmission(stream.handle, pending.begin, *size);
  return WrittenFrame{*size, send.GetPendingSize() == 0, !frame.has_length};
}

std::optional<StreamMultiplexer::WrittenFrame> StreamMultiplexer::WriteDatagram(
    Stream& stream, ByteWriter& writer) {
  StreamDatagramFrame frame = stream.datagrams->PeekOutgoing();
  frame.header = GetFrameHeader(stream);
  const ByteView pending = frame.data;
  if (GetFrameOverhead(frame) + pending.size() >
      std::min(writer.GetRemainingSize(), kMaxFrameDataSize)) {
    // A fragment has a longer header than a whole datagram.
    frame.data = {};
  }
  const std::optional<size_t> size =
      GetFragmentSize(stream.priority, pending.size(), GetFrameOverhead(frame), writer);
  if (!size) {
    return std::nullopt;
  }
  frame.data = pending.first(*size);
  WriteFrame(frame, writer);
  stream.datagrams->ConsumeOutgoing(*size);
  stream.has_sent_datagram = true;
  return WrittenFrame{*size, *size == pending.size(), stream.priority == Priority::kInteractive};
}

}  // namespace vantage
