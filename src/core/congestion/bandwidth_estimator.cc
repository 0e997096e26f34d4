#include "congestion/bandwidth_estimator.h"

#include <algorithm>
#include <utility>

namespace vantage {
namespace {

// A train counts as queued if its first packet waited this long.
constexpr Duration kMinQueueDelay = 500us;
// Jitter stretches a train by up to this part of its spread on average.
constexpr double kJitterSpanFraction = 0.4;
// The weight of earlier queued trains. A drain includes only a few.
constexpr double kQueuedRetention = 0.75;
constexpr Duration kMinSpan = 4us;
// A queued train needs confirmation if its span exceeds this multiple of the expected one.
constexpr double kMaxStretch = 1.5;
constexpr Duration kSpanNoise = 100us;
constexpr double kMaxAgreeingRatio = 1.3;
constexpr double kMinChangeRatio = 3;
// Trains that a stalled host delivers in one piece agree too, at about the host's own speed.
constexpr Bandwidth kMaxCredibleRate = Bandwidth::FromMbps(400);
constexpr double kMaxGsoBatchSize = 64 * 1024;
constexpr Duration kAveragingSpan = 25ms;
// The packets that set a link's base delay are about this large.
constexpr size_t kSmallPacketSize = 80;
// Among this many packets, one probably met no queue.
constexpr int kMinSingleCount = 24;
// Above this rate a buffer of a few milliseconds passes pairs, and noise would dominate.
constexpr Bandwidth kMaxSingleRate = Bandwidth::FromMbps(15);

}  // namespace

void BandwidthEstimator::AddPacket(const DelaySample& sample, bool is_consecutive, Duration jitter,
                                   Duration queue_delay) {
  const Duration previous_queue_delay = std::exchange(queue_delay_, queue_delay);
  const bool is_large = sample.size >= kMinTrainPacketSize;
  if (packet_count_ > 0 && is_large && is_consecutive && sample.send_time == first_.send_time) {
    current_.byte_count += static_cast<double>(sample.size);
    current_.span = sample.delay - first_.delay;
    ++packet_count_;
    return;
  }
  // Without jitter, a train that a later packet has passed was held back, not spread.
  if (jitter >= kMaxTrainJitter ||
      sample.GetArrivalTime() >= first_.GetArrivalTime() + current_.span) {
    FinishTrain(jitter);
  }
  bandwidth_.forecast = forecaster_.GetForecast(sample.send_time);
  first_ = sample;
  // One delayed packet is more often a stalled host, which then delivers the train in one piece.
  is_queued_ = std::min(queue_delay, previous_queue_delay) > kMinQueueDelay;
  current_ = {};
  packet_count_ = is_large ? 1 : 0;
}

void BandwidthEstimator::AddExcessDelay(size_t size, Duration excess) {
  if (size < kMinTrainPacketSize || next_index_ > 0) {
    return;
  }
  const auto byte_count = static_cast<double>(size - kSmallPacketSize);
  single_rate_ =
      std::max(single_rate_, Bandwidth::FromBytes(byte_count, std::max(excess, kMinSpan)));
  const bool is_usable = ++single_count_ >= kMinSingleCount && single_rate_ < kMaxSingleRate;
  bandwidth_.mean = is_usable ? std::optional(single_rate_) : std::nullopt;
}

void BandwidthEstimator::FinishTrain(Duration jitter) {
  if (packet_count_ < 2) {
    return;
  }
  if (current_.span < Duration::zero()) {
    total_jitter_ -= current_.span;  // Reordering stretches as many trains as it reverses.
    return;
  }
  current_.span = std::max(current_.span, kMinSpan);
  // A GSO batch waits in a shaper's queue, but leaves it in one piece.
  const bool is_batch = jitter < kMaxTrainJitter && current_.byte_count < kMaxGsoBatchSize &&
                        current_.span < kMaxCredibleRate.GetTransferTime(current_.byte_count);
  if (is_queued_ && !is_batch) {
    AddQueuedTrain(jitter);
  } else if (!is_queued_) {
    last_queued_rate_ = Bandwidth::Unlimited();
  }
  if (bandwidth_.mean) {
    // A host that stalls in the middle of one train must not dominate the sum.
    current_.span =
        std::min(current_.span,
                 (4 * bandwidth_.mean->GetTransferTime(current_.byte_count)) + Duration(500us));
  }
  // Timing noise is a fixed time, so the sum spans more trains where each is short.
  const double retained =
      std::clamp(1 - (ToSeconds(current_.span) / ToSeconds(kAveragingSpan)), 0.85, 0.985);
  total_.Add(current_.byte_count, current_.span, retained);
  bandwidth_.mean = total_.GetRate();
  total_jitter_ = Scale(total_jitter_, retained) + Scale(jitter, kJitterSpanFraction);
  bandwidth_.upper_bound = Bandwidth::FromBytes(
      total_.byte_count, std::max(total_.span - total_jitter_ - jitter, total_.span / 100));

  recent_rates_[next_index_++ % recent_rates_.size()] = current_.GetRate();
  auto sorted_rates = recent_rates_;
  std::ranges::sort(sorted_rates, std::greater());
  bandwidth_.max = sorted_rates.front();
  bandwidth_.median = sorted_rates[std::min(next_index_, sorted_rates.size()) / 2];
  // Trains that all agree were not stretched, even if a varying queue has passed for jitter.
  if (sorted_rates.front() < sorted_rates.back() * kMaxAgreeingRatio) {
    bandwidth_.upper_bound =
        std::min(bandwidth_.upper_bound, std::max(sorted_rates.front(), *bandwidth_.mean));
  }
  // Jitter joins a train's packets, and a fast hop behind it then spaces all such trains alike.
  if (jitter < kMaxTrainJitter) {
    DetectRateChange();
    forecaster_.AddTrain(first_.send_time, current_.byte_count, current_.span);
  } else {
    forecaster_ = {};
  }
}

// A stall stretches one train. A token bucket that has run empty stretches the next one too.
void BandwidthEstimator::AddQueuedTrain(Duration jitter) {
  const Bandwidth expected_rate = std::min({std::exchange(last_queued_rate_, current_.GetRate()),
                                            bandwidth_.mean.value_or(Bandwidth::Unlimited()),
                                            bandwidth_.queued.value_or(Bandwidth::Unlimited())});
  if (current_.span >
      expected_rate.GetTransferTime(current_.byte_count * kMaxStretch) + jitter + kSpanNoise) {
    return;
  }
  queued_total_.Add(current_.byte_count, current_.span, kQueuedRetention);
  bandwidth_.queued = queued_total_.GetRate();
}

// Noise scatters, so trains that agree with each other but not with the mean show a new rate.
void BandwidthEstimator::DetectRateChange() {
  const auto get_rate = [&](size_t age) {
    return recent_rates_[(next_index_ - age) % recent_rates_.size()];
  };
  const auto [low, high] = std::minmax({get_rate(1), get_rate(2), get_rate(3)});
  const Bandwidth mean = bandwidth_.mean.value_or(low);
  if (high < low * kMaxAgreeingRatio && low > mean * kMinChangeRatio && high < kMaxCredibleRate) {
    total_ = {3 * current_.byte_count, low.GetTransferTime(3 * current_.byte_count)};
    bandwidth_.mean = low;
  }
}

}  // namespace vantage
