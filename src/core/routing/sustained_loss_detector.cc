#include "routing/sustained_loss_detector.h"

namespace vantage {
namespace {

constexpr Duration kMinInterval = 300ms;
constexpr int64_t kMinPacketCount = 16;
// Three hops at the highest supported loss lose 9%.
constexpr double kMinIntervalLossRate = 0.12;
constexpr double kMinMeanLossRate = 0.23;
// A policer's losses end sooner, because the sender slows down.
constexpr Duration kMinEpisodeDuration = 1400ms;
constexpr int64_t kMinEpisodePacketCount = 48;
// A higher rate is an outage, which the circuit's health timeouts handle.
constexpr double kMaxIntervalLossRate = 0.9;

double ComputeLossRate(const PacketCounts& before, const PacketCounts& after) {
  return static_cast<double>(after.lost_count - before.lost_count) /
         static_cast<double>(after.sent_count - before.sent_count);
}

}  // namespace

bool SustainedLossDetector::Update(Instant now, const PacketCounts& totals) {
  const int64_t sent_count = totals.sent_count - totals_at_start_.sent_count;
  // The totals restart when the transport repeats the handshake.
  if (sent_count < 0) {
    *this = {};
  }
  if (sent_count < kMinPacketCount || now < interval_start_ + kMinInterval) {
    return false;
  }
  const double loss_rate = ComputeLossRate(totals_at_start_, totals);
  totals_at_start_ = totals;
  interval_start_ = now;
  if (loss_rate < kMinIntervalLossRate || loss_rate > kMaxIntervalLossRate ||
      episode_start_ == kDistantPast) {
    totals_before_episode_ = totals;
    episode_start_ = now;
  }
  return now >= episode_start_ + kMinEpisodeDuration &&
         totals.sent_count >= totals_before_episode_.sent_count + kMinEpisodePacketCount &&
         ComputeLossRate(totals_before_episode_, totals) >= kMinMeanLossRate;
}

}  // namespace vantage
