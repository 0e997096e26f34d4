#include "routing/bulk_capacity.h"

#include <algorithm>

#include "relay/owner_priority.h"
#include "routing/link_map.h"

namespace vantage {
namespace {

// Headers, loss and the variation of a 2 s rate keep a session up to this far below its fair rate.
constexpr double kMinFairFraction = 0.7;
// On a busy host a full link carries as little as this, and its averaged rate lags behind a start.
constexpr double kMinPeakFraction = 0.6;
// A node that exceeds the bottleneck bandwidth of each of its links has an access link faster than
// them all.
constexpr double kMaxPeakFraction = 1.15;

// Relaying loads both directions alike, so a larger difference is the owner's own traffic. The
// fraction covers loss and acknowledgments.
constexpr Bandwidth kMaxOwnerRate = Bandwidth::FromMbps(0.4);
constexpr double kMaxAsymmetryFraction = 0.1;

// A session below this fraction of an office's fair rate may displace that office's own clients.
constexpr double kStarvationFraction = 0.25;

// The part of the uplink's rate that is not relayed.
Bandwidth GetOriginatedRate(const NodeLoad& load) {
  return std::max(Bandwidth(), load.uplink.rate - load.downlink.rate);
}

Bandwidth GetSpareRate(const AccessLoad& load, bool is_office) {
  if (load.fair_rate > Bandwidth()) {
    return {};
  }
  // A capacity below the rate is only the bottleneck bandwidth of one link, and so says nothing.
  const bool is_known = load.capacity * kMaxPeakFraction > load.rate;
  return is_known ? std::max(load.capacity - load.rate, Bandwidth())
                  : GetAssumedCapacity(is_office);
}

}  // namespace

AccessState ClassifyAccessLink(const AccessLoad& load, const BulkDemand& demand) {
  if (load.fair_rate > Bandwidth()) {
    const Bandwidth share = std::min(load.fair_rate * demand.stream_count, load.rate);
    return demand.rate < share * kMinFairFraction ? AccessState::kHasRoom : AccessState::kFull;
  }
  const Bandwidth rate = std::max(load.rate, demand.rate);
  return rate > load.capacity * kMinPeakFraction && rate < load.capacity * kMaxPeakFraction
             ? AccessState::kAtBottleneckBandwidth
             : AccessState::kHasRoom;
}

RelayOffer ComputeRelayOffer(const NodeLoad& load, bool is_office, const BulkDemand& demand) {
  const auto [lower_rate, higher_rate] = std::minmax(load.uplink.rate, load.downlink.rate);
  if (!is_office &&
      higher_rate - lower_rate > kMaxOwnerRate + (lower_rate * kMaxAsymmetryFraction)) {
    return {};
  }
  RelayOffer offer{.spare_rate = std::min(GetSpareRate(load.uplink, is_office),
                                          GetSpareRate(load.downlink, is_office))};
  if (is_office) {
    // Its own clients may double their rate, as they do after a start or a failure.
    offer.spare_rate = std::max(Bandwidth(), offer.spare_rate - GetOriginatedRate(load));
  }
  if (is_office && load.uplink.fair_rate > Bandwidth()) {
    offer.fair_rate = load.uplink.fair_rate * (kOfficeWeightFactor * demand.stream_count);
  } else if (is_office) {
    offer.fair_rate = load.downlink.fair_rate * demand.stream_count;
  }
  return offer;
}

// Relayed bulk crosses two uplinks, so at an office whose own clients could fill its uplink, it
// lowers the mesh's total rate. Only a session that is much slower than those clients stays.
bool ShouldLeaveOffice(const NodeLoad& load, const BulkDemand& remainder) {
  return load.uplink.fair_rate > Bandwidth() && GetOriginatedRate(load) > load.uplink.rate / 2 &&
         remainder.rate > load.uplink.fair_rate * (remainder.stream_count * kStarvationFraction);
}

}  // namespace vantage
