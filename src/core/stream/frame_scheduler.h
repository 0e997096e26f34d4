#pragma once

#include <array>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "base/error.h"
#include "stream/stream.h"
#include "wire/priority.h"
#include "wire/stream_frames.h"

namespace vantage {

// Decides which stream of a session sends next at each priority, and keeps resets and refusals
// until they are acknowledged.
class FrameScheduler {
 public:
  // An interactive message up to this size takes urgent priority.
  static constexpr size_t kMaxUrgentSize = 400;

  // `handle_priority_ready` runs when HasData() becomes true.
  explicit FrameScheduler(std::function<void(Priority)> handle_priority_ready)
      : handle_priority_ready_(std::move(handle_priority_ready)) {}

  // Puts the stream in the queues that its state calls for. It keeps its position in a queue.
  void Schedule(Stream& stream, Instant now);
  void Remove(Stream& stream);
  // Records that the first stream of its priority sent `size` bytes. Schedule() must follow.
  void HandleServed(Stream& stream, size_t size);
  // Call before each packet of large-message priority. On a slow route a message can wait seconds
  // for shorter ones, so this lets it send a packet now and then.
  void PreventStarvation(Instant now);

  bool HasData(Priority priority) const;
  // Each returns null if its queue is empty.
  Stream* GetNextDataStream(Priority priority);
  Stream* GetNextStateStream() { return state_queue_.empty() ? nullptr : &state_queue_.front(); }

  // Refusals take urgent priority, and so do a limited number of unacknowledged resets. The other
  // resets take every second bulk packet until there is room among those.
  void QueueAbort(uint64_t stream_id, bool is_refusal, const Error& error);
  std::optional<StreamAbortFrame> GetNextAbort(Priority priority) const;
  // The ends of idle streams are limited in the same way. Returns null, or a stream whose state and
  // FIN wait for a bulk packet.
  Stream* GetNextDeferredEnd() {
    return deferred_ends_.empty() ? nullptr : &deferred_ends_.front();
  }
  // Call once for each bulk packet. Returns true if resets and ends go first in it.
  bool TakeBulkAbortTurn();
  void HandleAbortSent(uint64_t stream_id);
  void HandleAbortAcked(uint64_t stream_id);
  void HandleAbortLost(uint64_t stream_id);
  // Returns the code of the stream's refusal, if the peer has yet to acknowledge one.
  size_t GetAbortCount() const { return aborts_.size(); }

  size_t GetBulkStreamCount() const { return priorities_[GetIndex(Priority::kBulk)].size(); }
  bool IsOnlyBulkStream(uint64_t stream_id) const {
    return GetBulkStreamCount() == 1 &&
           priorities_[GetIndex(Priority::kBulk)].begin()->id == stream_id;
  }
  uint64_t GetInteractiveBytes() const { return interactive_bytes_; }
  // Returns the unsent bytes of the first few large messages, as far as credit will allow them.
  uint64_t GetLargeMessageBytes() const;

 private:
  static constexpr uint64_t kMaxBypassCredit = 2 * StreamClassifier::kInteractiveAllowance;

  struct Abort {
    bool is_refusal = false;
    ErrorCode code = ErrorCode::kReset;
    std::string reason;
    bool is_deferred = false;
  };
  struct PriorityOrder {
    bool operator()(const Stream& left, const Stream& right) const {
      return left.sort_key < right.sort_key;
    }
  };
  using PriorityQueue = boost::intrusive::multiset<
      Stream,
      boost::intrusive::member_hook<Stream, decltype(Stream::priority_hook),
                                    &Stream::priority_hook>,
      boost::intrusive::compare<PriorityOrder>>;

  // Returns true if the stream has nothing to send but an end that is deferred.
  bool TryDeferEnd(Stream& stream, Instant now);
  void DropExcessDatagrams(Stream& stream, Instant now);
  void SetDatagramBytes(DatagramChannel& channel, uint64_t byte_count);
  void ClearIdleEnd(Stream& stream);
  void ScheduleFrames(Stream& stream);
  void ScheduleData(Stream& stream);
  uint64_t GetSortKey(const Stream& stream, Priority priority) const;
  bool TryBypassBacklog(Stream& stream);
  void LeavePriority(Stream& stream);
  void NotifyReadyPriorities();
  bool HasUrgentResetCapacity() const;

  std::function<void(Priority)> handle_priority_ready_;
  // Lowest priority value first; first in, first out among equal values.
  std::array<PriorityQueue, kPriorityCount> priorities_;
  std::array<bool, kPriorityCount> was_ready_{};
  IntrusiveList<Stream, &Stream::control_hook> state_queue_;
  IntrusiveList<Stream, &Stream::control_hook> deferred_ends_;
  size_t urgent_end_count_ = 0;
  // The bytes sent at each priority that has deadlines, which are its virtual time.
  std::array<uint64_t, kPriorityCount> served_bytes_{};
  // The bytes that may still bypass a long interactive backlog. The other messages earn them.
  uint64_t bypass_credit_ = kMaxBypassCredit;
  uint64_t interactive_bytes_ = 0;
  // The datagrams among those, and since when they have exceeded
  // StreamClassifier::kInteractiveAllowance.
  uint64_t datagram_bytes_ = 0;
  Instant backlog_start_time_ = kDistantFuture;
  // By priority: the bytes that a backlog of datagrams has sent ahead of the other streams.
  std::array<int, kPriorityCount> datagram_lead_bytes_{};
  Instant starvation_check_time_ = kDistantPast;
  std::map<uint64_t, Abort> aborts_;
  std::set<uint64_t> unsent_aborts_;
  std::set<uint64_t> unsent_deferred_aborts_;
  size_t deferred_abort_count_ = 0;
  bool is_bulk_abort_turn_ = false;
};

}  // namespace vantage
