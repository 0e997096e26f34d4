#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "stream/retry_detector.h"

namespace vantage {

// Admission control for the large messages of one service, in one session or in all of a node's.
//
// They are paced, so they wait at their sender wherever the bottleneck is, and a refusal passes
// them. The sender therefore needs no rate limit and no feedback: in an overload it refuses a
// stream that would meet a queue. See docs/internals/overload.md.
class MessageAdmission {
 public:
  // A message is partial while its writer has more data than the stream takes. It may then turn out
  // to be a transfer.
  enum class State : uint8_t { kNone, kPartial, kComplete };

  // What one stream adds to the queue.
  struct Entry {
    State state = State::kNone;
    uint32_t unsent_bytes = 0;
  };

  // What a session has measured.
  struct Path {
    Duration base_rtt{};
    // What sent packets wait in the network.
    Duration queue_delay{};
    // That of the node, or Bandwidth::Unlimited() if it is unknown.
    Bandwidth uplink_capacity = Bandwidth::Unlimited();
  };

  // The state for one session, owned by that session. See IsUnderShare().
  struct Share {
    uint64_t period_number = 0;
    // When the session's messages will have passed at its guaranteed rate.
    Instant finish_time = kDistantPast;
  };

  void ReplaceEntry(Instant now, Entry previous, Entry entry);
  bool HasMessages() const { return message_count_ > 0; }
  // For all sessions: counts those that have messages.
  void AddWaitingSessions(int count) { waiting_session_count_ += count; }
  void HandleMessageStart();
  // The last byte of a message has left. Not for one that has turned out to be a transfer.
  void HandleMessageEnd(uint64_t size);
  // Its stream has been reset before that, as after a client's timeout.
  void HandleMessageAbort() { ++aborted_count_; }
  void AddSentBytes(uint64_t size);

  // Call once for each new stream, and then RecordAdmission() or RecordRefusal(). `capacity` is
  // that of a link which all messages share, although they may wait elsewhere. Without it, the
  // capacity is the rate at which the queue is served.
  // `stream_count` includes the open streams that have no large message.
  void AddArrival(Instant now, Duration rtt, size_t stream_count,
                  std::optional<Bandwidth> capacity);
  // True if a new stream must be refused.
  bool IsFull(Instant now, const Path& path) const;
  void RecordAdmission(Instant now);
  void RecordRefusal(Instant now);

  // True while the messages must not be sent as bulk. A queue that grows only at bulk's share is no
  // overload, and in an overload the admitted messages must be fast.
  bool NeedsPriority(Instant now) const;
  Bandwidth GetCapacity() const { return capacity_; }
  // True if no message has waited for so long that a new object can replace this one.
  bool IsExpired(Instant now) const;

  // Call for each refused stream of a session, and the second for each new message.
  void CountSession(Instant now, Share& share);
  void ChargeShare(Instant now, Share& share);
  static bool IsUnderShare(Instant now, const Share& share) { return share.finish_time <= now; }

 private:
  // The offered messages exceed the capacity, as of the last arrival.
  bool IsOverloaded() const;
  void AdvanceTime(Instant now);
  void DetectRetries(Instant now, Duration interval);
  void DetectGrowth(Instant now, Duration rtt, size_t stream_count);
  void StartOverload(Instant now, bool is_pool_exceeded);
  // The longest queue of clients that do not retry.
  double GetMaxClientCount() const;
  double GetMeanSize() const;
  Duration GetMessageTime() const { return capacity_.GetTransferTime(GetMeanSize()); }
  double GetMessagesPerStream() const;
  // Returns `count`, within the bounds of a long queue.
  double GetLongCount(double count) const;
  // Of those that wait for the capacity.
  double GetQueuedCount() const { return message_count_ - remote_count_; }
  Duration GetWait() const;

  int message_count_ = 0;
  int complete_count_ = 0;
  uint64_t unsent_bytes_ = 0;
  uint64_t complete_bytes_ = 0;
  Instant update_time_ = kDistantFuture;
  Instant last_message_time_ = kDistantPast;

  // Since the last arrival.
  Instant arrival_time_ = kDistantFuture;
  Duration idle_time_{};
  double new_sent_bytes_ = 0;

  // Pairs of sums that decay together.
  double sent_bytes_ = 0;
  Duration busy_time_{};
  double ended_bytes_ = 0;
  double ended_count_ = 0;
  double aborted_count_ = 0;
  double started_count_ = 0;
  double admitted_count_ = 0;

  Bandwidth capacity_ = Bandwidth::Unlimited();
  // The part of `message_count_` that the capacity does not explain. It waits elsewhere.
  double remote_count_ = 0;
  // The refused messages that would still wait, had they been admitted.
  double refused_count_ = 0;
  Instant refusal_time_ = kDistantPast;
  // When the admitted streams' messages will have passed. An application may write much later.
  Instant finish_time_ = kDistantPast;

  // A step is a new maximum of both counts. Clients that wait for replies of mixed sizes lengthen
  // the queue too, one after another, but open no further stream.
  struct Step {
    Instant time = kDistantPast;
    int message_count = 0;
    size_t stream_count = 0;
    // Since then.
    int started_count = 0;
    bool has_sent = false;
  } step_;
  int step_count_ = 0;
  bool has_grown_ = false;
  Instant long_queue_time_ = kDistantPast;
  int waiting_session_count_ = 0;
  RetryDetector retry_detector_;
  // The maximum of `message_count_` since it has seen retries.
  int max_pool_count_ = 0;

  // The sessions that have had a message in this period, and in the previous one.
  uint64_t period_number_ = 1;
  Instant period_start_time_ = kDistantPast;
  int session_count_ = 0;
  int previous_session_count_ = 0;
};

}  // namespace vantage
