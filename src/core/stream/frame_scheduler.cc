#include "stream/frame_scheduler.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace vantage {
namespace {

// The priority of a stream that has lost data or is starved. It precedes every virtual time.
constexpr uint64_t kFirstSortKey = 0;
// Added to the keys of a backlog of datagrams. It takes turns with the other streams, which would
// otherwise wait for each of its flows.
constexpr uint64_t kDatagramBacklogKey = uint64_t{1} << 62;
// Neither side of those turns saves more than a packet.
constexpr int kMaxDatagramLeadBytes = 1500;
// That of a message that bypasses the backlog, which must exceed kMinBypassedBytes.
constexpr uint64_t kBypassSortKey = 1;
constexpr uint64_t kMinBypassedBytes = 256 << 10;
// Large messages are ranked in levels of size, each twice the previous.
constexpr uint64_t kFirstLevelSize = 80 << 10;
// A large message waits for at most two such intervals between packets.
constexpr Duration kStarvationCheckInterval = 150ms;
// About two packets for each round trip.
constexpr size_t kMaxUrgentResetCount = 64;
constexpr size_t kMaxUrgentEndCount = 128;
// An end that follows the stream's last data sooner may be part of a request or a reply.
constexpr Duration kMinIdleTime = 1s;
// Of one flow. More than a packet waits only if the flow exceeds its link, or sends a burst.
constexpr size_t kMaxUrgentDatagramBytes = 1400;
// Datagrams have no flow control, and each of many flows has a queue. So they are dropped once a
// session's datagrams exceed this size, and their backlog has outlasted a burst.
constexpr uint64_t kMaxLastingBacklogBytes = 256 << 10;
constexpr Duration kMaxBurstDuration = 1s;
constexpr int kMaxCountedMessages = 8;
constexpr uint64_t kMinOpenCredit = 16 << 10;

// Returns the level that the stream's attained service will have reached once its data is sent.
uint8_t GetLevel(const Stream& stream) {
  const uint64_t size = stream.classifier.GetServiceBytes() + stream.send.GetUnsentBytes();
  return static_cast<uint8_t>(std::bit_width(size / kFirstLevelSize));
}

std::optional<Priority> SelectPriority(const Stream& stream) {
  if (stream.HasOutgoingDatagram()) {
    const bool is_small =
        stream.datagrams->PeekOutgoing().total_size <= FrameScheduler::kMaxUrgentSize;
    // At the urgent priority, a backlog of them would starve every request and reply.
    const bool is_backlogged = stream.datagrams->GetOutgoingBytes() > kMaxUrgentDatagramBytes;
    return is_small && !is_backlogged ? Priority::kUrgent : Priority::kInteractive;
  }
  const uint64_t pending_size = stream.send.GetPendingSize();
  if (pending_size == 0) {
    return std::nullopt;
  }
  if (const Priority priority = stream.classifier.GetPriority(); IsPaced(priority)) {
    return stream.is_expedited ? Priority::kInteractive : priority;
  }
  return pending_size <= FrameScheduler::kMaxUrgentSize && !stream.is_mid_message
             ? Priority::kUrgent
             : Priority::kInteractive;
}

uint64_t GetInteractiveSize(const Stream& stream) {
  return (IsPaced(stream.classifier.GetPriority()) ? 0 : stream.send.GetPendingSize()) +
         (stream.datagrams ? stream.datagrams->GetOutgoingBytes() : 0);
}

// True if an idle stream has ended, and only its FIN or its close is not acknowledged.
bool HasIdleEnd(const Stream& stream, Instant now) {
  return stream.send.HasFin() && stream.is_accepted && stream.is_announced &&
         stream.GetAllocatedBytes() == 0 &&
         (!stream.send.IsFinished() || (stream.is_released && !stream.state.IsAcked())) &&
         now >= stream.progress_time + kMinIdleTime;
}

}  // namespace

void FrameScheduler::Schedule(Stream& stream, Instant now) {
  DropExcessDatagrams(stream, now);
  if (!TryDeferEnd(stream, now)) {
    ScheduleFrames(stream);
  }
  NotifyReadyPriorities();
}

