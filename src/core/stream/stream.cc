#include "stream/stream.h"

#include "stream/memory_guard.h"

namespace vantage {
namespace {

// A longer silence on a working route means that the request needs no reply, or that the download
// has ended. See journal/stream_deadlines.md.
constexpr Duration kMaxReplyDelay = 60s;
constexpr Duration kMaxDownloadGap = 3s;

}  // namespace

Stream::Stream(StreamHandle stream_handle, PeerMemory& peer_memory, const std::string& service_name,
               bool opens)
    : handle(stream_handle),
      peer(peer_memory),
      service(service_name),
      send(peer_memory.account),
      receive(peer_memory.account),
      is_opener(opens) {}

bool Stream::IsFinished() const {
  if (is_peer_closed) {
    // The peer reads no more state, but it delivers its data until it hears that reading stopped.
    return receive.IsComplete() || (receive.IsDiscarded() && state.IsAcked());
  }
  // An acknowledgment is no delivery: the peer may still refuse the stream, which can then move.
  return ShouldReportClose() && send.IsFinished() && state.IsAcked();
}

bool Stream::IsWaitingOnlyForAccept() const {
  if (is_accepted || error) {
    return false;
  }
  return is_opener ? is_released && send.IsFinished()
                   : send.IsDiscarded() && receive.IsComplete() && !receive.IsDiscarded();
}

bool Stream::IsBlockedByReader() const {
  return receive.GetUnreadBytes() > 0 || send.IsFlowBlocked() ||
         (datagrams && datagrams->HasIncoming());
}

// Datagrams have no acknowledgment that could show a wait.
bool Stream::IsQuiescent() const {
  const bool is_half_closed =
      send.HasFin() || send.IsDiscarded() || receive.IsComplete() || receive.IsDiscarded();
  return is_accepted && !is_half_closed && state.IsAcked() && !datagrams &&
         send.GetAckedOffset() == send.GetWrittenOffset() &&
         receive.GetContiguousOffset() == receive.GetHighestOffset() && !IsInternal();
}

bool Stream::IsExchangeOpen(Instant time) const {
  return exchange != Exchange::kComplete &&
         time - progress_time < (exchange == Exchange::kRequest ? kMaxReplyDelay : kMaxDownloadGap);
}

void Stream::RecordInput(size_t frame_size, Instant now) {
  if (send.GetAckedOffset() == send.GetWrittenOffset()) {
    wait_start_time = now;
  }
  if (!is_opener) {
    exchange = Exchange::kRequest;
  } else if (exchange != Exchange::kDownload) {
    exchange = frame_size >= kDataPacketSize ? Exchange::kDownload : Exchange::kComplete;
  }
}

bool Stream::UpdateWaitStart(Instant now) {
  const bool was_idle = was_quiescent && !IsExchangeOpen(now);
  was_quiescent = IsQuiescent();
  if (!was_idle || was_quiescent) {
    return false;
  }
  wait_start_time = now;
  return true;
}

size_t Stream::GetAllocatedBytes() const {
  return send.GetAllocatedBytes() + receive.GetAllocatedBytes() +
         (datagrams ? datagrams->GetAllocatedBytes() : 0);
}

void Stream::StopReading() {
  if (!receive.IsDiscarded() && !receive.IsComplete()) {
    state.MarkChanged();
  }
  receive.Discard();
}

void Stream::Close() {
  StopReading();
  // A clean FIN that has yet to leave reports the close, unless there is a commit to report with
  // it.
  if (send.IsDiscarded() || send.HasSentFin() || committed_offset > 0 || sends_reset_end) {
    state.MarkChanged();
  }
  send.AppendFin();
  is_released = true;
}

void Stream::Restart() {
  id = 0;
  send.Rewind();
  if (!state.IsAcked()) {
    state.MarkChanged();
  }
  is_announced = false;
  is_mid_message = false;
  reports_early_close = false;
  has_sent_datagram = false;
}

StreamInfo Stream::GetInfo() const {
  return {.handle = handle,
          .peer = peer.id,
          .service = service,
          .is_opener = is_opener,
          .is_accepted = is_accepted,
          .is_bulk = classifier.GetPriority() == Priority::kBulk,
          .is_flow_blocked = send.IsFlowBlocked() && send.GetAckedOffset() == send.GetSentOffset(),
          .written_bytes = send.GetWrittenOffset(),
          .acknowledged_bytes = send.GetAckedOffset(),
          .read_bytes = receive.GetConsumedOffset(),
          .unread_bytes = receive.GetUnreadBytes(),
          .receive_window = receive.GetWindow(),
          .buffer_bytes = GetAllocatedBytes()};
}

}  // namespace vantage
