#include "congestion/loss_guard.h"

#include <algorithm>
#include <cmath>

namespace vantage {
namespace {

constexpr int kMinPacketCount = 200;
// Heavy loss is significant after fewer packets.
constexpr int kEarlyRunCount = 14;
constexpr Duration kMinInterval = 40ms;
constexpr double kBackgroundRisePerSecond = 0.002;

}  // namespace

std::optional<Bandwidth> LossGuard::AddFeedback(Instant now, const PacketFeedback& feedback) {
  if (feedback.sample.send_time < reaction_time_) {
    return std::nullopt;
  }
  if (packet_count_++ == 0) {
    first_ = feedback;
  }
  lost_count_ += feedback.is_lost ? 1 : 0;
  run_count_ += feedback.is_lost && !is_in_run_ ? 1 : 0;
  is_in_run_ = feedback.is_lost;
  if ((packet_count_ < kMinPacketCount && run_count_ < kEarlyRunCount) ||
      feedback.sample.send_time - first_.sample.send_time < kMinInterval) {
    return std::nullopt;
  }
  const std::optional<Bandwidth> delivered_rate = Evaluate(now, feedback);
  packet_count_ = lost_count_ = run_count_ = 0;
  return delivered_rate;
}

std::optional<Bandwidth> LossGuard::Evaluate(Instant now, const PacketFeedback& last) {
  const Duration interval = last.sample.send_time - first_.sample.send_time;
  const double loss_rate = static_cast<double>(lost_count_) / packet_count_;
  const double expected_count = (background_rate_ + 0.005) * packet_count_;
  const bool is_excess = run_count_ > expected_count + (3.5 * std::sqrt(expected_count)) + 1;
  if (!is_excess) {
    const double gain = std::min(1.0, packet_count_ / 2000.0);
    background_rate_ += std::min(gain * (loss_rate - background_rate_),
                                 kBackgroundRisePerSecond * ToSeconds(interval));
    previous_excess_rate_.reset();
    return std::nullopt;
  }
  if (previous_excess_rate_ && loss_rate > 0.7 * *previous_excess_rate_) {
    // The last reduction did not help, so at least part of this loss is not ours.
    background_rate_ = std::min(0.15, (background_rate_ + loss_rate) / 2);
  }
  previous_excess_rate_ = loss_rate;
  reaction_time_ = now;
  const auto sent_bytes = static_cast<double>(last.preceding_bytes - first_.preceding_bytes);
  return Bandwidth::FromBytes(sent_bytes, interval) *
         std::min(1.0, (1 - loss_rate) / (1 - background_rate_));
}

}  // namespace vantage
