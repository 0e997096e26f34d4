#include "transport/route_telemetry.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/datagram_sink.h"
#include "congestion/loss_estimator.h"
#include "wire/link_packet.h"

namespace vantage {

RouteTelemetry::RouteTelemetry(size_t relay_count)
    : relay_count_(relay_count),
      max_datagram_size_(relay_count == 0 ? kMaxDatagramSize : kInitialDatagramSize) {}

void RouteTelemetry::HandleProbe(const std::optional<RouteMetrics>& inbound_hops,
                                 const RouteMetrics& echoed_hops) {
  if (inbound_hops && inbound_hops->size() == relay_count_ + 1) {
    inbound_hops_ = *inbound_hops;
  }
  if (echoed_hops.size() == relay_count_ + 1) {
    outbound_hops_ = echoed_hops;
    max_datagram_size_ = kMaxDatagramSize;
    for (size_t index = 1; index <= relay_count_; ++index) {
      max_datagram_size_ = std::clamp<size_t>(outbound_hops_[index].max_datagram_size,
                                              kBaseDatagramSize, max_datagram_size_);
    }
  }
}

void RouteTelemetry::ResetMaxDatagramSize() {
  max_datagram_size_ = relay_count_ == 0 ? kMaxDatagramSize : kBaseDatagramSize;
}

Duration RouteTelemetry::GetBaseRtt() const {
  const auto sum_base_rtts = [](const RouteMetrics& hops) {
    return std::transform_reduce(hops.begin(), hops.end(), Duration(), std::plus(),
                                 std::mem_fn(&HopMetrics::base_rtt));
  };
  return std::max(sum_base_rtts(outbound_hops_), sum_base_rtts(inbound_hops_));
}

Duration RouteTelemetry::GetNetworkQueueDelay() const {
  Duration delay{};
  for (const RouteMetrics* hops : {&outbound_hops_, &inbound_hops_}) {
    for (const HopMetrics& hop : *hops) {
      delay += hop.queue_delay;
    }
  }
  return delay;
}

LossStatistics RouteTelemetry::GetOutboundLoss(const LossStatistics& first_hop) const {
  LossStatistics total = first_hop;
  for (size_t index = 1; index <= relay_count_; ++index) {
    LossStatistics hop = LossEstimator().GetStatistics();
    if (!outbound_hops_.empty()) {
      hop = outbound_hops_[index].loss;
    } else if (!inbound_hops_.empty()) {
      hop = inbound_hops_[relay_count_ - index].loss;
    }
    const double rate_sum = std::max(total.rate + hop.rate, 1e-9);
    // A hop's burst continues, or the other hop loses the next packet independently.
    total.continuation = ((total.rate * (total.continuation + hop.rate)) +
                          (hop.rate * (hop.continuation + total.rate))) /
                         rate_sum;
    total.rate = 1 - ((1 - total.rate) * (1 - hop.rate));
  }
  return {std::min(total.rate, 0.5), std::min(total.continuation, 0.9), total.prior_rate};
}

}  // namespace vantage
