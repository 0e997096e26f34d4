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
// A node that exceeds the peak rate of each of its links has an access link faster than them all.
constexpr double kMaxPeakFraction = 1.15;

// Relaying loads both directions alike, so a larger difference is the owner's own traffic. The
// fraction covers loss and acknowledgments.
constexpr Bandwidth kMaxOwnerRate = Bandwidth::FromMbps(0.4);
constexpr double kMaxAsymmetryFraction = 0.1;

Bandwidth GetSpareRate(const AccessLoad& load, bool is_office) {
  if (load.fair_rate > Bandwidth()) {
    return {};
  }
  // A capacity below the rate is only the peak rate of one link, and so says nothing.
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
             ? AccessState::kAtPeakRate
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
  if (is_office && load.uplink.fair_rate > Bandwidth()) {
    offer.fair_rate = load.uplink.fair_rate * (kOfficeWeightFactor * demand.stream_count);
  } else if (is_office) {
    offer.fair_rate = load.downlink.fair_rate * demand.stream_count;
  }
  return offer;
}

}  // namespace vantage