void FrameScheduler::DropExcessDatagrams(Stream& stream, Instant now) {
  if (!stream.datagrams) {
    return;
  }
  backlog_start_time_ = datagram_bytes_ > StreamClassifier::kInteractiveAllowance
                            ? std::min(backlog_start_time_, now)
                            : kDistantFuture;
  if (datagram_bytes_ > kMaxLastingBacklogBytes && now - backlog_start_time_ > kMaxBurstDuration) {
    stream.datagrams->DropOutgoing(datagram_bytes_ - kMaxLastingBacklogBytes,
                                   kMaxUrgentDatagramBytes);
  }
  SetDatagramBytes(*stream.datagrams, stream.datagrams->GetOutgoingBytes());
}

void FrameScheduler::SetDatagramBytes(DatagramChannel& channel, uint64_t byte_count) {
  datagram_bytes_ += byte_count - channel.ExchangeScheduledBytes(byte_count);
}

bool FrameScheduler::TryDeferEnd(Stream& stream, Instant now) {
  if (!HasIdleEnd(stream, now)) {
    ClearIdleEnd(stream);
    return false;
  }
  if (stream.idle_end == Stream::IdleEnd::kNone && urgent_end_count_ < kMaxUrgentEndCount) {
    stream.idle_end = Stream::IdleEnd::kUrgent;
    ++urgent_end_count_;
  }
  if (stream.idle_end == Stream::IdleEnd::kUrgent) {
    return false;
  }
  Remove(stream);
  stream.idle_end = Stream::IdleEnd::kDeferred;
  stream.priority = Priority::kBulk;
  if (stream.state.ShouldSend() || stream.send.GetPendingSize() > 0) {
    deferred_ends_.push_back(stream);
  }
  return true;
}

void FrameScheduler::ClearIdleEnd(Stream& stream) {
  const Stream::IdleEnd previous = stream.idle_end;
  stream.idle_end = Stream::IdleEnd::kNone;
  if (previous == Stream::IdleEnd::kDeferred) {
    stream.control_hook.unlink();
  } else if (previous == Stream::IdleEnd::kUrgent && deferred_ends_.empty()) {
    --urgent_end_count_;
  } else if (previous == Stream::IdleEnd::kUrgent) {
    // The ends thus make progress even on a route that starves bulk.
    Stream& promoted = deferred_ends_.back();
    promoted.control_hook.unlink();
    promoted.idle_end = Stream::IdleEnd::kUrgent;
    ScheduleFrames(promoted);
  }
}

void FrameScheduler::ScheduleFrames(Stream& stream) {
  ScheduleData(stream);
  // An open rides on the stream's data. Without data it needs a frame of its own.
  const bool needs_open_frame =
      stream.is_opener && !stream.is_announced && stream.send.GetPendingSize() == 0;
  if (!stream.state.ShouldSend() && !needs_open_frame) {
    stream.control_hook.unlink();
  } else if (!stream.control_hook.is_linked()) {
    state_queue_.push_back(stream);
  }
}

void FrameScheduler::ScheduleData(Stream& stream) {
  const std::optional<Priority> priority = SelectPriority(stream);
  const bool has_deadlines =
      priority == Priority::kInteractive || priority == Priority::kLargeMessage;
  const bool is_first = has_deadlines && (stream.send.HasLostData() || stream.is_starved);
  const uint8_t level = priority == Priority::kLargeMessage ? GetLevel(stream) : 0;
  if (priority != stream.priority || level > stream.level ||
      (has_deadlines && is_first != (stream.sort_key == kFirstSortKey))) {
    LeavePriority(stream);
  }
  if (!priority) {
    stream.is_mid_message = false;
  } else if (!stream.priority_hook.is_linked()) {
    stream.priority = *priority;
    stream.level = level;
    stream.sort_key = is_first ? kFirstSortKey : GetSortKey(stream, *priority);
    if (!is_first && stream.HasOutgoingDatagram() &&
        datagram_bytes_ > StreamClassifier::kInteractiveAllowance) {
      stream.sort_key += kDatagramBacklogKey;
    } else if (!is_first && priority == Priority::kInteractive && TryBypassBacklog(stream)) {
      stream.sort_key = kBypassSortKey;
    }
    PriorityQueue& queue = priorities_[GetIndex(*priority)];
    queue.insert(queue.end(), stream);
  }
  interactive_bytes_ -= stream.queued_bytes;
  stream.queued_bytes = static_cast<uint32_t>(GetInteractiveSize(stream));
  interactive_bytes_ += stream.queued_bytes;
}

