#include "congestion/excess_loss_detector.h"

#include <algorithm>

namespace vantage {
namespace {

// Loss below the background times this factor, plus this rate, counts against the sum.
constexpr double kToleranceFactor = 1.3;
constexpr double kToleranceRate = 0.01;
// Random loss passes the threshold in about one of e^kSignificance excursions.
constexpr double kSignificance = 14;
constexpr double kMinThreshold = 9;
constexpr Duration kMinInterval = 30ms;
constexpr double kBackgroundPacketCount = 20'000;
constexpr double kUnresolvedReduction = 0.93;
constexpr double kBackgroundRateFraction = 0.8;
constexpr double kMaxBackgroundRate = 0.15;

}  // namespace

std::optional<Bandwidth> ExcessLossDetector::AddFeedback(Instant now,
                                                         const PacketFeedback& feedback) {
  if (feedback.sample.send_time < reaction_time_) {
    return std::nullopt;
  }
  if (excursion_.packets == 0) {
    first_ = feedback;
  }
  const double loss = feedback.is_lost ? 1 : 0;
  excursion_.packets += 1;
  excursion_.losses += loss;
  excursion_.runs += is_in_run_ ? 0 : loss;
  is_in_run_ = feedback.is_lost;
  excess_sum_ += loss - (background_.GetLossRate() * kToleranceFactor) - kToleranceRate;
  if (excess_sum_ <= 0) {
    AbsorbExcursion();
    return std::nullopt;
  }
  if (!feedback.is_lost && excess_sum_ > kMinThreshold && excess_sum_ > GetThreshold() &&
      feedback.sample.send_time - first_.sample.send_time >= kMinInterval) {
    return ComputeDeliveredRate(now, feedback);
  }
  return std::nullopt;
}

// The sum is a random walk with negative drift; its maximum has an exponential tail.
double ExcessLossDetector::GetThreshold() const {
  const double rate = background_.GetLossRate();
  const double drift = (rate * (kToleranceFactor - 1)) + kToleranceRate;
  const double mean_run_length = (background_.losses + 1) / (background_.runs + 1);
  return kSignificance * (rate + drift / 2) * ((2 * mean_run_length) - 1) / (2 * drift);
}

void ExcessLossDetector::AbsorbExcursion() {
  const double decay = std::min(1.0, kBackgroundPacketCount / background_.packets);
  background_ = {(background_.packets * decay) + excursion_.packets,
                 (background_.losses * decay) + excursion_.losses,
                 (background_.runs * decay) + excursion_.runs};
  resolved_packet_count_ += excursion_.packets;
  excursion_ = {};
  excess_sum_ = 0;
}

Bandwidth ExcessLossDetector::ComputeDeliveredRate(Instant now, const PacketFeedback& last) {
  const double loss_rate = excursion_.GetLossRate();
  const auto sent_bytes = static_cast<double>(last.preceding_bytes - first_.preceding_bytes);
  const Bandwidth send_rate =
      Bandwidth::FromBytes(sent_bytes, last.sample.send_time - first_.sample.send_time);
  const Bandwidth delivered_rate =
      send_rate * std::min(1.0, (1 - loss_rate) / (1 - background_.GetLossRate()));

  // Loss that goes on well below the rate that the path delivered at first is not ours.
  const bool is_unresolved = resolved_packet_count_ < excursion_.packets;
  first_delivered_rate_ =
      is_unresolved ? std::max(first_delivered_rate_, delivered_rate) : delivered_rate;
  if (is_unresolved && last.queue_delay < kStandingDelay &&
      send_rate < first_delivered_rate_ * kBackgroundRateFraction) {
    const double rate = std::min(kMaxBackgroundRate, (background_.GetLossRate() + loss_rate) / 2);
    const double packets = std::min(background_.packets, 1000.0);
    background_ = {packets, packets * rate, packets * rate * excursion_.runs / excursion_.losses};
  }
  reaction_time_ = now;
  resolved_packet_count_ = 0;
  excursion_ = {};
  excess_sum_ = 0;
  return delivered_rate * (is_unresolved ? kUnresolvedReduction : 1);
}

}  // namespace vantage
