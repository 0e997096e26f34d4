// The part of StreamMultiplexer that fails streams at their timeouts.

#include <algorithm>

#include "stream/stream_dispatcher.h"
#include "stream/stream_multiplexer.h"

namespace vantage {

bool StreamMultiplexer::IsNew(const OpenAttempt& attempt) const {
  return attempt.open_time > valid_route_time_ &&
         !(attempt.is_answered && attempt.stream->is_released);
}

void StreamMultiplexer::HandleAnswer(Stream& stream) {
  if (stream.attempt) {
    stream.attempt->is_answered = true;
    if (!IsNew(*stream.attempt)) {
      stream.attempt.reset();
    }
  }
}

void StreamMultiplexer::RecordValidRoute(Instant time) {
  if (time <= valid_route_time_) {
    return;
  }
  valid_route_time_ = time;
  for (auto entry = attempts_.begin(); entry != attempts_.end() && entry->open_time <= time;) {
    if (const OpenAttempt& attempt = *entry++; attempt.is_answered) {
      attempt.stream->attempt.reset();
    }
  }
}

void StreamMultiplexer::EstablishAcceptedStreams(Instant opened_after, Instant opened_by) {
  for (auto entry = attempts_.begin(); entry != attempts_.end() && entry->open_time <= opened_by;) {
    if (const OpenAttempt& attempt = *entry++;
        attempt.stream->is_accepted && attempt.open_time > opened_after) {
      attempt.stream->attempt.reset();
    }
  }
}

Instant StreamMultiplexer::GetOldestUnansweredOpenTime() const {
  const auto oldest = std::ranges::find(attempts_, false, &OpenAttempt::is_answered);
  return oldest == attempts_.end() ? kDistantFuture : oldest->open_time;
}

Instant StreamMultiplexer::GetOldestNewOpenTime() const {
  const auto oldest = std::ranges::find_if(
      attempts_, [this](const OpenAttempt& attempt) { return IsNew(attempt); });
  return oldest == attempts_.end() ? kDistantFuture : oldest->open_time;
}

void StreamMultiplexer::SetStallTimeout(const Stream& stream, Duration timeout) {
  if (timeout > Duration::zero()) {
    stall_timeouts_[stream.id] = timeout;
    min_stall_timeout_ = std::min(min_stall_timeout_, timeout);
  }
}

Duration StreamMultiplexer::GetStallTimeout(const Stream& stream, Duration default_timeout) const {
  const auto entry = stall_timeouts_.find(stream.id);
  return entry != stall_timeouts_.end() ? entry->second : default_timeout;
}

std::vector<Stream*> StreamMultiplexer::ListStreams() const {
  std::vector<Stream*> streams;
  streams.reserve(stream_count_);
  for (const auto& [stream_id, stream] : streams_) {
    streams.push_back(stream);
  }
  for (const OpenAttempt& attempt : attempts_) {
    if (attempt.stream->id == 0) {
      streams.push_back(attempt.stream);
    }
  }
  return streams;
}

StreamMultiplexer::Expiry StreamMultiplexer::FailExpiredStreams(
    const RouteProgress& progress, const StreamTimeouts& timeouts,
    const std::function<Error(StreamWait, Duration)>& make_error) {
  const Instant now = GetNow();
  for (auto entry = attempts_.begin();
       entry != attempts_.end() && entry->open_time + timeouts.open <= now;) {
    if (const OpenAttempt& attempt = *entry++; IsNew(attempt)) {
      FailStream(*attempt.stream, make_error(StreamWait::kRoute, timeouts.open),
                 StreamTable::Notification::kAbort);
    }
  }
  const StreamDispatcher* dispatcher = table_.GetDispatcher();
  Expiry expiry{.are_all_idle = true};
  // A stall can be dated over a second after the route failed, so these date the failure by the
  // last large packet that passed, or by their own first packet if that is later.
  if (role_ == Role::kOpener && dispatcher != nullptr && now >= progress.stall_start_time) {
    const Duration timeout = std::min(timeouts.stall, timeouts.open);
    for (Stream* stream : ListStreams()) {
      if (!dispatcher->IsAwaitingOffice(*stream)) {
        continue;
      }
      const OpenAttempt* attempt = stream->attempt.get();
      const Instant open_time = attempt != nullptr ? attempt->open_time : stream->wait_start_time;
      const Instant send_time = attempt != nullptr ? attempt->first_send_time : open_time;
      const Instant failure_time =
          std::min(progress.stall_start_time, std::max(valid_route_time_, send_time));
      const Instant deadline = StreamDispatcher::GetTimeoutStart(open_time, failure_time) + timeout;
      if (now >= deadline) {
        FailStream(*stream, make_error(StreamWait::kRoute, timeout),
                   StreamTable::Notification::kAbort);
      } else {
        expiry.next_time = std::min(expiry.next_time, deadline);
      }
    }
  }
  const Duration open_timeout = std::min(timeouts.stall, StreamTimeouts::kOpenTimeout);
  if (const Instant earliest =
          progress.stall_start_time + std::min(open_timeout, min_stall_timeout_);
      now < earliest) {
    return {std::min(expiry.next_time, earliest)};
  }
  const bool is_peer_down = dispatcher != nullptr && dispatcher->HasFailureReport(peer_);
  peer_down_time_ = is_peer_down ? now : peer_down_time_;
  for (Stream* stream : ListStreams()) {
    // The client of a failed office should reconnect to another before its next request.
    const bool has_lost_office = stream->is_anycast && peer_down_time_ >= progress.stall_start_time;
    StreamWait wait = stream->IsIdle(progress.working_time) && !has_lost_office ? StreamWait::kNone
                                                                                : StreamWait::kData;
    Duration timeout =
        GetStallTimeout(*stream, wait == StreamWait::kNone ? timeouts.idle : timeouts.stall);
    if (stream->is_anycast && !stream->is_accepted && is_peer_down) {
      wait = StreamWait::kRoute;
      timeout = open_timeout;
    }
    const Instant deadline = std::max(progress.stall_start_time, stream->wait_start_time) + timeout;
    if (now >= deadline) {
      FailStream(*stream, make_error(wait, timeout), StreamTable::Notification::kAbort);
    } else {
      expiry = {std::min(expiry.next_time, deadline),
                expiry.are_all_idle && wait == StreamWait::kNone};
    }
  }
  return expiry;
}

}  // namespace vantage
