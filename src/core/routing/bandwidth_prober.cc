#include "routing/bandwidth_prober.h"

#include <algorithm>

namespace vantage {
namespace {

// The mean. It is per node, because the homes of a city can share their narrow paths.
constexpr Duration kProbeInterval = 20s;
// Exceeds a round trip and a train.
constexpr Duration kTrainInterval = 600ms;
// At the estimated rate. A longer train would look like the queue of a full path.
constexpr Duration kTrainDuration = 30ms;
// Large enough for the BandwidthEstimator, and within the smallest usable MTU.
constexpr size_t kPaddingSize = 950;
constexpr uint64_t kMinPacketCount = 3;
constexpr uint64_t kMaxPacketCount = 10;
// The estimate is a mean of many trains, so one of kMinPacketCount raises it by a few percent.
constexpr double kMinRateIncrease = 1.01;
// A train can pass an idle token bucket that is too slow for the requests, which then lower the
// estimate again. So once trains have raised it by more than noise, the link has a hold-down.
constexpr double kMinRecoveryFactor = 1.25;
constexpr Duration kMeanHoldDown = 30min;

}  // namespace

BandwidthProber::BandwidthProber(const ControlContext& context)
    : context_(context), timer_(context.runtime, [this] { RequestNextTrain(); }) {}

void BandwidthProber::ProbeLink(NodeId neighbor, Bandwidth target_rate) {
  const Instant now = context_.GetNow();
  std::erase_if(hold_down_expiries_, [now](const auto& entry) { return now >= entry.second; });
  if (timer_.IsArmed() || now < next_probe_time_ || hold_down_expiries_.contains(neighbor) ||
      !context_.neighbors.TryChargeBackgroundWork(neighbor)) {
    return;
  }
  neighbor_ = neighbor;
  target_rate_ = target_rate;
  initial_rate_ = GetEstimate();
  previous_rate_ = {};
  RequestNextTrain();
}

Bandwidth BandwidthProber::GetEstimate() const {
  return context_.FindLink(neighbor_).value_or(LinkMetrics()).inbound_bottleneck_bandwidth;
}

void BandwidthProber::RequestNextTrain() {
  const Bandwidth rate = GetEstimate();
  if (rate > std::min(target_rate_, initial_rate_ * kMinRecoveryFactor)) {
    hold_down_expiries_[neighbor_] = context_.GetNow() + context_.DrawInterval(kMeanHoldDown);
  }
  if (rate >= target_rate_) {
    return;
  }
  if (rate <= previous_rate_ * kMinRateIncrease) {
    next_probe_time_ = context_.GetNow() + context_.DrawInterval(kProbeInterval);
    return;
  }
  previous_rate_ = rate;
  const auto packet_count = static_cast<uint64_t>(rate.GetBytesIn(kTrainDuration)) / kPaddingSize;
  context_.Send(neighbor_, TrainRequest{std::max(packet_count, kMinPacketCount)});
  timer_.ArmAfter(kTrainInterval);
}

void BandwidthProber::Handle(NodeId peer, const TrainRequest& request) {
  if (!context_.FindLink(peer) || !reply_budget_.TryConsume(context_.GetNow())) {
    return;
  }
  for (uint64_t index = 0; index < std::min(request.packet_count, kMaxPacketCount); ++index) {
    context_.Send(peer, TrainPacket{Bytes(kPaddingSize)});
  }
  // The receiver evaluates a train at the next packet that is not part of it.
  context_.Send(peer, TrainPacket{});
}

}  // namespace vantage
