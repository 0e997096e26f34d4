#include "scheduler/egress_scheduler.h"

#include <algorithm>
#include <limits>

namespace vantage {
namespace {

// Per lane above bulk. It covers the replies to one turn's input, so a node finishes the work that
// it has accepted before it reads more, and an overload queues in the socket, where it is measured.
constexpr int kMaxPriorityPacketsPerCall = 1024;
constexpr int kMaxPacketsPerCall = 192;
// Bulk gets what the other lanes leave of that bound, but no less than this. On a saturated event
// loop, with calls 15 ms apart, each of 500 pulls then still sends four packets a second.
constexpr int kMinBulkPacketsPerCall = 32;
// Consecutive packets to one neighbour can leave in one system call.
constexpr int kMaxPacketsPerTurn = 32;
// A port's turn in the bulk lane ends after this much of its fair rate, which bounds the time
// between its turns however many ports are backlogged.
constexpr Duration kBulkRoundDuration = 300ms;
constexpr double kMinWeight = 1.0 / 64;
// Bulk keeps one packet in 16 on a port with large messages, and a fifth of a node's full uplink.
// The second share is larger because many ports can have large messages at once.
constexpr int kMaxBypassCount = 15;
constexpr double kBulkCreditPerByte = 0.25;
constexpr double kMaxBulkCredit = 64 * 1024;
// On a slow port bulk keeps up to every second packet, so that each stream sends at this interval.
constexpr Duration kMaxBulkStreamGap = 300ms;
constexpr std::array<Lane, kLaneCount> kLanesWithBulkCredit = {Lane::kUrgent, Lane::kInteractive,
                                                               Lane::kBulk, Lane::kLargeMessage};

int GetPacketLimit(Lane lane, const std::array<int, kLaneCount>& packet_counts) {
  if (!IsPaced(lane)) {
    return kMaxPriorityPacketsPerCall;
  }
  return std::max(kMinBulkPacketsPerCall, kMaxPacketsPerCall -
                                              packet_counts[GetIndex(Lane::kUrgent)] -
                                              packet_counts[GetIndex(Lane::kInteractive)]);
}

}  // namespace

PacketSource::~PacketSource() {
  if (is_linked()) {
    port_.RemoveSource(*this);
    port_.ResumeBulkAfter(lane_);
  }
}

void PacketSource::Activate() {
  if (!is_linked()) {
    port_.AddSource(*this);
  }
}

EgressPort::LaneQueue::LaneQueue(EgressPort& owner, Lane own_lane)
    : port(owner),
      lane(own_lane),
      release_timer(owner.scheduler_.runtime_, [this] { port.WakeLane(*this); }) {}

EgressPort::EgressPort(EgressScheduler& scheduler)
    : scheduler_(scheduler),
      queues_{{{*this, Lane::kUrgent},
               {*this, Lane::kInteractive},
               {*this, Lane::kLargeMessage},
               {*this, Lane::kBulk}}} {}

EgressPort::~EgressPort() {
  for (LaneQueue& queue : queues_) {
    if (queue.is_linked()) {
      scheduler_.ready_ports_[GetIndex(queue.lane)].Remove(queue);
    }
  }
}

void EgressPort::WakeLanes() {
  for (LaneQueue& queue : queues_) {
    const bool awaits_batch = queue.lane == Lane::kBulk && queue.release_timer.IsArmed() &&
                              scheduler_.bulk_throttle_.IsLimiting();
    if (!awaits_batch) {
      WakeLane(queue);
    }
  }
}

void EgressPort::WakeLane(LaneQueue& queue) {
  if (!queue.is_linked() && NeedsTurn(queue.lane)) {
    queue.release_timer.Cancel();
    scheduler_.ready_ports_[GetIndex(queue.lane)].Push(queue);
  }
}

void EgressPort::ResumeBulkAfter(Lane lane) {
  if (lane == Lane::kLargeMessage) {
    WakeLane(queues_[GetIndex(Lane::kBulk)]);
  }
}

void EgressPort::AddSource(PacketSource& source) {
  LaneQueue& queue = queues_[GetIndex(source.lane_)];
  source.queued_demand_ = std::max(kMinWeight, source.GetWeight());
  source.queued_weight_ = std::max(kMinWeight, source.queued_demand_ * source.GetWeightFactor());
  queue.total_demand += source.queued_demand_;
  queue.total_weight += source.queued_weight_;
  queue.sources.Push(source);
  if (!queue.release_timer.IsArmed()) {
    WakeLane(queue);
  }
}

void EgressPort::RemoveSource(PacketSource& source) {
  LaneQueue& queue = queues_[GetIndex(source.lane_)];
  queue.sources.Remove(source);
  queue.total_weight = queue.sources.IsEmpty() ? 0 : queue.total_weight - source.queued_weight_;
  queue.total_demand = queue.sources.IsEmpty() ? 0 : queue.total_demand - source.queued_demand_;
}

EgressPort::LaneQueue& EgressPort::SelectQueue(LaneQueue& queue) {
  if (queue.lane != Lane::kLargeMessage || !HasSources(Lane::kBulk)) {
    return queue;
  }
  LaneQueue& bulk = queues_[GetIndex(Lane::kBulk)];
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

size_t EgressPort::ServeSource(LaneQueue& queue) {
  PacketSource& source = queue.sources.GetFront();
  if (queue.lane == Lane::kBulk) {
    last_bulk_time_ = scheduler_.runtime_.GetNow();
    bulk_weight_ = queue.total_weight;
    bulk_demand_ = queue.total_demand;
  }
  const size_t size = source.HasPacket() ? SendPacket(source) : 0;
  RemoveSource(source);
  if (size > 0) {
    queue.sources.Charge(source, static_cast<double>(size), source.queued_weight_);
    if (source.HasPacket()) {
      source.Activate();
    }
  }
  return size;
}

void EgressScheduler::SendPackets() {
  resume_timer_.Cancel();
  runtime_.RaiseBulkBatchInterval(bulk_throttle_.GetBatchInterval());
  shaper_.SetWaitingLinkCount(ready_ports_[GetIndex(Lane::kLargeMessage)].GetSize() +
                              ready_ports_[GetIndex(Lane::kBulk)].GetSize());
  PacketCounts packet_counts{};
  while (const std::optional<Lane> lane = SelectLane(packet_counts)) {
    packet_counts[GetIndex(GetAccountingLane(*lane))] +=
        ServePort(ready_ports_[GetIndex(*lane)].GetFront());
  }
}

std::optional<Lane> EgressScheduler::SelectLane(const PacketCounts& packet_counts) {
  for (const Lane lane : bulk_credit_ > 0 ? kLanesWithBulkCredit : kLanes) {
    if (ready_ports_[GetIndex(lane)].IsEmpty()) {
      continue;
    }
    if (packet_counts[GetIndex(GetAccountingLane(lane))] >= GetPacketLimit(lane, packet_counts)) {
      resume_timer_.ArmAt(runtime_.GetNow());
      continue;
    }
    Instant release_time =
        IsPaced(lane) ? bulk_throttle_.GetReleaseTime(runtime_.GetNow()) : kDistantPast;
    if (release_time <= runtime_.GetNow()) {
      release_time = shaper_.GetReleaseTime(runtime_.GetNow(), GetAccountingLane(lane));
    }
    if (release_time <= runtime_.GetNow()) {
      return lane;
    }
    resume_timer_.ArmNoLaterThan(release_time);
  }
  return std::nullopt;
}

int EgressScheduler::ServePort(EgressPort::LaneQueue& queue) {
  const Instant now = runtime_.GetNow();
  const double weight = std::max(kMinWeight, queue.total_weight);
  const double quantum = queue.lane == Lane::kBulk
                             ? weight * shaper_.GetFairRate(now).GetBytesIn(kBulkRoundDuration)
                             : std::numeric_limits<double>::infinity();
  // A new pull passes through this lane, which its link must not take for a large message.
  while (queue.lane == Lane::kLargeMessage && !queue.sources.IsEmpty() &&
         !queue.sources.GetFront().HasPacket()) {
    queue.port.RemoveSource(queue.sources.GetFront());
  }
  int packet_count = 0;
  size_t byte_count = 0;
  Instant release_time = now;
  while (queue.port.NeedsTurn(queue.lane) && packet_count < kMaxPacketsPerTurn &&
         static_cast<double>(byte_count) <= quantum) {
    release_time = queue.port.GetReleaseTime(queue.lane);
    if (release_time > now ||
        (packet_count > 0 && !shaper_.CanContinueTurn(now, GetAccountingLane(queue.lane)))) {
      break;
    }
    const size_t size = queue.port.ServeSource(queue.port.SelectQueue(queue));
    byte_count += size;
    packet_count += size > 0 ? 1 : 0;
  }

  FairQueue<EgressPort::LaneQueue>& ready_ports = ready_ports_[GetIndex(queue.lane)];
  ready_ports.Remove(queue);
  if (byte_count > 0) {
    const double service = ready_ports.Charge(queue, static_cast<double>(byte_count), weight);
    shaper_.HandleBulkService(now, queue.lane == Lane::kBulk ? service : 0);
    UpdateBulkCredit(queue.lane, byte_count);
    bulk_throttle_.HandleBulkSent(now, IsPaced(queue.lane) ? byte_count : 0);
  }
  if (release_time > now) {
    queue.release_timer.ArmAt(
        queue.lane == Lane::kBulk ? bulk_throttle_.GetBatchTime(now, release_time) : release_time);
  } else {
    queue.port.WakeLane(queue);
  }
  queue.port.ResumeBulkAfter(queue.lane);
  queue.port.FinishBurst();
  return packet_count;
}

void EgressScheduler::UpdateBulkCredit(Lane lane, size_t byte_count) {
  const auto size = static_cast<double>(byte_count);
  if (lane == Lane::kLargeMessage && !ready_ports_[GetIndex(Lane::kBulk)].IsEmpty()) {
    bulk_credit_ = std::min(kMaxBulkCredit, bulk_credit_ + (size * kBulkCreditPerByte));
  } else if (lane == Lane::kBulk && bulk_credit_ > 0) {
    bulk_credit_ -= size;
  }
}

}  // namespace vantage
