#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "congestion/delay_sample.h"

namespace vantage {

// What the pacer knew about a packet when it left.
struct PacingMark {
  // The link's earlier packets had overdrawn its rate, so part of this packet's delay comes from
  // the link's own burst and is already being repaid.
  bool is_behind_burst = false;
  // A bulk packet of a probing probe.
  bool is_in_probe = false;
  // The link carried bulk at the time, so its rate was the controller's choice.
  bool is_beside_bulk = false;
  bool is_interactive = false;
};

// The reported fate of one packet that a link sent.
struct PacketFeedback {
  // The delays are meaningless for a lost packet.
  DelaySample sample;
  Duration queue_delay{};
  UnfilteredQueueDelay unfiltered_delay;
  bool is_lost = false;
  // IP bytes that the link had sent before this packet.
  uint64_t preceding_bytes = 0;
  PacingMark mark;
  // How long the packet was expected to wait in the sender's own StallBuffer.
  Duration burst_delay{};

  // Removes time that the packet may have spent in the sending host, as far as it was delayed.
  void SubtractHostDelay(Duration max_host_delay) {
    const Duration host_delay = std::min(queue_delay, max_host_delay);
    sample.delay -= host_delay;
    queue_delay -= host_delay;
    unfiltered_delay.delay -= std::min(unfiltered_delay.delay, max_host_delay);
  }
  // Returns the feedback as if the node had paced all of its packets evenly.
  PacketFeedback SubtractBurstDelay() const {
    PacketFeedback result = *this;
    result.SubtractHostDelay(burst_delay);
    return result;
  }
};

// What is known about a link's outbound path, apart from its load.
struct PathProperties {
  Duration base_rtt{};
  Duration jitter{};
  BottleneckBandwidth bandwidth;
  // See BufferDepthEstimator.
  std::optional<Duration> buffer_depth;
  bool has_held_long_batch = false;
};

}  // namespace vantage
