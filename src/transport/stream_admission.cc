#include "transport/stream_admission.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// Enough for the opener to prefer any other route.
constexpr Duration kOverloadedWait = 1s;
// A shorter backlog is a burst, or a transfer that is about to be classified as bulk.
constexpr Duration kMinBacklogTime = 1s;
// Keeps waits finite.
constexpr Bandwidth kMinRate = Bandwidth::FromMbps(0.1);

Result<> MakeRefusal(std::string_view bottleneck, const OverloadDetector& detector) {
  return MakeError(ErrorCode::kOverloaded,
                   "stream refused: interactive demand exceeds {}_mbit={:.1f}", bottleneck,
                   detector.GetCapacity().ToMbps());
}

}  // namespace

// Unless the node holds it back, the backlog waits for the sessions' own routes.
uint64_t NodeAdmission::GetQueuedBytes() const {
  const Instant now = context_.runtime.GetNow();
  const InteractiveShaper& shaper = context_.uplink.GetInteractiveShaper(now);
  const bool is_held = shaper.IsBlocking(now) || scheduler_.IsSaturated();
  return shaper.GetFifoBytes() + (is_held ? load_.backlog_bytes : 0);
}

Result<> NodeAdmission::AdmitStream() {
  const Instant now = context_.runtime.GetNow();
  if (context_.input_delay.ShouldShedLoad(now)) {
    return MakeError(ErrorCode::kOverloaded,
                     "stream refused: the CPU is overloaded: max_input_delay_ms={}",
                     InputDelayMonitor::kMaxDelay / 1ms);
  }
  UplinkShaper& uplink = context_.uplink;
  const Duration delay = uplink.GetInteractiveShaper(now).GetQueueDelay(now);
  const Duration rtt = std::max(uplink.GetFeedbackAge() - delay, Duration());
  if (detector_.AdmitStream(now, {load_, GetQueuedBytes(), delay, rtt})) {
    return {};
  }
  return MakeRefusal("node", detector_);
}

void SessionAdmission::SetBacklog(uint64_t backlog_bytes) {
  backlog_start_time_ = load_.backlog_bytes == 0 ? GetNow() : backlog_start_time_;
  node_.load_.backlog_bytes += backlog_bytes - std::exchange(load_.backlog_bytes, backlog_bytes);
}

void SessionAdmission::AddSentBytes(size_t size) {
  send_rate_.Add(GetNow(), static_cast<double>(size));
  load_.sent_bytes += size;
  node_.load_.sent_bytes += size;
}

Result<> SessionAdmission::AdmitStream(Duration queue_delay, Duration rtt) {
  return detector_.AdmitStream(GetNow(), {load_, load_.backlog_bytes, queue_delay, rtt})
             ? node_.AdmitStream()
             : MakeRefusal("route", detector_);
}

bool SessionAdmission::IsCongested() const {
  return detector_.IsCongested(GetNow(), load_.backlog_bytes) ||
         node_.detector_.IsCongested(GetNow(), node_.GetQueuedBytes());
}

Duration SessionAdmission::GetWait() const {
  const Instant now = GetNow();
  if (load_.backlog_bytes == 0 || now - backlog_start_time_ < kMinBacklogTime) {
    return IsOverloaded() ? kOverloadedWait : 0s;
  }
  const Bandwidth rate = std::max(send_rate_.GetRate(now), kMinRate);
  return std::max(rate.GetTransferTime(static_cast<double>(load_.backlog_bytes)),
                  IsOverloaded() ? kOverloadedWait : 0s);
}

}  // namespace vantage
