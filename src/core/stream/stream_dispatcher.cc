#include "stream/stream_dispatcher.h"

#include <set>
#include <utility>
#include <vector>

namespace vantage {
namespace {

// With the round trip of a refusal, stays within the 3 s of P2.
constexpr Duration kWaitTimeout = 2500ms;
// Counts from the application's open. A stopping peer takes no stream for 0.5 s before it exits.
constexpr Duration kRestartWaitTimeout = 2900ms;
// Adds the four round trips of 250 ms to a new process. P2's 3 s are for a stream without a route.
constexpr Duration kConnectingWaitTimeout = 3900ms;
// A stream that is older when its route fails has waited behind a backlog, not for a failover.
constexpr Duration kMinBacklogAge = 1s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kRetryInterval = 200ms;
// A stream that awaits a listener retries after kPollInterval, but at most one does per this time.
constexpr Duration kEarlyRetrySpacing = 20ms;
// For a closed stream whose peer restarts slowly, or is overloaded by the streams that have waited
// for it. No application awaits its error, so P2 does not apply.
constexpr Duration kClosedRetryTimeout = 60s;
// From the application's open to the last attempt.
constexpr Duration kMaxDeferralTime = 2200ms;
// Replaces it with Tuning::long_deferral. As long as a stream may stall by default.
constexpr Duration kMaxLongDeferralTime = 10s;
// Added to either: the time that the last attempt has to establish its session. With the
// round trip of the peer's own refusal, it stays within the 3 s of P2.
constexpr Duration kLastAttemptTime = 550ms;
// For a stream to a queued service, which also outlasts a refusal without a retry time.
constexpr Duration kMaxQueuedDeferralTime = 60s;
constexpr size_t kMaxWaitingCount = 16'384;
// A selection visits every office. While the oldest streams to a service wait, the others would
// too.
constexpr int kMaxPolledCount = 64;
// A move costs a round trip. A refusal by this end of the session costs none.
constexpr int kMaxMoveCount = 3;
constexpr int kMaxLocalRefusalCount = 8;

Duration GetMinWaitTime(RestartPhase phase, bool is_closed) {
  if (phase == RestartPhase::kNone) {
    return {};
  }
  if (is_closed) {
    return kClosedRetryTimeout;
  }
  return phase == RestartPhase::kStopped ? kRestartWaitTimeout : kConnectingWaitTimeout;
}

// Repeats on `target` what the application has done to `source`.
void CopyOutput(Stream& source, Stream& target, StreamTable& table) {
  source.send.CopyTo(target.send);
  target.handler = source.handler;
  target.classifier.SetPinnedClass(source.classifier.GetPinnedClass());
  target.is_http_exchange = source.is_http_exchange;
  target.sends_reset_end = source.sends_reset_end;
  while (source.HasOutgoingDatagram()) {
    const StreamDatagramFrame frame = source.datagrams->PeekOutgoing();
    if (frame.offset == 0) {
      table.GetDatagramChannel(target).Send(frame.data, /*retains=*/target.is_anycast);
    }
    source.datagrams->ConsumeOutgoing(frame.data.size());
  }
  if (source.is_released) {
    target.Close();
  } else if (source.receive.IsDiscarded()) {
    target.StopReading();
  }
}

}  // namespace

bool StreamDispatcher::DispatchState::IsWrongGuess(NodeId peer, const Error& error) const {
  return peer != request.destination && error.code == ErrorCode::kUnknownService;
}

void StreamDispatcher::DispatchState::RecordRefusal(NodeId peer, const Error& error, Instant time) {
  request.refusals.push_back({peer, error.code, time});
  stall_deadline = kDistantPast;
  if (!first_refusal && !IsWrongGuess(peer, error)) {
    first_refusal = error;
  }
}

StreamDispatcher::StreamDispatcher(StreamHost& host, DestinationPolicy& policy, bool long_deferral)
    : host_(host),
      table_(*host.table_),
      policy_(policy),
      max_deferral_time_(long_deferral ? kMaxLongDeferralTime : kMaxDeferralTime),
      waiting_(host, *this, StreamMultiplexer::Role::kOpener, NodeId{}, nullptr),
      timer_(table_.GetRuntime(), [this] { DispatchWaitingStreams(); }),
      deferral_timer_(table_.GetRuntime(), [this] { RefuseExpiredStreams(); }) {
  table_.SetDispatcher(this);
}

StreamDispatcher::~StreamDispatcher() { table_.SetDispatcher(nullptr); }

void StreamDispatcher::ScheduleDispatch() {
  if (waiting_.GetStreamCount() > 0) {
    timer_.ArmAfter(Duration::zero());
  }
}

Result<Stream*> StreamDispatcher::OpenStream(NodeId destination, const std::string& service) {
  std::optional<DispatchState> state;
  if (policy_.NeedsSelection(destination)) {
    state = DispatchState{.request = {destination, waiting_.GetNow()}};
  }
  Result<Stream*> stream =
      state ? OpenAtSelectedPeer(*state, service) : host_.OpenAtPeer(destination, service);
  if (!stream && stream.error().code == ErrorCode::kOverloaded) {
    DispatchState deferred =
        state.value_or(DispatchState{.request = {destination, waiting_.GetNow()}});
    if (TryDefer(deferred, IsQueuedService(service))) {
      state = std::move(deferred);
      stream = nullptr;
    }
  }
  if (stream && *stream == nullptr) {
    stream = CheckWaitingCount().and_then([&] { return waiting_.OpenStream(service); });
    timer_.ArmNoLaterThan(waiting_.GetNow() + kPollInterval);
  }
  if (stream) {
    (*stream)->send.SetRetention(true);
    if (state) {
      ScheduleRefusal(**stream, *state);
      states_[(*stream)->handle] = *std::move(state);
    }
  }
  return stream;
}

Result<Stream*> StreamDispatcher::OpenAtSelectedPeer(DispatchState& state,
                                                     const std::string& service) {
  // A limit of this node would refuse the stream for every peer, after opening a session to each.
  if (!table_.CheckAdmission(NodeId{}, /*is_internal=*/false)) {
    return waiting_.OpenStream(service);
  }
  int refusal_count = 0;
  while (true) {
    const Result<std::optional<NodeId>> selection = policy_.SelectPeer(state.request, service);
    if (!selection) {
      return tl::unexpected(state.first_refusal.value_or(selection.error()));
    }
    const std::optional<NodeId> peer = *selection;
    if (!peer) {
      return nullptr;
    }
    Result<Stream*> stream = host_.OpenAtPeer(*peer, service);
    if (stream) {
      (*stream)->is_anycast = *peer != state.request.destination;
    }
    if (stream || ++refusal_count > kMaxLocalRefusalCount) {
      return stream;
    }
    state.RecordRefusal(*peer, stream.error(), waiting_.GetNow());
  }
}

Result<> StreamDispatcher::CheckWaitingCount() const {
  if (waiting_.GetStreamCount() >= kMaxWaitingCount) {
    return MakeError(ErrorCode::kOverloaded, "stream refused: max_waiting_streams={}",
                     kMaxWaitingCount);
  }
  return {};
}

bool StreamDispatcher::HasReplacement(const Stream& stream) {
  const auto state = states_.find(stream.handle);
  return state != states_.end() && stream.multiplexer != &waiting_ &&
         policy_.HasReplacement(state->second.request.destination, stream.service, stream.peer.id,
                                stream.error != nullptr);
}

bool StreamDispatcher::IsAwaitingOffice(const Stream& stream) const {
  if (!stream.is_anycast || stream.send.GetAckedOffset() > 0 ||
      stream.receive.GetHighestOffset() > 0) {
    return false;
  }
  // Any frame opens a stream, so an office can answer and accept one whose first packet was lost.
  const auto state = states_.find(stream.handle);
  return stream.is_accepted ? state != states_.end() && state->second.has_early_data
                            : stream.IsUnanswered() || stream.send.GetWrittenOffset() > 0;
}

Instant StreamDispatcher::GetTimeoutStart(Instant open_time, Instant failure_time) {
  return failure_time >= open_time + kMinBacklogAge ? failure_time : open_time;
}

void StreamDispatcher::HandleAccept(Stream& stream) {
  stream.send.SetRetention(false);
  if (stream.datagrams) {
    stream.datagrams->ReleaseRetained();
  }
  if (const auto state = states_.find(stream.handle); state != states_.end()) {
    state->second.has_early_data = stream.send.GetWrittenOffset() > 0;
    policy_.HandleAccept(stream.peer.id, stream.service);
  }
}

void StreamDispatcher::HandleReset(const Stream& stream) {
  if (stream.is_anycast && !stream.is_accepted && stream.multiplexer != nullptr &&
      stream.has_acked_frame) {
    policy_.HandleAbandonment(
        stream.peer.id, stream.service,
        waiting_.GetNow() - stream.wait_start_time - stream.multiplexer->rtt_);
  }
}

bool StreamDispatcher::TryRecover(Stream& stream, const Error& error, bool is_refusal) {
  if (stream.is_anycast && stream.datagrams && !is_refusal && error.code == ErrorCode::kReset) {
    policy_.HandleDatagramReset(stream.peer.id, stream.service);
  }
  if (!stream.is_opener || stream.is_accepted || stream.IsInternal() ||
      stream.multiplexer == &waiting_) {
    return false;
  }
  const NodeId peer = stream.peer.id;
  policy_.HandleFailure(peer, stream.service, error.code, is_refusal);
  // An older stream has used up the time within which P2 promises an error.
  const bool is_unsent =
      stream.id == 0 && waiting_.GetNow() < stream.attempt->open_time + kWaitTimeout;
  const auto entry = states_.find(stream.handle);
  DispatchState state = entry != states_.end()
                            ? entry->second
                            : DispatchState{.request = {peer, stream.wait_start_time}};
  const bool lacks_session = stream.id == 0 && error.code == ErrorCode::kOverloaded;
  if (CheckWaitingCount() && ((lacks_session && TryDefer(state, IsQueuedService(stream.service))) ||
                              (is_refusal && TryScheduleRetry(stream, error, state)))) {
    ScheduleRefusal(stream, state);
    states_[stream.handle] = std::move(state);
    RequeueStream(stream, waiting_.GetNow());
    return true;
  }
  state.move_count += state.IsWrongGuess(peer, error) ? 0 : 1;
  if (!(is_refusal || is_unsent) || !policy_.NeedsSelection(state.request.destination) ||
      state.move_count > kMaxMoveCount || !CheckWaitingCount()) {
    return false;
  }
  // A peer that restarts has not refused on behalf of its next process.
  if (error.code != ErrorCode::kPeerRestarted) {
    state.RecordRefusal(peer, error, waiting_.GetNow());
  } else if (!stream.IsUnanswered()) {
    // The time in the peer's backlog is no part of the wait for its restart.
    state.request.open_time = waiting_.GetNow();
    state.restart_phase = RestartPhase::kStopped;
  }
  states_[stream.handle] = std::move(state);
  // A refusal shows that a route exists, so the timeouts start anew.
  RequeueStream(stream, is_refusal ? waiting_.GetNow() : stream.attempt->open_time);
  return true;
}

bool StreamDispatcher::TryScheduleRetry(const Stream& stream, const Error& error,
                                        DispatchState& state) {
  const Instant now = waiting_.GetNow();
  const bool awaits_listener = error.code == ErrorCode::kUnknownService &&
                               policy_.IsAwaitingListeners(state.request.destination);
  // No application could retry a closed stream.
  const bool awaits_capacity = error.code == ErrorCode::kOverloaded && stream.is_released &&
                               state.restart_phase != RestartPhase::kNone &&
                               now < state.request.open_time + kClosedRetryTimeout;
  if (!awaits_listener && !awaits_capacity) {
    return false;
  }
  Instant retry_time = now + kRetryInterval;
  if (awaits_listener) {
    retry_time =
        std::clamp(listener_retry_time_ + kEarlyRetrySpacing, now + kPollInterval, retry_time);
    listener_retry_time_ = retry_time;
  }
  state = {.request = {state.request.destination, state.request.open_time},
           .retry_time = retry_time,
           .restart_phase = state.restart_phase};
  if (awaits_capacity) {
    // The retries also continue while no peer is available.
    state.first_refusal = error;
  }
  return true;
}

bool StreamDispatcher::TryDefer(DispatchState& state, bool is_queued) const {
  const DispatchRequest& request = state.request;
  Instant retry_time = policy_.GetSessionRetryTime(request.destination).value_or(kDistantFuture);
  for (const Refusal& refusal : request.refusals) {
    retry_time =
        std::min(retry_time, policy_.GetSessionRetryTime(refusal.peer).value_or(retry_time));
  }
  // Its session refuses it locally until the peer may be tried again. SERVICE.any moves instead.
  if (is_queued && !policy_.NeedsSelection(request.destination) && retry_time == kDistantFuture) {
    retry_time = waiting_.GetNow() + kRetryInterval;
  }
  if (retry_time > request.open_time + (is_queued ? kMaxQueuedDeferralTime : max_deferral_time_)) {
    return false;
  }
  state = {.request = {request.destination, request.open_time},
           .retry_time = retry_time,
           .restart_phase = state.restart_phase,
           .was_deferred = true};
  return true;
}

Instant StreamDispatcher::GetRefusalTime(const Stream& stream, const DispatchState& state) const {
  // No application awaits the error of a closed stream.
  if (!state.was_deferred || stream.is_released || IsQueuedService(stream.service)) {
    return kDistantFuture;
  }
  return state.request.open_time +
         std::max(max_deferral_time_ + kLastAttemptTime,
                  GetMinWaitTime(state.restart_phase, /*is_closed=*/false));
}

void StreamDispatcher::ScheduleRefusal(const Stream& stream, const DispatchState& state) {
  if (const Instant time = GetRefusalTime(stream, state); time != kDistantFuture) {
    refusal_times_.emplace(time, stream.handle);
    deferral_timer_.ArmNoLaterThan(time);
  }
}

// A stream that has sent no frame is safe to retry, whether its peer is slow or has failed.
void StreamDispatcher::RefuseExpiredStreams() {
  const Instant now = waiting_.GetNow();
  while (!refusal_times_.empty() && refusal_times_.begin()->first <= now) {
    const auto state = states_.find(refusal_times_.extract(refusal_times_.begin()).value().second);
    Stream* stream = state != states_.end() ? table_.FindStream(state->first) : nullptr;
    if (stream == nullptr || stream->multiplexer == nullptr || stream->id != 0) {
      continue;
    }
    if (now < GetRefusalTime(*stream, state->second)) {
      ScheduleRefusal(*stream, state->second);
      continue;
    }
    table_.Fail(*stream,
                {ErrorCode::kOverloaded,
                 fmt::format("session refused: the peer has deferred it for {:.1f} s",
                             ToSeconds(now - state->second.request.open_time))},
                StreamTable::Notification::kNone);
  }
  deferral_timer_.ArmAt(refusal_times_.empty() ? kDistantFuture : refusal_times_.begin()->first);
}

void StreamDispatcher::ReselectPeer(Stream& stream, Duration stall_timeout) {
  const auto entry = states_.find(stream.handle);
  if (entry == states_.end() || !CheckWaitingCount()) {
    return;
  }
  const auto selection = policy_.SelectPeer(entry->second.request, stream.service);
  if (selection && *selection != stream.peer.id) {
    const Instant valid_time = std::min(stream.multiplexer->valid_route_time_, waiting_.GetNow());
    const Instant start_time = GetTimeoutStart(stream.attempt->open_time, valid_time);
    if (start_time > stream.attempt->open_time) {
      entry->second.stall_deadline = start_time + stall_timeout;
    }
    RequeueStream(stream, start_time);
  }
}

void StreamDispatcher::RequeueStream(Stream& stream, Instant open_time) {
  stream.multiplexer->Detach(stream);
  stream.Restart();
  if (stream.datagrams) {
    stream.datagrams->Rewind();
  }
  waiting_.AttachUnanswered(stream, open_time);
  table_.Update(stream);
  // The caller may be closing a session, so the next one is opened later.
  ScheduleDispatch();
}

bool StreamDispatcher::HasTimedOut(const Stream& stream, const DispatchState& state) const {
  const Instant start_time = state.was_deferred ? state.retry_time : stream.attempt->open_time;
  return waiting_.GetNow() >=
         std::max(
             {start_time + kWaitTimeout, state.stall_deadline,
              state.request.open_time + GetMinWaitTime(state.restart_phase, stream.is_released)});
}

void StreamDispatcher::DispatchWaitingStreams() {
  std::vector<Stream*> streams;
  for (const OpenAttempt& open : waiting_.attempts_) {
    streams.push_back(open.stream);
  }
  // Each attempt counts as demand, so the first refusal ends those of its destination. The offices
  // behind SERVICE.any depend on the service.
  struct Outcomes {
    bool has_refusal = false;
    int plain_wait_count = 0;
  };
  std::map<std::pair<NodeId, std::string>, Outcomes> destinations;
  for (Stream* stream : streams) {
    const StreamHandle handle = stream->handle;
    const DispatchState& state = states_.at(handle);
    Outcomes& outcomes = destinations[{state.request.destination, stream->service}];
    if (waiting_.GetNow() < state.retry_time || (stream->is_released && outcomes.has_refusal) ||
        (outcomes.plain_wait_count >= kMaxPolledCount && state.IsPlain() &&
         !HasTimedOut(*stream, state))) {
      continue;
    }
    if (!DispatchStream(*stream)) {
      outcomes.has_refusal = true;
    } else if (const Stream* current = table_.FindStream(handle);
               current != nullptr && current->multiplexer == &waiting_ && state.IsPlain()) {
      ++outcomes.plain_wait_count;
    }
  }
  if (waiting_.GetStreamCount() > 0) {
    timer_.ArmNoLaterThan(waiting_.GetNow() + kPollInterval);
  }
}

bool StreamDispatcher::DispatchStream(Stream& stream) {
  DispatchState& state = states_.at(stream.handle);
  const Instant open_time = stream.attempt->open_time;
  state.request.is_closed = stream.is_released;
  table_.SetReplacing(true);
  Result<Stream*> opened = OpenAtSelectedPeer(state, stream.service);
  table_.SetReplacing(false);
  // A stream that waits for a restart needs the session too, for its health check.
  const bool lacks_session =
      opened ? *opened == nullptr : opened.error().code == ErrorCode::kOverloaded;
  // A closed stream's wait for a peer that is down must not replace its retry at one that refused.
  std::optional<Error> refusal;
  if (!opened) {
    refusal = opened.error();
  } else if (*opened == nullptr && stream.is_released) {
    refusal = state.first_refusal;
  }
  if ((lacks_session && TryDefer(state, !opened && IsQueuedService(stream.service))) ||
      (refusal && TryScheduleRetry(stream, *refusal, state))) {
    ScheduleRefusal(stream, state);
    return false;
  }
  const Duration wait_time = waiting_.GetNow() - state.request.open_time;
  bool has_timed_out = false;
  if (opened && *opened == nullptr) {
    state.restart_phase =
        std::max(state.restart_phase, policy_.GetRestartPhase(state.request, stream.service));
    has_timed_out = HasTimedOut(stream, state);
  }
  if (has_timed_out) {
    opened = tl::unexpected(state.first_refusal.value_or(
        Error{ErrorCode::kUnreachable,
              fmt::format("service \"{}\" did not become available within {:.1f} s", stream.service,
                          ToSeconds(wait_time))}));
  }
  if (!opened) {
    table_.Fail(stream, {opened.error().code, opened.error().message},
                StreamTable::Notification::kNone);
  } else if (Stream* target = *opened) {
    if (GetRefusalTime(stream, state) != kDistantFuture) {
      target->multiplexer->delegate_.HoldEarlyData();
    }
    CopyOutput(stream, *target, table_);
    target->send.SetRetention(true);
    // These waits can leave less than the round trips that the new session needs.
    if (state.restart_phase == RestartPhase::kNone && !state.was_deferred &&
        waiting_.GetNow() >= state.stall_deadline) {
      target->multiplexer->SetOpenTime(*target, open_time);
    }
    target->multiplexer->HandleWritten(*target, target->send.GetWrittenOffset());
    table_.ReplaceStream(stream, *target);
  }
  return true;
}

}  // namespace vantage
