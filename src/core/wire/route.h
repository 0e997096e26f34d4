#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>

#include "base/node_id.h"
#include "base/units.h"

namespace vantage {

inline constexpr size_t kMaxRelayCount = 2;

// The relays from a session's opener to its responder. Empty for the direct path.
using Route = boost::container::static_vector<NodeId, kMaxRelayCount>;

struct LossStatistics {
  // Fraction of packets lost.
  double rate = 0;
  // Probability that the packet after a lost one is lost too. Equals `rate` for independent loss.
  double continuation = 0;
  // The part of `rate` that is the sender's assumption about its own link. That of another node's
  // hop is coarse, and only for display.
  double prior_rate = 0;

  // A new link without loss has none.
  double GetMeasuredRate() const { return std::max(rate - prior_rate, 0.0); }
};

// One direction of one link, as measured by its sender.
struct HopMetrics {
  Duration base_rtt{};
  // Time in the network's queues, which every priority suffers.
  Duration queue_delay{};
  // Time that this circuit's interactive data waits inside the sender because a relay is full.
  Duration relay_wait{};
  LossStatistics loss;
  // The rate at which the sender may use this link, for all circuits together.
  Bandwidth allowed_rate;
  // The rate that one more bulk stream would get: unused capacity or a fair share, as far as known.
  Bandwidth available_rate;
  // Largest UDP payload that the link is known to carry.
  uint16_t max_datagram_size = 0;
};

using RouteMetrics = boost::container::static_vector<HopMetrics, kMaxRelayCount + 1>;

}  // namespace vantage
