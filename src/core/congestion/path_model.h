#pragma once

#include "congestion/buffer_depth_estimator.h"
#include "congestion/delay_estimator.h"
#include "congestion/loss_estimator.h"
#include "congestion/packet_feedback.h"
#include "congestion/rtt_estimator.h"

namespace vantage {

// Everything that a link measures about its path. Controllers read it and never change it.
struct PathModel {
  // Both directions: base delay, jitter and bottleneck bandwidth.
  DelayEstimator delays;
  // Excludes the time that the peer holds a report.
  RttEstimator rtt;
  LossEstimator outbound_loss;
  BufferDepthEstimator outbound_buffer;

  BottleneckBandwidth GetBandwidth(Direction direction) const {
    return delays.GetBandwidthEstimator(direction).GetBandwidth();
  }

  PathProperties GetOutboundProperties() const {
    const bool passes_no_pair = delays.GetBandwidthEstimator(Direction::kOutbound).PassesNoPair();
    return {.base_rtt = delays.GetBaseRtt().value_or(rtt.GetSmoothed()),
            .jitter = delays.GetJitter(Direction::kOutbound),
            .bandwidth = GetBandwidth(Direction::kOutbound),
            .buffer_depth = passes_no_pair ? kMinBufferDepth : outbound_buffer.GetDepth(),
            .has_held_long_batch = outbound_buffer.HasHeldLongBatch()};
  }
};

}  // namespace vantage
