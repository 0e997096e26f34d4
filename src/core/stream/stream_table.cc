#include "stream/stream_table.h"

#include <utility>

#include "stream/stream_dispatcher.h"
#include "stream/stream_multiplexer.h"

namespace vantage {
namespace {

// A refusal still reaches the opener within 3 s.
constexpr Duration kMaxDeferralTime = 2500ms;
constexpr Duration kDeferralCheckInterval = 20ms;
constexpr Duration kMaxRetentionTime = 10min;
constexpr Duration kRetentionCheckInterval = 500ms;
// The size of a library listener's backlog.
constexpr size_t kMaxRetainedCount = 16'384;

StreamEvents DecodeEvents(uint8_t bits) {
  const auto has_event = [bits](StreamEvent event) {
    return (bits & static_cast<uint8_t>(event)) != 0;
  };
  return {.accepted = has_event(StreamEvent::kAccepted),
          .readable = has_event(StreamEvent::kReadable),
          .writable = has_event(StreamEvent::kWritable),
          .datagram = has_event(StreamEvent::kDatagram),
          .committed = has_event(StreamEvent::kCommitted),
          .failed = has_event(StreamEvent::kFailed)};
}

}  // namespace

Result<> StreamTable::AddListener(std::string_view service, StreamListener& listener) {
  if (!listeners_.emplace(service, &listener).second) {
    return MakeError(ErrorCode::kInvalidArgument, "service \"{}\" already has a listener", service);
  }
  return {};
}

void StreamTable::HoldIncoming(bool is_holding) {
  is_holding_ = is_holding;
  for (IncomingStream& incoming : std::exchange(held_, {})) {
    incoming_.push_back(std::move(incoming));
  }
}

void StreamTable::RemoveListener(std::string_view service) {
  listeners_.erase(std::string(service));
}

Result<StreamListener*> StreamTable::FindListener(std::string_view service) const {
  const auto entry = listeners_.find(service);
  if (entry == listeners_.end()) {
    return MakeError(ErrorCode::kUnknownService, "the node does not offer service \"{}\"", service);
  }
  return entry->second;
}

Result<> StreamTable::CheckListener(std::string_view service) const {
  const Result<StreamListener*> listener = FindListener(service);
  if (!listener && !IsInternalService(service) && (is_stopping_ || IsAwaitingListener(service))) {
    return {};
  }
  return listener.map([](StreamListener*) {});
}

void StreamTable::AnnounceIncoming(IncomingStream incoming, std::string_view requested_name) {
  if (requested_name != incoming.service) {
    requested_names_[incoming.handle] = requested_name;
  }
  requesters_[incoming.handle] = incoming.peer_certificate;
  incoming_.push_back(std::move(incoming));
}

StreamRequest StreamTable::GetRequest(const Stream& stream) const {
  const auto name = requested_names_.find(stream.handle);
  if (name == requested_names_.end()) {
    return {stream.service};
  }
  const ServiceRequest request = ResolveService(name->second);
  return {stream.service, request.port, /*has_stale_host=*/request.service != stream.service};
}

const Certificate* StreamTable::FindRequester(const Stream& stream) const {
  if (const auto entry = requesters_.find(stream.handle); entry != requesters_.end()) {
    return entry->second.get();
  }
  return stream.is_opener || stream.multiplexer == nullptr
             ? nullptr
             : stream.multiplexer->peer_certificate_.get();
}

std::shared_ptr<const Certificate> StreamTable::ApplyGroupChanges(const Certificate& member) const {
  std::vector<std::string> groups = resolve_groups_ ? resolve_groups_(member) : member.groups;
  if (groups == member.groups) {
    return nullptr;
  }
  auto changed = std::make_shared<Certificate>(member);
  changed->groups = std::move(groups);
  return changed;
}

Result<> StreamTable::CheckRequester(const Stream& stream) const {
  return check_requester_ && !stream.IsInternal()
             ? check_requester_(stream.peer.id, *requesters_.at(stream.handle))
             : Result<>();
}

void StreamTable::Accept(Stream& stream) {
  // A closed stream passed the check when it arrived, and its opener cannot retry it. So an error
  // that is only temporary, such as that of an expired lease, does not discard it.
  if (const Result<> access = CheckRequester(stream);
      !access && (access.error().code == ErrorCode::kDenied || !stream.IsWaitingOnlyForAccept())) {
    DiscardAndFail(stream, access.error());
  }
  stream.is_accepted = true;
  requesters_.erase(stream.handle);
  ++statistics_.accepted_count;
}

Result<> StreamTable::CheckAdmission(NodeId peer, bool is_internal) const {
  const StreamLimits& limits = memory_.GetLimits();
  const size_t count = is_internal ? statistics_.internal_stream_count : statistics_.stream_count;
  const size_t max_count = is_internal ? limits.max_internal_streams : limits.max_streams;
  if (count >= max_count && (is_internal || !is_replacing_)) {
    return MakeError(ErrorCode::kOverloaded, "stream refused: stream_count={}, {}={}", count,
                     is_internal ? "max_internal_streams" : "max_streams", max_count);
  }
  return is_internal ? Result<>() : memory_.CheckAdmission(peer);
}

size_t& StreamTable::GetStreamCount(const Stream& stream) {
  return stream.IsInternal() ? statistics_.internal_stream_count : statistics_.stream_count;
}

Result<Stream*> StreamTable::CreateStream(NodeId peer, std::string_view service, bool is_opener,
                                          const Result<>& admission) {
  if (Result<> admitted =
          admission.and_then([&] { return CheckAdmission(peer, IsInternalService(service)); })
              .and_then([&] { return memory_.CheckBacklog(peer, service, is_opener); });
      !admitted) {
    statistics_.overloaded_count += admitted.error().code == ErrorCode::kOverloaded ? 1 : 0;
    return tl::unexpected(std::move(admitted.error()));
  }
  const StreamHandle handle{++last_handle_};
  std::unique_ptr<Stream>& stream = streams_[handle];
  auto& [name, reference_count] = *service_names_.try_emplace(std::string(service)).first;
  ++reference_count;
  stream = std::make_unique<Stream>(handle, memory_.AcquirePeer(peer), name, is_opener);
  ++GetStreamCount(*stream);
  statistics_.opened_count += is_opener ? 1 : 0;
  return stream.get();
}

Stream* StreamTable::FindStream(StreamHandle handle) const {
  const auto entry = streams_.find(handle);
  return entry == streams_.end() || entry->second->is_released ? nullptr : entry->second.get();
}

DatagramChannel& StreamTable::GetDatagramChannel(Stream& stream) {
  if (!stream.datagrams) {
    stream.datagrams =
        std::make_unique<DatagramChannel>(stream.peer.account, statistics_.dropped_datagram_count);
  }
  return *stream.datagrams;
}

void StreamTable::Update(Stream& stream, bool has_progressed) {
  if (stream.multiplexer != nullptr) {
    if (stream.IsFinished()) {
      stream.multiplexer->Detach(stream);
    } else {
      stream.multiplexer->scheduler_.Schedule(stream, runtime_.GetNow());
      stream.multiplexer->messages_.UpdateStream(runtime_.GetNow(), stream);
    }
  }
  if (stream.is_released && stream.multiplexer == nullptr) {
    Destroy(stream);
    return;
  }
  const Instant now = runtime_.GetNow();
  if (stream.UpdateWaitStart(now) && stream.multiplexer != nullptr) {
    stream.multiplexer->delegate_.HandleIdleEnd();
  }
  memory_.UpdateHolder(stream, has_progressed, now);
  if (stream.is_write_blocked &&
      stream.send.ShouldWakeWriter(stream.classifier.GetPriority(), now)) {
    stream.is_write_blocked = false;
    RaiseEvent(stream, StreamEvent::kWritable);
  }
}

void StreamTable::ReportAccess(const StreamAccess& access) const {
  if (access_observer_ && !IsInternalService(access.service)) {
    access_observer_(access);
  }
}

void StreamTable::ReportEnd(const Stream& stream, const Error* error) const {
  if (stream.is_opener || stream.error) {
    return;
  }
  bool is_accepted = stream.is_accepted;
  if (const auto entry = application_errors_.find(&stream); entry != application_errors_.end()) {
    error = &entry->second;
    is_accepted = is_accepted && error->code != ErrorCode::kDenied;
  }
  const DatagramChannel* datagrams = stream.datagrams.get();
  ReportAccess({.member = stream.peer.name,
                .service = stream.service,
                .is_accepted = is_accepted,
                .error = error,
                .received_bytes = stream.receive.GetContiguousOffset() +
                                  (datagrams != nullptr ? datagrams->GetReceivedBytes() : 0),
                .sent_bytes = stream.send.GetAckedOffset() +
                              (datagrams != nullptr ? datagrams->GetSentBytes() : 0)});
}

void StreamTable::Destroy(Stream& stream) {
  const Error reset{ErrorCode::kReset};
  ReportEnd(stream, stream.has_reset_end || stream.sends_reset_end ? &reset : nullptr);
  application_errors_.erase(&stream);
  if (dispatcher_ != nullptr) {
    dispatcher_->HandleDestruction(stream.handle);
  }
  memory_.RemoveWaiter(stream);
  memory_.RemoveFromBacklog(stream);
  requesters_.erase(stream.handle);
  requested_names_.erase(stream.handle);
  --GetStreamCount(stream);
  PeerMemory& peer = stream.peer;
  const auto name = service_names_.find(stream.service);
  streams_.erase(StreamHandle{stream.handle});
  if (--name->second == 0) {
    service_names_.erase(name);
  }
  memory_.ReleasePeer(peer);
}

void StreamTable::Fail(Stream& stream, Error error, Notification notification) {
  const bool is_deliverable = !stream.is_released && stream.IsWaitingOnlyForAccept();
  if (StreamMultiplexer* multiplexer = stream.multiplexer) {
    multiplexer->Detach(stream);
    if (notification == Notification::kAbort && stream.id != 0) {
      multiplexer->scheduler_.QueueAbort(stream.id, !stream.IsUsable() && !is_deliverable, error);
    }
  }
  if (is_deliverable) {
    stream.is_peer_closed = true;
    return;
  }
  ReportEnd(stream, &error);
  if (!stream.error &&
      stream.send.GetWrittenOffset() > (stream.is_accepted ? stream.send.GetAckedOffset() : 0)) {
    stream.has_lost_output = true;
    if (stream.is_released) {
      ReportClosedFailure(stream, error);
    }
  }
  stream.send.Discard();
  // The abort of a stream that was not accepted is a refusal, so a later Accept() must find no
  // data.
  if (!stream.receive.IsComplete() || !stream.IsUsable()) {
    stream.receive.Discard();
  }
  stream.datagrams.reset();
  if (!stream.error) {
    stream.error = std::make_unique<Error>(std::move(error));
  }
  RaiseCurrentEvents(stream);
  Update(stream);
}

void StreamTable::ReportClosedFailure(const Stream& stream, const Error& error) const {
  if (closed_failure_observer_ && !stream.IsInternal()) {
    closed_failure_observer_(stream.GetInfo(), error);
  }
}

void StreamTable::FailUndelivered(const Error& error) {
  for (const StreamInfo& info : ListStreams(SIZE_MAX)) {
    Stream& stream = *streams_.at(info.handle);
    if (stream.is_released && !stream.send.IsFinished() && !stream.IsInternal()) {
      Fail(stream, {error.code, error.message, stream.HasSentData()}, Notification::kAbort);
    } else if (stream.IsOnlyCopy()) {
      Abort(stream, error);
    }
  }
}

void StreamTable::DiscardAndFail(Stream& stream, Error error) {
  stream.receive.Discard();
  error.peer_may_have_data = stream.HasSentData();
  Fail(stream, std::move(error), Notification::kAbort);
}

void StreamTable::Abort(Stream& stream, const Error& error) {
  if (dispatcher_ != nullptr) {
    dispatcher_->HandleReset(stream);
  }
  if (stream.IsOnlyCopy()) {
    ReportClosedFailure(stream, error);
  }
  ReportEnd(stream, &error);
  stream.is_released = true;
  stream.error = std::make_unique<Error>(error);
  // kPeerRestarted makes the opener keep the stream for this node's next process.
  if (is_stopping_ && !stream.IsUsable() && !stream.IsInternal() &&
      error.code != ErrorCode::kDenied) {
    stream.error->code = ErrorCode::kPeerRestarted;
  }
  Fail(stream, *stream.error, Notification::kAbort);
}

void StreamTable::ReplaceStream(Stream& stream, Stream& replacement) {
  std::swap(streams_.at(stream.handle), streams_.at(replacement.handle));
  const bool is_writer_blocked = stream.is_write_blocked || stream.is_waiting_for_memory;
  memory_.RemoveWaiter(stream);
  std::swap(stream.handle, replacement.handle);
  replacement.pending_events = stream.pending_events;
  stream.multiplexer->Detach(stream);
  Destroy(stream);
  --statistics_.opened_count;
  ++statistics_.moved_count;
  if (is_writer_blocked) {
    RaiseEvent(replacement, StreamEvent::kWritable);
  }
  Update(replacement);
}

void StreamTable::RelieveMemoryPressure(NodeId active_peer) {
  while (auto eviction = memory_.FindEviction(active_peer, runtime_.GetNow())) {
    ++statistics_.evicted_count;
    DiscardAndFail(*eviction->stream, std::move(eviction->error));
  }
}

void StreamTable::RaiseEvent(Stream& stream, StreamEvent event) {
  if (stream.is_released || (!stream.IsUsable() && event != StreamEvent::kFailed)) {
    return;
  }
  if (stream.pending_events == 0) {
    signalled_.push_back(stream.handle);
  }
  stream.pending_events |= static_cast<uint8_t>(event);
}

void StreamTable::RaiseCurrentEvents(Stream& stream) {
  if (stream.error) {
    RaiseEvent(stream, StreamEvent::kFailed);
  }
  if (stream.error || stream.receive.GetUnreadBytes() > 0 || stream.receive.IsComplete()) {
    RaiseEvent(stream, StreamEvent::kReadable);
  }
  if (stream.send.IsDiscarded()) {
    RaiseEvent(stream, StreamEvent::kWritable);
  }
  if (stream.error || stream.is_peer_closed) {
    RaiseEvent(stream, StreamEvent::kCommitted);
  }
  if (stream.datagrams && stream.datagrams->HasIncoming()) {
    RaiseEvent(stream, StreamEvent::kDatagram);
  }
}

bool StreamTable::HasPendingEvents() const {
  return is_deferral_check_due_ || is_retention_check_due_ || !incoming_.empty() ||
         !signalled_.empty() || memory_.FindReadyWaiter();
}

void StreamTable::DispatchEvents() {
  while (true) {
    if (std::exchange(is_deferral_check_due_, false)) {
      DispatchDeferred();
    } else if (std::exchange(is_retention_check_due_, false)) {
      DispatchRetained();
    } else if (!incoming_.empty()) {
      const IncomingStream incoming = std::move(incoming_.front());
      incoming_.pop_front();
      DispatchIncoming(incoming);
    } else if (!signalled_.empty()) {
      const StreamHandle handle = signalled_.front();
      signalled_.pop_front();
      DispatchStreamEvents(handle);
    } else if (const std::optional<StreamHandle> waiter = memory_.FindReadyWaiter()) {
      // One at a time, so that each writer sees what the previous one left.
      Stream& stream = *streams_.at(*waiter);
      memory_.RemoveWaiter(stream);
      RaiseEvent(stream, StreamEvent::kWritable);
    } else {
      return;
    }
  }
}

void StreamTable::DispatchIncoming(const IncomingStream& incoming) {
  Stream* stream = FindStream(incoming.handle);
  if (stream == nullptr) {
    return;
  }
  if (is_holding_ && !stream->IsInternal()) {
    held_.push_back(incoming);
    return;
  }
  if (!stream->IsInternal() && ShouldDefer(incoming)) {
    deferred_.emplace_back(runtime_.GetNow() + kMaxDeferralTime, incoming);
    deferral_timer_.ArmNoLaterThan(runtime_.GetNow() + kDeferralCheckInterval);
    return;
  }
  DeliverIncoming(*stream, incoming, runtime_.GetNow() + kMaxRetentionTime);
}

bool StreamTable::ShouldDefer(const IncomingStream& incoming) const {
  return (defers_requester_ && defers_requester_(incoming.peer)) ||
         (!listeners_.contains(incoming.service) && IsAwaitingListener(incoming.service));
}

void StreamTable::DispatchDeferred() {
  for (auto& [deadline, incoming] : std::exchange(deferred_, {})) {
    Stream* stream = FindStream(incoming.handle);
    if (stream != nullptr && runtime_.GetNow() < deadline && ShouldDefer(incoming)) {
      deferred_.emplace_back(deadline, std::move(incoming));
      deferral_timer_.ArmNoLaterThan(runtime_.GetNow() + kDeferralCheckInterval);
    } else if (stream != nullptr) {
      DeliverIncoming(*stream, incoming, runtime_.GetNow() + kMaxRetentionTime);
    }
  }
}

void StreamTable::DispatchRetained() {
  for (const auto& [deadline, incoming] : std::exchange(retained_, {})) {
    if (Stream* stream = FindStream(incoming.handle)) {
      DeliverIncoming(*stream, incoming, deadline);
    }
  }
}

void StreamTable::DeliverIncoming(Stream& stream, const IncomingStream& incoming,
                                  Instant retention_deadline) {
  const Result<StreamListener*> listener =
      CheckRequester(stream).and_then([&]() -> Result<StreamListener*> {
        if (GetRequest(stream).has_stale_host) {
          return MakeError(ErrorCode::kUnknownService, "the host name has just been reconfigured");
        }
        return FindListener(incoming.service);
      });
  if (!listener && listener.error().code != ErrorCode::kDenied && stream.IsOnlyCopy() &&
      runtime_.GetNow() < retention_deadline && retained_.size() < kMaxRetainedCount) {
    retained_.emplace_back(retention_deadline, incoming);
    retention_timer_.ArmNoLaterThan(runtime_.GetNow() + kRetentionCheckInterval);
  } else if (!listener) {
    Abort(stream, listener.error());
  } else if (stream.error) {
    Abort(stream, Error(*stream.error));
  } else if (std::shared_ptr<const Certificate> changed =
                 incoming.peer_certificate ? ApplyGroupChanges(*incoming.peer_certificate)
                                           : nullptr) {
    IncomingStream current = incoming;
    current.peer_certificate = std::move(changed);
    (*listener)->HandleIncomingStream(current);
  } else {
    (*listener)->HandleIncomingStream(incoming);
  }
}

void StreamTable::DispatchStreamEvents(StreamHandle handle) {
  Stream* stream = FindStream(handle);
  if (stream == nullptr) {
    return;
  }
  const StreamEvents events = DecodeEvents(stream->pending_events);
  stream->pending_events = 0;
  if (stream->handler != nullptr) {
    stream->handler->HandleStreamEvents(handle, events);
  }
}

StreamStatistics StreamTable::GetStatistics() const {
  StreamStatistics statistics = statistics_;
  statistics.buffer_bytes = memory_.GetUsedBytes();
  return statistics;
}

std::vector<StreamInfo> StreamTable::ListStreams(size_t max_count) const {
  std::vector<StreamInfo> infos;
  for (auto entry = streams_.begin(); entry != streams_.end() && infos.size() < max_count;
       ++entry) {
    infos.push_back(entry->second->GetInfo());
  }
  return infos;
}

}  // namespace vantage
