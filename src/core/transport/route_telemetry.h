#pragma once

#include <optional>

#include "wire/route.h"

namespace vantage {

// What a circuit's probes have shown about the hops of its route. Outbound is away from this node.
class RouteTelemetry {
 public:
  explicit RouteTelemetry(size_t relay_count);

  // `inbound_hops` are from the probe's header, and `echoed_hops` from its frame. A list that does
  // not match the route's length is ignored.
  void HandleProbe(const std::optional<RouteMetrics>& inbound_hops,
                   const RouteMetrics& echoed_hops);
  // Until the next probe, assumes that the hops after the first carry only kBaseDatagramSize.
  void ResetMaxDatagramSize();

  // In the order of travel; empty until a probe has shown them.
  const RouteMetrics& GetOutboundHops() const { return outbound_hops_; }
  const RouteMetrics& GetInboundHops() const { return inbound_hops_; }
  // Of the outbound hops after the first.
  size_t GetMaxDatagramSize() const { return max_datagram_size_; }
  // The time in the network's queues, over all hops of both directions.
  Duration GetNetworkQueueDelay() const;
  // The sum over the hops, or zero before the first probe.
  Duration GetBaseRtt() const;
  // The hops after `first_hop` come from the last probe, or resemble the opposite direction until
  // one has returned.
  LossStatistics GetOutboundLoss(const LossStatistics& first_hop) const;

 private:
  size_t relay_count_;
  size_t max_datagram_size_ = 0;
  RouteMetrics outbound_hops_;
  RouteMetrics inbound_hops_;
};

}  // namespace vantage
