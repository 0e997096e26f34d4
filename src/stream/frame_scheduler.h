#pragma once

#include <array>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "base/error.h"
#include "stream/stream.h"
#include "wire/lane.h"
#include "wire/stream_frames.h"

namespace vantage {

// Decides which stream of a session sends next on each lane, and keeps resets and refusals until
// they are acknowledged.
class FrameScheduler {
 public:
  // An interactive message up to this size takes the urgent lane.
  static constexpr size_t kMaxUrgentSize = 400;

  // `handle_lane_ready` runs when HasData() becomes true.
  explicit FrameScheduler(std::function<void(Lane)> handle_lane_ready)
      : handle_lane_ready_(std::move(handle_lane_ready)) {}

  // Puts the stream in the queues that its state calls for. It keeps its position in a queue.
  void Schedule(Stream& stream);
  void Remove(Stream& stream);
  // Records that the first stream of its lane sent `size` bytes. Schedule() must follow.
  void HandleServed(Stream& stream, size_t size);
  // Call before each packet of the large-message lane. On a slow route a message can wait seconds
  // for shorter ones, so this lets it send a packet now and then.
  void PreventStarvation(Instant now);

  bool HasData(Lane lane) const;
  // Each returns null if its queue is empty.
  Stream* GetNextDataStream(Lane lane);
  Stream* GetNextStateStream() { return state_queue_.empty() ? nullptr : &state_queue_.front(); }

  void QueueAbort(uint64_t stream_id, bool is_refusal, const Error& error);
  std::optional<StreamAbortFrame> GetNextAbort() const;
  void HandleAbortSent(uint64_t stream_id);
  void HandleAbortAcked(uint64_t stream_id);
  void HandleAbortLost(uint64_t stream_id);
  size_t GetAbortCount() const { return aborts_.size(); }

  size_t GetBulkStreamCount() const { return lanes_[GetIndex(Lane::kBulk)].size(); }
  bool IsOnlyBulkStream(uint64_t stream_id) const {
    return GetBulkStreamCount() == 1 && lanes_[GetIndex(Lane::kBulk)].begin()->id == stream_id;
  }
  uint64_t GetInteractiveBytes() const { return interactive_bytes_; }

 private:
  struct Abort {
    bool is_refusal = false;
    ErrorCode code = ErrorCode::kReset;
    std::string reason;
  };
  struct PriorityOrder {
    bool operator()(const Stream& left, const Stream& right) const {
      return left.lane_priority < right.lane_priority;
    }
  };
  using LaneQueue = boost::intrusive::multiset<
      Stream,
      boost::intrusive::member_hook<Stream, decltype(Stream::lane_hook), &Stream::lane_hook>,
      boost::intrusive::compare<PriorityOrder>>;

  void ScheduleData(Stream& stream);
  uint64_t GetPriority(const Stream& stream, Lane lane) const;
  void LeaveLane(Stream& stream);
  void NotifyReadyLanes();

  std::function<void(Lane)> handle_lane_ready_;
  // Lowest priority value first; first in, first out among equal values.
  std::array<LaneQueue, kLaneCount> lanes_;
  std::array<bool, kLaneCount> was_ready_{};
  IntrusiveList<Stream, &Stream::control_hook> state_queue_;
  // The bytes sent on each lane that has deadlines, which are its virtual time.
  std::array<uint64_t, kLaneCount> served_bytes_{};
  uint64_t interactive_bytes_ = 0;
  Instant starvation_check_time_ = kDistantPast;
  std::map<uint64_t, Abort> aborts_;
  std::set<uint64_t> unsent_aborts_;
};

}  // namespace vantage
