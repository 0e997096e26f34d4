#include "stream/stream_multiplexer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "stream/stream_dispatcher.h"

namespace vantage {
namespace {

// A reply that is written within this time also tells the opener of the accept.
constexpr Duration kAcceptDelay = 25ms;
// A lost packet that has blocked a bulk stream for this long is resent at interactive priority: a
// starved hop may hold or drop bulk for seconds.
constexpr Duration kMaxBulkBlockedTime = 200ms;
// Behind starved hops, a loss can also stay undetected, or its retransmission unsent, for seconds.
// So the same is done for any paced stream that has not progressed for this long plus two round
// trips.
constexpr Duration kMaxStallTime = 800ms;
constexpr Duration kStallCheckInterval = 300ms;
// For each check. This limits a session's expedited data to 0.1 Mbit/s.
constexpr size_t kMaxStalledCount = 4;
constexpr size_t kMaxVisitedCount = 1024;
// After a request on a bulk stream, another is expected for this long.
constexpr Duration kBulkRequestLifetime = 5s;
// Bounds what a session sends without credit before the peer can report that it is short of memory.
constexpr uint64_t kMaxSessionOverdraft = uint64_t{16} << 20;
// A stream overdraws only this far beyond its sent data, because the rest may turn out to be bulk.
constexpr uint64_t kOverdraftLead = kInitialStreamWindow;
// What the client libraries send with an open.
constexpr uint64_t kMaxEarlyDataSize = uint64_t{128} << 10;

LargeMessageBudget::Sender MakeSender(const Stream& stream) {
  return {stream.id, stream.classifier.IsSelfPaced(), stream.is_successor};
}

}  // namespace

StreamMultiplexer::StreamMultiplexer(StreamHost& host, Delegate& delegate, Role role, NodeId peer,
                                     std::shared_ptr<const Certificate> peer_certificate)
    : table_(*host.table_),
      delegate_(delegate),
      role_(role),
      peer_(peer),
      peer_certificate_(std::move(peer_certificate)),
      scheduler_([&delegate](Priority priority) { delegate.HandlePriorityReady(priority); }),
      accept_timer_(table_.GetRuntime(), [this] { SendDeferredAccepts(); }),
      stall_timer_(table_.GetRuntime(), [this] { ExpediteStalledStreams(); }) {}

StreamMultiplexer::~StreamMultiplexer() {
  FailStreams({ErrorCode::kReset, "the session closed"}, StreamTable::Notification::kNone);
}

bool StreamMultiplexer::AreAllStreams(const auto& predicate) const {
  return std::ranges::all_of(streams_,
                             [&](const auto& entry) { return predicate(*entry.second); }) &&
         std::ranges::all_of(
             attempts_, [&](const OpenAttempt& attempt) { return predicate(*attempt.stream); });
}

bool StreamMultiplexer::HasOnlyStreamsTo(std::string_view service) const {
  return (!common_service_ || *common_service_ == service) &&
         AreAllStreams([&](const Stream& stream) { return stream.service == service; });
}

bool StreamMultiplexer::HasOnlyPinnedBulk() const {
  return stream_count_ > 0 && AreAllStreams([](const Stream& stream) {
           return stream.classifier.GetPinnedClass() == StreamClass::kBulk;
         });
}

Result<Stream*> StreamMultiplexer::OpenStream(std::string_view service) {
  CheckInvariant(role_ == Role::kOpener, "only the opener of a session opens streams");
  return CreateStream(service).map([this](Stream* stream) {
    AttachUnanswered(*stream, GetNow());
    return stream;
  });
}

Result<Stream*> StreamMultiplexer::CreateStream(std::string_view service) {
  Result<> admission = IsInternalService(service) ? Result<>() : delegate_.CheckServing();
  if (admission && !BypassesAdmission(service)) {
    admission = delegate_.AdmitStream().and_then([&] {
      return messages_.AdmitStream(GetNow(), service, delegate_.GetMessagePath(),
                                   {stream_count_, table_.GetServiceStreamCount(service)});
    });
  }
  return table_.CreateStream(peer_, service, role_ == Role::kOpener, admission)
      .map([this](Stream* stream) {
        stream->wait_start_time = stream->progress_time = GetNow();
        return stream;
      });
}

StreamMultiplexer::OpenCounts StreamMultiplexer::GetOpenCounts() const {
  if (role_ == Role::kOpener) {
    const uint64_t waiting_count = stream_count_ - streams_.size();
    return {.total_count = next_stream_id_ - 1 + waiting_count, .waiting_count = waiting_count};
  }
  return {.total_count = used_stream_ids_.IsEmpty() ? 0 : used_stream_ids_.GetHighest().end - 1,
          .internal_count = internal_stream_count_};
}

void StreamMultiplexer::AttachUnanswered(Stream& stream, Instant open_time) {
  stream.multiplexer = this;
  ++stream_count_;
  if (!IsInternalService(stream.service) && common_service_ != stream.service) {
    common_service_ = common_service_ ? std::string() : stream.service;
  }
  stream.attempt = std::make_unique<OpenAttempt>();
  stream.attempt->stream = &stream;
  SetOpenTime(stream, open_time);
}

void StreamMultiplexer::SetOpenTime(Stream& stream, Instant open_time) {
  stream.attempt->hook.unlink();
  stream.attempt->open_time = open_time;
  const auto previous =
      std::find_if(attempts_.rbegin(), attempts_.rend(),
                   [&](const OpenAttempt& other) { return other.open_time <= open_time; });
  attempts_.insert(previous.base(), *stream.attempt);
}

void StreamMultiplexer::Detach(Stream& stream) {
  scheduler_.Remove(stream);
  messages_.RemoveStream(GetNow(), stream);
  overdraft_bytes_ -= stream.send.GetOverdraft();
  streams_.erase(stream.id);
  stall_timeouts_.erase(stream.id);
  catch_up_scheduler_.RemoveStream(stream.id);
  stream.attempt.reset();
  stream.multiplexer = nullptr;
  --stream_count_;
}

Stream* StreamMultiplexer::FindStream(uint64_t stream_id) const {
  const auto entry = streams_.find(stream_id);
  return entry == streams_.end() ? nullptr : entry->second;
}

void StreamMultiplexer::PrefetchLatestStream() const {
  const auto latest = std::ranges::max(recent_streams_, {}, &std::pair<uint64_t, Instant>::second);
  if (const Stream* stream = FindStream(latest.first)) {
    PrefetchObject(*stream);
  }
}

void StreamMultiplexer::RecordActivity(const Stream& stream) {
  recent_streams_[stream.id % recent_streams_.size()] = {stream.id, GetNow()};
}

bool StreamMultiplexer::HasActiveStream(Instant time) const {
  return std::ranges::any_of(recent_streams_, [&](const auto& entry) {
    return entry.second > time && streams_.contains(entry.first);
  });
}

void StreamMultiplexer::AnnounceAccept(Stream& stream) {
  // An opener that sent no data may be waiting for the accept before it does.
  if (stream.receive.GetAllocatedBytes() == 0) {
    stream.state.MarkChanged();
    return;
  }
  DeferAnnouncement(stream);
}

void StreamMultiplexer::DeferAnnouncement(const Stream& stream) {
  deferred_accepts_.push_back({stream.id, GetNow() + kAcceptDelay});
  accept_timer_.ArmNoLaterThan(deferred_accepts_.front().deadline);
}

void StreamMultiplexer::SendDeferredAccepts() {
  for (; !deferred_accepts_.empty(); deferred_accepts_.pop_front()) {
    const DeferredAccept& accept = deferred_accepts_.front();
    Stream* stream = FindStream(accept.stream_id);
    if (stream == nullptr || stream->is_announced) {
      continue;
    }
    if (accept.deadline > GetNow()) {
      accept_timer_.ArmAt(accept.deadline);
      return;
    }
    stream->state.MarkChanged();
    table_.Update(*stream);
  }
}

void StreamMultiplexer::ReportEarlyCloses() {
  // A stream stays attached until its new state is acknowledged.
  for (const auto& [stream_id, stream] : streams_) {
    if (stream->is_opener && !stream->reports_early_close && stream->IsWaitingOnlyForAccept()) {
      stream->reports_early_close = true;
      stream->state.MarkChanged();
      table_.Update(*stream);
    }
  }
}

bool StreamMultiplexer::TryRecover(Stream& stream, const Error& error, bool is_refusal) {
  StreamDispatcher* dispatcher = table_.GetDispatcher();
  return dispatcher != nullptr && dispatcher->TryRecover(stream, error, is_refusal);
}

void StreamMultiplexer::FailStream(Stream& stream, Error error,
                                   StreamTable::Notification notification) {
  error.peer_may_have_data = stream.HasSentData();
  if (!TryRecover(stream, error, /*is_refusal=*/false)) {
    table_.Fail(stream, std::move(error), notification);
  }
}

void StreamMultiplexer::FailStreams(const Error& error, StreamTable::Notification notification) {
  while (!attempts_.empty()) {
    FailStream(*attempts_.front().stream, error, notification);
  }
  for (const auto& [stream_id, stream] : std::exchange(streams_, {})) {
    FailStream(*stream, error, notification);
  }
}

void StreamMultiplexer::FailAll(const Error& error) {
  FailStreams(error, StreamTable::Notification::kAbort);
}

void StreamMultiplexer::RedispatchUnsent(Duration stall_timeout) {
  StreamDispatcher* dispatcher = table_.GetDispatcher();
  for (auto entry = attempts_.begin(); dispatcher != nullptr && entry != attempts_.end();) {
    if (Stream& stream = *(entry++)->stream; stream.id == 0) {
      dispatcher->ReselectPeer(stream, stall_timeout);
    }
  }
}

void StreamMultiplexer::MoveStreams(StreamMultiplexer& target, Instant first_sent_since,
                                    const Error& error) {
  CheckInvariant(&target != this && target.role_ == Role::kOpener && target.peer_ == peer_,
                 "streams move to another opener for the same peer");
  const Error unknown_outcome{ErrorCode::kOutcomeUnknown,
                              "the peer lost the session after the stream's data may have arrived"};
  while (!attempts_.empty()) {
    Stream& stream = *attempts_.front().stream;
    if (stream.attempt->is_answered) {
      stream.attempt.reset();
      continue;
    }
    if (stream.attempt->first_send_time < first_sent_since) {
      FailStream(stream, stream.HasSentData() ? unknown_outcome : error,
                 StreamTable::Notification::kAbort);
      continue;
    }
    const Instant open_time = stream.attempt->open_time;
    Detach(stream);
    stream.Restart();
    target.AttachUnanswered(stream, open_time);
    table_.Update(stream);
  }
  FailAll(error);
}

void StreamMultiplexer::HandleAcked(const SentFrames& record) {
  const uint64_t old_backlog_bytes = GetInteractiveBacklogBytes();
  for (const SentFrame& frame : record) {
    if (frame.kind == SentFrame::Kind::kAbort) {
      scheduler_.HandleAbortAcked(frame.stream_id);
    } else if (Stream* stream = FindStream(frame.stream_id)) {
      HandleAnswer(*stream);
      // An opener may have skipped the extension, and still need the stall timeout in a header.
      stream->has_acked_frame |= frame.kind != SentFrame::Kind::kPending;
      const uint64_t acked_offset = stream->send.GetAckedOffset();
      if (frame.kind == SentFrame::Kind::kData) {
        stream->send.HandleAcked(frame.GetRange());
      } else {
        stream->state.HandleAcked(frame.offset);
      }
      if (stream->has_first_message &&
          stream->send.GetAckedOffset() == stream->send.GetWrittenOffset()) {
        stream->has_first_message = false;
        stream->is_successor = false;
        large_message_budget_.HandleFirstMessageEnd(GetNow());
      }
      table_.Update(*stream, /*has_progressed=*/stream->send.GetAckedOffset() > acked_offset);
    }
  }
  requeued_bytes_ += static_cast<int64_t>(GetInteractiveBacklogBytes() - old_backlog_bytes);
  table_.RelieveMemoryPressure(peer_);
}

void StreamMultiplexer::HandleWritten(Stream& stream, size_t size) {
  stream.classifier.HandleWrite(GetNow(), rtt_, size, stream.send.GetUnsentBytes(),
                                stream.peer.account.EstimateReadAheadDelay());
  const bool starts_message =
      stream.classifier.HasLargeMessage() &&
      stream.send.GetWrittenOffset() - size <= StreamClassifier::kInteractiveAllowance;
  if (starts_message) {
    stream.has_first_message = true;
    stream.is_successor = large_message_budget_.HandleFirstMessageStart(GetNow());
  }
  DemoteIfOverBudget(stream);
  if (stream.classifier.IsUndecided()) {
    stream.send.StartReadAhead(/*may_use_reserve=*/stream.classifier.HasWriterPaused() ||
                               (starts_message && stream.peer.account.NeedsReadAheadSample()));
  } else {
    stream.send.StopReadAhead();
  }
  // A stream that cannot read ahead is taken for what those that could have turned out to be.
  if (starts_message) {
    stream.is_presumed_transfer =
        !stream.send.IsReadingAhead() && stream.peer.account.IsReadAheadHeldByBulk();
  }
  OverdrawCredit(stream);
}

bool StreamMultiplexer::CountMessageBytes(Stream& stream, size_t size) {
  // It has started together with the transfers that have read ahead.
  if (stream.has_counted_message && stream.classifier.WasWriteBlocked() &&
      !stream.send.IsReadingAhead() && stream.peer.account.HasReadAheadJustShownBulk()) {
    stream.is_presumed_transfer = true;
  }
  messages_.HandleSend(GetNow(), stream, size);
  const bool needs_priority = messages_.NeedsPriority(GetNow(), stream);
  if (needs_priority && has_large_message_priority_ &&
      stream.classifier.GetPriority() == Priority::kBulk &&
      stream.classifier.GetPinnedClass() == StreamClass::kAuto) {
    stream.classifier.Promote();
  }
  return needs_priority;
}

void StreamMultiplexer::HandleNewDataSent(Stream& stream, size_t size) {
  if (!stall_timer_.IsArmed() && IsPaced(stream.classifier.GetPriority())) {
    stall_timer_.ArmCoarselyAfter(kStallCheckInterval);
  }
  if (stream.is_opener && !IsPaced(stream.priority) && !stream.IsInternal() &&
      stream.send.GetSentOffset() + size == stream.send.GetWrittenOffset()) {
    PredictReply(stream, size);
  }
  stream.exchange = stream.is_opener ? Stream::Exchange::kRequest : Stream::Exchange::kComplete;
  const Duration wait_time = stream.classifier.HandleSend(GetNow(), size);
  const bool is_charged = !CountMessageBytes(stream, size);
  if (is_charged && stream.is_successor && stream.classifier.IsUndecided()) {
    large_message_budget_.ChargeSuccessor(GetNow(), size, delegate_.GetFairRate());
  }
  if (stream.classifier.MayCatchUp()) {
    UpdateCatchUp(stream, wait_time);
  } else if (is_charged && stream.classifier.GetPriority() == Priority::kLargeMessage) {
    large_message_budget_.HandleSend(GetNow(), MakeSender(stream), size, wait_time);
    if (stream.classifier.IsSelfPaced() && large_message_budget_.HasNewSuspension(GetNow())) {
      stream.classifier.ClearService();
    }
    DemoteIfOverBudget(stream);
  }
  OverdrawCredit(stream);
}

void StreamMultiplexer::UpdateCatchUp(Stream& stream, Duration wait_time) {
  StreamClassifier& classifier = stream.classifier;
  if (!classifier.IsInTrial() &&
      (!has_large_message_priority_ || IsBuiltInService(stream.service) ||
       large_message_budget_.IsExceeded(GetNow(), MakeSender(stream)))) {
    return;
  }
  const CatchUpScheduler::Verdict verdict =
      catch_up_scheduler_.HandleSend(GetNow(), rtt_,
                                     {.stream_id = stream.id,
                                      .sent_offset = stream.send.GetSentOffset(),
                                      .received_offset = stream.receive.GetContiguousOffset(),
                                      .wait_time = wait_time,
                                      .has_sustainable_pace = classifier.HasSustainablePace(),
                                      .is_in_trial = classifier.IsInTrial()});
  classifier.SetInTrial(verdict == CatchUpScheduler::Verdict::kTrial);
  if (verdict == CatchUpScheduler::Verdict::kCaughtUp) {
    classifier.HandleCaughtUp();
  }
}

void StreamMultiplexer::PredictReply(const Stream& stream, size_t request_size) {
  if (!reply_predictor_) {
    reply_predictor_ = std::make_unique<ReplyPredictor>();
  }
  if (const auto prediction =
          reply_predictor_->HandleRequest(GetNow(), stream.handle, stream.service, request_size)) {
    delegate_.HandleReplyPrediction(*prediction);
  }
}

bool StreamMultiplexer::IsBulkLatencySensitive() const {
  return GetNow() - bulk_request_time_ < kBulkRequestLifetime &&
         scheduler_.IsOnlyBulkStream(bulk_request_stream_id_);
}

void StreamMultiplexer::OverdrawCredit(Stream& stream) {
  SendBuffer& send = stream.send;
  // The frames of a pinned stream cannot refuse an overdraft, so only its early data gets one.
  const bool may_overdraw = stream.classifier.GetPinnedClass() == StreamClass::kAuto
                                ? stream.classifier.GetPriority() != Priority::kBulk
                                : stream.is_opener && send.GetWrittenOffset() <= kMaxEarlyDataSize;
  if (!may_overdraw || is_overdraft_refused_) {
    return;
  }
  overdraft_bytes_ +=
      send.OverdrawCredit(std::min(send.GetWrittenOffset(), send.GetSentOffset() + kOverdraftLead),
                          kMaxSessionOverdraft - overdraft_bytes_);
}

void StreamMultiplexer::DemoteIfOverBudget(Stream& stream) const {
  if (stream.classifier.GetPriority() != Priority::kLargeMessage) {
    return;
  }
  if (!has_large_message_priority_ ||
      (large_message_budget_.IsExceeded(GetNow(), MakeSender(stream)) &&
       !messages_.NeedsPriority(GetNow(), stream)) ||
      (stream.classifier.IsUndecided() && stream.peer.account.IsNodeReadAheadExhausted())) {
    stream.classifier.Demote();
  }
}

void StreamMultiplexer::ExpediteIfBlocked(Stream& stream) const {
  stream.is_expedited = IsPaced(stream.classifier.GetPriority()) && stream.send.HasLostData() &&
                        stream.send.GetNextRange().begin == stream.send.GetAckedOffset() &&
                        GetNow() - stream.progress_time > kMaxBulkBlockedTime;
}

std::vector<Stream*> StreamMultiplexer::ListStalledStreams(PeerMemory& peer) const {
  const Instant cutoff = GetNow() - kMaxStallTime - (2 * rtt_);
  std::vector<Stream*> stalled;
  size_t visited_count = 0;
  for (auto& holders : peer.holders) {
    for (Stream& stream : holders) {
      if (stream.progress_time > cutoff || stalled.size() == kMaxStalledCount ||
          ++visited_count > kMaxVisitedCount) {
        break;
      }
      const SendBuffer& send = stream.send;
      if (stream.multiplexer == this && IsPaced(stream.classifier.GetPriority()) &&
          !send.IsFinished() &&
          (send.GetSentOffset() > send.GetAckedOffset() || send.GetPendingSize() > 0)) {
        stalled.push_back(&stream);
      }
    }
  }
  return stalled;
}

void StreamMultiplexer::ExpediteStalledStreams() {
  if (streams_.empty()) {
    return;
  }
  PeerMemory& peer = streams_.begin()->second->peer;
  if (peer.account.GetUsedBytes() > 0) {
    stall_timer_.ArmCoarselyAfter(kStallCheckInterval);
  }
  for (Stream* stream : ListStalledStreams(peer)) {
    const uint64_t offset = stream->send.GetAckedOffset();
    stream->send.HandleLost(
        {offset, std::min(offset + kMaxExpeditedSize, stream->send.GetSentOffset())});
    stream->is_expedited = true;
    table_.Update(*stream);
  }
}

void StreamMultiplexer::HandleLost(const SentFrames& record) {
  const uint64_t old_backlog_bytes = GetInteractiveBacklogBytes();
  for (const SentFrame& frame : record) {
    if (frame.kind == SentFrame::Kind::kAbort) {
      scheduler_.HandleAbortLost(frame.stream_id);
    } else if (Stream* stream = FindStream(frame.stream_id)) {
      if (frame.kind == SentFrame::Kind::kData) {
        stream->send.HandleLost(frame.GetRange());
        ExpediteIfBlocked(*stream);
      } else {
        stream->state.HandleLost(frame.offset);
      }
      table_.Update(*stream);
    }
  }
  requeued_bytes_ += static_cast<int64_t>(GetInteractiveBacklogBytes() - old_backlog_bytes);
}

}  // namespace vantage
