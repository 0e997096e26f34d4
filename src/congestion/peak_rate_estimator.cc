#include "congestion/peak_rate_estimator.h"

#include <algorithm>

namespace vantage {
namespace {

// The spacing of smaller packets is mostly timing noise.
constexpr size_t kMinPacketSize = 900;
// Pairs are noisier, and are used only where a buffer is too small for this many.
constexpr int kMinTrainLength = 3;
constexpr Duration kMinSpan = 4us;
constexpr double kMaxAgreeingRatio = 1.3;
constexpr double kMinChangeRatio = 1.6;
// Trains that a stalled host delivers in one piece agree too, at about the host's own speed.
constexpr Bandwidth kMaxCredibleRate = Bandwidth::FromMbps(400);
// About the span of a train at 30 Mbit/s.
constexpr Duration kMaxAgreeingJitter = 800us;
constexpr Duration kAveragingSpan = 25ms;
// The packets that set a link's base delay are about this large.
constexpr size_t kSmallPacketSize = 80;
// Among this many packets, one probably met no queue.
constexpr int kMinSingleCount = 24;
// Above this rate a buffer of a few milliseconds passes pairs, and noise would dominate.
constexpr Bandwidth kMaxSingleRate = Bandwidth::FromMbps(15);

}  // namespace

void PeakRateEstimator::AddPacket(const DelaySample& sample, bool is_consecutive, Duration jitter) {
  const bool is_large = sample.size >= kMinPacketSize;
  if (packet_count_ > 0 && is_large && is_consecutive && sample.send_time == first_.send_time) {
    current_.byte_count += static_cast<double>(sample.size);
    current_.span = sample.delay - first_.delay;
    ++packet_count_;
    return;
  }
  FinishTrain(jitter);
  first_ = sample;
  current_ = {};
  packet_count_ = is_large ? 1 : 0;
}

void PeakRateEstimator::AddExcessDelay(size_t size, Duration excess) {
  if (size < kMinPacketSize || next_index_ > 0) {
    return;
  }
  const auto byte_count = static_cast<double>(size - kSmallPacketSize);
  single_rate_ =
      std::max(single_rate_, Bandwidth::FromBytes(byte_count, std::max(excess, kMinSpan)));
  const bool is_usable = ++single_count_ >= kMinSingleCount && single_rate_ < kMaxSingleRate;
  mean_rate_ = is_usable ? std::optional(single_rate_) : std::nullopt;
}

void PeakRateEstimator::FinishTrain(Duration jitter) {
  const bool accepts_pairs = std::chrono::abs(first_.send_time - last_long_train_time_) > 3s;
  if (packet_count_ < (accepts_pairs ? 2 : kMinTrainLength) || current_.span < Duration::zero()) {
    return;
  }
  if (packet_count_ >= kMinTrainLength) {
    last_long_train_time_ = first_.send_time;
  }
  current_.span = std::max(current_.span, kMinSpan);
  if (mean_rate_) {
    // A host that stalls in the middle of one train must not dominate the sum.
    current_.span = std::min(
        current_.span, (4 * mean_rate_->GetTransferTime(current_.byte_count)) + Duration(500us));
  }
  // Timing noise is a fixed time, so the sum spans more trains where each is short.
  const double retained =
      std::clamp(1 - (ToSeconds(current_.span) / ToSeconds(kAveragingSpan)), 0.85, 0.985);
  total_ = {(total_.byte_count * retained) + current_.byte_count,
            Scale(total_.span, retained) + current_.span};
  mean_rate_ = Bandwidth::FromBytes(total_.byte_count, total_.span);

  recent_rates_[next_index_++ % recent_rates_.size()] =
      Bandwidth::FromBytes(current_.byte_count, current_.span);
  max_rate_ = std::ranges::max(recent_rates_);
  // Jitter joins a train's packets, and a fast hop behind it then spaces all such trains alike.
  if (jitter < kMaxAgreeingJitter) {
    DetectRateChange();
  }
}

// Noise scatters, so trains that agree with each other but not with the mean show a new rate.
void PeakRateEstimator::DetectRateChange() {
  const auto get_rate = [&](size_t age) {
    return recent_rates_[(next_index_ - age) % recent_rates_.size()];
  };
  const auto [low, high] = std::minmax({get_rate(1), get_rate(2), get_rate(3)});
  const Bandwidth mean = mean_rate_.value_or(low);
  if (high < low * kMaxAgreeingRatio && low > mean * kMinChangeRatio && high < kMaxCredibleRate) {
    total_ = {3 * current_.byte_count, low.GetTransferTime(3 * current_.byte_count)};
    mean_rate_ = low;
  }
}

}  // namespace vantage
