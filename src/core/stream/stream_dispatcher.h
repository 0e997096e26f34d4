#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "stream/destination_policy.h"
#include "stream/stream_multiplexer.h"

namespace vantage {

// Gives the applications' new streams to the peers that a DestinationPolicy selects. A stream waits
// here while no peer can take it, and returns here, under the same handle, if its peer provably
// never saw it (P3): the peer refused it, or none of its frames left.
class StreamDispatcher final : private StreamMultiplexer::Delegate {
 public:
  // Serves `host` until destroyed. Destroy it before the host's other multiplexers.
  StreamDispatcher(StreamHost& host, DestinationPolicy& policy, bool long_deferral = false);
  StreamDispatcher(const StreamDispatcher&) = delete;
  StreamDispatcher& operator=(const StreamDispatcher&) = delete;
  ~StreamDispatcher() override;

  // Call when the policy may have a peer for the waiting streams.
  void ScheduleDispatch();

  // The rest is for the classes of this directory.
  Result<Stream*> OpenStream(NodeId destination, const std::string& service);
  bool HasReplacement(const Stream& stream);
  // The application is about to reset `stream`.
  void HandleReset(const Stream& stream);
  bool HasFailureReport(NodeId peer) const { return policy_.HasFailureReport(peer); }
  // True for a stream to SERVICE.any whose office has acknowledged nothing, or not its first data.
  bool IsAwaitingOffice(const Stream& stream) const;
  // Returns the time from which such a stream's timeout counts, if its route worked until
  // `failure_time`: that time if the stream had queued for long by then, and otherwise `open_time`.
  static Instant GetTimeoutStart(Instant open_time, Instant failure_time);
  void HandleAccept(Stream& stream);
  void HandleDestruction(StreamHandle handle) { states_.erase(handle); }
  // Returns true if the stream now waits for another peer, and so must not fail with `error`.
  bool TryRecover(Stream& stream, const Error& error, bool is_refusal);
  // Moves `stream`, which has sent no frame, if the policy no longer selects its peer. One that has
  // queued behind a backlog then waits for `stall_timeout`, as it would for a named peer.
  void ReselectPeer(Stream& stream, Duration stall_timeout);

 private:
  // Of a stream whose peer the policy selects.
  struct DispatchState {
    DispatchRequest request;
    int move_count = 0;
    Instant retry_time = kDistantPast;
    // Set if the stream has left the backlog of a working route: the end of its stall timeout.
    Instant stall_deadline = kDistantPast;
    // The highest while the stream has waited.
    RestartPhase restart_phase = RestartPhase::kNone;
    bool was_deferred = false;
    // The application wrote before the accept.
    bool has_early_data = false;
    // The stream's error if no peer takes it. Never a wrong guess.
    std::optional<Error> first_refusal;

    // True if `error` shows only that the policy selected a peer that lacks the service.
    bool IsWrongGuess(NodeId peer, const Error& error) const;
    void RecordRefusal(NodeId peer, const Error& error, Instant time);
    // True if the policy can tell the stream from others to its service only by its age.
    bool IsPlain() const {
      return request.refusals.empty() && restart_phase == RestartPhase::kNone;
    }
  };

  void HandlePriorityReady(Priority /*priority*/) override {}

  // Returns a new stream to the first selected peer whose session admits it, or null to wait.
  Result<Stream*> OpenAtSelectedPeer(DispatchState& state, const std::string& service);
  Result<> CheckWaitingCount() const;
  // Returns true, and resets `state` for a later attempt, if the refusal `error` is a temporary
  // effect of a restart.
  bool TryScheduleRetry(const Stream& stream, const Error& error, DispatchState& state);
  // The same if the stream's destination, or a peer that has refused it, has deferred its session.
  // `is_queued`: the stream is to a queued service, and was refused for lack of a session.
  bool TryDefer(DispatchState& state, bool is_queued) const;
  // Returns when a deferred stream is refused unless it has sent a frame, or kDistantFuture.
  Instant GetRefusalTime(const Stream& stream, const DispatchState& state) const;
  void ScheduleRefusal(const Stream& stream, const DispatchState& state);
  void RefuseExpiredStreams();
  void RequeueStream(Stream& stream, Instant open_time);
  bool HasTimedOut(const Stream& stream, const DispatchState& state) const;
  void DispatchWaitingStreams();
  // Returns false if the stream was refused and waits for a retry.
  bool DispatchStream(Stream& stream);

  StreamHost& host_;
  StreamTable& table_;
  DestinationPolicy& policy_;
  Duration max_deferral_time_;
  std::map<StreamHandle, DispatchState> states_;
  // An entry remains until its time, also if the stream has ended.
  std::set<std::pair<Instant, StreamHandle>> refusal_times_;
  // The latest that a stream which awaits a listener has been given.
  Instant listener_retry_time_ = kDistantPast;
  // Belongs to no session, so its streams take writes and send nothing.
  StreamMultiplexer waiting_;
  Timer timer_;
  Timer deferral_timer_;
};

}  // namespace vantage
