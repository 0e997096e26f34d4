#include "stream/frame_scheduler.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// The priority of a stream that has lost data or is starved. It precedes every virtual time.
constexpr uint64_t kFirstPriority = 0;
// Large messages are ranked in levels of attained service, each kLevelGrowth times the previous.
constexpr uint64_t kFirstLevelSize = 80 << 10;
constexpr uint64_t kLevelGrowth = 4;
// A large message waits for at most two such intervals between packets.
constexpr Duration kStarvationCheckInterval = 150ms;

// Returns the attained service at which the level of `service_bytes` ends.
uint64_t GetLevelEnd(uint64_t service_bytes) {
  uint64_t level_end = kFirstLevelSize;
  while (level_end <= service_bytes) {
    level_end *= kLevelGrowth;
  }
  return level_end;
}

std::optional<Lane> SelectLane(const Stream& stream) {
  if (stream.HasOutgoingDatagram()) {
    const bool is_small =
        stream.datagrams->PeekOutgoing().total_size <= FrameScheduler::kMaxUrgentSize;
    return is_small ? Lane::kUrgent : Lane::kInteractive;
  }
  const uint64_t pending_size = stream.send.GetPendingSize();
  if (pending_size == 0) {
    return std::nullopt;
  }
  if (const Lane lane = stream.classifier.GetLane(); IsPaced(lane)) {
    return stream.is_expedited ? Lane::kInteractive : lane;
  }
  return pending_size <= FrameScheduler::kMaxUrgentSize && !stream.is_mid_message
             ? Lane::kUrgent
             : Lane::kInteractive;
}

uint64_t GetInteractiveSize(const Stream& stream) {
  return (IsPaced(stream.classifier.GetLane()) ? 0 : stream.send.GetPendingSize()) +
         (stream.datagrams ? stream.datagrams->GetOutgoingBytes() : 0);
}

}  // namespace

void FrameScheduler::Schedule(Stream& stream) {
  ScheduleData(stream);
  // An open rides on the stream's data. Without data it needs a frame of its own.
  const bool needs_open_frame =
      stream.is_opener && !stream.is_announced && stream.send.GetPendingSize() == 0;
  if (!stream.state.ShouldSend() && !needs_open_frame) {
    stream.control_hook.unlink();
  } else if (!stream.control_hook.is_linked()) {
    state_queue_.push_back(stream);
  }
  NotifyReadyLanes();
}

void FrameScheduler::ScheduleData(Stream& stream) {
  const std::optional<Lane> lane = SelectLane(stream);
  const bool has_deadlines = lane == Lane::kInteractive || lane == Lane::kLargeMessage;
  const bool is_first = has_deadlines && (stream.send.HasLostData() || stream.is_starved);
  if (lane != stream.lane ||
      (has_deadlines && is_first != (stream.lane_priority == kFirstPriority))) {
    LeaveLane(stream);
  }
  if (!lane) {
    stream.is_mid_message = false;
  } else if (!stream.lane_hook.is_linked()) {
    stream.lane = *lane;
    stream.lane_priority = is_first ? kFirstPriority : GetPriority(stream, *lane);
    LaneQueue& queue = lanes_[GetIndex(*lane)];
    queue.insert(queue.end(), stream);
  }
  interactive_bytes_ -= stream.queued_bytes;
  stream.queued_bytes = static_cast<uint32_t>(GetInteractiveSize(stream));
  interactive_bytes_ += stream.queued_bytes;
}

uint64_t FrameScheduler::GetPriority(const Stream& stream, Lane lane) const {
  if (lane == Lane::kUrgent || lane == Lane::kBulk) {
    return 0;
  }
  // A message's deadline in virtual time grows with its size, as far as that is known. A short
  // message therefore passes long ones, equal messages leave whole in order of arrival, and none
  // starves.
  const uint64_t virtual_time = served_bytes_[GetIndex(lane)] + 1;
  if (lane == Lane::kLargeMessage) {
    return virtual_time + GetLevelEnd(stream.classifier.GetServiceBytes());
  }
  const uint64_t burst_bytes = stream.HasOutgoingDatagram() ? stream.datagrams->GetOutgoingBytes()
                                                            : stream.classifier.GetBurstBytes();
  return virtual_time + std::min<uint64_t>(burst_bytes, StreamClassifier::kMaxBurstBytes);
}

