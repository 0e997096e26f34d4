#include "congestion/pulse_probe.h"

#include <algorithm>

namespace vantage {
namespace {

// The queue that a pulse builds on a full path.
constexpr Duration kQueueBudget = 2ms;
constexpr double kMinPulseBytes = 5 * kFullPacketSize;
constexpr Duration kMaxPulseDuration = 40ms;
// Cross traffic makes trains understate the capacity, which would overstate the spare rate. It
// can be as large as the part of the capacity that this link does not use.
constexpr double kPeakRateMargin = 0.35;
// A smaller rise in delay is noise.
constexpr Duration kNoiseFloor = 250us;
// Packets that are due within this time leave together.
constexpr Duration kBatchDuration = 100us;

}  // namespace

void PulseProbe::Start(Instant now, Bandwidth rate, Bandwidth pulse_rate,
                       const PathProperties& path) {
  *this = {};
  phase_ = Phase::kSending;
  pulse_rate_ = pulse_rate;
  const Bandwidth peak_rate = std::max(rate, path.mean_peak_rate.value_or(rate));
  assumed_capacity_ = std::min(peak_rate + ((peak_rate - rate) * kPeakRateMargin), pulse_rate * 8);
  const double excess_bytes = assumed_capacity_.GetBytesIn(std::min(kQueueBudget, path.buffer_depth.value_or(1s) / 3) + Scale(path.jitter, 1.5));
  remaining_bytes_ = std::max(kMinPulseBytes, std::min(excess_bytes / (1 - (rate / pulse_rate)),
                                                       pulse_rate.GetBytesIn(kMaxPulseDuration)));
  release_time_ = now;
  end_deadline_ = now + (2 * pulse_rate.GetTransferTime(remaining_bytes_)) + 5ms;
}

void PulseProbe::HandlePacketSent(Instant now, size_t size) {
  release_time_ = std::max(release_time_, now - (3 * kBatchDuration)) +
                  pulse_rate_.GetTransferTime(static_cast<double>(size));
  remaining_bytes_ -= static_cast<double>(size);
  if (remaining_bytes_ <= 0) {
    phase_ = Phase::kWaiting;
    end_deadline_ = now;
  }
}

std::optional<PulseProbe::Measurement> PulseProbe::AddFeedback(const PacketFeedback& feedback,
                                                               const PathProperties& path) {
  if (phase_ == Phase::kIdle) {
    return std::nullopt;
  }
  if (feedback.mark.is_in_pulse && feedback.is_lost) {
    ++lost_count_;
  } else if (feedback.mark.is_in_pulse) {
    if (regression_.count == 0) {
      first_ = feedback;
    }
    last_ = feedback;
    const double time = ToSeconds(feedback.sample.send_time - first_.sample.send_time);
    const double delay = ToSeconds(feedback.sample.delay - first_.sample.delay);
    regression_.count += 1;
    regression_.time_sum += time;
    regression_.delay_sum += delay;
    regression_.time_square_sum += time * time;
    regression_.product_sum += time * delay;
  }
  if (feedback.sample.send_time < end_deadline_) {
    return std::nullopt;
  }
  phase_ = Phase::kIdle;
  return Evaluate(path);
}

PulseProbe::Measurement PulseProbe::Evaluate(const PathProperties& path) const {
  const Regression& sums = regression_;
  const Duration span = last_.sample.send_time - first_.sample.send_time;
  if (sums.count < 3 || span <= Duration::zero()) {
    return {};
  }
  Bandwidth rate = std::min(
      pulse_rate_, Bandwidth::FromBytes(
                       static_cast<double>(last_.preceding_bytes - first_.preceding_bytes), span));
  const double loss_rate = lost_count_ / (lost_count_ + sums.count);
  const bool has_overflowed = lost_count_ >= 3 && loss_rate > 0.12;
  if (has_overflowed) {
    rate *= 1 - loss_rate;
  }
  const double slope = ((sums.count * sums.product_sum) - (sums.time_sum * sums.delay_sum)) /
                       ((sums.count * sums.time_square_sum) - (sums.time_sum * sums.time_sum));
  if (Scale(span, slope) < kNoiseFloor + (path.jitter / 2)) {
    return {rate, !has_overflowed};
  }
  // A FIFO of capacity C that is offered an excess E delays packets at a slope of E / C.
  const Bandwidth output_rate = rate / (1 + slope);
  return {rate - (std::max(assumed_capacity_, output_rate) * slope), false};
}

}  // namespace vantage
