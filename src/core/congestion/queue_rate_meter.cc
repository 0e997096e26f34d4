#include "congestion/queue_rate_meter.h"

#include <algorithm>

namespace vantage {
namespace {

constexpr double kMinByteCount = 4 * kFullPacketSize;
// The weight of the earlier packets.
constexpr double kRetention = 0.95;
// After the last packet that waited.
constexpr Duration kLifetime = 500ms;
// Above this fraction of a link's own estimate, that one is the more exact.
constexpr double kObsoleteRatio = 0.8;

}  // namespace

void QueueRateMeter::AddPacket(Instant now, uint32_t link_id, const DelaySample& sample,
                               Duration queue_delay) {
  if (queue_delay < kStandingDelay) {
    previous_link_id_ = 0;
    return;
  }
  if (now >= expiry_) {
    *this = {};
  }
  expiry_ = now + kLifetime;
  if (link_id == previous_link_id_ && sample.send_time == previous_sample_.send_time &&
      sample.size >= kMinTrainPacketSize) {
    average_.Add(static_cast<double>(sample.size), sample.delay - previous_sample_.delay,
                 kRetention);
  }
  previous_link_id_ = link_id;
  previous_sample_ = sample;
}

std::optional<Bandwidth> QueueRateMeter::GetRate(Instant now) const {
  if (now >= expiry_ || average_.byte_count < kMinByteCount) {
    return std::nullopt;
  }
  return Bandwidth::FromBytes(average_.byte_count, std::max<Duration>(average_.span, 1us));
}

std::optional<Bandwidth> QueueRateMeter::LimitBandwidth(
    Instant now, std::optional<Bandwidth> bottleneck_bandwidth) const {
  const std::optional<Bandwidth> rate = GetRate(now);
  const bool is_obsolete =
      rate && *rate < bottleneck_bandwidth.value_or(Bandwidth::Unlimited()) * kObsoleteRatio;
  return is_obsolete ? rate : bottleneck_bandwidth;
}

}  // namespace vantage