void FrameScheduler::HandleServed(Stream& stream, size_t size) {
  stream.is_starved = false;
  stream.is_waiting_since_check = false;
  if (stream.lane == Lane::kUrgent || stream.lane == Lane::kBulk || stream.is_expedited) {
    stream.is_expedited = false;
    LeaveLane(stream);
    return;
  }
  served_bytes_[GetIndex(stream.lane)] += size;
  if (stream.lane == Lane::kLargeMessage) {
    const uint64_t service_bytes = stream.classifier.GetServiceBytes();
    if (stream.lane_priority == kFirstPriority ||
        service_bytes >= GetLevelEnd(service_bytes - std::min<uint64_t>(size, service_bytes))) {
      LeaveLane(stream);
    }
    return;
  }
  stream.is_mid_message = true;
  // A stream that stays backlogged gets a new deadline after each interactive allowance.
  if (stream.turn_bytes + size >= StreamClassifier::kInteractiveAllowance) {
    LeaveLane(stream);
  } else {
    stream.turn_bytes = static_cast<uint16_t>(stream.turn_bytes + size);
  }
}

void FrameScheduler::PreventStarvation(Instant now) {
  if (now < starvation_check_time_) {
    return;
  }
  starvation_check_time_ = now + kStarvationCheckInterval;
  LaneQueue& queue = lanes_[GetIndex(Lane::kLargeMessage)];
  // ScheduleData() moves a stream only towards the front.
  for (auto entry = queue.begin(); entry != queue.end();) {
    Stream& stream = *entry++;
    if (stream.is_waiting_since_check) {
      stream.is_starved = true;
      ScheduleData(stream);
    }
    stream.is_waiting_since_check = true;
  }
}

void FrameScheduler::LeaveLane(Stream& stream) {
  if (stream.lane_hook.is_linked()) {
    LaneQueue& queue = lanes_[GetIndex(stream.lane)];
    queue.erase(queue.iterator_to(stream));
    stream.turn_bytes = 0;
  }
}

void FrameScheduler::Remove(Stream& stream) {
  LeaveLane(stream);
  stream.control_hook.unlink();
  interactive_bytes_ -= std::exchange(stream.queued_bytes, 0);
  NotifyReadyLanes();
}

void FrameScheduler::NotifyReadyLanes() {
  for (const Lane lane : kLanes) {
    const bool is_ready = HasData(lane);
    if (!std::exchange(was_ready_[GetIndex(lane)], is_ready) && is_ready) {
      handle_lane_ready_(lane);
    }
  }
}

bool FrameScheduler::HasData(Lane lane) const {
  return !lanes_[GetIndex(lane)].empty() ||
         (lane == Lane::kUrgent && !(state_queue_.empty() && unsent_aborts_.empty()));
}

Stream* FrameScheduler::GetNextDataStream(Lane lane) {
  LaneQueue& queue = lanes_[GetIndex(lane)];
  return queue.empty() ? nullptr : &*queue.begin();
}

void FrameScheduler::QueueAbort(uint64_t stream_id, bool is_refusal, const Error& error) {
  aborts_[stream_id] = {is_refusal, error.code, error.message.substr(0, kMaxAbortReasonSize)};
  HandleAbortLost(stream_id);
}

std::optional<StreamAbortFrame> FrameScheduler::GetNextAbort() const {
  if (unsent_aborts_.empty()) {
    return std::nullopt;
  }
  const auto& [stream_id, abort] = *aborts_.find(*unsent_aborts_.begin());
  return StreamAbortFrame{stream_id, abort.is_refusal, abort.code, abort.reason};
}

void FrameScheduler::HandleAbortSent(uint64_t stream_id) {
  unsent_aborts_.erase(stream_id);
  NotifyReadyLanes();
}

void FrameScheduler::HandleAbortAcked(uint64_t stream_id) {
  aborts_.erase(stream_id);
  HandleAbortSent(stream_id);
}

void FrameScheduler::HandleAbortLost(uint64_t stream_id) {
  if (aborts_.contains(stream_id)) {
    unsent_aborts_.insert(stream_id);
    NotifyReadyLanes();
  }
}

}  // namespace vantage
