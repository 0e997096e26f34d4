#include "scheduler/egress_scheduler.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <utility>

namespace vantage {
namespace {

// Per priority above bulk. It covers the replies to one turn's input, so a node finishes the work
// that it has accepted before it reads more, and an overload queues in the socket, where it is
// measured.
constexpr int kMaxPriorityPacketsPerCall = 1024;
constexpr int kMaxPacketsPerCall = 192;
// Bulk gets what the other priorities leave of that bound, but no less than this. On a saturated
// event loop, with calls 15 ms apart, each of 500 pulls then still sends four packets a second.
constexpr int kMinBulkPacketsPerCall = 32;
// Consecutive packets to one neighbour can leave in one system call.
constexpr int kMaxPacketsPerTurn = 32;
// A port's turn at bulk priority ends after this much of its fair rate, which bounds the time
// between its turns however many ports are backlogged.
constexpr Duration kBulkRoundDuration = 300ms;
// A circuit's consecutive packets share a wake-up and an acknowledgment beyond a relay. They hold
// at most this much of its rate, because a full relay may delay their stream for as long.
constexpr Duration kMaxBatchDuration = 100ms;
constexpr double kMinWeight = 1.0 / 64;
// Bounds the work per packet. Further sources count once these have been served.
constexpr size_t kMaxCountedSources = 8;
// Bulk keeps one packet in 16 on a port with large messages, and a fifth of a node's full uplink.
// The second share is larger because many ports can have large messages at once.
constexpr int kMaxBypassCount = 15;
constexpr double kBulkCreditPerByte = 0.25;
constexpr double kMaxBulkCredit = 64 * 1024;
// On a slow port bulk keeps up to every second packet, so that each stream sends at this interval.
constexpr Duration kMaxBulkStreamGap = 300ms;
// A priority is starved once this many bytes have overtaken it on its port, which is more than a
// burst. It then gets one byte for each `byte_ratio` further ones.
constexpr double kMaxOvertakenBytes = 48 * 1024;
struct StarvationLimit {
  Duration min_wait;
  double byte_ratio;
};
constexpr StarvationLimit kInteractiveStarvationLimit{100ms, 1};
// The link itself releases bulk more often than this, unless requests fill its window.
constexpr StarvationLimit kPacedStarvationLimit{1s, kMaxBypassCount};
constexpr std::array<Priority, kPriorityCount> kPrioritiesWithBulkCredit = {
    Priority::kUrgent, Priority::kInteractive, Priority::kBulk, Priority::kLargeMessage};

int GetPacketLimit(Priority priority, const std::array<int, kPriorityCount>& packet_counts,
                   int min_bulk_packet_count) {
  if (!IsPaced(priority)) {
    return kMaxPriorityPacketsPerCall;
  }
  return std::max(min_bulk_packet_count, kMaxPacketsPerCall -
                                             packet_counts[GetIndex(Priority::kUrgent)] -
                                             packet_counts[GetIndex(Priority::kInteractive)]);
}

const StarvationLimit& GetStarvationLimit(Priority priority) {
  return IsPaced(priority) ? kPacedStarvationLimit : kInteractiveStarvationLimit;
}

Instant GetWakeupTime(const Runtime& runtime, Priority priority, Instant release_time) {
  return priority == Priority::kBulk ? runtime.GetBatchGrid().RoundUpToTick(release_time)
                                     : release_time;
}

}  // namespace

PacketSource::~PacketSource() {
  if (port_.last_bulk_source_ == this) {
    port_.last_bulk_source_ = nullptr;
  }
  if (is_linked()) {
    port_.RemoveSource(*this);
    port_.ResumeBulkAfter(priority_);
  }
}

void PacketSource::Activate() {
  if (!is_linked()) {
    port_.AddSource(*this);
  }
}

EgressPort::PriorityQueue::PriorityQueue(EgressPort& owner, Priority own_priority)
    : port(owner),
      priority(own_priority),
      release_timer(owner.scheduler_.runtime_, [this] { port.WakePriority(*this); }) {}

EgressPort::EgressPort(EgressScheduler& scheduler)
    : scheduler_(scheduler),
      queues_{{{*this, Priority::kUrgent},
               {*this, Priority::kInteractive},
               {*this, Priority::kLargeMessage},
               {*this, Priority::kBulk}}} {}

EgressPort::~EgressPort() {
  for (PriorityQueue& queue : queues_) {
    if (queue.is_linked()) {
      scheduler_.ready_ports_[GetIndex(queue.priority)].Remove(queue);
    }
  }
}

double EgressPort::GetLargeMessageBacklog() const {
  return queues_[GetIndex(Priority::kLargeMessage)].sources.SumValues(
      &PacketSource::GetBacklogBytes, kMaxCountedSources);
}

void EgressPort::WakePriorities() {
  for (PriorityQueue& queue : queues_) {
    const bool awaits_batch = queue.priority == Priority::kBulk && queue.release_timer.IsArmed() &&
                              scheduler_.bulk_throttle_.NeedsBatchGrid();
    if (!awaits_batch) {
      WakePriority(queue);
    }
  }
}

void EgressPort::WakePriority(PriorityQueue& queue) {
  if (!queue.is_linked() && NeedsTurn(queue.priority)) {
    queue.release_timer.Cancel();
    scheduler_.ready_ports_[GetIndex(queue.priority)].Push(queue);
  }
}

void EgressPort::ResumeBulkAfter(Priority priority) {
  if (priority == Priority::kLargeMessage) {
    WakePriority(queues_[GetIndex(Priority::kBulk)]);
  }
}

void EgressPort::AddSource(PacketSource& source) {
  PriorityQueue& queue = queues_[GetIndex(source.priority_)];
  source.queued_demand_ = std::max(kMinWeight, source.GetWeight());
  source.queued_weight_ = std::max(kMinWeight, source.queued_demand_ * source.GetWeightFactor());
  queue.total_demand += source.queued_demand_;
  queue.total_weight += source.queued_weight_;
  queue.sources.Push(source);
  if (!queue.release_timer.IsArmed()) {
    WakePriority(queue);
  }
}

void EgressPort::RemoveSource(PacketSource& source) {
  PriorityQueue& queue = queues_[GetIndex(source.priority_)];
  queue.sources.Remove(source);
  queue.total_weight = queue.sources.IsEmpty() ? 0 : queue.total_weight - source.queued_weight_;
  queue.total_demand = queue.sources.IsEmpty() ? 0 : queue.total_demand - source.queued_demand_;
}

EgressPort::PriorityQueue& EgressPort::SelectQueue(PriorityQueue& queue) {
  if (!IsPaced(queue.priority)) {
    return SelectStarvedQueue(queue);
  }
  if (queue.priority != Priority::kLargeMessage || !HasSources(Priority::kBulk)) {
    return queue;
  }
  PriorityQueue& bulk = queues_[GetIndex(Priority::kBulk)];
  const Duration bulk_wait =
      std::min(scheduler_.runtime_.GetNow() - last_bulk_time_, kMaxBulkStreamGap);
  const bool is_bulk_overdue =
      Scale(bulk_wait, std::max(1.0, bulk.total_demand)) >= kMaxBulkStreamGap;
  if (++bypass_count_ <= (is_bulk_overdue ? 1 : kMaxBypassCount)) {
    return queue;
  }
  bypass_count_ = 0;
  return bulk;
}

EgressPort::PriorityQueue& EgressPort::SelectStarvedQueue(PriorityQueue& queue) {
  for (PriorityQueue& lower : std::span(queues_).subspan(GetIndex(queue.priority) + 1)) {
    if (lower.overtaken_bytes >= kMaxOvertakenBytes && !lower.sources.IsEmpty() &&
        scheduler_.runtime_.GetNow() - lower.overtaken_since >=
            GetStarvationLimit(lower.priority).min_wait) {
      return lower;
    }
  }
  return queue;
}

void EgressPort::RecordService(const PriorityQueue& queue, PriorityQueue& served, size_t size) {
  const auto byte_count = static_cast<double>(size);
  if (&served != &queue && !IsPaced(queue.priority)) {
    served.overtaken_bytes = std::min(served.overtaken_bytes, kMaxOvertakenBytes) -
                             (byte_count * GetStarvationLimit(served.priority).byte_ratio);
    return;
  }
  for (PriorityQueue& other : std::span(queues_).subspan(GetIndex(served.priority))) {
    if (&other == &served || other.sources.IsEmpty()) {
      other.overtaken_bytes = 0;
      other.overtaken_since = kDistantFuture;
    } else if (!IsPaced(served.priority)) {
      other.overtaken_bytes += byte_count;
      other.overtaken_since = std::min(other.overtaken_since, scheduler_.runtime_.GetNow());
    }
  }
}

size_t EgressPort::ServeSource(PriorityQueue& queue, size_t max_run_length) {
  PacketSource& source = queue.sources.GetFront();
  if (queue.priority == Priority::kBulk) {
    last_bulk_time_ = scheduler_.runtime_.GetNow();
    if (std::exchange(last_bulk_source_, &source) != &source) {
      bulk_source_change_time_ = last_bulk_time_;
    }
    bulk_weight_ = queue.total_weight;
    bulk_demand_ = queue.total_demand;
  }
  size_t size = source.HasPacket() ? SendPacket(source) : 0;
  size += size > 0 && max_run_length > 0 ? SendRun(source, max_run_length) : 0;
  source.uncharged_bytes_ += size;
  const Instant now = scheduler_.runtime_.GetNow();
  const bool is_batched =
      queue.priority == Priority::kBulk && scheduler_.bulk_throttle_.NeedsBatchGrid();
  if (is_batched && size > 0 &&
      static_cast<double>(source.uncharged_bytes_) <
          std::min((kMaxBatchLength - 1) * kFullPacketSize,
                   source.batch_rate_.GetRate(now).GetBytesIn(kMaxBatchDuration)) &&
      source.HasPacket()) {
    return size;
  }
  RemoveSource(source);
  if (const size_t byte_count = std::exchange(source.uncharged_bytes_, 0); byte_count > 0) {
    if (is_batched) {
      source.batch_rate_.Add(now, static_cast<double>(byte_count));
    }
    queue.sources.Charge(source, static_cast<double>(byte_count), source.queued_weight_);
    if (size > 0 && source.HasPacket()) {
      source.Activate();
    }
  }
  return size;
}

double EgressScheduler::GetBulkQuantum() const {
  return std::min(shaper_.GetFairRate(runtime_.GetNow()), bulk_throttle_.GetLinkRate())
      .GetBytesIn(kBulkRoundDuration);
}

void EgressScheduler::SendPackets() {
  resume_timer_.Cancel();
  has_backlog_ = false;
  const size_t waiting_link_count = ready_ports_[GetIndex(Priority::kLargeMessage)].GetSize() +
                                    ready_ports_[GetIndex(Priority::kBulk)].GetSize();
  bulk_throttle_.SetWaitingLinkCount(waiting_link_count);
  bulk_throttle_.SetTurnDelay(runtime_.GetTurnDelay());
  runtime_.GetBatchGrid().SetActive(bulk_throttle_.NeedsBatchGrid());
  shaper_.SetWaitingLinkCount(waiting_link_count);
  const Instant now = runtime_.GetNow();
  const double min_size = min_bulk_rate_.GetBytesIn(now - std::exchange(call_time_, now));
  min_bulk_packet_count_ = static_cast<int>(
      std::clamp<double>(min_size / kFullPacketSize, kMinBulkPacketsPerCall, kMaxPacketsPerCall));
  PacketCounts packet_counts{};
  while (const std::optional<Priority> priority = SelectPriority(packet_counts)) {
    packet_counts[GetIndex(GetAccountingPriority(*priority))] +=
        ServePort(ready_ports_[GetIndex(*priority)].GetFront());
  }
}

std::optional<Priority> EgressScheduler::SelectPriority(const PacketCounts& packet_counts) {
  for (const Priority priority : bulk_credit_ > 0 ? kPrioritiesWithBulkCredit : kPriorities) {
    if (ready_ports_[GetIndex(priority)].IsEmpty()) {
      continue;
    }
    if (packet_counts[GetIndex(GetAccountingPriority(priority))] >=
        GetPacketLimit(priority, packet_counts, min_bulk_packet_count_)) {
      resume_timer_.ArmAt(runtime_.GetNow());
      has_backlog_ = true;
      continue;
    }
    Instant release_time =
        IsPaced(priority) ? bulk_throttle_.GetReleaseTime(runtime_.GetNow()) : kDistantPast;
    if (release_time <= runtime_.GetNow()) {
      release_time = shaper_.GetReleaseTime(runtime_.GetNow(), GetAccountingPriority(priority));
    }
    if (release_time <= runtime_.GetNow()) {
      return priority;
    }
    resume_timer_.ArmNoLaterThan(GetWakeupTime(runtime_, priority, release_time));
  }
  return std::nullopt;
}

int EgressScheduler::ServePort(EgressPort::PriorityQueue& queue) {
  const Instant now = runtime_.GetNow();
  if (queue.priority == Priority::kBulk && !queue.sources.IsEmpty()) {
    queue.port.PrefetchTurn(queue.sources.GetFront());
  }
  const double weight = std::max(kMinWeight, queue.total_weight);
  const double quantum = queue.priority == Priority::kBulk
                             ? weight * GetBulkQuantum()
                             : std::numeric_limits<double>::infinity();
  // A new pull passes through this priority, which its link must not take for a large message.
  while (queue.priority == Priority::kLargeMessage && !queue.sources.IsEmpty()) {
    // HasPacket() may activate another source, which can become the front.
    PacketSource& source = queue.sources.GetFront();
    if (source.HasPacket()) {
      break;
    }
    queue.port.RemoveSource(source);
  }
  const int max_packet_count =
      std::max(kMaxPacketsPerTurn, queue.priority == Priority::kBulk ? turn_length_ : 0);
  int packet_count = 0;
  size_t byte_count = 0;
  Instant release_time = now;
  while (queue.port.NeedsTurn(queue.priority) && packet_count < max_packet_count &&
         static_cast<double>(byte_count) <= quantum) {
    release_time = queue.port.GetReleaseTime(queue.priority);
    if (release_time > now ||
        (packet_count > 0 &&
         !shaper_.CanContinueTurn(now, GetAccountingPriority(queue.priority)))) {
      break;
    }
    EgressPort::PriorityQueue& served = queue.port.SelectQueue(queue);
    const double max_run_length =
        queue.priority == Priority::kBulk
            ? std::min<double>(max_packet_count - packet_count - 1,
                               (quantum - static_cast<double>(byte_count)) / kFullPacketSize)
            : 0;
    if (const size_t size = queue.port.ServeSource(served, static_cast<size_t>(max_run_length));
        size > 0) {
      queue.port.RecordService(queue, served, size);
      byte_count += size;
      packet_count += static_cast<int>(std::ceil(static_cast<double>(size) / kFullPacketSize));
    }
  }

  FairQueue<EgressPort::PriorityQueue>& ready_ports = ready_ports_[GetIndex(queue.priority)];
  ready_ports.Remove(queue);
  if (byte_count > 0) {
    const double service = ready_ports.Charge(queue, static_cast<double>(byte_count), weight);
    shaper_.HandleBulkService(now, queue.priority == Priority::kBulk ? service : 0);
    UpdateBulkCredit(queue.priority, byte_count);
    bulk_throttle_.HandleBulkSent(now, IsPaced(queue.priority) ? byte_count : 0);
  }
  if (release_time > now) {
    queue.release_timer.ArmAt(GetWakeupTime(runtime_, queue.priority, release_time));
  } else {
    queue.port.WakePriority(queue);
  }
  queue.port.ResumeBulkAfter(queue.priority);
  queue.port.FinishBurst();
  return packet_count;
}

void EgressScheduler::UpdateBulkCredit(Priority priority, size_t byte_count) {
  const auto size = static_cast<double>(byte_count);
  if (priority == Priority::kLargeMessage && !ready_ports_[GetIndex(Priority::kBulk)].IsEmpty()) {
    // A fifth of the BulkThrottle's lowest rate would stall pulls for 5 s.
    const double credit_per_byte =
        bulk_throttle_.GetLinkRate().GetBytesIn(kBulkRoundDuration) < kFullPacketSize
            ? 1
            : kBulkCreditPerByte;
    bulk_credit_ = std::min(kMaxBulkCredit, bulk_credit_ + (size * credit_per_byte));
  } else if (priority == Priority::kBulk && bulk_credit_ > 0) {
    bulk_credit_ -= size;
  }
}

}  // namespace vantage
