#include "congestion/headroom_limit.h"

namespace vantage {
namespace {

// About twice the error of the measurement, which lasts longer under jitter.
constexpr double kHeadroom = 0.025;
constexpr Duration kMeasurementTime = 400ms;
constexpr int kMeasurementTimePerJitter = 40;
// The queue empties briefly at each calibration. A longer gap would understate the capacity.
constexpr Duration kMaxGap = 200ms;
// A rise of the capacity by less than kRiseRatio goes unused for this long at most.
constexpr Duration kHoldTime = 10s;
// Below this fraction of the peak rate, others may be using the hop and would take the headroom.
constexpr double kMinDominance = 0.8;
// The peak rate is noisy, so only this much above the held rate does it show a faster hop.
constexpr double kRiseRatio = 1.4;

}  // namespace

void HeadroomLimit::AddSample(Instant now, const PathSample& sample, bool is_full,
                              const PathProperties& path) {
  const Bandwidth peak_rate = path.mean_peak_rate.value_or(Bandwidth::Unlimited());
  if (IsActive(now) && peak_rate > rate_ * kRiseRatio) {
    Release();
  }
  if (IsActive(now) || !is_full) {
    return;
  }
  if (!first_ || sample.send_time - last_full_time_ > kMaxGap) {
    first_ = sample;
  }
  last_full_time_ = sample.send_time;
  const Duration duration =
      sample.send_time + sample.queue_delay - (first_->send_time + first_->queue_delay);
  if (duration < kMeasurementTime + (kMeasurementTimePerJitter * path.jitter)) {
    return;
  }
  const Bandwidth capacity = Bandwidth::FromBytes(
      static_cast<double>(sample.preceding_bytes - first_->preceding_bytes), duration);
  first_.reset();
  if (capacity > peak_rate * kMinDominance) {
    rate_ = capacity * (1 - kHeadroom);
    end_time_ = now + kHoldTime;
  }
}

}  // namespace vantage
