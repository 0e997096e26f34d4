#include "congestion/bandwidth_probe.h"

#include <algorithm>
#include <ranges>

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
// A burst has queued if its delay rose by this much, and by this part of the jitter, in each half
// of at least this many packets.
constexpr Duration kMinBurstRise = 500us;
constexpr double kBurstRisePerJitter = 0.125;
constexpr size_t kMinQueuedCount = 7;
// While a burst's feedback shows a queue, bulk waits for the next report.
constexpr Duration kPauseExtension = 35ms;

}  // namespace

void BandwidthProbe::Start(Instant now, Bandwidth rate, Bandwidth probe_rate,
                           const PathProperties& path, Duration lateness) {
  const Bandwidth bottleneck_bandwidth = std::max(rate, path.bandwidth.mean.value_or(rate));
  const Bandwidth assumed_capacity =
      std::min(bottleneck_bandwidth + ((bottleneck_bandwidth - rate) * kBottleneckBandwidthMargin),
               probe_rate * 8);
  const double excess_bytes =
      assumed_capacity.GetBytesIn(std::min(kQueueBudget, path.buffer_depth.value_or(1s) / 3) +
                                  Scale(path.jitter, 1.5) + lateness);
  StartBurst(
      now, rate, probe_rate,
      std::min(excess_bytes / (1 - (rate / probe_rate)), probe_rate.GetBytesIn(kMaxProbeDuration)),
      lateness);
  is_burst_ = false;
  assumed_capacity_ = assumed_capacity;
}

void BandwidthProbe::StartBurst(Instant now, Bandwidth rate, Bandwidth probe_rate,
                                double byte_count, Duration lateness) {
  previous_sample_ = samples_.empty() ? previous_sample_ : samples_.back();
  samples_.clear();
  sent_count_ = lost_count_ = 0;
  is_burst_ = true;
  credit_ = kMinCredit + (4 * lateness);
  phase_ = Phase::kSending;
  rate_ = rate;
  probe_rate_ = probe_rate;
  remaining_bytes_ = std::max(kMinProbeBytes, byte_count);
  repaid_time_ = now;
  release_time_ = now;
  end_deadline_ = now + (2 * probe_rate.GetTransferTime(remaining_bytes_)) + 5ms + credit_;
}

void BandwidthProbe::HandlePacketSent(Instant now, size_t size) {
  release_time_ = std::max(release_time_, now - credit_) +
                  probe_rate_.GetTransferTime(static_cast<double>(size));
  ++sent_count_;
  repaid_time_ += rate_.GetTransferTime(static_cast<double>(size));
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
    samples_.push_back({feedback.sample, static_cast<double>(feedback.preceding_bytes)});
    if (feedback.queue_delay > kQueueBudget) {
      repaid_time_ = std::max(repaid_time_, feedback.sample.send_time + path.base_rtt +
                                                feedback.queue_delay + kPauseExtension);
    }
  }
  // Jitter lets a later packet pass those of the probe.
  const bool is_complete =
      phase_ == Phase::kWaiting && lost_count_ + std::ssize(samples_) >= sent_count_;
  if (!is_complete && feedback.sample.send_time < end_deadline_ + path.jitter) {
    return std::nullopt;
  }
  phase_ = Phase::kIdle;
  std::ranges::sort(samples_, {}, &Sample::preceding_bytes);
  return Evaluate(path);
}

double BandwidthProbe::GetOverflowRate() const {
  const double loss_rate = lost_count_ / static_cast<double>(lost_count_ + std::ssize(samples_));
  return lost_count_ >= 3 && loss_rate > 0.12 ? loss_rate : 0;
}

// A queue grows for as long as the burst lasts. The delay of a stalled host starts at its maximum.
std::optional<Bandwidth> BandwidthProbe::EstimateServiceRate(std::span<const Sample> samples,
                                                             Duration jitter) {
  if (samples.size() < kMinQueuedCount) {
    return std::nullopt;
  }
  const auto first_third = samples.subspan(1, samples.size() / 3);
  const auto last_third = samples.last(first_third.size());
  const auto get_min_delay = [](std::span<const Sample> part) {
    return std::ranges::min(part, {}, &Sample::delay).delay;
  };
  const Duration middle_delay = get_min_delay(samples.subspan(1 + first_third.size()));
  if (std::min(middle_delay - get_min_delay(first_third),
               get_min_delay(last_third) - middle_delay) <
      kMinBurstRise + Scale(jitter, kBurstRisePerJitter)) {
    return std::nullopt;
  }
  const Sample start = std::ranges::min(first_third, {}, &Sample::delay);
  Bandwidth service_rate;
  for (const Sample& sample : last_third) {
    service_rate = std::max(service_rate,
                            Bandwidth::FromBytes(sample.preceding_bytes - start.preceding_bytes,
                                                 sample.GetArrivalTime() - start.GetArrivalTime()));
  }
  return service_rate;
}

BandwidthProbe::Measurement BandwidthProbe::EvaluateBurst(Duration jitter) const {
  const Duration max_unqueued_delay =
      std::ranges::min(samples_, {}, &DelaySample::delay).delay + jitter + kNoiseFloor;
  const Sample& last = samples_.back();
  const Sample& last_unqueued = *std::ranges::find_if(
      samples_ | std::views::reverse,
      [&](const Sample& sample) { return sample.delay <= max_unqueued_delay; });
  const double overflow_rate = GetOverflowRate();
  Measurement result{
      .available_rate = probe_rate_ * (1 - overflow_rate),
      .is_lower_bound = overflow_rate == 0,
      .passed_bytes =
          (last_unqueued.preceding_bytes - samples_.front().preceding_bytes + kFullPacketSize) *
          (1 - overflow_rate),
      .mean_rate = Bandwidth::FromBytes(last.preceding_bytes - previous_sample_.preceding_bytes,
                                        last.send_time - previous_sample_.send_time)};
  const std::optional<Bandwidth> service_rate =
      EstimateServiceRate({&last_unqueued, &last + 1}, jitter);
  if (service_rate && *service_rate < result.available_rate) {
    result.available_rate = *service_rate;
    result.is_lower_bound = false;
  } else if (result.is_lower_bound &&
             last.delay > max_unqueued_delay + kQueueBudget + (jitter / 2) &&
             &last - &last_unqueued > 2) {
    result.available_rate = {};  // A stall, or a queue of too few packets to measure.
    result.is_lower_bound = false;
  }
  if (!result.is_lower_bound) {
    result.passed_bytes *= 1 - (result.available_rate / probe_rate_);
  }
  return result;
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
  if (is_burst_) {
    return EvaluateBurst(path.jitter);
  }
  Bandwidth rate = std::min(
      probe_rate_, Bandwidth::FromBytes(
                       samples_.back().preceding_bytes - samples_.front().preceding_bytes, span));
  const double overflow_rate = GetOverflowRate();
  rate *= 1 - overflow_rate;
  const double slope = EstimateSlope();
  const Duration noise = kNoiseFloor + (path.jitter / 2);
  if (Scale(span, slope) < -(kQueueBudget + noise)) {
    return std::nullopt;
  }
  if (Scale(span, slope) < noise) {
    return Measurement{rate, overflow_rate == 0};
  }
  // A FIFO of capacity C that is offered an excess E delays packets at a slope of E / C.
  const Bandwidth output_rate = rate / (1 + slope);
  return Measurement{rate - (std::max(assumed_capacity_, output_rate) * slope), false};
}

}  // namespace vantage