uint64_t FrameScheduler::GetSortKey(const Stream& stream, Priority priority) const {
  if (priority == Priority::kUrgent || priority == Priority::kBulk) {
    return 0;
  }
  // A message's deadline in virtual time grows with its size, as far as that is known. A short
  // message therefore passes long ones, equal messages leave whole in order of arrival, and none
  // starves.
  const uint64_t virtual_time = served_bytes_[GetIndex(priority)] + 1;
  if (priority == Priority::kLargeMessage) {
    return virtual_time + (kFirstLevelSize << GetLevel(stream));
  }
  const uint64_t burst_bytes = stream.HasOutgoingDatagram() ? stream.datagrams->GetOutgoingBytes()
                                                            : stream.classifier.GetBurstBytes();
  return virtual_time + std::min<uint64_t>(burst_bytes, StreamClassifier::kMaxBurstBytes);
}

// All deadlines of a burst soon precede that of any later message, which would wait for the whole
// burst. A message may take only half of the credit, so that some always remains for shorter ones.
bool FrameScheduler::TryBypassBacklog(Stream& stream) {
  const uint64_t size =
      std::min<uint64_t>(GetInteractiveSize(stream), StreamClassifier::kInteractiveAllowance);
  if (interactive_bytes_ <= kMinBypassedBytes || size == 0 || 2 * size > bypass_credit_) {
    return false;
  }
  bypass_credit_ -= size;
  // Its turn ends after the bytes that it has been charged.
  stream.turn_bytes = static_cast<uint16_t>(StreamClassifier::kInteractiveAllowance - size);
  return true;
}

void FrameScheduler::HandleServed(Stream& stream, size_t size) {
  stream.is_starved = false;
  stream.is_waiting_since_check = false;
  int& lead_bytes = datagram_lead_bytes_[GetIndex(stream.priority)];
  lead_bytes += static_cast<int>(size) * (stream.sort_key >= kDatagramBacklogKey ? 1 : -1);
  lead_bytes = std::clamp(lead_bytes, -kMaxDatagramLeadBytes, kMaxDatagramLeadBytes);
  if (stream.priority == Priority::kUrgent || stream.priority == Priority::kBulk ||
      stream.is_expedited) {
    stream.is_expedited = false;
    LeavePriority(stream);
    return;
  }
  served_bytes_[GetIndex(stream.priority)] += size;
  if (stream.priority == Priority::kLargeMessage) {
    if (stream.sort_key == kFirstSortKey) {
      LeavePriority(stream);
    }
    return;
  }
  stream.is_mid_message = true;
  if (stream.sort_key != kBypassSortKey) {
    bypass_credit_ = std::min(bypass_credit_ + size, kMaxBypassCredit);
  }
  // A stream that stays backlogged gets a new deadline after each interactive allowance.
  if (stream.turn_bytes + size >= StreamClassifier::kInteractiveAllowance) {
    LeavePriority(stream);
  } else {
    stream.turn_bytes = static_cast<uint16_t>(stream.turn_bytes + size);
  }
}

