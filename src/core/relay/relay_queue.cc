#include "relay/relay_queue.h"

#include <algorithm>

#include "wire/circuit_packet.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

// About 12 MB.
constexpr size_t kMaxQueueLength = 8000;
// A packet that has waited longer has been retransmitted or has failed over.
constexpr Duration kMaxWaitTime = 1s;
// The senders of an incast wait longer, and would need another second to notice a drop. They had
// sent its repair packets before they knew of it.
constexpr Duration kMaxInteractiveWaitTime = 2s;
constexpr Duration kMaxRepairWaitTime = 250ms;
// A wait for large messages is reported only beyond this, which is well under kMaxWaitTime.
constexpr Duration kMaxUnreportedWait = 250ms;
constexpr double kMaxWeight = 1024;
// Interactive packets may overdraw the rate cap by this much; bulk repays it.
constexpr Duration kInteractiveRateDebt = 100ms;
constexpr double kReservedBulkFraction = 0.05;

}  // namespace

RelayResources::RelayResources(Runtime& runtime, NodeCounters& counters, const RelayQuota& quota)
    : runtime_(runtime),
      counters_(counters),
      quota_(quota),
      bulk_cap_(runtime, Duration()),
      interactive_cap_(runtime, kInteractiveRateDebt),
      reserved_bulk_cap_(runtime, Duration()),
      release_timer_(runtime, [this] { ActivateWaitingQueues(); }) {}

void RelayResources::SetMaxRates(const SpareRates& max_rates, bool reserves_bulk) {
  reserves_bulk_ = reserves_bulk;
  reserved_bulk_cap_.SetRate(max_rates.bulk * (reserves_bulk ? kReservedBulkFraction : 1));
  bulk_cap_.SetRate(max_rates.bulk);
  interactive_cap_.SetRate(max_rates.interactive);
}

bool RelayResources::CheckRateCap(RelayQueue& queue) {
  const bool is_paced = IsPaced(queue.GetPriority());
  Instant release_time = (is_paced ? bulk_cap_ : interactive_cap_).GetReleaseTime();
  if (is_paced && reserves_bulk_) {
    release_time = std::min(release_time, reserved_bulk_cap_.GetReleaseTime());
  }
  if (queue.own_cap_ != nullptr) {
    release_time = std::max(release_time, queue.own_cap_->GetReleaseTime());
  }
  if (release_time <= runtime_.GetNow()) {
    return true;
  }
  if (WaitHook& hook = queue; !hook.is_linked()) {
    waiting_queues_.push_back(hook);
  }
  release_timer_.ArmNoLaterThan(RoundUpToTick(release_time));
  return false;
}

void RelayResources::ActivateWaitingQueues() {
  waiting_queues_.clear_and_dispose(
      [](WaitHook* hook) { static_cast<RelayQueue*>(hook)->Activate(); });
}

bool RelayResources::TryChargeResend(size_t ip_size) {
  if (quota_.IsExhausted() || interactive_cap_.GetReleaseTime() > runtime_.GetNow()) {
    return false;
  }
  ChargePacket(Priority::kInteractive, ip_size);
  return true;
}

void RelayResources::ChargePacket(Priority priority, size_t ip_size) {
  counters_.relayed_bytes += ip_size;
  bulk_cap_.Charge(ip_size);
  interactive_cap_.Charge(ip_size);
  if (IsPaced(priority)) {
    reserved_bulk_cap_.Charge(ip_size);
  }
}

RelayQueue::~RelayQueue() {
  while (!packets_.empty()) {
    PopPacket();
  }
}

RelayedPacket* RelayQueue::AppendPacket() {
  while (IsOldestPacketExpired()) {
    PopPacket();
    ++resources_.counters_.relay_drops;
  }
  RelayedPacket* packet =
      packets_.size() < kMaxQueueLength ? resources_.pool_.AcquirePacket(GetPriority()) : nullptr;
  if (packet == nullptr) {
    ++resources_.counters_.relay_drops;
    return nullptr;
  }
  packet->enqueue_time = resources_.runtime_.GetNow();
  if (packets_.empty()) {
    backlog_start_ = packet->enqueue_time;
  }
  Activate();
  packets_.push_back(*packet);
  return packet;
}

void RelayQueue::SetWeight(uint8_t declared_code) {
  if (declared_code != weight_code_) {
    weight_code_ = declared_code;
    weight_ = std::min(DecodeWeight(declared_code), kMaxWeight);
  }
}

void RelayQueue::SetMaxRate(Bandwidth max_rate) {
  if (max_rate >= Bandwidth::Unlimited()) {
    own_cap_.reset();
    return;
  }
  if (own_cap_ == nullptr) {
    own_cap_ = std::make_unique<RateCap>(resources_.runtime_, Duration());
  }
  own_cap_->SetRate(max_rate);
}

Duration RelayQueue::GetWaitTime() const {
  return packets_.empty() ? Duration()
                          : resources_.runtime_.GetNow() - packets_.front().enqueue_time;
}

bool RelayQueue::IsOldestPacketExpired() const {
  if (packets_.empty() || GetPriority() != Priority::kInteractive) {
    return GetWaitTime() > kMaxWaitTime;
  }
  const bool is_repair = packets_.front().urgency == ReportUrgency::kNone;
  return GetWaitTime() > (is_repair ? kMaxRepairWaitTime : kMaxInteractiveWaitTime);
}

Duration RelayQueue::GetBacklogTime() const {
  return packets_.empty() ? Duration() : resources_.runtime_.GetNow() - backlog_start_;
}

bool RelayQueue::HasPacket() { return !packets_.empty() && resources_.CheckRateCap(*this); }

void RelayQueue::WritePacket(OutgoingPayload& payload) {
  while (!packets_.empty() && (packets_.front().size > payload.writer.GetRemainingSize() ||
                               IsOldestPacketExpired() || resources_.quota_.IsExhausted())) {
    PopPacket();
    ++resources_.counters_.relay_drops;
  }
  if (packets_.empty()) {
    return;
  }
  const RelayedPacket& packet = packets_.front();
  payload.kind = packet.kind;
  payload.urgency = packet.urgency;
  payload.is_relayed = true;
  payload.is_batched = packet.is_batched;
  payload.writer.WriteBytes(ByteView(packet.bytes).first(packet.size));
  if (packet.queue_delay) {
    // The sender could react to a wait for one message only after that has passed.
    if (packet.enqueue_time > payload.preemption_end_time) {
      reported_wait_ = std::max(GetWaitTime() - payload.lead_time, Duration());
    }
    SetQueueDelay(payload.writer.GetWritten(),
                  EncodeDelay(*packet.queue_delay +
                              std::max(reported_wait_, GetWaitTime() - kMaxUnreportedWait)));
  }
  const size_t ip_size =
      packet.size + kIpv4Overhead +
      (IsPacedData(packet.kind, packet.urgency) ? Link::kCompactOverhead : Link::kOverhead);
  resources_.ChargePacket(GetPriority(), ip_size);
  if (own_cap_ != nullptr) {
    own_cap_->Charge(ip_size);
  }
  PopPacket();
}

void RelayQueue::PopPacket() {
  RelayedPacket& packet = packets_.front();
  packets_.pop_front();
  resources_.pool_.ReleasePacket(packet);
  if (!packets_.empty()) {
    packets_.front().StartPrefetch();
  }
}

}  // namespace vantage
