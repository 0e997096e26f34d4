#include "relay/relay_queue.h"

#include <algorithm>
#include <utility>

#include "wire/circuit_packet.h"
#include "wire/log_scale.h"

namespace vantage {
namespace {

// About 64 MB in all, of which bulk may take 48 MB and one queue 12 MB.
constexpr size_t kMaxPacketCount = 42'000;
constexpr size_t kMaxBulkPacketCount = 32'000;
constexpr size_t kMaxQueueLength = 8000;
constexpr size_t kMaxFreePacketCount = 512;
// A packet that has waited longer has been retransmitted or has failed over.
constexpr Duration kMaxWaitTime = 1s;
constexpr double kMaxWeight = 1024;
// Interactive packets may overdraw the rate cap by this much; bulk repays it.
constexpr Duration kInteractiveRateDebt = 100ms;
// Interactive traffic above the bulk limit blocks bulk for at most this long after it ends.
constexpr Duration kMaxRateDebt = 200ms;

}  // namespace

RelayResources::RelayResources(Runtime& runtime, NodeCounters& counters, const RelayQuota& quota)
    : runtime_(runtime),
      counters_(counters),
      quota_(quota),
      release_timer_(runtime, [this] { ActivateWaitingQueues(); }) {}

std::unique_ptr<RelayResources::Packet> RelayResources::AllocatePacket(Lane lane) {
  if (allocated_count_ >= (lane == Lane::kBulk ? kMaxBulkPacketCount : kMaxPacketCount)) {
    return nullptr;
  }
  ++allocated_count_;
  if (free_packets_.empty()) {
    return std::make_unique_for_overwrite<Packet>();
  }
  std::unique_ptr<Packet> packet = std::move(free_packets_.back());
  free_packets_.pop_back();
  return packet;
}

void RelayResources::ReleasePacket(std::unique_ptr<Packet> packet) {
  --allocated_count_;
  if (free_packets_.size() < kMaxFreePacketCount) {
    free_packets_.push_back(std::move(packet));
  }
}

bool RelayResources::CheckRateCap(RelayQueue& queue) {
  const bool is_bulk = queue.GetLane() == Lane::kBulk;
  const Bandwidth rate = is_bulk ? max_rates_.bulk : max_rates_.interactive;
  if (rate >= Bandwidth::Unlimited()) {
    return true;
  }
  const Instant now = runtime_.GetNow();
  TokenBucket& budget = is_bulk ? bulk_budget_ : interactive_budget_;
  budget.Refill(now, rate, rate.GetBytesIn(GetPacingCredit(runtime_)));
  const Instant release_time =
      budget.GetReleaseTime(is_bulk ? 0 : rate.GetBytesIn(kInteractiveRateDebt));
  if (release_time <= now) {
    return true;
  }
  if (WaitHook& hook = queue; !hook.is_linked()) {
    waiting_queues_.push_back(hook);
  }
  release_timer_.ArmNoLaterThan(RoundUpToTick(release_time));
  return false;
}

void RelayResources::ChargeRateCaps(size_t size) {
  const Instant now = runtime_.GetNow();
  for (const auto& [budget, rate] : {std::pair(&bulk_budget_, max_rates_.bulk),
                                     std::pair(&interactive_budget_, max_rates_.interactive)}) {
    if (rate < Bandwidth::Unlimited()) {
      budget->Refill(now, rate, rate.GetBytesIn(GetPacingCredit(runtime_)));
      budget->Consume(static_cast<double>(size));
      budget->LimitDebt(kMaxDatagramSize + rate.GetBytesIn(kMaxRateDebt));
    }
  }
}

void RelayResources::ActivateWaitingQueues() {
  waiting_queues_.clear_and_dispose(
      [](WaitHook* hook) { static_cast<RelayQueue*>(hook)->Activate(); });
}

RelayQueue::~RelayQueue() {
  while (!packets_.empty()) {
    PopPacket();
  }
}

RelayResources::Packet* RelayQueue::AppendPacket() {
  while (GetWaitTime() > kMaxWaitTime) {
    PopPacket();
    ++resources_.counters_.relay_drops;
  }
  std::unique_ptr<RelayResources::Packet> packet =
      packets_.size() < kMaxQueueLength ? resources_.AllocatePacket(GetLane()) : nullptr;
  if (!packet) {
    ++resources_.counters_.relay_drops;
    return nullptr;
  }
  packet->enqueue_time = resources_.runtime_.GetNow();
  if (packets_.empty()) {
    backlog_start_ = packet->enqueue_time;
  }
  Activate();
  return PushGrowing(packets_, std::move(packet)).get();
}

void RelayQueue::SetWeight(uint8_t declared_code) {
  if (declared_code != weight_code_) {
    weight_code_ = declared_code;
    weight_ = std::min(DecodeWeight(declared_code), kMaxWeight);
  }
}

Duration RelayQueue::GetWaitTime() const {
  return packets_.empty() ? Duration()
                          : resources_.runtime_.GetNow() - packets_.front()->enqueue_time;
}

Duration RelayQueue::GetBacklogTime() const {
  return packets_.empty() ? Duration() : resources_.runtime_.GetNow() - backlog_start_;
}

bool RelayQueue::HasPacket() { return !packets_.empty() && resources_.CheckRateCap(*this); }

void RelayQueue::WritePacket(OutgoingPayload& payload) {
  while (!packets_.empty() && (packets_.front()->size > payload.writer.GetRemainingSize() ||
                               GetWaitTime() > kMaxWaitTime || resources_.quota_.IsExhausted())) {
    PopPacket();
    ++resources_.counters_.relay_drops;
  }
  if (packets_.empty()) {
    return;
  }
  const RelayResources::Packet& packet = *packets_.front();
  payload.kind = packet.kind;
  payload.urgency = packet.urgency;
  payload.writer.WriteBytes(ByteView(packet.bytes).first(packet.size));
  if (packet.queue_delay) {
    SetQueueDelay(payload.writer.GetWritten(), EncodeDelay(*packet.queue_delay + GetWaitTime()));
  }
  const size_t ip_size = packet.size + Link::kOverhead + kIpv4Overhead;
  resources_.counters_.relayed_bytes += ip_size;
  resources_.ChargeRateCaps(ip_size);
  PopPacket();
}

void RelayQueue::PopPacket() {
  resources_.ReleasePacket(std::move(packets_.front()));
  packets_.pop_front();
  if (packets_.empty() && packets_.capacity() > 256) {
    ShrinkIfSparse(packets_);
  }
}

}  // namespace vantage
