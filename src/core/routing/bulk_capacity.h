#pragma once

#include <cstdint>

#include "base/units.h"
#include "wire/control_message.h"

// What the load that a node reports says about a session's bulk.
namespace vantage {
// One direction of a session's bulk.
struct BulkDemand {
  Bandwidth rate;
  // The backlogged streams, which are the session's weight at a bottleneck. At least 1.
  double stream_count = 1;
};

// Whether an endpoint's access link would let a session go faster.
enum class AccessState : uint8_t {
  // The link has unused capacity, or gives the session less than its fair share.
  kHasRoom,
  // The link carries as much as its fastest packet train. That train may have been slowed by a
  // hop
  // beyond it, which only a trial of a second route can rule out.
  kAtBottleneckBandwidth,
  // The link is at its measured capacity, and the session has its fair share.
  kFull,
};

AccessState ClassifyAccessLink(const AccessLoad& load, const BulkDemand& demand);

// What a relay would give a session.
struct RelayOffer {
  // Capacity that nobody uses.
  Bandwidth spare_rate;
  // The session's rate if it moved all of its weight to a full relay; otherwise zero.
  Bandwidth fair_rate;
};

// `load` must be fresh. A home offers nothing while its owner uses the link.
RelayOffer ComputeRelayOffer(const NodeLoad& load, bool is_office, const BulkDemand& demand);

// True if a session should stop relaying through the office with `load`. `remainder` is its bulk
// on its other routes.
bool ShouldLeaveOffice(const NodeLoad& load, const BulkDemand& remainder);

}  // namespace vantage
