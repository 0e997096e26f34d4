#include "congestion/downlink_allocator.h"

#include <algorithm>
#include <vector>

#include "congestion/delay_sample.h"

namespace vantage {
namespace {

constexpr Duration kMinWindowDuration = 20ms;
constexpr Duration kMaxWindowDuration = 200ms;
constexpr double kMinWindowBytes = 10 * kFullPacketSize;
constexpr Duration kDemandTimeout = 250ms;

// Interactive bursts from one link queue behind another link's bulk and drain only through the
// headroom, so it grows with their load.
constexpr double kMinHeadroom = 0.015;
constexpr double kHeadroomPerLoad = 0.7;
constexpr double kMaxHeadroom = 0.06;

constexpr Duration kRemoteQueueDelay = 500us;
constexpr Duration kRemoteEvidenceTime = 500ms;

}  // namespace

void DownlinkAllocator::HandlePacket(Instant now, Sender& sender, const Packet& packet) {
  const auto size = static_cast<double>(packet.size);
  receive_rate_.Add(now, size);
  sender.rate_.Add(now, size);
  if (packet.demand_weight > 0) {
    sender.weight_ = packet.demand_weight;
    sender.last_demand_time_ = now;
    if (!sender.is_linked()) {
      sender.ceiling_ = default_ceiling_;
      senders_.push_back(sender);
    }
  }
  if (sender.is_linked()) {
    sender.window_min_delay_ = std::min(sender.window_min_delay_, packet.queue_delay);
  } else {
    unmanaged_rate_.Add(now, size);
    unmanaged_interactive_rate_.Add(now, packet.is_bulk ? 0 : size);
  }
  mean_rtt_ += Scale(packet.base_rtt - mean_rtt_, size / 2e5);

  window_bytes_ += size;
  window_delay_.Add(packet.link, packet.queue_delay);
  const Duration duration = packet.arrival_time - window_start_;
  if (duration >= kMaxWindowDuration ||
      (duration >= kMinWindowDuration && window_bytes_ >= kMinWindowBytes &&
       window_delay_.has_several_links)) {
    FinishWindow(now, packet.arrival_time);
  }
}

void DownlinkAllocator::FinishWindow(Instant now, Instant end_time) {
  const Duration duration = end_time - window_start_;
  const CapacityEstimator::Window window{.send_time = now - mean_rtt_ - window_delay_.min_delay,
                                         .duration = duration,
                                         .common_delay = window_delay_.min_delay,
                                         .rate = Bandwidth::FromBytes(window_bytes_, duration),
                                         .loop_delay = mean_rtt_ + 30ms,
                                         .is_limit_in_use = is_limit_in_use_};
  if (window_delay_.has_several_links && window_bytes_ >= kMinWindowBytes) {
    estimator_.AddWindow(now, window);
  } else {
    estimator_.AddUnsampledInterval(now, window);
  }

  const double gain = std::min(1.0, ToSeconds(duration) / ToSeconds(kRemoteEvidenceTime));
  for (Sender& sender : senders_) {
    if (sender.window_min_delay_ != Duration::max() && !estimator_.IsBusy()) {
      const bool is_remote = sender.window_min_delay_ > window.common_delay + kRemoteQueueDelay;
      sender.remote_bottleneck_ += gain * ((is_remote ? 1 : 0) - sender.remote_bottleneck_);
    }
    sender.window_min_delay_ = Duration::max();
  }
  senders_.remove_if(
      [&](const Sender& sender) { return now - sender.last_demand_time_ > kDemandTimeout; });
  AllocateCeilings(now);

  window_start_ = end_time;
  window_bytes_ = 0;
  window_delay_ = {};
}

// Weighted max-min fairness. A sender below its share reserves only what it could reach in a round
// trip or two, so that the others keep the rest busy meanwhile.
void DownlinkAllocator::AllocateCeilings(Instant now) {
  const std::optional<Bandwidth> capacity = estimator_.GetCapacity();
  if (!capacity) {
    default_ceiling_ = Bandwidth::Unlimited();
    for (Sender& sender : senders_) {
      sender.ceiling_ = default_ceiling_;
    }
    return;
  }
  const double interactive_load = unmanaged_interactive_rate_.GetRate(now) / *capacity;
  const Bandwidth limit = estimator_.GetLimit(
      std::min(kMaxHeadroom, kMinHeadroom + (kHeadroomPerLoad * interactive_load)));
  Bandwidth budget = std::max(limit - unmanaged_rate_.GetRate(now), limit / 8);

  std::vector<Sender*> senders;
  double total_weight = 0;
  for (Sender& sender : senders_) {
    sender.demand_ = sender.rate_.GetRate(now) * (sender.remote_bottleneck_ > 0.4 ? 1.03 : 2.5);
    senders.push_back(&sender);
    total_weight += sender.weight_;
  }
  default_ceiling_ = limit / std::min(2.0, 1 + total_weight);
  is_limit_in_use_ = receive_rate_.GetRate(now) > limit * 0.8;

  std::ranges::stable_sort(senders, {},
                           [](const Sender* sender) { return sender->demand_ / sender->weight_; });
  for (Sender* sender : senders) {
    sender->ceiling_ = budget * (sender->weight_ / std::max(total_weight, sender->weight_));
    budget -= std::min(sender->ceiling_, sender->demand_);
    total_weight -= sender->weight_;
    is_limit_in_use_ = is_limit_in_use_ || sender->rate_.GetRate(now) > sender->ceiling_ * 0.9;
  }
}

Bandwidth DownlinkAllocator::GetCeiling(const Sender& sender) const {
  if (!is_enabled_) {
    return Bandwidth::Unlimited();
  }
  return sender.is_linked() ? sender.ceiling_ : default_ceiling_;
}

}  // namespace vantage