void FrameScheduler::PreventStarvation(Instant now) {
  if (now < starvation_check_time_) {
    return;
  }
  starvation_check_time_ = now + kStarvationCheckInterval;
  PriorityQueue& queue = priorities_[GetIndex(Priority::kLargeMessage)];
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

void FrameScheduler::LeavePriority(Stream& stream) {
  if (stream.priority_hook.is_linked()) {
    PriorityQueue& queue = priorities_[GetIndex(stream.priority)];
    queue.erase(queue.iterator_to(stream));
    stream.turn_bytes = 0;
  }
}

void FrameScheduler::Remove(Stream& stream) {
  ClearIdleEnd(stream);
  LeavePriority(stream);
  stream.control_hook.unlink();
  interactive_bytes_ -= std::exchange(stream.queued_bytes, 0);
  if (stream.datagrams) {
    SetDatagramBytes(*stream.datagrams, 0);
  }
  NotifyReadyPriorities();
}

void FrameScheduler::NotifyReadyPriorities() {
  for (const Priority priority : kPriorities) {
    const bool is_ready = HasData(priority);
    if (!std::exchange(was_ready_[GetIndex(priority)], is_ready) && is_ready) {
      handle_priority_ready_(priority);
    }
  }
}

bool FrameScheduler::HasData(Priority priority) const {
  return !priorities_[GetIndex(priority)].empty() ||
         (priority == Priority::kUrgent && !(state_queue_.empty() && unsent_aborts_.empty())) ||
         (priority == Priority::kBulk &&
          !(unsent_deferred_aborts_.empty() && deferred_ends_.empty()));
}

uint64_t FrameScheduler::GetLargeMessageBytes() const {
  uint64_t byte_count = 0;
  int stream_count = 0;
  for (const Stream& stream : priorities_[GetIndex(Priority::kLargeMessage)]) {
    // An overdraft is extended as the data leaves, so credit that runs short shows its end.
    const uint64_t pending_size = stream.send.GetPendingSize();
    byte_count += pending_size < kMinOpenCredit ? pending_size : stream.send.GetUnsentBytes();
    if (++stream_count == kMaxCountedMessages) {
      break;
    }
  }
  return byte_count;
}

Stream* FrameScheduler::GetNextDataStream(Priority priority) {
  PriorityQueue& queue = priorities_[GetIndex(priority)];
  if (queue.empty()) {
    return nullptr;
  }
  if (datagram_lead_bytes_[GetIndex(priority)] < 0 &&
      queue.rbegin()->sort_key >= kDatagramBacklogKey) {
    return &*queue.lower_bound(kDatagramBacklogKey, [](const Stream& stream, uint64_t key) {
      return stream.sort_key < key;
    });
  }
  return &*queue.begin();
}

void FrameScheduler::QueueAbort(uint64_t stream_id, bool is_refusal, const Error& error) {
  const bool is_deferred = !is_refusal && !HasUrgentResetCapacity();
  deferred_abort_count_ += is_deferred ? 1 : 0;
  // The reasons would be nine tenths of a mass of resets, which a stopping node waits for.
  const size_t reason_size =
      is_deferred && error.code == ErrorCode::kReset ? 0 : kMaxAbortReasonSize;
  aborts_[stream_id] = {is_refusal, error.code, error.message.substr(0, reason_size), is_deferred};
  HandleAbortLost(stream_id);
}

bool FrameScheduler::HasUrgentResetCapacity() const {
  return aborts_.size() - deferred_abort_count_ < kMaxUrgentResetCount;
}

bool FrameScheduler::TakeBulkAbortTurn() {
  is_bulk_abort_turn_ = !is_bulk_abort_turn_;
  return is_bulk_abort_turn_ || GetBulkStreamCount() == 0;
}

std::optional<StreamAbortFrame> FrameScheduler::GetNextAbort(Priority priority) const {
  const std::set<uint64_t>& unsent =
      priority == Priority::kBulk ? unsent_deferred_aborts_ : unsent_aborts_;
  if (unsent.empty()) {
    return std::nullopt;
  }
  const auto& [stream_id, abort] = *aborts_.find(*unsent.begin());
  return StreamAbortFrame{stream_id, abort.is_refusal, abort.code, abort.reason};
}

void FrameScheduler::HandleAbortSent(uint64_t stream_id) {
  unsent_aborts_.erase(stream_id);
  unsent_deferred_aborts_.erase(stream_id);
  NotifyReadyPriorities();
}

void FrameScheduler::HandleAbortAcked(uint64_t stream_id) {
  if (const auto entry = aborts_.extract(stream_id); entry && entry.mapped().is_deferred) {
    --deferred_abort_count_;
  }
  HandleAbortSent(stream_id);
  // The resets thus make progress even on a route that starves bulk.
  if (!unsent_deferred_aborts_.empty() && HasUrgentResetCapacity()) {
    auto promoted = unsent_deferred_aborts_.extract(std::prev(unsent_deferred_aborts_.end()));
    aborts_.at(promoted.value()).is_deferred = false;
    --deferred_abort_count_;
    HandleAbortLost(promoted.value());
  }
}

void FrameScheduler::HandleAbortLost(uint64_t stream_id) {
  if (const auto entry = aborts_.find(stream_id); entry != aborts_.end()) {
    (entry->second.is_deferred ? unsent_deferred_aborts_ : unsent_aborts_).insert(stream_id);
    NotifyReadyPriorities();
  }
}

}  // namespace vantage
