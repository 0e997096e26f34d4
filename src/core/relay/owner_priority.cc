#include "relay/owner_priority.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr Bandwidth kMinOwnBulkRate = Bandwidth::FromMbps(0.05);
// Reserved for the owner, as a multiple of its bulk rate.
constexpr double kOwnerGrowthFactor = 1.4;
// Fractions of the capacity.
constexpr double kMaxContendedShare = 0.6;
constexpr double kMinBulkShare = 0.05;
// Relayed requests ignore the downlink's rate limits, so beyond this they would fill its queue.
constexpr double kMaxInteractiveShare = 0.6;

// For one direction of the access link. `capacity` is zero if unknown.
SpareRates ComputeLimits(Bandwidth capacity, Bandwidth own_bulk_rate,
                         Bandwidth relayed_interactive_rate) {
  const bool is_contended =
      own_bulk_rate > kMinOwnBulkRate || relayed_interactive_rate > capacity * kMaxInteractiveShare;
  if (!is_contended || capacity == Bandwidth()) {
    return {};
  }
  const Bandwidth bulk = (capacity * kMaxContendedShare) - (own_bulk_rate * kOwnerGrowthFactor);
  const Bandwidth interactive = capacity * kMaxInteractiveShare;
  // The bulk limit counts interactive packets too, which must not starve bulk.
  const Bandwidth min_bulk =
      std::min(relayed_interactive_rate, interactive) + (capacity * kMinBulkShare);
  return {std::max(bulk, min_bulk), interactive};
}

}  // namespace

SpareRates ComputeSpareRates(const AccessMetrics& access, const RelayContention& contention) {
  const SpareRates uplink =
      ComputeLimits(access.uplink_capacity.value_or(access.uplink_bottleneck_bandwidth),
                    contention.own_bulk_send_rate, contention.relayed_interactive_rate);
  const SpareRates downlink =
      ComputeLimits(access.downlink_capacity.value_or(access.downlink_bottleneck_bandwidth),
                    contention.own_bulk_receive_rate, contention.relayed_interactive_rate);
  return {std::min(uplink.bulk, downlink.bulk), std::min(uplink.interactive, downlink.interactive)};
}

}  // namespace vantage
