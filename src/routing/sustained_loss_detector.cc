#include "routing/sustained_loss_detector.h"

#include <algorithm>
#include <numeric>

namespace vantage {
namespace {

constexpr Duration kMinInterval = 300ms;
constexpr int64_t kMinPacketCount = 16;
// Three hops at the highest supported loss lose 9%.
constexpr double kMinIntervalLossRate = 0.12;
constexpr double kMinMeanLossRate = 0.2;
// A higher rate is an outage, which the circuit's health timeouts handle.
constexpr double kMaxIntervalLossRate = 0.9;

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
  loss_rates_[interval_count_++ % loss_rates_.size()] =
      static_cast<double>(totals.lost_count - totals_at_start_.lost_count) /
      static_cast<double>(sent_count);
  totals_at_start_ = totals;
  interval_start_ = now;
  return IsLossy();
}

bool SustainedLossDetector::IsLossy() const {
  const auto [lowest, highest] = std::ranges::minmax(loss_rates_);
  const double mean =
      std::reduce(loss_rates_.begin(), loss_rates_.end()) / static_cast<double>(loss_rates_.size());
  return lowest >= kMinIntervalLossRate && highest <= kMaxIntervalLossRate &&
         mean >= kMinMeanLossRate;
}

}  // namespace vantage
