#include "routing/saturation_tracker.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// After a burst or an outage, refusals end within this time, or the rate rises by this factor.
constexpr Duration kMinRefusalDuration = 3s;
constexpr double kMinRecoveryFactor = 1.25;
// The limit of the previous route lasts about this long on the next.
constexpr Duration kSettlingTime = 8s;
// Exceeds the interval between a session's updates.
constexpr Duration kMaxRefusalGap = 1500ms;
// A return to a route that is still too narrow costs seconds of refusals. So the mean lifetime
// grows if they recur within kRecurrenceTime of its end.
constexpr Duration kMinLifetime = 40s;
constexpr Duration kMaxLifetime = 8min;
constexpr int kLifetimeFactor = 4;
constexpr Duration kRecurrenceTime = 2min;
// A detour may add this many round trips and the margin.
constexpr int kCostFactor = 2;
constexpr Duration kCostMargin = 50ms;
// Two routes through one bottleneck differ by less in rate.
constexpr double kMinRateGain = 2;

}  // namespace

bool SaturationTracker::RecordRefusals(NodeId node, Bandwidth rate, Duration rtt) {
  const Instant now = context_.GetNow();
  if (std::exchange(node_, node) != node || now > last_time_ + kMaxRefusalGap ||
      rate > start_rate_ * kMinRecoveryFactor) {
    start_time_ = now;
    start_rate_ = rate;
  }
  last_time_ = now;
  if (now < common_bottleneck_expiry_) {
    return false;
  }
  if (now < std::max(start_time_ + kMinRefusalDuration, settling_end_time_) ||
      GetCost(node) > Duration::zero()) {
    return false;
  }
  RecordSaturation(node, rate, rtt);
  return true;
}

void SaturationTracker::RecordSaturation(NodeId node, Bandwidth rate, Duration rtt) {
  const Instant now = context_.GetNow();
  std::erase_if(saturations_,
                [now](const auto& entry) { return now > entry.second.expiry + kRecurrenceTime; });
  if (std::ranges::any_of(saturations_, [&](const auto& entry) {
        return now < entry.second.expiry && rate < entry.second.rate * kMinRateGain;
      })) {
    saturations_.clear();
    common_bottleneck_expiry_ = now + context_.DrawInterval(kMaxLifetime);
    return;
  }
  Saturation& saturation = saturations_[node];
  const Duration lifetime =
      std::clamp(kLifetimeFactor * saturation.lifetime, kMinLifetime, kMaxLifetime);
  saturation = {rate, (kCostFactor * rtt) + kCostMargin, lifetime,
                now + context_.DrawInterval(lifetime)};
  settling_end_time_ = now + kSettlingTime;
}

Duration SaturationTracker::GetCost(NodeId node) const {
  const auto entry = saturations_.find(node);
  return entry != saturations_.end() && context_.GetNow() < entry->second.expiry
             ? entry->second.cost
             : Duration();
}

}  // namespace vantage
