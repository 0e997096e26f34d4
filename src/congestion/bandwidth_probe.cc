#include "congestion/bandwidth_probe.h"

#include <algorithm>

namespace vantage {
namespace {

// The queue that a probe builds on a full path.
constexpr Duration kQueueBudget = 2ms;
constexpr double kMinProbeBytes = 6 * kFullPacketSize;
constexpr Duration kMaxProbeDuration = 40ms;
// Cross traffic makes trains understate the capacity, which would overstate the spare rate. It
// can be as large as the part of the capacity that this link does not use.
constexpr double kBottleneckBandwidthMargin = 0.35;
// A smaller rise in delay is noise.
constexpr Duration kNoiseFloor = 250us;
// How far a probe catches up after a late wake-up, on a punctual host.
constexpr Duration kMinCredit = 300us;

}  // namespace

void BandwidthProbe::Start(Instant now, Bandwidth rate, Bandwidth probe_rate,
                           const PathProperties& path, Duration lateness) {
  *this = {};
  credit_ = kMinCredit + (4 * lateness);
  phase_ = Phase::kSending;
  probe_rate_ = probe_rate;
  const Bandwidth bottleneck_bandwidth = std::max(rate, path.bandwidth.mean.value_or(rate));
  assumed_capacity_ =
      std::min(bottleneck_bandwidth + ((bottleneck_bandwidth - rate) * kBottleneckBandwidthMargin),
               probe_rate * 8);
  const double excess_bytes =
      assumed_capacity_.GetBytesIn(std::min(kQueueBudget, path.buffer_depth.value_or(1s) / 3) +
                                   Scale(path.jitter, 1.5) + lateness);
  remaining_bytes_ = std::max(kMinProbeBytes, std::min(excess_bytes / (1 - (rate / probe_rate)),
                                                       probe_rate.GetBytesIn(kMaxProbeDuration)));
  release_time_ = now;
  end_deadline_ = now + (2 * probe_rate.GetTransferTime(remaining_bytes_)) + 5ms + credit_;
}

void BandwidthProbe::HandlePacketSent(Instant now, size_t size) {
  release_time_ = std::max(release_time_, now - credit_) +
                  probe_rate_.GetTransferTime(static_cast<double>(size));
  remaining_bytes_ -= static_cast<double>(size);
  if (remaining_bytes_ <= 0) {
    phase_ = Phase::kWaiting;
    end_deadline_ = now;
  }
}

std::optional<BandwidthProbe::Measurement> BandwidthProbe::AddFeedback(
    const PacketFeedback& feedback, const PathProperties& path) {
  if (phase_ == Phase::kIdle) {
    return std::nullopt;
  }
  if (feedback.mark.is_in_probe && feedback.is_lost) {
    ++lost_count_;
  } else if (feedback.mark.is_in_probe) {
    if (samples_.empty()) {
      first_preceding_bytes_ = feedback.preceding_bytes;
    }
    last_preceding_bytes_ = feedback.preceding_bytes;
    samples_.push_back(feedback.sample);
  }
  if (feedback.sample.send_time < end_deadline_) {
    return std::nullopt;
  }
  phase_ = Phase::kIdle;
  return Evaluate(path);
}

// Jitter and stalled hosts only add delay, so the queue shows in the lower convex hull of the
// samples. Its edge at the middle of the probe is the line below all samples that is nearest to
// them.
double BandwidthProbe::EstimateSlope() const {
  const auto get_slope = [](const DelaySample& earlier, const DelaySample& later) {
    return ToSeconds(later.delay - earlier.delay) / ToSeconds(later.send_time - earlier.send_time);
  };
  std::vector<DelaySample> hull;
  for (const DelaySample& sample : samples_) {
    if (!hull.empty() && sample.send_time == hull.back().send_time) {
      continue;  // It waited behind the first packet of its batch.
    }
    while (hull.size() >= 2 &&
           get_slope(hull[hull.size() - 2], hull.back()) >= get_slope(hull.back(), sample)) {
      hull.pop_back();
    }
    hull.push_back(sample);
  }
  const Instant middle =
      hull.front().send_time + ((hull.back().send_time - hull.front().send_time) / 2);
  const auto later = std::ranges::upper_bound(hull, middle, {}, &DelaySample::send_time);
  return get_slope(*std::prev(later), *later);
}

std::optional<BandwidthProbe::Measurement> BandwidthProbe::Evaluate(
    const PathProperties& path) const {
  const Duration span =
      samples_.size() < 3 ? Duration() : samples_.back().send_time - samples_.front().send_time;
  if (span <= Duration::zero()) {
    return Measurement();
  }
  Bandwidth rate = std::min(
      probe_rate_, Bandwidth::FromBytes(
                       static_cast<double>(last_preceding_bytes_ - first_preceding_bytes_), span));
  const double loss_rate = lost_count_ / static_cast<double>(lost_count_ + std::ssize(samples_));
  const bool has_overflowed = lost_count_ >= 3 && loss_rate > 0.12;
  if (has_overflowed) {
    rate *= 1 - loss_rate;
  }
  const double slope = EstimateSlope();
  const Duration noise = kNoiseFloor + (path.jitter / 2);
  if (Scale(span, slope) < -(kQueueBudget + noise)) {
    return std::nullopt;
  }
  if (Scale(span, slope) < noise) {
    return Measurement{rate, !has_overflowed};
  }
  // A FIFO of capacity C that is offered an excess E delays packets at a slope of E / C.
  const Bandwidth output_rate = rate / (1 + slope);
  return Measurement{rate - (std::max(assumed_capacity_, output_rate) * slope), false};
}

}  // namespace vantage
