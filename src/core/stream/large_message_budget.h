#pragma once

#include <cstdint>

#include "base/token_bucket.h"
#include "stream/attained_service.h"

namespace vantage {

// Keeps a transfer that is split into several streams from passing bulk. Priority may change when
// a session's large messages leave, but not how much the session sends in the long run.
class LargeMessageBudget {
 public:
  // A stream that sends large messages, or would if it were not over this budget.
  struct Sender {
    uint64_t stream_id = 0;
    bool is_self_paced = false;
    // See HandleFirstMessageStart().
    bool is_successor = false;
  };

  // The first large message of a stream has left, and should be acknowledged at `end_time`.
  void ExpectFirstMessageEnd(Instant end_time) { expected_end_time_ = end_time; }
  // Such a message has been acknowledged.
  void HandleFirstMessageEnd(Instant now);
  // Another has begun. Returns true if it succeeds one that has just ended. Its client may have
  // waited for that, and would then ask for more the sooner it is served.
  bool HandleFirstMessageStart(Instant now);
  // A successor has sent `size` new bytes, at any priority. A bulk stream would get `fair_rate`.
  void ChargeSuccessor(Instant now, uint64_t size, Bandwidth fair_rate);

  // `size` new bytes left at large-message priority, after being the next for `wait_time`.
  void HandleSend(Instant now, const Sender& sender, uint64_t size, Duration wait_time);
  // True while the large messages of `sender` are to be sent as bulk.
  bool IsExceeded(Instant now, const Sender& sender) const;
  // True if a self-paced stream has just been suspended. The backlog of the others was its doing.
  bool HasNewSuspension(Instant now) const;

 private:
  // The attained service of several streams together.
  struct JointService {
    // Idle time offsets `idle_gain` times as much busy time.
    void Add(Instant now, uint64_t size, Duration wait_time, double idle_gain);

    AttainedService service;
    Instant last_send_time = kDistantPast;
  };

  void HandleReplySend(Instant now, uint64_t size, Duration wait_time);
  void HandleSelfPacedSend(Instant now, uint64_t stream_id, uint64_t size, Duration wait_time);

  // The streams that are not self-paced are all suspended once the network limits them.
  JointService replies_;
  Instant resume_time_ = kDistantPast;
  // The suspensions in a row after which the budget was used up again at once. Saturates.
  int repeat_count_ = 0;

  // First messages that have just ended and have no successor yet.
  int ended_count_ = 0;
  Instant last_end_time_ = kDistantPast;
  Instant expected_end_time_ = kDistantPast;
  TokenBucket successor_budget_;

  // Of the self-paced streams only the newest is suspended, so that a display keeps its priority.
  JointService self_paced_;
  // Among those that have sent while the service was near its limit.
  uint64_t oldest_stream_id_ = 0;
  uint64_t newest_stream_id_ = 0;
  uint64_t first_suspended_id_ = 0;
  Instant self_paced_resume_time_ = kDistantPast;
};

}  // namespace vantage
